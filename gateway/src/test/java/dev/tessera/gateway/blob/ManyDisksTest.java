package dev.tessera.gateway.blob;

import static dev.tessera.gateway.blob.BlobCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.blob.disk.DiskLabel;
import dev.tessera.disk.DurableFiles;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobReport.StoreFault;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.blob.DiskReport;
import dev.tessera.protocol.blob.DiskReport.State;
import dev.tessera.protocol.blob.DiskRpc;
import dev.tessera.protocol.blob.DiskRpc.DiskAction;
import dev.tessera.protocol.cluster.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of three nodes has two disks apart from its indexes, and one of two volumes on each. */
class ManyDisksTest extends BlobClusterFixture {
  private static final long TIMEOUT_MILLIS = 1_000;

  private final Map<BlobRef, byte[]> contents = new HashMap<>();
  private FakeGroup group;
  private FaultyNode node;

  private void startDisks(long timeoutMillis) throws IOException {
    cluster =
        new BlobCluster(
            directory,
            3,
            BlobCluster.createSettings(BlobCluster.NEVER_MILLIS, BlobCluster.NEVER_MILLIS));
    recordDefects();
    for (FaultyNode each : cluster.nodes) {
      each.stop();
      each.deleteStore();
      each.dataDirectories = List.of(createDirectory(each, "a"), createDirectory(each, "b"));
      each.diskTimeoutMillis = timeoutMillis;
      each.start();
    }
    cluster.setVolume(1, 1, 2, 3);
    cluster.setVolume(2, 1, 2, 3);
    client = cluster.createClient();
    group = new FakeGroup(cluster, client);
    node = cluster.getNode(1);
    awaitCompleteReplicas();
    while (selectBlobs(1).isEmpty() || selectBlobs(2).isEmpty()) {
      contents.putAll(group.uploadMix(5));
    }
    waitUntil(() ->
        cluster.nodes.stream()
            .allMatch(each -> each.getLiveBytes() >= BlobCluster.sumLengths(contents.keySet())));
    awaitCompleteReplicas();
  }

  private Path createDirectory(FaultyNode owner, String name) throws IOException {
    return Files.createDirectories(directory.resolve("disk-" + owner.ref.id() + name));
  }

  private Map<BlobRef, byte[]> selectBlobs(int volumeId) {
    Map<BlobRef, byte[]> selected = new HashMap<>(contents);
    selected.keySet().removeIf(blob -> blob.volumeId() != volumeId);
    return selected;
  }

  /** Finds the disk by the volume's size. */
  private Path findDisk(FaultyNode owner, int volumeId) {
    long liveBytes = getVolume(owner, volumeId).liveBytes();
    return Path.of(
        owner.getReport().disks().stream()
            .filter(disk -> disk.liveBytes() == liveBytes)
            .findAny()
            .orElseThrow()
            .directory());
  }

  private static DiskReport getDisk(FaultyNode owner, Path disk) {
    return owner.getReport().disks().stream()
        .filter(each -> each.directory().equals(disk.toString()))
        .findAny()
        .orElseThrow();
  }

  private static VolumeReport getVolume(FaultyNode owner, int volumeId) {
    return owner.getReport().volumes().stream()
        .filter(each -> each.volumeId() == volumeId)
        .findAny()
        .orElse(new VolumeReport(volumeId, 0, 0, List.of(), 0, 0));
  }

  private boolean hasCompleteReplicas(Volume volume) {
    return cluster.nodes.stream()
        .map(each -> getVolume(each, volume.id()))
        .allMatch(report ->
            report.membershipVersion() == volume.membershipVersion()
                && report.unsyncedPeers().isEmpty()
                && report.corruptCount() == 0
                && report.fault() == null);
  }

  private void awaitCompleteReplicas() {
    cluster.getMap().volumes().forEach(volume -> waitUntil(() -> hasCompleteReplicas(volume)));
  }

