package dev.tessera.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.WriteSet;
import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.ErasureReport;
import dev.tessera.protocol.cluster.ErasureStatus;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.NodeRef;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  @TempDir Path directory;

  private SimulatedCluster cluster;
  private long formationMillis;
  private final Map<String, ErasureReport> reports = new HashMap<>();

  @BeforeEach
  void startCluster() {
    cluster = new SimulatedCluster(directory);
    setClocks(100);
    cluster.startCluster(3);
    formationMillis = getErasure().erasedBeforeMillis();
    cluster.nodes.keySet().forEach(this::connectReport);
  }

  private void connectReport(String address) {
    cluster
        .getClient(address)
        .reportErasure(() -> reports.getOrDefault(address, new ErasureReport(0, 0, "new")));
  }

  private void setClocks(int day) {
    for (String address :
        List.of(
            "coordinator1",
            "coordinator2",
            "coordinator3",
            "storage1",
            "storage2",
            "storage3",
            "gateway1",
            "gateway2")) {
      cluster.clockOffsetsMillis.put(address, day * DAY_MILLIS);
    }
  }

  private void reportDay(int day) {
    cluster
        .nodes
        .keySet()
        .forEach(address ->
            reports.put(address, new ErasureReport(day * DAY_MILLIS, day * DAY_MILLIS, "part")));
  }

  private ErasureStatus getErasure() {
    cluster.network.runFor(10_000);
    return cluster.getStatus().erasure();
  }

  @Test
  void startsAtTheFormationAndFollowsTheSlowestNode() {
    assertThat(formationMillis / DAY_MILLIS).isEqualTo(100);
    assertThat(getErasure().holders()).isEmpty();
    setClocks(140);
    reportDay(112);
    reports.put("storage2", new ErasureReport(130 * DAY_MILLIS, 105 * DAY_MILLIS, "metadata-1"));

    ErasureStatus status = getErasure();

    assertThat(status.erasedBeforeMillis()).isEqualTo(105 * DAY_MILLIS);
    assertThat(status.marginMillis() / DAY_MILLIS).isEqualTo(-5);
    assertThat(status.holders())
        .containsExactly(new ErasureStatus.Holder("storage2", "metadata-1"));
    assertThat(cluster.getLeaderGauge("tessera.cluster.erased.before.seconds"))
        .isEqualTo(105 * 86_400);
    assertThat(cluster.getLeaderGauge("tessera.cluster.erasure.holder")).isOne();
  }

  @Test
  void waitsForANodeThatIsDownAlsoAfterAnElection() {
    setClocks(140);
    reportDay(111);
    getErasure();
    cluster.killNode("storage3");
    cluster.network.runFor(10_000);
    reportDay(112);
    NodeRef leader = cluster.raft.getLeader();
    cluster.startNode(leader);
    connectReport(leader.address());

    ErasureStatus status = getErasure();

    assertThat(status.erasedBeforeMillis()).isEqualTo(111 * DAY_MILLIS);
    assertThat(status.holders()).containsExactly(new ErasureStatus.Holder("storage3", "down"));
  }

  @Test
  void fallsForAnOldDiskButNotForANewReplica() {
    setClocks(140);
    reportDay(112);
    getErasure();

    reports.remove("storage1");
    assertThat(getErasure().erasedBeforeMillis()).isEqualTo(112 * DAY_MILLIS);
    reports.put("storage1", new ErasureReport(103 * DAY_MILLIS, 103 * DAY_MILLIS, "old"));
    assertThat(getErasure().erasedBeforeMillis()).isEqualTo(103 * DAY_MILLIS);
  }

  @Test
  void fallsForAnOldDiskBesideANewReplica() {
    setClocks(140);
    reportDay(112);
    getErasure();

    reports.put(
        "storage1",
        new ErasureReport(103 * DAY_MILLIS, 103 * DAY_MILLIS, "old")
            .merge(ErasureReport.ofMetadata(0, "new")));

    assertThat(getErasure().erasedBeforeMillis())
        .as("the reported erasure time")
        .isEqualTo(103 * DAY_MILLIS);
  }

  @Test
  void fallsToTheFormationForFilesOfAnUnknownAgeUntilTheirNodeHasErased() {
    setClocks(140);
    reportDay(112);
    getErasure();

    reports.put("storage1", new ErasureReport(0, 0, "rebuilt").withLimit(0));
    assertThat(getErasure().erasedBeforeMillis()).isEqualTo(formationMillis);
    assertThat(getErasure().holders())
        .containsExactly(new ErasureStatus.Holder("storage1", "rebuilt"));
    reports.put("storage1", new ErasureReport(0, 0, "offline"));
    assertThat(getErasure().erasedBeforeMillis()).isEqualTo(formationMillis);
    reportDay(112);
    assertThat(getErasure().erasedBeforeMillis()).isEqualTo(112 * DAY_MILLIS);
  }

  @Test
  void staysAtTheTimeOfAnOldDiskWhoseNodeStops() {
    setClocks(140);
    reportDay(112);
    getErasure();
    reports.put("storage1", new ErasureReport(103 * DAY_MILLIS, 103 * DAY_MILLIS, "old"));
    getErasure();

    cluster.killNode("storage1");
    cluster.network.runFor(10_000);

    assertThat(getErasure().erasedBeforeMillis()).isEqualTo(103 * DAY_MILLIS);
  }

  @Test
  void ignoresTheWrongClockOfItsLeader() {
    cluster.clockOffsetsMillis.put(cluster.raft.getLeader().address(), 900 * DAY_MILLIS);

    assertThat(getErasure().erasedBeforeMillis()).isEqualTo(formationMillis);
    assertThat(cluster.getClient("storage1").getMap().getErasure().cleanedBeforeMillis()).isZero();
  }

  @Test
  void redactsKeysAndDeletedBucketsInTheAuditLog() {
    Bucket bucket = new Bucket("kept", 1, 0, 0, false, List.of(), 0);
    ClusterState state =
        ClusterState.EMPTY.apply(
            new StateDelta(1, 0, 1, List.of(new StateChange.PutBucket(bucket))));
    AuditLog log = new AuditLog();
    List<AuditEvent> events =
        List.of(
            new AuditEvent(
                AuditEvent.Category.BYPASS,
                "actor",
                "DeleteObject",
                "kept/u/alice/a",
                "versionId=1"),
            new AuditEvent(
                AuditEvent.Category.RETENTION,
                "actor",
                "PutObjectRetention",
                "gone/u/alice/a",
                "versionId=2"),
            new AuditEvent(
                AuditEvent.Category.BUCKET, "actor", "PutBucketConfiguration", "gone", "policy"),
            new AuditEvent(
                AuditEvent.Category.BUCKET, "actor", "PutBucketConfiguration", "kept", "policy"),
            new AuditEvent(
                AuditEvent.Category.NODE,
                "actor",
                "RestartGroup",
                "group-1",
                "yieldedRanges=[u/alice/]"));
    log.appendBatch(new AuditLog.Batch(99, events, true), new WriteSet());
    log.appendBatch(new AuditLog.Batch(100, events.subList(0, 1), true), new WriteSet());

    log.replaceEvents(100, event -> AuditRedaction.redactEvent(state, event), new WriteSet());

    assertThat(log.readPage(0).records())
        .map(record -> record.event().target() + " " + record.event().detail())
        .containsExactly(
            "kept/(erased) versionId=1",
            "(erased) versionId=2",
            "(erased) ",
            "kept policy",
            "group-1 yieldedRanges=(erased)",
            "kept/u/alice/a versionId=1");
  }
}
