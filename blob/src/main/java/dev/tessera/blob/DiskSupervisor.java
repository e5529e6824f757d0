package dev.tessera.blob;

import dev.tessera.blob.disk.DiskState;
import dev.tessera.blob.disk.DiskState.Health;
import dev.tessera.blob.disk.DiskTable;
import dev.tessera.blob.disk.DiskTable.Entry;
import dev.tessera.blob.disk.VolumePlacement;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.blob.store.VolumeState;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.blob.DiskReport.State;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Observes the disks, and applies the decisions of {@link VolumePlacement}. */
final class DiskSupervisor {
  static final long STEP_MILLIS = 200;

  /** The generations of the labels are recorded once a second. */
  private static final int STEPS_PER_RECORD = 5;

  /** Compaction, or a comparison that needs no room, usually ends within this time. */
  private static final long MIN_FULL_MILLIS = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(DiskSupervisor.class);

  private final DiskSet disks;
  private final DiskRegistry registry;
  private final Peers peers;
  private final Executor executor;

  // Both are counted in steps, so that a pause of the process is no fault of a disk.
  private final Map<Long, Long> offlineMillisByDiskId = new ConcurrentHashMap<>();
  private final Map<Long, Map<Integer, Long>> fullMillisByDiskId = new ConcurrentHashMap<>();

  private long stepCount;
  private volatile long placedMapVersion = -1;

  DiskSupervisor(DiskSet disks, Peers peers, Executor executor) {
    this.disks = disks;
    this.peers = peers;
    this.executor = executor;
    registry = disks.getRegistry();
  }

  /** Call it from one thread, every {@link #STEP_MILLIS}. */
  void runStep() {
    if (!registry.isStored()) {
      return;
    }
    disks.updateRoutes();
    measureFaults();
    long mapVersion = peers.getMap().version();
    boolean recordsProgress = ++stepCount % STEPS_PER_RECORD == 0;
    if (recordsProgress) {
      probeSlowDisks();
    }
    editPlacement((table, placement) -> {
      placement.placeVolumes();
      if (recordsProgress) {
        placement.recordSizes();
        DiskRegistry.raiseGenerations(table, disks.collectGenerations());
      }
    });
    placedMapVersion = mapVersion;
  }

  /** An avoided disk gets no commits, and only a fast one ends its state. */
  private void probeSlowDisks() {
    for (DiskSet.Route route : disks.getRoutes().values()) {
      if (route.isAvoided() && !route.isBypassed()) {
        var _ = route.service().getStore().getWriteLog(/* small= */ true).appendEntries(List.of());
      }
    }
  }

  /** Returns the version of the newest map whose volumes have had a chance to get a disk. */
  long getPlacedMapVersion() {
    return placedMapVersion;
  }

  /** Places a volume that a request names before this node's map does, if that is possible. */
  CompletableFuture<Void> placeVolume(int volumeId, int membershipVersion) {
    return CompletableFuture.runAsync(
        () -> {
          if (disks.findAssignment(volumeId) == null) {
            editPlacement((_, placement) -> placement.placeNewVolume(volumeId, membershipVersion));
          }
        },
        executor);
  }

  /** Places the volumes of the present map, so that a command sees their disks. */
  void placeVolumes() {
    editPlacement((_, placement) -> placement.placeVolumes());
  }

  private void editPlacement(BiConsumer<DiskTable, VolumePlacement> action) {
    try {
      registry.editTable(table -> {
        action.accept(
            table, new VolumePlacement(table, peers.getMap(), peers.self(), describeDisks(table)));
        return table;
      });
    } catch (IOException failure) {
      // The node's identity decides whether its directory has failed.
      throw new RpcException(
          RpcException.Code.UNAVAILABLE, "Cannot store the table of disks: " + failure);
    }
  }