  /** Takes the coordinator's steps for volume 1, and checks that the node alone has all blobs. */
  private void restoreReplica() {
    waitUntil(() -> getVolume(node, 1).fault() == StoreFault.LOST);
    cluster.readmitReplicas(1, node.ref.id());
    awaitCompleteReplicas();
    cluster.finishReadmission(1);
    cluster.assertStoredOn(node, contents);
  }

  private void changeDisk(DiskAction action, Path disk) {
    client.callNode(
        node, DiskRpc.CHANGE_DISK, new DiskRpc.ChangeDisk(node.ref.id(), action, disk.toString()));
  }

  private static List<Path> listOpenFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path descriptor : DurableFiles.listDirectory(Path.of("/proc/self/fd"))) {
      try {
        files.add(Files.readSymbolicLink(descriptor));
      } catch (NoSuchFileException _) {
        // It has been closed meanwhile.
      }
    }
    return files;
  }

  private Path unmountDisk(Path disk) throws IOException {
    Path unmounted = Files.move(disk, disk.resolveSibling(disk.getFileName() + "-unmounted"));
    Files.createDirectory(disk);
    return unmounted;
  }

  /** Returns whether this thread edits the table of disks after it has read a label. */
  private static boolean isAdmittingDisk() {
    return Arrays.stream(Thread.currentThread().getStackTrace())
        .map(StackTraceElement::getMethodName)
        .toList()
        .containsAll(List.of("admitDisk", "editTable"));
  }

  /** Writes until a write has met the fault of volume 1, and then expects three copies of each. */
  private void assertWritesAvoidFirstVolume(Path disk, State expectedState) {
    waitUntil(() -> {
      contents.putAll(group.uploadMix(3));
      return getDisk(node, disk).state() == expectedState && getVolume(node, 1).fault() != null;
    });
    BlobCluster.Client other = cluster.createClient();
    for (int count = 0; count < 20; count++) {
      assertThat(other.writeMix(2).keySet()).allMatch(blob -> blob.volumeId() == 2);
    }
    assertThat(other.getTwoCopyCount()).isZero();
    other.assertReadable(contents);
  }

  @Test
  void failedSyncsCloseOnlyTheirDiskAndItsVolumeRejoins() throws IOException {
    startDisks(TIMEOUT_MILLIS);
    Path disk = findDisk(node, 1);
    node.syncFaults.put(
        disk,
        () -> {
          throw new IOException("Input/output error");
        });

    assertWritesAvoidFirstVolume(disk, State.FAILED);
    restoreReplica();

    // The node reopens the disk each second until its third failure, and then keeps it closed.
    await()
        .pollInterval(Duration.ofMillis(20))
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(() -> {
          assertThat(getDisk(node, disk).reason()).contains("Input/output error");
          assertThat(listOpenFiles()).noneMatch(file -> file.startsWith(disk));
          assertThat(
                  node.metrics
                      .get("tessera.blob.disk.faulty")
                      .tag("disk", disk.toString())
                      .gauge()
                      .value())
              .isOne();
        });
  }

  @Test
  void fullDiskRejectsOnlyItsVolume() throws IOException {
    startDisks(TIMEOUT_MILLIS);
    Path disk = findDisk(node, 1);
    node.fullDirectories.add(disk);

    assertWritesAvoidFirstVolume(disk, State.FULL);

    assertThat(getVolume(node, 1).fault()).isEqualTo(StoreFault.FULL);
    assertThat(node.getReport().freeBytes()).isPositive();
  }

  @Test
  void stalledDiskRejectsOnlyItsVolume() throws IOException {
    startDisks(TIMEOUT_MILLIS);
    Path disk = findDisk(node, 1);
    CountDownLatch recovery = new CountDownLatch(1);
    node.syncFaults.put(disk, recovery::await);
    try {
      assertWritesAvoidFirstVolume(disk, State.SLOW);
    } finally {
      recovery.countDown();
    }
    // Without probes, the state would last for a minute.
    await().atMost(Duration.ofSeconds(30)).until(() -> getDisk(node, disk).state() == State.ONLINE);
  }

  @Test
  void missingMountStaysEmptyUntilItIsReplaced() throws IOException {
    startDisks(BlobCluster.NEVER_MILLIS);
    Path disk = findDisk(node, 1);
    node.stop();
    unmountDisk(disk);
    node.start();

    assertWritesAvoidFirstVolume(disk, State.MISSING);
    assertThatThrownBy(() -> changeDisk(DiskAction.ADD, disk))
        .hasMessageContaining("tessera disk replace");
    assertThat(disk).isEmptyDirectory();

    changeDisk(DiskAction.REPLACE, disk);
    restoreReplica();
    assertThat(getDisk(node, disk).state()).isEqualTo(State.ONLINE);
  }

  @ParameterizedTest
  @ValueSource(longs = {TIMEOUT_MILLIS, Long.MAX_VALUE})
  void swappedDisksKeepTheirVolumes(long timeoutMillis) throws IOException {
    startDisks(timeoutMillis);
    Path first = findDisk(node, 1);
    Path second = findDisk(node, 2);
    long firstBytes = getDisk(node, first).liveBytes();
    long secondBytes = getDisk(node, second).liveBytes();
    assertThat(firstBytes).isNotEqualTo(secondBytes);
    Path temporary = Files.move(first, directory.resolve("temporary"));
    Files.move(second, first);
    Files.move(temporary, second);

    waitUntil(() ->
        getDisk(node, second).liveBytes() >= firstBytes
            && getDisk(node, first).liveBytes() >= secondBytes);
    // Only a disk that was closed for longer than timeoutMillis needs a coordinator.
    waitUntil(() -> {
      for (int volumeId : List.of(1, 2)) {
        if (getVolume(node, volumeId).fault() == StoreFault.LOST) {
          assertThat(timeoutMillis).isEqualTo(TIMEOUT_MILLIS);
          cluster.readmitReplicas(volumeId, node.ref.id());
        }
      }
      return cluster.getMap().volumes().stream().allMatch(this::hasCompleteReplicas);
    });
    assertThat(findDisk(node, 1)).isEqualTo(second);
    assertThat(findDisk(node, 2)).isEqualTo(first);
    cluster.assertStoredOn(node, contents);
  }

  @Test
  void oldCopyAndForeignDiskAreRefusedAndTheOldCopyCountsAsNoReplica() throws IOException {
    startDisks(BlobCluster.NEVER_MILLIS);
    Path disk = findDisk(node, 1);
    node.stop();
    Path copy = Files.createDirectory(directory.resolve("copy"));
    PathUtils.copyDirectory(disk, copy);
    node.start();
    int blobCount = selectBlobs(1).size();
    while (selectBlobs(1).size() == blobCount) {
      contents.putAll(group.uploadMix(3));
    }
    node.stop();
    DurableFiles.deleteDirectory(disk);
    Files.createDirectory(disk);
    PathUtils.copyDirectory(cluster.getNode(2).dataDirectories.getFirst(), disk);
    node.start();
    assertThat(getDisk(node, disk).reason()).contains("nodeId=2");
    assertThatThrownBy(() -> changeDisk(DiskAction.REPLACE, disk)).hasMessageContaining("nodeId=2");

    DurableFiles.deleteDirectory(disk);
    Files.move(copy, disk);
    waitUntil(() -> getDisk(node, disk).reason().contains("old copy"));
    assertThat(getVolume(node, 1).fault()).isEqualTo(StoreFault.UNAVAILABLE);

    changeDisk(DiskAction.ADD, disk);
    restoreReplica();
  }

  @Test
  void blobsOfThreeLostDisksAreReportedAndReturnWithOneOfThem() throws IOException {
    startDisks(TIMEOUT_MILLIS);
    Path disk = findDisk(node, 1);
    // The nodes would restore small blobs from their caches.
    for (FaultyNode each : cluster.nodes) {
      each.stop();
      each.start();
    }
    awaitCompleteReplicas();
    List<Path> unmounted = new ArrayList<>();
    for (FaultyNode each : cluster.nodes) {
      unmounted.add(unmountDisk(findDisk(each, 1)));
    }
    waitUntil(() ->
        cluster.nodes.stream().allMatch(each -> getVolume(each, 1).fault() == StoreFault.LOST));
    cluster.readmitReplicas(1, 1, 2, 3);
    for (FaultyNode each : cluster.nodes) {
      waitUntil(() -> {
        VolumeReport report = getVolume(each, 1);
        assertThat(
                report.membershipVersion() < 2
                    || report.corruptCount() > 0
                    || !report.unsyncedPeers().isEmpty())
            .as("%s", report)
            .isTrue();
        return report.lostCount() == selectBlobs(1).size();
      });
    }
    assertThat(client.listLostBlobs(node))
        .containsExactlyInAnyOrderElementsOf(selectBlobs(1).keySet());

    Files.delete(disk);
    Files.move(unmounted.getFirst(), disk);

    awaitCompleteReplicas();
    waitUntil(
        () -> getDisk(node, disk).state() == State.ONLINE && getDisk(node, disk).liveBytes() == 0);
    cluster.nodes.forEach(each -> cluster.assertStoredOn(each, contents));
  }

  @Test
  void returningDiskHandsOverTheRecordsThatItCouldNotReadBeforeItsLoss() throws IOException {
    startDisks(TIMEOUT_MILLIS);
    List<Path> disks = cluster.nodes.stream().map(each -> findDisk(each, 1)).toList();
    Path disk = disks.getFirst();
    cluster.nodes.forEach(FaultyNode::stop);
    unmountDisk(disks.get(1));
    unmountDisk(disks.get(2));
    Path segments;
    try (Stream<Path> paths = Files.walk(disk)) {
      segments =
          disk.relativize(paths.filter(path -> path.endsWith("segments")).findAny().orElseThrow());
    }
    Path unreadable = Files.move(disk.resolve(segments), directory.resolve("unreadable"));
    for (FaultyNode each : cluster.nodes) {
      each.start();
    }
    waitUntil(() -> node.getCount("tessera.blob.corruptions") >= selectBlobs(1).size());
    Path unmounted = unmountDisk(disk);
    waitUntil(() ->
        cluster.nodes.stream().allMatch(each -> getVolume(each, 1).fault() == StoreFault.LOST));
    cluster.readmitReplicas(1, 1, 2, 3);
    waitUntil(() -> cluster.nodes.stream().allMatch(each -> each.countLostBlobs() > 0));

    DurableFiles.deleteDirectory(unmounted.resolve(segments));
    Files.move(unreadable, unmounted.resolve(segments));
    Files.delete(disk);
    Files.move(unmounted, disk);

    waitUntil(() -> {
      DiskReport report = getDisk(node, disk);
      return report.state() == State.ONLINE && report.liveBytes() == 0;
    });
    cluster.nodes.forEach(each -> cluster.assertStoredOn(each, contents));
  }

  @Test
  void diskThatIsUnmountedDuringItsAdmissionGetsNoLabel() throws IOException {
    startDisks(BlobCluster.NEVER_MILLIS);
    Path disk = findDisk(node, 1);
    Path unmounted = unmountDisk(disk);
    waitUntil(() -> getDisk(node, disk).state() == State.MISSING);
    CompletableFuture<Void> labelRead = new CompletableFuture<>();
    CompletableFuture<Void> admissionPermit = new CompletableFuture<>();
    node.mapSupplier =
        () -> {
          if (isAdmittingDisk() && Files.exists(disk.resolve(DiskLabel.FILE_NAME))) {
            labelRead.complete(null);
            admissionPermit.join();
          }
          return cluster.getMap();
        };
    Files.delete(disk);
    Files.move(unmounted, disk);
    try {
      waitUntil(labelRead::isDone);
      unmountDisk(disk);
    } finally {
      admissionPermit.complete(null);
    }

    assertThatThrownBy(() -> changeDisk(DiskAction.ADD, disk))
        .hasMessageContaining("tessera disk replace");
    assertThat(disk.resolve(DiskLabel.FILE_NAME)).doesNotExist();
  }

  @Test
  void singleDirectoryGainsADiskAndIsDrainedAndRemoved() throws IOException {
    startCluster(3);
    group = new FakeGroup(cluster, client);
    node = cluster.getNode(1);
    contents.putAll(group.uploadMix(20));
    waitUntil(() -> node.getLiveBytes() >= BlobCluster.sumLengths(contents.keySet()));
    assertThatThrownBy(() -> changeDisk(DiskAction.DRAIN, node.nodeDirectory))
        .hasMessageContaining("Add a disk first");
    assertThat(node.directory.resolveSibling("disks")).doesNotExist();
    Path added = createDirectory(node, "a");

    changeDisk(DiskAction.ADD, added);
    assertThatThrownBy(() -> changeDisk(DiskAction.REMOVE, node.nodeDirectory))
        .hasMessageContaining("tessera disk drain");
    changeDisk(DiskAction.DRAIN, node.nodeDirectory);
    waitUntil(() -> getVolume(node, 1).fault() == StoreFault.LOST);
    cluster.assertStoredOn(node, contents);
    restoreReplica();
    waitUntil(() -> getDisk(node, node.nodeDirectory).state() == State.DRAINED);
    changeDisk(DiskAction.REMOVE, node.nodeDirectory);
    node.stop();
    node.start();

    assertThat(node.directory).doesNotExist();
    assertThat(node.getReport().disks())
        .extracting(DiskReport::directory)
        .containsExactly(added.toString());
    cluster.assertStoredOn(node, contents);
  }

  @Test
  void diskWithoutItsLabelCountsAsAnOldCopy() throws IOException {
    startDisks(BlobCluster.NEVER_MILLIS);
    Path disk = findDisk(node, 1);
    Files.delete(disk.resolve(DiskLabel.FILE_NAME));
    waitUntil(() -> getDisk(node, disk).reason().contains("old copy"));

    changeDisk(DiskAction.ADD, disk);
    restoreReplica();

    assertThat(node.getReport().repairedBytes()).isZero();
  }

  @Test
  void oldCopyOfTheIndexesIsRebuiltFromTheNewerDisks() throws IOException {
    startDisks(BlobCluster.NEVER_MILLIS);
    node.stop();
    Path copy = Files.createDirectory(directory.resolve("copy"));
    PathUtils.copyDirectory(node.nodeDirectory, copy);
    node.start();
    awaitCompleteReplicas();
    node.stop();
    DurableFiles.deleteDirectory(node.nodeDirectory);
    Files.move(copy, node.nodeDirectory);
    List<Path> markers = new ArrayList<>();
    for (Path store : DurableFiles.listDirectory(node.directory.getParent())) {
      if (Files.exists(store.resolve("index"))) {
        markers.add(Files.createFile(store.resolve("index").resolve("marker")));
      }
    }
    node.start();

    awaitCompleteReplicas();
    assertThat(markers).hasSize(2).noneMatch(Files::exists);
    cluster.assertStoredOn(node, contents);
  }

  @Test
  void corruptTableMakesEveryVolumeRejoinWithoutCopying() throws IOException {
    startDisks(BlobCluster.NEVER_MILLIS);
    node.stop();
    Files.writeString(node.directory.resolveSibling("disks").resolve("table"), "garbage");
    node.start();

    waitUntil(() -> getVolume(node, 2).fault() == StoreFault.LOST);
    cluster.readmitReplicas(2, node.ref.id());
    restoreReplica();

    assertThat(node.getReport().repairedBytes()).isZero();
  }
}
