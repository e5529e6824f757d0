package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Gateways write every small blob to the writable volumes of a cell. */
class CellVolumesTest extends PlannerFixture {
  private static final int METADATA_NODE_COUNT = 6;
  private static final long METADATA_DISK_BYTES = 400 * GIGABYTE;

  @Test
  void replacesFullVolumesOfEachCell() {
    formCluster(METADATA_NODE_COUNT, 3);

    for (int round = 0; round < 10; round++) {
      writeSmallBlobs(3 * VolumePlanner.MAX_VOLUME_BYTES);
      cluster.runUntilSteady();
    }

    assertThat(listCells()).allSatisfy(cell -> assertThat(listOpenVolumes(cell)).isNotEmpty());
  }

  @Test
  void keepsSmallBlobsOnTheirCellBesideEmptyBlobNodes() {
    formClusterWithBlobNodes();
    writeSmallBlobs(METADATA_DISK_BYTES / 10);
    List<Volume> written = listWrittenVolumes();

    cluster.runUntilSteady();

    assertThat(listWrittenVolumes())
        .extracting(Volume::replicas)
        .isEqualTo(written.stream().map(Volume::replicas).toList());
  }

  @Test
  void movesOldVolumesToBlobNodesBeforeCellsFill() {
    formClusterWithBlobNodes();

    for (int step = 0; step < 1_000; step++) {
      writeSmallBlobs(METADATA_DISK_BYTES / 200);
      cluster.runStep();
      assertThat(cluster.getAvailableNodes(Role.STORAGE).subList(0, METADATA_NODE_COUNT))
          .extracting(NodeStatus::liveBytes)
          .allMatch(bytes -> bytes < METADATA_DISK_BYTES / 2);
    }
    cluster.runUntilSteady();

    long writtenBytes =
        cluster.storage.volumeBytes.values().stream().mapToLong(bytes -> bytes).sum();
    assertThat(writtenBytes)
        .as("most steps found an open volume")
        .isGreaterThan(7 * METADATA_DISK_BYTES);
    assertThat(listCells()).allSatisfy(cell -> assertThat(listOpenVolumes(cell)).isNotEmpty());
  }

  @Test
  void movesVolumesOfTheOnlyWrittenCellToOtherCells() {
    IntStream.rangeClosed(1, 12)
        .forEach(nodeId -> cluster.storage.capacities.put(nodeId, METADATA_DISK_BYTES));
    cluster.addStorageNodes(12, 3);
    cluster.runUntilSteady();
    Set<NodeRef> cell = listCells().getFirst();

    for (int step = 0; step < 300; step++) {
      writeSmallBlobs(cell, METADATA_DISK_BYTES / 200);
      cluster.runStep();
    }

    assertThat(cluster.storage.volumeBytes.values().stream().mapToLong(bytes -> bytes).sum())
        .isGreaterThan(METADATA_DISK_BYTES);
    assertThat(cluster.getAvailableNodes(Role.STORAGE))
        .allMatch(node -> node.liveBytes() < METADATA_DISK_BYTES * 6 / 10);
  }

  private void formClusterWithBlobNodes() {
    for (int nodeId = 1; nodeId <= METADATA_NODE_COUNT + 12; nodeId++) {
      if (nodeId <= METADATA_NODE_COUNT) {
        cluster.storage.capacities.put(nodeId, METADATA_DISK_BYTES);
      } else {
        cluster.storage.capacities.put(nodeId, 10 * METADATA_DISK_BYTES);
        cluster.storage.blobOnlyNodeIds.add(nodeId);
      }
    }
    cluster.addStorageNodes(METADATA_NODE_COUNT + 12, 3);
    cluster.runUntilSteady();
    assertThat(listCells()).hasSize(2);
  }

  private void writeSmallBlobs(long bytesPerCell) {
    listCells().forEach(cell -> writeSmallBlobs(cell, bytesPerCell));
  }

  private void writeSmallBlobs(Set<NodeRef> cell, long byteCount) {
    List<Volume> open = listOpenVolumes(cell);
    open.forEach(volume ->
        cluster.storage.volumeBytes.merge(volume.id(), byteCount / open.size(), Long::sum));
  }

  private List<Volume> listWrittenVolumes() {
    return cluster.getMap().volumes().stream()
        .filter(volume -> cluster.storage.volumeBytes.containsKey(volume.id()))
        .toList();
  }

  private List<Set<NodeRef>> listCells() {
    return cluster.getMap().groups().stream()
        .map(group -> Set.copyOf(group.replicas()))
        .distinct()
        .toList();
  }

  private List<Volume> listOpenVolumes(Set<NodeRef> cell) {
    return cluster.getMap().volumes().stream()
        .filter(volume -> volume.writable() && cell.equals(Set.copyOf(volume.replicas())))
        .toList();
  }
}
