package dev.tessera.simulation.disk;

import dev.tessera.blob.disk.DiskAdmission;
import dev.tessera.blob.disk.DiskAdmission.Intent;
import dev.tessera.blob.disk.DiskLabel;
import dev.tessera.blob.disk.DiskRefusal;
import dev.tessera.blob.disk.DiskState;
import dev.tessera.blob.disk.DiskState.Health;
import dev.tessera.blob.disk.DiskTable;
import dev.tessera.blob.disk.DiskTable.Assignment;
import dev.tessera.blob.disk.DiskTable.Entry;
import dev.tessera.blob.disk.VolumePlacement;
import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.blob.BlobReport.StoreFault;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import dev.tessera.simulation.disk.DiskSimulation.Violation;
import dev.tessera.simulation.disk.ModeledDisk.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/** A storage node with the production decisions about disks, and a model of their repair. */
final class ModeledNode {
  private static final long FREE_BYTES = 1L << 40;
  private static final int TIMEOUT_STEPS = 3;

  final NodeRef self;
  final List<String> directories = new ArrayList<>();
  final Map<String, ModeledDisk> mounts = new TreeMap<>();
  ClusterMap map = ClusterMap.EMPTY;
  DiskTable table = DiskTable.createEmpty(DiskTable.Mode.MULTIPLE);
  boolean isRunning = true;

  /** A node that has lost its table relies on the check of the file system. */
  boolean hasLostTable;

  private final Map<Long, ModeledDisk> openDisks = new TreeMap<>();
  private final Map<Long, Integer> offlineSteps = new HashMap<>();
  private final Random random;

  ModeledNode(int id, Random random) {
    self = new NodeRef(id, "node-" + id);
    this.random = random;
  }

  boolean isOpen(String directory) {
    return openDisks.containsValue(mounts.get(directory));
  }

  void closeDisks() {
    openDisks.clear();
  }

  /** Mounts {@code disk}, which may be null, and returns the previous one. */
  ModeledDisk mountDisk(String directory, ModeledDisk disk) {
    ModeledDisk previous = disk == null ? mounts.remove(directory) : mounts.put(directory, disk);
    openDisks.values().remove(previous);
    if (!directories.contains(directory)) {
      directories.add(directory);
    }
    return previous;
  }

  void openDisk(String directory, Intent intent) {
    if (isOpen(directory)) {
      return;
    }
    ModeledDisk disk = mounts.get(directory);
    String obstacle = disk == null && hasLostTable ? "it is no mount point" : null;
    DiskTable next = table.createCopy();
    DiskLabel label;
    try {
      label =
          new DiskAdmission(next, self.id(), map, openDisks.keySet(), random)
              .admitDisk(
                  new DiskAdmission.Content(
                      directory, disk == null ? null : disk.label, false, obstacle, false),
                  intent)
              .label();
    } catch (DiskRefusal _) {
      return;
    }
    Violation.MISSING_MOUNT_FILLED.check(disk != null, directory);
    Violation.FOREIGN_DISK_USED.check(
        disk.label == null || disk.label.nodeId() == self.id(), directory);
    table = next;
    disk.label = label;
    disk.stores.values().forEach(store -> store.volume = null);
    disk.stores.values().forEach(store -> store.checkedVersion = 0);
    openDisks.put(label.diskId(), disk);
    recordGenerations();
  }

  private void recordGenerations() {
    openDisks.forEach((id, disk) -> {
      disk.label = new DiskLabel(self.id(), id, disk.label.generation() + 1);
      table.putDisk(table.findDisk(id).withGeneration(disk.label.generation()));
    });
  }

