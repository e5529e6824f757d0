package dev.tessera.blob;

import dev.tessera.blob.disk.DiskAdmission;
import dev.tessera.blob.disk.DiskAdmission.Intent;
import dev.tessera.blob.disk.DiskLabel;
import dev.tessera.blob.disk.DiskRefusal;
import dev.tessera.blob.disk.DiskTable;
import dev.tessera.blob.disk.DiskTable.Assignment;
import dev.tessera.blob.disk.DiskTable.Entry;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.node.VolumeOwnership;
import dev.tessera.blob.node.VolumeOwnership.Owner;
import dev.tessera.disk.store.CommonOptions;
import dev.tessera.protocol.blob.DiskReport.State;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.rpc.WireVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Owns the {@link DiskTable}: stores each change before it publishes it, and admits disks. It holds
 * its lock only while it accesses the node's own directory. Thread-safe.
 */
final class DiskRegistry {
  /** Exceeds the direct buffers of a store. The JVM limits direct memory to the heap's size. */
  private static final long HEAP_BYTES_PER_DISK = 96 << 20;

  /** A change of a copy of the table. */
  interface Edit<T, E extends Exception> {
    T applyTo(DiskTable table) throws E;
  }

  /** What identifies the disk of a directory. The node's own directory has no label. */
  record Mount(long device, @Nullable DiskLabel label) {}

  /** An admitted disk, and the {@code mount} on which that decision rests. */
  record Admission(DiskLabel label, boolean hasOtherAge, Mount mount) {}

  private final DiskLayout layout;
  private final Peers peers;
  private final Runnable openListener;
  private final Set<Long> sharedDevices;

  /** The device of each admitted disk, by its ID. Guarded by this. */
  private final Map<Long, Long> devicesByDiskId = new HashMap<>();

  /** The forgotten disks whose indexes remain until their stores are closed. Guarded by this. */
  private final Set<Long> forgottenIds = new HashSet<>();

  private final AtomicLong ownershipVersion = new AtomicLong();
  private volatile DiskTable table;
  private volatile boolean isStored;

  DiskRegistry(DiskLayout layout, Peers peers, Runnable openListener) throws IOException {
    this.layout = layout;
    this.peers = peers;
    this.openListener = openListener;
    table = layout.readTable();
    isStored = layout.hasTable();
    sharedDevices =
        new HashSet<>(
            List.of(
                DiskLayout.readDevice(Path.of("/")),
                DiskLayout.readDevice(layout.settings().nodeDirectory())));
    Entry first = table.findDisk(DiskTable.FIRST_DISK_ID);
    if (!isStored
        && !allowsChanges()
        && first != null
        && !first.directory().equals(layout.settings().nodeDirectory().toString())) {
      throw new IOException(
          "A metadata-dir apart from the blobs needs 'tessera upgrade finalize' first");
    }
    if (!isStored && !layout.settings().isSingleDirectory() && allowsChanges()) {
      layout.writeTable(table);
      isStored = true;
    }
  }

  DiskLayout getLayout() {
    return layout;
  }

  DiskTable getTable() {
    return table;
  }

  /** Returns false while the node has only ever had its single data directory. */
  boolean isStored() {
    return isStored;
  }

  /** Release 0.2.0, to which the cluster can still return, would find only the first disk. */
  boolean allowsChanges() {
    ClusterMap map = peers.getMap();
    return isStored || map.groups().isEmpty() || map.allowsWireVersion(WireVersions.VERSION_4);
  }

  /** Applies {@code edit} durably, or not at all. */
  synchronized <T, E extends Exception> T editTable(Edit<T, E> edit) throws IOException, E {
    DiskTable previous = table;
    DiskTable next = previous.createCopy();
    T result = edit.applyTo(next);
    if (!next.toStored().equals(previous.toStored())) {
      layout.writeTable(next);
      isStored = true;
      table = next;
      if (!listOwners(next).equals(listOwners(previous))) {
        ownershipVersion.incrementAndGet();
      }
      previous.listDisks().stream()
          .map(Entry::id)
          .filter(id -> isForgotten(next, id))
          .forEach(forgottenIds::add);
    }
    for (long id : List.copyOf(forgottenIds)) {
      if (!devicesByDiskId.containsKey(id) && forgottenIds.remove(id) && isForgotten(table, id)) {
        layout.deleteIndex(id);
      }
    }
    return result;
  }

  private static boolean isForgotten(DiskTable table, long diskId) {
    Entry entry = table.findDisk(diskId);
    return entry == null || entry.status() == DiskTable.Status.REMOVED;
  }

  private static List<Assignment> listOwners(DiskTable table) {
    return table.listAssignments().stream()
        .map(each ->
            new Assignment(
                each.volumeId(), each.diskId(), each.membershipVersion(), each.isLost(), 0))
        .toList();
  }

