package dev.tessera.blob.disk;

import static java.util.Objects.requireNonNull;

import dev.tessera.blob.disk.DiskState.Copy;
import dev.tessera.blob.disk.DiskState.Health;
import dev.tessera.blob.disk.DiskTable.Assignment;
import dev.tessera.blob.disk.DiskTable.Entry;
import dev.tessera.blob.disk.DiskTable.Mode;
import dev.tessera.blob.disk.DiskTable.Status;
import dev.tessera.protocol.blob.BlobReport.StoreFault;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides on which disk each volume of a node lives, and edits a {@link DiskTable} accordingly.
 *
 * <p>A volume changes its disk in one way only, whether that has failed, is full or is drained: the
 * node gives up the store, the coordinator makes it an incoming replica under a new membership, and
 * the node then starts another store. Nothing here deletes a blob. The former disk hands its blobs
 * over like a removed node (journal/many-disks.md).
 */
public final class VolumePlacement {
  /** Each of these is read-only and degraded meanwhile. */
  private static final int MAX_DRAINING_VOLUMES_PER_DISK = 4;

  private final DiskTable table;
  private final ClusterMap map;
  private final NodeRef self;
  private final Map<Long, DiskState> disks;
  private final Map<Integer, Volume> volumes = new HashMap<>();

  /** {@code disks} has the state of each disk of {@code table} that is not removed, by its ID. */
  public VolumePlacement(
      DiskTable table, ClusterMap map, NodeRef self, Map<Long, DiskState> disks) {
    this.table = table;
    this.map = map;
    this.self = self;
    this.disks = disks;
    map.volumes().forEach(volume -> volumes.put(volume.id(), volume));
  }

  /** Takes the next step for each volume. */
  public void placeVolumes() {
    if (map.volumes().isEmpty()) {
      return;
    }
    List<Volume> ownVolumes =
        map.volumes().stream().filter(volume -> volume.replicas().contains(self)).toList();
    if (table.getMode() != Mode.MULTIPLE) {
      boolean isLost = table.getMode() == Mode.REBUILT;
      ownVolumes.forEach(volume ->
          table.putAssignment(
              new Assignment(
                  volume.id(), DiskTable.FIRST_DISK_ID, volume.membershipVersion(), isLost, 0)));
      table.setMode(Mode.MULTIPLE);
    }
    for (Assignment assignment : table.listAssignments()) {
      Volume volume = volumes.get(assignment.volumeId());
      if (volume != null
          && !volume.replicas().contains(self)
          && volume.membershipVersion() >= assignment.membershipVersion()) {
        table.removeAssignment(volume.id());
      }
    }
    for (Volume volume : ownVolumes) {
      Assignment assignment = table.findAssignment(volume.id());
      if (assignment == null) {
        placeNewVolume(volume.id(), volume.membershipVersion());
      } else if (!assignment.isLost()) {
        checkStore(volume, assignment);
      } else if (assignment.isReadmitted(volume, self) && volume.listTarget().contains(self)) {
        Long diskId = selectDisk(volume.id(), assignment.liveBytes());
        if (diskId != null) {
          table.putAssignment(
              new Assignment(
                  volume.id(), diskId, volume.membershipVersion(), false, assignment.liveBytes()));
        }
      }
    }
  }

  /** Places a volume without an assignment. A request may name one that the map does not yet. */
  public void placeNewVolume(int volumeId, int membershipVersion) {
    Volume volume = volumes.get(volumeId);
    if (table.getMode() != Mode.MULTIPLE
        || table.findAssignment(volumeId) != null
        || (volume != null && volume.membershipVersion() > membershipVersion)) {
      return;
    }
    Long diskId = selectDisk(volumeId, 0);
    if (diskId == null) {
      // On a full disk the replica still answers its peers, and the coordinator moves it on.
      diskId = listUsableDiskIds().stream().findFirst().orElse(null);
    }
    if (diskId != null) {
      table.putAssignment(new Assignment(volumeId, diskId, membershipVersion, false, 0));
    } else if (disks.values().stream().allMatch(disk -> disk.health() == Health.TIMED_OUT)) {
      table.putAssignment(
          new Assignment(volumeId, DiskTable.FIRST_DISK_ID, membershipVersion, true, 0));
    }
  }

  private void checkStore(Volume volume, Assignment assignment) {
    DiskState disk = disks.get(assignment.diskId());
    if (disk == null || disk.health() == Health.TIMED_OUT || mustLeave(volume, assignment, disk)) {
      table.releaseVolume(assignment, volume.membershipVersion());
    }
  }