  void superviseDisks() {
    directories.forEach(directory -> openDisk(directory, Intent.AUTOMATIC));
    recordGenerations();
    Map<Long, DiskState> states = new HashMap<>();
    for (Entry entry : table.listDisks()) {
      ModeledDisk disk = openDisks.get(entry.id());
      if (disk == null) {
        boolean hasTimedOut = offlineSteps.merge(entry.id(), 1, Integer::sum) >= TIMEOUT_STEPS;
        states.put(
            entry.id(),
            new DiskState(hasTimedOut ? Health.TIMED_OUT : Health.IMPAIRED, 0, Map.of()));
        continue;
      }
      offlineSteps.remove(entry.id());
      Map<Integer, DiskState.Copy> copies = new HashMap<>();
      disk.stores.forEach((id, store) ->
          copies.put(
              id,
              new DiskState.Copy(
                  store.blobIds.size(),
                  store.isRemoved ? store.fenceVersion : 0,
                  disk.isFull && !store.unsyncedPeerIds.isEmpty())));
      states.put(entry.id(), new DiskState(Health.ONLINE, disk.isFull ? 0 : FREE_BYTES, copies));
    }
    VolumePlacement placement = new VolumePlacement(table, map, self, states);
    placement.placeVolumes();
    placement.recordSizes();
  }

  private ModeledDisk findDisk(int volumeId) {
    Assignment assignment = table.findAssignment(volumeId);
    return !isRunning || assignment == null || assignment.isLost()
        ? null
        : openDisks.get(assignment.diskId());
  }

  /** Returns the open store in which the volume lives, or null. */
  Store findStore(int volumeId) {
    ModeledDisk disk = findDisk(volumeId);
    return disk == null ? null : disk.getStore(volumeId);
  }

  /** Returns the store that serves a request under the membership of {@code volume}, or null. */
  private Store findStore(Volume volume) {
    Store store = findStore(volume.id());
    return store == null
            || volume.membershipVersion()
                < Math.max(
                    store.fenceVersion, table.findAssignment(volume.id()).membershipVersion())
        ? null
        : store;
  }

  boolean acceptsWrite(Volume volume) {
    return findStore(volume) != null && !findDisk(volume.id()).isFull;
  }

  boolean canRead(int volumeId, int blobId) {
    return isRunning
        && openDisks.values().stream().anyMatch(disk -> disk.hasBlob(volumeId, blobId));
  }

  /** Returns the store that a peer's comparison reads, or null if that fails. */
  private Store listBlobs(Volume volume) {
    Assignment assignment = table.findAssignment(volume.id());
    if (isRunning && assignment != null && assignment.isLost()) {
      return map.volumes().contains(volume) && assignment.isReadmitted(volume, self)
          ? new Store()
          : null;
    }
    Store store = findStore(volume);
    if (store != null) {
      store.fenceVolume(volume.membershipVersion(), false);
    }
    return store;
  }

  /** Takes some steps of the repair of each volume. */
  void repairVolumes(
      Map<Integer, ModeledNode> nodes, Map<Integer, Set<Integer>> referencesByVolumeId) {
    for (Volume volume : map.volumes()) {
      Assignment assignment = table.findAssignment(volume.id());
      openDisks.forEach((diskId, disk) -> {
        if (volume.replicas().contains(self) && (assignment == null || assignment.isLost())) {
          disk.getStore(volume.id()).volume = null;
        } else if (volume.replicas().contains(self) && assignment.diskId() == diskId) {
          followVolume(volume, disk.getStore(volume.id()), nodes);
          repairStore(
              disk, volume, nodes, referencesByVolumeId.getOrDefault(volume.id(), Set.of()));
        } else if (disk.stores.containsKey(volume.id())) {
          handOverStore(
              disk.getStore(volume.id()),
              volume,
              nodes,
              referencesByVolumeId.getOrDefault(volume.id(), Set.of()));
        }
      });
    }
  }

  private void followVolume(Volume volume, Store store, Map<Integer, ModeledNode> nodes) {
    if (volume.membershipVersion() < store.fenceVersion) {
      return;
    }
    store.fenceVolume(volume.membershipVersion(), false);
    if (store.volume == null || store.volume.membershipVersion() != volume.membershipVersion()) {
      store.unsyncedPeerIds.clear();
      for (NodeRef peer : volume.replicas()) {
        if (!peer.equals(self)) {
          store.unsyncedPeerIds.add(peer.id());
          nodes.get(peer.id()).requestSync(volume.id(), self.id());
        }
      }
    }
    store.volume = store.isRemoved ? null : volume;
  }

  void requestSync(int volumeId, int senderId) {
    for (ModeledDisk disk : openDisks.values()) {
      Store store = disk.stores.get(volumeId);
      if (store != null
          && store.volume != null
          && store.volume.replicas().stream().anyMatch(node -> node.id() == senderId)) {
        store.unsyncedPeerIds.add(senderId);
      }
    }
  }

