package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.cluster.Volume;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node reports a volume above the last one of the map. */
class LostVolumeTest extends PlannerFixture {
  private static final int LOST_VOLUME_ID = 16;

  @BeforeEach
  void formThreeNodeCluster() {
    formCluster(3, 3);
  }

  private void resumeAndRunUntilSteady() {
    cluster.resumeWithMap(cluster.getMap());
    cluster.runUntilSteady();
    assertThat(cluster.getStatus().volumes().degradedCount()).isZero();
  }

  private void reportLostVolume() {
    cluster.storage.handoverReports.put(1, new VolumeReport(LOST_VOLUME_ID, 0, 1, List.of(), 0, 0));
  }

  @Test
  void statusIsDegradedWhileTheResumedMapLacksTheVolume() {
    resumeAndRunUntilSteady();
    reportLostVolume();

    assertThat(cluster.getStatus().volumes().degradedCount()).isPositive();
  }

  @Test
  void createsEveryVolumeUpToTheReportedId() {
    resumeAndRunUntilSteady();
    reportLostVolume();
    cluster.runUntilSteady();

    assertThat(cluster.getMap().volumes())
        .allMatch(volume -> volume.membershipVersion() > 65_536)
        .extracting(Volume::id)
        .isEqualTo(IntStream.rangeClosed(1, LOST_VOLUME_ID).boxed().toList());
  }

  @Test
  void createsNoVolumeWithoutAResume() {
    reportLostVolume();
    cluster.runUntilSteady();

    assertThat(cluster.getMap().volumes()).hasSize(VolumePlanner.WRITABLE_VOLUMES_PER_REPLICA_SET);
  }
}
