package dev.tessera.metadata.leader.garbage;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.DeletionBacklog;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.protocol.blob.BlobRpc.DeleteBlobs;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.ResumedVersions;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.ReferenceRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.VirtualScheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The deletions that a node has missed, in virtual time. */
class DeletionBacklogTest implements RpcClient {
  private static final List<NodeRef> NODES =
      List.of(new NodeRef(1, "first"), new NodeRef(2, "second"), new NodeRef(3, "unrelated"));
  private static final int TICK_MILLIS = 100;

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final TestGroup group = new TestGroup();
  private final Set<String> downAddresses = new HashSet<>(Set.of("second"));
  private final Map<String, List<Long>> blobIdsByAddress = new HashMap<>();
  private List<NodeRef> nodes = NODES;
  private List<NodeRef> firstVolumeReplicas = NODES.subList(0, 2);
  private long clockMillis;
  private long mapVersion = 1;
  private int callCount;
  private LeaderTerm term;

  @BeforeEach
  void deleteObjectsWhileANodeIsDown() {
    group.apply(new GroupCommand.BuildReferences());
    startLeader();
    for (long blobId = 1; blobId <= 3; blobId++) {
      group.write(createPut("key", "etag", blobId));
      group.write(new Mutation.DeleteObject(createKey("key"), Condition.NONE));
      advanceClocks(2_000);
    }
    advanceClocks(10_000);
    assertThat(group.getState().garbage().isEmpty()).isTrue();
    assertThat(blobIdsByAddress).isEqualTo(Map.of("first", List.of(1L, 2L, 3L)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversTheBacklogAndThenSendsNothing(boolean changesLeader) {
    if (changesLeader) {
      term.endTerm();
      startLeader();
    }
    downAddresses.clear();
    advanceClocks(1_100);

    assertThat(blobIdsByAddress)
        .isEqualTo(Map.of("first", List.of(1L, 2L, 3L), "second", List.of(1L, 2L, 3L)));
    assertThat(DeletionBacklog.listNodeIds(group.store)).isEmpty();
    callCount = 0;
    advanceClocks(10_000);
    assertThat(callCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsTheBacklogAfterARecoveryOrADay(boolean isRecovery) {
    if (isRecovery) {
      mapVersion += ResumedVersions.RESUME_VERSION_GAP;
      downAddresses.clear();
    } else {
      clockMillis += BacklogDelivery.MAX_ROW_AGE_MILLIS;
    }
    advanceClocks(2_000);

    assertThat(DeletionBacklog.listNodeIds(group.store)).isEmpty();
    assertThat(blobIdsByAddress).containsOnlyKeys("first");
  }

  @Test
  void callsOnlyAFewNodesAtATimeAfterManyHaveReturned() {
    nodes = IntStream.range(100, 200).mapToObj(id -> new NodeRef(id, "node" + id)).toList();
    firstVolumeReplicas = nodes;
    nodes.forEach(node -> downAddresses.add(node.address()));
    group.write(createPut("key", "etag", 4));
    group.write(new Mutation.DeleteObject(createKey("key"), Condition.NONE));
    advanceClocks(12_000);
    blobIdsByAddress.clear();

    downAddresses.clear();
    advanceClocks(1_000);
    assertThat(blobIdsByAddress).hasSize(8);

    advanceClocks(13_000);
    assertThat(blobIdsByAddress.values()).hasSize(100).containsOnly(List.of(4L));
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    callCount++;
    if (downAddresses.contains(address)) {
      return failedFuture(new RpcException(RpcException.Code.UNAVAILABLE, "Injected outage"));
    }
    ((DeleteBlobs) request)
        .blobs()
        .forEach(blob ->
            blobIdsByAddress.computeIfAbsent(address, _ -> new ArrayList<>()).add(blob.id()));
    return (CompletableFuture<R>) completedFuture(Empty.INSTANCE);
  }

  private void advanceClocks(int millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += TICK_MILLIS) {
      clockMillis += TICK_MILLIS;
      group.apply(new GroupCommand.Tick(clockMillis));
      scheduler.advanceClock(TICK_MILLIS);
    }
  }

  private ClusterMap createMap() {
    return new ClusterMap(
        mapVersion,
        nodes.stream()
            .map(node -> new NodeInfo(node, "storage", NodeInfo.Role.STORAGE, "", "", true, false))
            .toList(),
        List.of(new GroupPlacement(1, NODES, List.of(), NODES, 0)),
        List.of(new Volume(1, 1, firstVolumeReplicas, true), new Volume(2, 1, NODES, true)),
        ReferenceRpc.BACK_REFERENCES_VERSION);
  }

  private void startLeader() {
    term = TestLeader.createTerm(group, scheduler, this, this::createMap, () -> {});
    new GarbageDrain(term).start();
  }
}
