package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node reports the volumes that a resumed map lacks, so that the coordinators create them. */
class LostVolumeReportTest extends BlobClusterFixture {
  private static List<Integer> listReportedVolumeIds(FaultyNode node) {
    return node.getReport().volumes().stream().map(VolumeReport::volumeId).toList();
  }

  @Test
  void restartedNodeReportsTheLostVolumeOfItsBlobs() throws IOException {
    startCluster(3);
    cluster.setVolume(2, 1, 2, 3);
    var contents = client.writeMix(20);
    while (contents.keySet().stream().noneMatch(blob -> blob.volumeId() == 2)) {
      contents.putAll(client.writeMix(20));
    }
    FaultyNode node = cluster.getNode(1);
    waitUntil(() -> node.getLiveBytes() >= BlobCluster.sumLengths(contents.keySet()));
    node.stop();
    cluster.publishResumeWithoutVolume(2);
    node.start();
    waitUntil(() ->
        node.getReport().volumes().stream().anyMatch(report -> report.membershipVersion() == 1));

    assertThat(listReportedVolumeIds(node)).containsExactly(1, 2);
  }

  @Test
  void reportsAReferencedVolumeThatNoNodeStores() throws IOException {
    startCluster(3);
    FakeGroup group = new FakeGroup(cluster, client);
    group.references.add(new BlobRef(7, 0, 1L << 20, 100));
    FaultyNode node = cluster.getNode(1);
    waitUntil(() -> node.isSynced(1));
    cluster.publishResume();
    waitUntil(() -> node.getReport().volumes().getFirst().corruptCount() == 0);

    assertThat(listReportedVolumeIds(node)).containsExactly(1, 7);
  }
}
