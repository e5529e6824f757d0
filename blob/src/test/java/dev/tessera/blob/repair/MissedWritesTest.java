package dev.tessera.blob.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.repair.RepairRpc.SyncRequest;
import dev.tessera.blob.repair.RepairRpc.VolumeSuffix;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MissedWritesTest implements RpcClient {
  private static final NodeRef SELF = new NodeRef(1, "node1");
  private static final NodeRef PEER = new NodeRef(2, "node2");

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final List<Object> requests = new ArrayList<>();
  private final MissedWrites missedWrites =
      new MissedWrites(new Peers(SELF, scheduler, this, null));

  @Test
  void notifiesPeerThatWasAddedAfterPeersWereCollected() {
    missedWrites.addWrite(PEER.id(), 7, 0);
    scheduler.advanceClock(0);
    missedWrites.notifyPeers(Map.of());
    missedWrites.notifyPeers(Map.of(PEER.id(), PEER));
    scheduler.advanceClock(0);
    assertThat(requests)
        .containsExactly(new SyncRequest(PEER.id(), SELF.id(), List.of(new VolumeSuffix(7, 0))));
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    requests.add(request);
    return new CompletableFuture<>();
  }
}