  private boolean mustLeave(Volume volume, Assignment assignment, DiskState disk) {
    Copy copy = disk.getCopy(volume.id());
    if (copy.removedVersion()
        >= Math.max(volume.membershipVersion(), assignment.membershipVersion())) {
      // Only a new membership can end a handover.
      return true;
    }
    if (copy.lacksRoom()) {
      // The room doubles with each move, so a volume that fits nowhere comes to rest.
      return selectDisk(volume.id(), Math.max(2 * copy.liveBytes(), assignment.liveBytes()))
          != null;
    }
    return requireNonNull(table.findDisk(assignment.diskId())).status() == Status.DRAINING
        && isStable(volume)
        && countLeavingVolumes(assignment.diskId(), disk) < MAX_DRAINING_VOLUMES_PER_DISK
        && selectDisk(volume.id(), copy.liveBytes()) != null;
  }

  private boolean isStable(Volume volume) {
    return volume.incomingIds().isEmpty()
        && volume.listOutgoing().isEmpty()
        && map.nodes().stream()
            .noneMatch(node -> !node.live() && volume.replicas().contains(node.ref()));
  }

  /** Counts the volumes that have left the disk, and have no complete store on this node yet. */
  private long countLeavingVolumes(long diskId, DiskState disk) {
    return table.listAssignments().stream()
        .filter(each ->
            each.isLost()
                ? each.diskId() == diskId
                : each.diskId() != diskId
                    && disk.getCopy(each.volumeId()).liveBytes() > 0
                    && isIncoming(each))
        .count();
  }

  private boolean isIncoming(Assignment assignment) {
    Volume volume = volumes.get(assignment.volumeId());
    return volume != null && volume.incomingIds().contains(self.id());
  }

  /** Records the size of each complete store, for the choice of a disk after its loss. */
  public void recordSizes() {
    for (Assignment each : table.listAssignments()) {
      DiskState disk = disks.get(each.diskId());
      if (!each.isLost() && !isIncoming(each) && disk != null && disk.health() == Health.ONLINE) {
        table.putAssignment(
            new Assignment(
                each.volumeId(),
                each.diskId(),
                each.membershipVersion(),
                false,
                disk.getCopy(each.volumeId()).liveBytes()));
      }
    }
  }

  /**
   * Returns the disk with room for {@code liveBytes} that has the most blobs of the volume already,
   * or else one without volumes, or else the one with the most room for each volume that it fills.
   */
  private @Nullable Long selectDisk(int volumeId, long liveBytes) {
    Map<Long, Long> freeBytes = new HashMap<>();
    Map<Long, Integer> growingCounts = new HashMap<>();
    Set<Long> usedIds = new HashSet<>();
    disks.forEach((id, disk) -> freeBytes.put(id, disk.freeBytes()));
    for (Assignment each : table.listAssignments()) {
      Volume volume = volumes.get(each.volumeId());
      DiskState disk = disks.get(each.diskId());
      if (!each.isLost()) {
        usedIds.add(each.diskId());
      }
      if (!each.isLost()
          && disk != null
          && (volume == null || volume.writable() || isIncoming(each))) {
        growingCounts.merge(each.diskId(), 1, Integer::sum);
        long missingBytes = each.liveBytes() - disk.getCopy(each.volumeId()).liveBytes();
        freeBytes.merge(
            each.diskId(), isIncoming(each) ? -Math.max(0, missingBytes) : 0, Long::sum);
      }
    }
    ToLongFunction<Long> getStoredBytes =
        id -> requireNonNull(disks.get(id)).getCopy(volumeId).liveBytes();
    return listUsableDiskIds().stream()
        .filter(id ->
            freeBytes.getOrDefault(id, 0L)
                > Math.max(0, liveBytes - getStoredBytes.applyAsLong(id)))
        .max(
            Comparator.comparingLong(getStoredBytes)
                .thenComparing(id -> !usedIds.contains(id))
                .thenComparingLong(
                    id -> freeBytes.getOrDefault(id, 0L) / (1 + growingCounts.getOrDefault(id, 0))))
        .orElse(null);
  }

  private List<Long> listUsableDiskIds() {
    return table.listDisks().stream()
        .filter(entry -> entry.status() == Status.ACTIVE)
        .map(Entry::id)
        .filter(id -> disks.containsKey(id) && disks.get(id).health() == Health.ONLINE)
        .toList();
  }

  /** Returns the report of a replica whose store is absent or closed. It counts as no copy. */
  public static VolumeReport describeAbsentStore(
      Volume volume, @Nullable Assignment assignment, NodeRef self) {
    StoreFault fault =
        assignment == null || !assignment.isLost()
            ? StoreFault.UNAVAILABLE
            : assignment.isReadmitted(volume, self) ? StoreFault.UNPLACED : StoreFault.LOST;
    List<Integer> peerIds =
        volume.replicas().stream().map(NodeRef::id).filter(id -> id != self.id()).toList();
    return new VolumeReport(
        volume.id(),
        volume.membershipVersion(),
        0,
        peerIds,
        fault == StoreFault.UNPLACED ? 0 : 1,
        0,
        fault);
  }
}
