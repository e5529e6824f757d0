package dev.tessera.gateway.metadata.directory;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.ResumedVersions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadinessTest extends MockGroup {
  private boolean isCutOff;
  private EpochRecord record = RECORD;

  @Test
  void isNotReadyWithoutAResponseFromStorage() {
    List<NodeRef> replicas = List.of(new NodeRef(1, "first"), new NodeRef(3, "second"));
    ClusterMap map =
        new ClusterMap(
            1,
            List.of(),
            List.of(new GroupPlacement(1, replicas, List.of(), replicas, 0)),
            List.of());
    GroupDirectory twoZones =
        new GroupDirectory(scheduler, this, () -> map, () -> completedFuture(true));
    twoZones.start();
    scheduler.advanceClock(1_000);
    assertThat(twoZones.isReady()).isTrue();

    isCutOff = true;
    scheduler.advanceClock(4_000);
    assertThat(twoZones.isReady()).isTrue();
    scheduler.advanceClock(2_000);
    assertThat(twoZones.isReady()).isFalse();

    isCutOff = false;
    scheduler.advanceClock(1_000);
    assertThat(twoZones.isReady()).isTrue();
  }

  @Test
  void isReadyWhileANewGroupHasNoLeader() {
    GroupDirectory twoZones = startDirectoryWithGroups(1, 1, 2);

    assertThat(twoZones.isReady()).isTrue();
  }

  @Test
  void staysReadyDuringAHandoffButNotDuringALongGap() {
    GroupDirectory twoZones = startDirectoryWithGroups(1, 1);

    record =
        new EpochRecord(
            2, false, 1, RECORD.leader(), List.of(), RECORD.witness(), RECORD.fenceSet());
    scheduler.advanceClock(2_000);
    assertThat(twoZones.getTable().isComplete()).isFalse();
    assertThat(twoZones.isReady()).isTrue();

    scheduler.advanceClock(4_000);
    assertThat(twoZones.isReady()).isFalse();
  }

  /** Group 1 reports that it owns every key. */
  @Test
  void routesNoKeyToAGroupThatAResumeHasLost() {
    GroupDirectory resumed = startDirectoryWithGroups(ResumedVersions.RESUME_VERSION_GAP, 2);

    assertThat(resumed.getTable().findRoute(ObjectKey.of(1, "key"))).isNull();
    assertThat(resumed.isReady()).isFalse();
  }

  private GroupDirectory startDirectoryWithGroups(long mapVersion, int... groupIds) {
    List<NodeRef> replicas = List.of(new NodeRef(1, "first"), new NodeRef(3, "second"));
    List<GroupPlacement> groups =
        IntStream.of(groupIds)
            .mapToObj(id -> new GroupPlacement(id, replicas, List.of(), replicas, 0))
            .toList();
    ClusterMap map = new ClusterMap(mapVersion, List.of(), groups, List.of());
    GroupDirectory started =
        new GroupDirectory(scheduler, this, () -> map, () -> completedFuture(true));
    started.start();
    scheduler.advanceClock(1_000);
    return started;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    return isCutOff
        ? CompletableFuture.failedFuture(new RpcException(RpcException.Code.TIMEOUT, "No response"))
        : super.call(address, method, request, timeoutMillis);
  }

  @Override
  public EpochRecord getRecord() {
    return record;
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    throw new AssertionError("Unexpected request=" + request);
  }
}