  private void repairStore(
      ModeledDisk disk, Volume volume, Map<Integer, ModeledNode> nodes, Set<Integer> references) {
    Store store = disk.getStore(volume.id());
    if (!volume.equals(store.volume) || random.nextInt(3) == 0) {
      return;
    }
    ModeledNode peer =
        nodes.get(volume.replicas().get(random.nextInt(volume.replicas().size())).id());
    Store source = store.unsyncedPeerIds.contains(peer.self.id()) ? peer.listBlobs(volume) : null;
    if (source != null && (!disk.isFull || store.blobIds.containsAll(source.blobIds))) {
      store.blobIds.addAll(source.blobIds);
      store.unsyncedPeerIds.remove(peer.self.id());
    }
    if (needsCheck(store)
        && store.unsyncedPeerIds.stream().noneMatch(id -> nodes.get(id).isRunning)) {
      store.missingIds.addAll(references);
      store.checkedVersion = volume.membershipVersion();
    }
    store.missingIds.stream()
        .filter(id -> !disk.isFull && peer.canRead(volume.id(), id))
        .forEach(store.blobIds::add);
    store.missingIds.removeAll(store.blobIds);
    store.missingIds.retainAll(references);
  }

  private boolean needsCheck(Store store) {
    return store.volume.requiresReferenceCheck(self)
        && store.checkedVersion < store.volume.membershipVersion();
  }

  private void handOverStore(
      Store store, Volume volume, Map<Integer, ModeledNode> nodes, Set<Integer> references) {
    store.volume = null;
    store.fenceVolume(volume.membershipVersion(), true);
    if (!store.isRemoved
        || store.fenceVersion != volume.membershipVersion()
        || random.nextBoolean()) {
      return;
    }
    store.blobIds.retainAll(references);
    boolean isConfirmed = true;
    for (NodeRef target : volume.listTarget()) {
      ModeledNode node = nodes.get(target.id());
      Store receiver = node.findStore(volume);
      if (receiver != null
          && !receiver.isRemoved
          && receiver.fenceVersion == volume.membershipVersion()
          && node.acceptsWrite(volume)) {
        receiver.blobIds.addAll(store.blobIds);
      } else {
        isConfirmed = false;
      }
    }
    if (isConfirmed) {
      store.blobIds.clear();
      store.missingIds.clear();
    }
  }

  BlobReport createReport(Map<Integer, ModeledNode> nodes) {
    long freeBytes =
        table.listDisks().stream()
                .filter(entry ->
                    entry.status() == DiskTable.Status.ACTIVE
                        && openDisks.containsKey(entry.id())
                        && !openDisks.get(entry.id()).isFull)
                .count()
            * FREE_BYTES;
    List<VolumeReport> reports = new ArrayList<>();
    for (Volume volume : map.volumes()) {
      Store store = findStore(volume.id());
      Assignment assignment = table.findAssignment(volume.id());
      if (store == null && volume.replicas().contains(self)) {
        reports.add(VolumePlacement.describeAbsentStore(volume, assignment, self));
      } else if (store != null
          && store.volume != null
          && store.volume.membershipVersion() >= assignment.membershipVersion()) {
        long lostCount =
            store.missingIds.stream()
                .filter(id ->
                    volume.replicas().stream()
                        .noneMatch(node -> nodes.get(node.id()).canRead(volume.id(), id)))
                .count();
        reports.add(
            new VolumeReport(
                volume.id(),
                store.volume.membershipVersion(),
                store.blobIds.size(),
                List.copyOf(store.unsyncedPeerIds),
                store.missingIds.size() + (needsCheck(store) ? 1 : 0),
                lostCount,
                findDisk(volume.id()).isFull && freeBytes > 0 ? StoreFault.FULL : null));
      } else if (store != null) {
        reports.add(new VolumeReport(volume.id(), -1, store.blobIds.size(), List.of(), 0, 0));
      }
    }
    return new BlobReport(FREE_BYTES * directories.size(), freeBytes, 0, 0, 0, reports);
  }
}
