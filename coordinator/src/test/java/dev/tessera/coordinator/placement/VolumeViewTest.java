package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The redundancy of a volume that moves from node 1 to node 4, while all four nodes are live. */
class VolumeViewTest {
  private static final int MOVE_VERSION = 5;
  private static final long VOLUME_BYTES = 1_000;
  private static final VolumeReport SYNCED = createReport(MOVE_VERSION, VOLUME_BYTES);
  private static final VolumeReport SYNCED_BEFORE_MOVE =
      createReport(MOVE_VERSION - 1, VOLUME_BYTES);
  private static final VolumeReport COPYING = createReport(MOVE_VERSION, 0, 1, 2, 3);

  @Test
  void isNotDegradedWhileOnlyTheNewReplicaCopies() {
    assertThat(isDegraded(SYNCED, SYNCED, SYNCED, COPYING)).isFalse();
  }

  @Test
  void isNotDegradedBeforeAnyMemberHasReportedTheMove() {
    assertThat(isDegraded(SYNCED_BEFORE_MOVE, SYNCED_BEFORE_MOVE, SYNCED_BEFORE_MOVE)).isFalse();
  }

  @Test
  void isNotDegradedWithoutBlobs() {
    VolumeReport unsynced = createReport(MOVE_VERSION, 0, 4);
    assertThat(isDegraded(unsynced, unsynced, unsynced, COPYING)).isFalse();
  }

  @Test
  void isNotDegradedIfTheNewReplicaFinishesBeforeTheOutgoingOne() {
    assertThat(isDegraded(createReport(MOVE_VERSION, 0, 2, 3), SYNCED, SYNCED, SYNCED)).isFalse();
  }

  /** A replica that has missed overwrites holds as many bytes as the others. */
  @Test
  void isDegradedWhileAnOldReplicaIsUnsynced() {
    VolumeReport unsynced = createReport(MOVE_VERSION, VOLUME_BYTES, 3);
    assertThat(isDegraded(unsynced, SYNCED, SYNCED, COPYING)).isTrue();
    assertThat(isDegraded(SYNCED, unsynced, SYNCED, COPYING)).isTrue();
  }

  @Test
  void isDegradedWhileAnOldReplicaHasNotAppliedTheMove() {
    assertThat(isDegraded(SYNCED_BEFORE_MOVE, SYNCED, SYNCED, COPYING)).isTrue();
    assertThat(isDegraded(createReport(-1, VOLUME_BYTES), SYNCED, SYNCED, COPYING)).isTrue();
  }

  @Test
  void isDegradedWhileAnEmptiedReplicaReportsNoVolume() {
    assertThat(isDegraded(SYNCED, SYNCED)).isTrue();
  }

  private static VolumeReport createReport(
      int membershipVersion, long liveBytes, Integer... unsyncedPeerIds) {
    return new VolumeReport(1, membershipVersion, liveBytes, List.of(unsyncedPeerIds), 0, 0);
  }

  /** {@code reports} are those of the first nodes. The others report no volume. */
  private static boolean isDegraded(VolumeReport... reports) {
    List<ObservedNode> members = new ArrayList<>();
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      NodeInfo info =
          new NodeInfo(
              new NodeRef(nodeId, "host:" + nodeId),
              "",
              NodeInfo.Role.STORAGE,
              "",
              "",
              true,
              false);
      List<VolumeReport> volumes =
          nodeId <= reports.length ? List.of(reports[nodeId - 1]) : List.of();
      BlobReport blobs = new BlobReport(VOLUME_BYTES, VOLUME_BYTES, 0, 0, 0, volumes);
      members.add(new ObservedNode(info, NodeHealth.LIVE, new NodeReport(null, blobs), 0));
    }
    VolumeView view =
        new VolumeView(
            new Volume(1, MOVE_VERSION, NodePool.toRefs(members), false, List.of(4)), members);
    members.forEach(
        node -> node.getVolumeReports().forEach(report -> view.addReport(node, report)));
    return view.isDegraded();
  }
}
