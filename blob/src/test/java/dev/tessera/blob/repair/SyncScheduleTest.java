package dev.tessera.blob.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.repair.SyncSchedule.Outcome;
import dev.tessera.blob.repair.SyncSchedule.Pass;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SyncScheduleTest implements RpcClient {
  private static final int DEAD_NODE_ID = 1;

  private final List<NodeRef> nodes =
      IntStream.rangeClosed(1, 4).mapToObj(id -> new NodeRef(id, "node" + id)).toList();
  private boolean isSuspected = true;
  private final SyncSchedule schedule =
      new SyncSchedule(
          new Peers(nodes.getLast(), new VirtualScheduler(), this, () -> ClusterMap.EMPTY));

  @BeforeEach
  void copyFromLivePeers() {
    schedule.updateVolume(new Volume(1, 2, nodes, false));
    assertThat(finishDuePasses()).containsExactlyInAnyOrder(2, 3);
  }

  @Test
  void comparesWithPeerOnceItIsNoLongerSuspected() {
    isSuspected = false;
    assertThat(finishDuePasses()).containsExactly(DEAD_NODE_ID);
  }

  @Test
  void postponesRequestOfSuspectedPeer() {
    schedule.requestPass(1, DEAD_NODE_ID, 0);
    assertThat(finishDuePasses()).isEmpty();
  }

  @Override
  public FailureDetector getFailureDetector() {
    return address -> isSuspected && address.equals("node" + DEAD_NODE_ID);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    throw new UnsupportedOperationException();
  }

  private List<Integer> finishDuePasses() {
    List<Integer> peerIds = new ArrayList<>();
    for (Pass pass = schedule.startPass(); pass != null; pass = schedule.startPass()) {
      peerIds.add(pass.peer().id());
      schedule.finishPass(pass, Outcome.COMPLETE);
    }
    return peerIds;
  }
}