  private void measureFaults() {
    List<Entry> entries = registry.getTable().listDisks();
    Set<Long> ids = entries.stream().map(Entry::id).collect(Collectors.toSet());
    offlineMillisByDiskId.keySet().retainAll(ids);
    fullMillisByDiskId.keySet().retainAll(ids);
    for (Entry entry : entries) {
      State state = findState(entry.id());
      if (state == State.ONLINE || state == State.SLOW) {
        offlineMillisByDiskId.remove(entry.id());
      } else if (state != State.OPENING) {
        long offlineMillis = offlineMillisByDiskId.merge(entry.id(), STEP_MILLIS, Long::sum);
        if (offlineMillis >= getTimeoutMillis()
            && offlineMillis - STEP_MILLIS < getTimeoutMillis()
            && entry.status() != DiskTable.Status.REMOVED) {
          LOG.error(
              "Giving up the volumes of directory={} after offlineMillis={}",
              entry.directory(),
              offlineMillis);
        }
      }
      fullMillisByDiskId.put(entry.id(), measureIncompleteVolumes(entry.id()));
    }
  }

  /** Returns for how long each volume has been incomplete on a full disk, by volume ID. */
  private Map<Integer, Long> measureIncompleteVolumes(long diskId) {
    DiskSet.Route route = disks.getRoutes().get(diskId);
    if (route == null || route.service().getStore().getSpace().getFreeBytes() > 0) {
      return Map.of();
    }
    Set<Integer> liveIds =
        peers.getMap().nodes().stream()
            .filter(NodeInfo::live)
            .map(node -> node.ref().id())
            .collect(Collectors.toSet());
    Map<Integer, Long> previous = fullMillisByDiskId.getOrDefault(diskId, Map.of());
    Map<Integer, Long> next = new HashMap<>();
    for (VolumeReport report : route.service().describeVolumes()) {
      if (route.service().getRepair().isRepeatingCopy(report.volumeId())
          && liveIds.containsAll(report.unsyncedPeers())) {
        next.put(report.volumeId(), previous.getOrDefault(report.volumeId(), 0L) + STEP_MILLIS);
      }
    }
    return next;
  }

  private long getTimeoutMillis() {
    return registry.getLayout().settings().timeoutMillis();
  }

  private State findState(long diskId) {
    for (Disk disk : disks.listDisks()) {
      if (Objects.equals(disk.getDiskId(), diskId)) {
        Disk.Fault fault = disk.findFault();
        return fault == null ? State.ONLINE : fault.state();
      }
    }
    return State.MISSING;
  }

  private Map<Long, DiskState> describeDisks(DiskTable table) {
    Map<Long, DiskState> states = new HashMap<>();
    table.listDisks().stream()
        .filter(entry -> entry.status() != DiskTable.Status.REMOVED)
        .forEach(entry -> states.put(entry.id(), describeDisk(entry.id())));
    return states;
  }

  private DiskState describeDisk(long diskId) {
    DiskSet.Route route = disks.getRoutes().get(diskId);
    State state = findState(diskId);
    if (route == null || (state != State.ONLINE && state != State.SLOW)) {
      boolean hasTimedOut = offlineMillisByDiskId.getOrDefault(diskId, 0L) >= getTimeoutMillis();
      return new DiskState(hasTimedOut ? Health.TIMED_OUT : Health.IMPAIRED, 0, Map.of());
    }
    BlobStore store = route.service().getStore();
    Map<Integer, Long> fullMillis = fullMillisByDiskId.getOrDefault(diskId, Map.of());
    Map<Integer, DiskState.Copy> copies = new HashMap<>();
    for (VolumeState volume : store.getIndex().listVolumes()) {
      copies.put(
          volume.id(),
          new DiskState.Copy(
              volume.liveBytes(),
              volume.removed() ? volume.membershipVersion() : 0,
              fullMillis.getOrDefault(volume.id(), 0L) >= MIN_FULL_MILLIS));
    }
    return new DiskState(
        route.isAvoided() ? Health.IMPAIRED : Health.ONLINE,
        store.getSpace().getFreeBytes(),
        copies);
  }
}
