package dev.tessera.blob.disk;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's disks, and the disk of each of its volumes. It is stored with the node's identity, whose
 * rollback check covers it. A table is edited as a copy, and never changed once it is published.
 */
public final class DiskTable {
  /** The store that a node with a single data directory has, wherever that is now. */
  public static final long FIRST_DISK_ID = 0;

  /** What holds for a volume without an {@link Assignment}. Part of the disk format. */
  public enum Mode {
    /** It lives on the first disk. */
    SINGLE,
    /** The node has never stored it. */
    MULTIPLE,
    /** Nothing is known, because the stored table was corrupt. */
    REBUILT
  }

  /** Part of the disk format. */
  public enum Status {
    ACTIVE,
    DRAINING,
    /** Keeps a directory that the settings still list out of use. */
    REMOVED
  }

  /**
   * One disk.
   *
   * @param generation a label with a lower one is an old copy; 0 while the disk has no label
   * @param isAdded whether only a command has named {@code directory}, and not the settings
   */
  public record Entry(long id, String directory, long generation, Status status, boolean isAdded) {
    public Entry withDirectory(String newDirectory, boolean newIsAdded) {
      return new Entry(id, newDirectory, generation, status, newIsAdded);
    }

    public Entry withGeneration(long newGeneration) {
      return new Entry(id, directory, newGeneration, status, isAdded);
    }

    public Entry withStatus(Status newStatus) {
      return new Entry(id, directory, generation, newStatus, isAdded);
    }
  }

  /**
   * The store of one volume.
   *
   * @param membershipVersion the membership under which the store began, or under which it was lost
   * @param isLost whether the node has given up the store on {@code diskId}, and has no other
   * @param liveBytes the last known size of a complete copy
   */
  public record Assignment(
      int volumeId, long diskId, int membershipVersion, boolean isLost, long liveBytes) {
    /** Returns whether the map has made {@code self} incoming since the store was lost. */
    public boolean isReadmitted(Volume volume, NodeRef self) {
      return volume.membershipVersion() > membershipVersion
          && volume.incomingIds().contains(self.id());
    }
  }

  /** The content of the file. */
  public record Stored(Mode mode, int epoch, List<Entry> disks, List<Assignment> assignments) {}

  private static final Assignment SINGLE_ASSIGNMENT = new Assignment(0, FIRST_DISK_ID, 0, false, 0);

  private final Map<Long, Entry> disks = new LinkedHashMap<>();
  private final Map<Integer, Assignment> assignments = new LinkedHashMap<>();
  private Mode mode;
  private int epoch;

  public DiskTable(Stored stored) {
    mode = stored.mode();
    epoch = stored.epoch();
    stored.disks().forEach(this::putDisk);
    stored.assignments().forEach(this::putAssignment);
  }

  public static DiskTable createEmpty(Mode mode) {
    return new DiskTable(new Stored(mode, 0, List.of(), List.of()));
  }

  public Stored toStored() {
    return new Stored(mode, epoch, listDisks(), listAssignments());
  }

  public DiskTable createCopy() {
    return new DiskTable(toStored());
  }

  public Mode getMode() {
    return mode;
  }

  void setMode(Mode newMode) {
    mode = newMode;
  }

  /** Returns a generation above all that any copy of any disk has had, {@code known} included. */
  long allocateGeneration(long known) {
    epoch = Math.max(epoch, (int) (known >>> Integer.SIZE)) + 1;
    return (long) epoch << Integer.SIZE;
  }

  public List<Entry> listDisks() {
    return List.copyOf(disks.values());
  }

  public @Nullable Entry findDisk(long id) {
    return disks.get(id);
  }

  public @Nullable Entry findDisk(String directory) {
    return disks.values().stream()
        .filter(disk -> disk.directory().equals(directory))
        .findAny()
        .orElse(null);
  }

  public void putDisk(Entry disk) {
    disks.put(disk.id(), disk);
  }

  /** Forgets a disk, and gives up its volumes. */
  public void removeDisk(long id, ClusterMap map) {
    releaseVolumes(id, map);
    disks.remove(id);
  }

  public List<Assignment> listAssignments() {
    return List.copyOf(assignments.values());
  }

  /** Returns the number of volumes that live on a disk, unless the mode is {@link Mode#SINGLE}. */
  public int countVolumes(long diskId) {
    return (int)
        assignments.values().stream()
            .filter(each -> each.diskId() == diskId && !each.isLost())
            .count();
  }

  public @Nullable Assignment findAssignment(int volumeId) {
    return mode == Mode.SINGLE ? SINGLE_ASSIGNMENT : assignments.get(volumeId);
  }

  void putAssignment(Assignment assignment) {
    assignments.put(assignment.volumeId(), assignment);
  }

  void removeAssignment(int volumeId) {
    assignments.remove(volumeId);
  }

  /** Gives up the stores on a disk. Their blobs stay there until they are handed over. */
  public void releaseVolumes(long diskId, ClusterMap map) {
    if (countVolumes(diskId) == 0) {
      return;
    }
    Map<Integer, Integer> versions = new HashMap<>();
    map.volumes().forEach(volume -> versions.put(volume.id(), volume.membershipVersion()));
    listAssignments().stream()
        .filter(each -> each.diskId() == diskId && !each.isLost())
        .forEach(each -> releaseVolume(each, versions.getOrDefault(each.volumeId(), 0)));
  }

  void releaseVolume(Assignment assignment, int membershipVersion) {
    putAssignment(
        new Assignment(
            assignment.volumeId(),
            assignment.diskId(),
            Math.max(assignment.membershipVersion(), membershipVersion),
            /* isLost= */ true,
            assignment.liveBytes()));
  }
}