  /** Reads {@code directory}, which may block. Call {@link #releaseDisk} after a success. */
  Admission admitDisk(Path directory, Intent intent) throws IOException, DiskRefusal {
    boolean isNodeDirectory = directory.equals(layout.settings().nodeDirectory());
    if (!Files.isDirectory(directory)) {
      throw new DiskRefusal(State.MISSING, "it is not an accessible directory");
    }
    if (!isNodeDirectory && !allowsChanges()) {
      throw new DiskRefusal(State.REFUSED, "a further disk needs 'tessera upgrade finalize' first");
    }
    long device = DiskLayout.readDevice(directory);
    DiskLabel label = isNodeDirectory ? null : layout.readLabel(directory);
    Mount mount = new Mount(device, label);
    boolean hasFirstStore = label == null && layout.hasFirstStore(directory);
    String obstacle =
        label != null || isNodeDirectory ? null : layout.findFormatObstacle(directory);
    synchronized (this) {
      if (isNodeDirectory && !isStored && table.getMode() == DiskTable.Mode.SINGLE) {
        devicesByDiskId.put(DiskTable.FIRST_DISK_ID, device);
        return new Admission(
            new DiskLabel(layout.nodeId(), DiskTable.FIRST_DISK_ID, 0), false, mount);
      }
      if (isNodeDirectory && !hasFirstStore) {
        checkFirstDiskIsFree(directory);
      }
      if (!isNodeDirectory) {
        checkHeap();
      }
      DiskAdmission.Content content =
          new DiskAdmission.Content(
              directory.toString(),
              label,
              isNodeDirectory || hasFirstStore,
              obstacle != null ? obstacle : findMountObstacle(device),
              !layout.settings().dataDirectories().contains(directory));
      DiskAdmission.Result result =
          editTable(next ->
              new DiskAdmission(
                      next,
                      layout.nodeId(),
                      peers.getMap(),
                      devicesByDiskId.keySet(),
                      new SecureRandom())
                  .admitDisk(content, intent));
      devicesByDiskId.put(result.label().diskId(), device);
      CommonOptions.reserveThreads(devicesByDiskId.size());
      return new Admission(result.label(), result.hasOtherAge(), mount);
    }
  }

  /**
   * Throws if {@code directory} has lost the disk of {@code admission}, whose label would otherwise
   * be written to the empty mount point. Call it once an open file keeps the disk mounted.
   */
  void checkMount(Path directory, Admission admission) throws IOException, DiskRefusal {
    if (!admission
        .mount()
        .equals(new Mount(DiskLayout.readDevice(directory), layout.readLabel(directory)))) {
      throw new DiskRefusal(State.MISSING, "its disk was unmounted while the node opened it");
    }
  }

  private void checkFirstDiskIsFree(Path directory) throws DiskRefusal {
    Entry first = table.findDisk(DiskTable.FIRST_DISK_ID);
    if (first != null
        && first.status() != DiskTable.Status.REMOVED
        && !first.directory().equals(directory.toString())
        && layout.settings().separatesIndexes()) {
      throw new DiskRefusal(
          State.REFUSED,
          "it has the index of " + first.directory() + ", so it cannot store blobs too");
    }
  }

  private void checkHeap() throws DiskRefusal {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long neededBytes = (devicesByDiskId.size() + 1) * HEAP_BYTES_PER_DISK;
    if (!devicesByDiskId.isEmpty() && neededBytes > heapBytes) {
      throw new DiskRefusal(
          State.REFUSED,
          "diskCount=%d needs a heap of %d MiB, and the node has %d MiB. Raise -Xmx in TESSERA_JAVA_OPTS"
              .formatted(devicesByDiskId.size() + 1, neededBytes >> 20, heapBytes >> 20));
    }
  }

  private @Nullable String findMountObstacle(long device) {
    return !layout.settings().allowsSharedFileSystem()
            && (sharedDevices.contains(device) || devicesByDiskId.containsValue(device))
        ? "it is on the file system of /, of the node's metadata or of another disk. Mount its disk, or set shared-file-system"
        : null;
  }

  /** Makes each other copy of the disk an old one. Call it before the store opens. */
  void recordLabel(DiskLabel label) throws IOException {
    recordGenerations(Map.of(label.diskId(), label.generation()));
  }

  void recordGenerations(Map<Long, Long> generationsByDiskId) throws IOException {
    editTable(next -> {
      raiseGenerations(next, generationsByDiskId);
      return next;
    });
  }

  static void raiseGenerations(DiskTable table, Map<Long, Long> generationsByDiskId) {
    for (Entry entry : table.listDisks()) {
      table.putDisk(
          entry.withGeneration(
              Math.max(entry.generation(), generationsByDiskId.getOrDefault(entry.id(), 0L))));
    }
  }

  /** Deletes the closed store of a drained disk. */
  void deleteStore(Path directory, long diskId) throws IOException {
    if (directory.equals(layout.settings().nodeDirectory())) {
      // An edit may be deleting the index inside it.
      synchronized (this) {
        layout.deleteStore(directory, diskId);
      }
    } else {
      layout.deleteStore(directory, diskId);
    }
  }

  void notifyOpened() {
    openListener.run();
  }

  synchronized void releaseDisk(long diskId) {
    devicesByDiskId.remove(diskId);
  }

  VolumeOwnership getOwnership(long diskId) {
    return new VolumeOwnership() {
      @Override
      public Owner findOwner(int volumeId) {
        Assignment assignment = table.findAssignment(volumeId);
        if (assignment == null || assignment.isLost()) {
          return Owner.NO_DISK;
        }
        return assignment.diskId() == diskId ? Owner.THIS_DISK : Owner.OTHER_DISK;
      }

      @Override
      public long getVersion() {
        return ownershipVersion.get();
      }

      @Override
      public int countDisks() {
        return Math.max(1, table.listDisks().size());
      }
    };
  }
}
