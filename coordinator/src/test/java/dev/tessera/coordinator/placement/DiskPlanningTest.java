package dev.tessera.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.blob.BlobReport.StoreFault;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.blob.DiskReport;
import dev.tessera.protocol.blob.DiskReport.State;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The first node reports on its disks. Twelve volumes are on the first three nodes. */
class DiskPlanningTest {
  private static final long DISK_BYTES = 1L << 40;
  private static final DiskReport USED =
      new DiskReport("/a", State.ONLINE, "", DISK_BYTES, DISK_BYTES, 0, 12);
  private static final DiskReport FAILED = new DiskReport("/b", State.FAILED, "", 0, 0, 0, 0);

  private final List<NodeInfo> nodes =
      IntStream.rangeClosed(1, 4)
          .mapToObj(id ->
              new NodeInfo(
                  new NodeRef(id, "n" + id),
                  "n" + id,
                  NodeInfo.Role.STORAGE,
                  "z" + id,
                  "",
                  true,
                  false))
          .toList();
  private final List<NodeRef> replicas = nodes.stream().limit(3).map(NodeInfo::ref).toList();
  private final List<Volume> volumes =
      new ArrayList<>(
          IntStream.rangeClosed(1, 12).mapToObj(id -> new Volume(id, 1, replicas, true)).toList());

  /** {@code fault} is that of volume 1 on the first node. */
  private List<Volume> planVolumes(int nodeCount, StoreFault fault, DiskReport... disks) {
    List<ObservedNode> observed = new ArrayList<>();
    for (NodeInfo node : nodes.subList(0, nodeCount)) {
      boolean isFirst = node.ref().id() == 1;
      List<DiskReport> reports = isFirst ? List.of(disks) : List.of(USED);
      List<VolumeReport> stores =
          volumes.stream()
              .filter(volume -> volume.replicas().contains(node.ref()))
              .map(volume ->
                  isFirst && volume.id() == 1 && fault != null
                      ? new VolumeReport(
                          1,
                          volume.membershipVersion(),
                          0,
                          fault == StoreFault.FULL ? List.of() : List.of(2, 3),
                          0,
                          0,
                          fault)
                      : new VolumeReport(
                          volume.id(), volume.membershipVersion(), 0, List.of(), 0, 0))
              .toList();
      BlobReport blobs =
          new BlobReport(
              DISK_BYTES,
              reports.stream().mapToLong(DiskReport::freeBytes).sum(),
              0,
              0,
              0,
              stores,
              reports);
      observed.add(new ObservedNode(node, NodeHealth.LIVE, new NodeReport(null, blobs), 1));
    }
    ClusterMap map = new ClusterMap(1, nodes.subList(0, nodeCount), List.of(), volumes);
    return new VolumePlanner(
            new ClusterView(map, observed, List.of(), Map.of()), List.of(), new Random(1))
        .planVolumes();
  }

  @Test
  void readmitsALostStoreAndEndsThatOnceTheCopyIsComplete() {
    Volume readmitted = new Volume(1, 2, replicas, false, List.of(1), List.of(1));
    assertThat(planVolumes(3, StoreFault.LOST, USED, FAILED)).containsExactly(readmitted);

    volumes.set(0, readmitted);
    assertThat(planVolumes(3, null, USED, FAILED))
        .containsExactly(new Volume(1, 2, replicas, true));
  }

  @Test
  void keepsAVolumeWritableWhileNoDiskCanTakeItsThirdCopy() {
    assertThat(planVolumes(3, StoreFault.LOST, FAILED)).isEmpty();
  }

  @Test
  void movesAReplicaForWhichItsNodeHasNoDisk() {
    assertThat(planVolumes(4, StoreFault.LOST, FAILED).getFirst().lostStoreIds())
        .containsExactly(1);

    volumes.set(0, new Volume(1, 2, replicas, false, List.of(1), List.of(1)));
    Volume moved = planVolumes(4, StoreFault.UNPLACED, FAILED).getFirst();
    assertThat(moved.listOutgoing()).containsExactly(replicas.getFirst());
    assertThat(moved.lostStoreIds()).containsExactly(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "UNAVAILABLE"})
  void replacesAVolumeWhoseDiskTakesNoBlobs(StoreFault fault) {
    assertThat(planVolumes(3, fault, USED, FAILED))
        .extracting(Volume::id, Volume::writable)
        .containsExactly(tuple(1, false), tuple(13, true));
  }

  @Test
  void createsAVolumeForAnUnusedDiskAlthoughEnoughAreWritable() {
    IntStream.rangeClosed(13, 20).forEach(id -> volumes.add(new Volume(id, 1, replicas, true)));

    assertThat(planVolumes(3, null, USED, USED)).isEmpty();
    assertThat(
            planVolumes(
                3,
                null,
                USED,
                new DiskReport("/b", State.ONLINE, "", DISK_BYTES, DISK_BYTES, 0, 0)))
        .extracting(Volume::id)
        .containsExactly(21);
  }
}
