package dev.tessera.blob.disk;

import static java.util.Objects.requireNonNull;

import dev.tessera.blob.disk.DiskTable.Entry;
import dev.tessera.blob.disk.DiskTable.Status;
import dev.tessera.protocol.blob.DiskReport.State;
import dev.tessera.protocol.cluster.ClusterMap;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides which disk a directory has, and whether the node may use it. It edits {@code table},
 * which the caller stores before it acts on the result, and discards after a refusal.
 *
 * @param openDiskIds the disks that other directories have open
 */
public record DiskAdmission(
    DiskTable table, int nodeId, ClusterMap map, Set<Long> openDiskIds, RandomGenerator random) {
  /** Who asks. */
  public enum Intent {
    /** The node itself, at its start and after a fault. */
    AUTOMATIC,
    /** An operator, who also accepts an old copy or a removed disk. */
    ADD,
    /** An operator, who also gives up the disk that the directory had. */
    REPLACE
  }

  /**
   * What was found in {@code directory}.
   *
   * @param label null also if it names an ID that this node has given up
   * @param isFirstDisk whether it has, or is to have, the store of a single data directory
   * @param formatObstacle why it must not become a new disk, or null
   * @param isAdded whether the settings omit it
   */
  public record Content(
      String directory,
      @Nullable DiskLabel label,
      boolean isFirstDisk,
      @Nullable String formatObstacle,
      boolean isAdded) {}

  /**
   * An admitted disk.
   *
   * @param label to be written, and then recorded in the table, before the store opens
   * @param hasOtherAge whether the disk is older or newer than the table, and so than an index that
   *     is stored with the table
   */
  public record Result(DiskLabel label, boolean hasOtherAge) {}

  /** The table records a generation within a second or two. */
  private static final long MAX_UNRECORDED_GENERATIONS = 30;

  public Result admitDisk(Content content, Intent intent) throws DiskRefusal {
    DiskLabel label = content.label();
    if (label != null && label.nodeId() != nodeId) {
      throw new DiskRefusal(
          State.REFUSED,
          "it has a disk of nodeId=%d, of this or another cluster, and this is nodeId=%d. Mount the right disk, or empty it"
              .formatted(label.nodeId(), nodeId));
    }
    if (label == null && !content.isFirstDisk()) {
      return admitEmptyDirectory(content, intent);
    }
    long id = label == null ? DiskTable.FIRST_DISK_ID : label.diskId();
    long generation = label == null ? 0 : label.generation();
    if (openDiskIds.contains(id)) {
      throw new DiskRefusal(
          State.REFUSED, "its disk, or a copy of it, is still open under another directory");
    }
    Entry entry = table.findDisk(id);
    boolean isOldCopy = entry != null && generation < entry.generation();
    boolean isRemoved = entry != null && entry.status() == Status.REMOVED;
    if (intent == Intent.AUTOMATIC && (isOldCopy || isRemoved)) {
      throw new DiskRefusal(
          State.REFUSED,
          (isRemoved ? "it has a removed disk" : "it has an old copy of a disk")
              + ". Mount the current disk, or run 'tessera disk add' to use this one");
    }
    boolean isNewer =
        entry != null
            && entry.generation() > 0
            && generation > entry.generation() + MAX_UNRECORDED_GENERATIONS;
    if (isOldCopy) {
      table.releaseVolumes(id, map);
      entry = requireNonNull(entry).withGeneration(0);
    }
    if (entry == null || isRemoved) {
      table.removeDisk(id, map);
      entry = new Entry(id, content.directory(), 0, Status.ACTIVE, content.isAdded());
    }
    moveDisk(entry, content);
    return new Result(
        new DiskLabel(nodeId, id, table.allocateGeneration(generation)), isOldCopy || isNewer);
  }

  private Result admitEmptyDirectory(Content content, Intent intent) throws DiskRefusal {
    Entry previous = table.findDisk(content.directory());
    boolean hadDisk =
        previous != null
            && previous.status() != Status.REMOVED
            && (previous.generation() > 0 || previous.id() == DiskTable.FIRST_DISK_ID);
    if (hadDisk && intent != Intent.REPLACE) {
      throw new DiskRefusal(
          State.MISSING,
          "it has no disk label. Mount its disk, or mount a new one and run 'tessera disk replace'");
    }
    if (content.formatObstacle() != null) {
      throw new DiskRefusal(State.REFUSED, content.formatObstacle());
    }
    long id = random.nextLong(1, Long.MAX_VALUE);
    moveDisk(new Entry(id, content.directory(), 0, Status.ACTIVE, content.isAdded()), content);
    return new Result(new DiskLabel(nodeId, id, table.allocateGeneration(0)), false);
  }

  /** Two disks that were swapped exchange their directories, so that each keeps one. */
  private void moveDisk(Entry entry, Content content) {
    Entry displaced = table.findDisk(content.directory());
    if (displaced != null && displaced.id() != entry.id()) {
      if (entry.directory().equals(content.directory())) {
        table.removeDisk(displaced.id(), map);
      } else {
        table.putDisk(displaced.withDirectory(entry.directory(), entry.isAdded()));
      }
    }
    table.putDisk(entry.withDirectory(content.directory(), content.isAdded()));
  }
}
