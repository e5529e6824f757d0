package dev.tessera.blob;

import dev.tessera.blob.disk.DiskTable;
import dev.tessera.blob.disk.DiskTable.Assignment;
import dev.tessera.blob.disk.DiskTable.Entry;
import dev.tessera.blob.disk.DiskTable.Status;
import dev.tessera.blob.disk.VolumePlacement;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.blob.BlobReport.StoreFault;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.protocol.blob.DiskReport;
import dev.tessera.protocol.blob.DiskReport.State;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ErasureReport;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Combines the state of a node's disks for heartbeats and metrics. It touches no disk. */
final class DiskReporter {
  private final DiskSet disks;
  private final DiskSupervisor supervisor;
  private final Peers peers;
  private final MultiGauge faults;
  private volatile Set<String> faultyDirectories = Set.of();

  DiskReporter(DiskSet disks, DiskSupervisor supervisor, Peers peers, MeterRegistry metrics) {
    this.disks = disks;
    this.supervisor = supervisor;
    this.peers = peers;
    faults = MultiGauge.builder("tessera.blob.disk.faulty").register(metrics);
  }

  /** Call it from one thread. */
  void updateMetrics() {
    List<DiskReport> reports = describeDisks();
    faultyDirectories =
        reports.stream()
            .filter(disk -> disk.state().isFault())
            .map(DiskReport::directory)
            .collect(Collectors.toSet());
    faults.register(
        reports.stream()
            .map(DiskReport::directory)
            .<MultiGauge.Row<?>>map(directory ->
                MultiGauge.Row.of(
                    Tags.of("disk", directory),
                    () -> faultyDirectories.contains(directory) ? 1 : 0))
            .toList());
  }

  BlobReport createReport() {
    ClusterMap map = peers.getMap();
    List<DiskReport> diskReports = describeDisks();
    List<DiskService> services =
        disks.getRoutes().values().stream().map(DiskSet.Route::service).toList();
    List<VolumeReport> volumes = describeVolumes(map);
    boolean reportsDisks = map.allowsWireVersion(WireVersions.VERSION_4);
    return new BlobReport(
        diskReports.stream().mapToLong(DiskReport::capacityBytes).sum(),
        diskReports.stream().mapToLong(DiskReport::freeBytes).sum(),
        services.stream().mapToLong(service -> service.getStore().getIndex().getDiskBytes()).sum(),
        services.stream().mapToLong(service -> service.getRepair().getRepairedBytes()).sum(),
        Math.clamp(
            services.stream().mapToLong(service -> service.getRepair().countCorruptBlobs()).sum(),
            0,
            Integer.MAX_VALUE),
        reportsDisks ? volumes : volumes.stream().map(volume -> volume.withFault(null)).toList(),
        reportsDisks ? diskReports : List.of());
  }

  /** A disk whose store is not open may hold anything. */
  ErasureReport createErasureReport() {
    Map<String, DiskService> services = new HashMap<>();
    disks
        .listDisks()
        .forEach(disk ->
            Optional.ofNullable(disk.getService())
                .ifPresent(service -> services.put(disk.getDirectory().toString(), service)));
    return describeDisks().stream()
        .map(DiskReport::directory)
        .map(directory -> {
          DiskService service = services.get(directory);
          return service == null
              ? new ErasureReport(0, 0, directory)
              : service.getErasure().getReport(directory);
        })
        .reduce(ErasureReport.NO_DATA, ErasureReport::merge);
  }

  /** Only the store in which a volume lives speaks for its replica. */
  private List<VolumeReport> describeVolumes(ClusterMap map) {
    boolean isPlaced = supervisor.getPlacedMapVersion() >= map.version();
    DiskTable table = disks.getRegistry().getTable();
    Map<Long, DiskSet.Route> routes = disks.getRoutes();
    boolean hasWritableDisk = routes.values().stream().anyMatch(DiskSet.Route::acceptsWrites);
    Map<Integer, VolumeReport> reports = new TreeMap<>();
    routes.forEach((diskId, route) -> {
      StoreFault fault =
          route.acceptsWrites() || !hasWritableDisk
              ? null
              : route.isAvoided() ? StoreFault.UNAVAILABLE : StoreFault.FULL;
      for (VolumeReport report : route.service().describeVolumes()) {
        Assignment assignment = table.findAssignment(report.volumeId());
        if (assignment != null
            && !assignment.isLost()
            && assignment.diskId() == diskId
            && report.membershipVersion() >= assignment.membershipVersion()) {
          reports.put(
              report.volumeId(), report.withFault(report.membershipVersion() > 0 ? fault : null));
        } else if (report.membershipVersion() <= 0) {
          reports.putIfAbsent(report.volumeId(), report);
        }
      }
    });
    if (disks.getRegistry().isStored()) {
      for (Volume volume : map.volumes()) {
        if (peers.isReplica(volume)) {
          Assignment assignment = table.findAssignment(volume.id());
          DiskSet.Route route =
              assignment == null || assignment.isLost() ? null : routes.get(assignment.diskId());
          if (route == null || route.findService() == null) {
            VolumeReport absent =
                VolumePlacement.describeAbsentStore(volume, assignment, peers.self());
            // A volume that the next step places is no reason to change the map.
            boolean awaitsStep =
                assignment == null || (absent.fault() == StoreFault.UNPLACED && !isPlaced);
            reports.put(volume.id(), awaitsStep ? absent.withFault(null) : absent);
          }
        }
      }
    }
    return List.copyOf(reports.values());
  }

  List<DiskReport> describeDisks() {
    DiskTable table = disks.getRegistry().getTable();
    Map<String, DiskReport> reports = new TreeMap<>();
    for (Entry entry : table.listDisks()) {
      if (entry.status() != Status.REMOVED) {
        reports.put(
            entry.directory(),
            new DiskReport(
                entry.directory(),
                State.MISSING,
                "data-dir no longer lists it",
                0,
                0,
                0,
                table.countVolumes(entry.id())));
      }
    }
    disks
        .listDisks()
        .forEach(disk -> reports.put(disk.getDirectory().toString(), describeDisk(disk, table)));
    return List.copyOf(reports.values());
  }

  DiskReport describeDisk(Disk disk, DiskTable table) {
    String directory = disk.getDirectory().toString();
    Entry entry = table.findDisk(directory);
    DiskService service = disk.getService();
    Disk.Fault fault = disk.findFault();
    if (service == null || entry == null) {
      return new DiskReport(
          directory,
          fault == null ? State.OPENING : fault.state(),
          fault == null ? "" : fault.reason(),
          0,
          0,
          0,
          entry == null ? 0 : table.countVolumes(entry.id()));
    }
    BlobStore store = service.getStore();
    int volumeCount = countVolumes(store, entry, table);
    boolean isDraining = entry.status() == Status.DRAINING;
    DiskSet.Route route = disks.getRoutes().get(entry.id());
    boolean isAvoided = route != null && route.isAvoided();
    long freeBytes = store.getSpace().getFreeBytes();
    State state;
    // The node itself is reported as impaired while its own directory is slow.
    if (fault != null && (isAvoided || !disk.isNodeDirectory())) {
      state = fault.state();
    } else if (isDraining) {
      state = volumeCount == 0 ? State.DRAINED : State.DRAINING;
    } else {
      state = freeBytes == 0 ? State.FULL : State.ONLINE;
    }
    return new DiskReport(
        directory,
        state,
        fault != null && state == fault.state() ? fault.reason() : "",
        store.getSpace().getCapacityBytes(),
        isDraining || isAvoided ? 0 : freeBytes,
        store.getIndex().computeLiveBytes(),
        volumeCount);
  }

  private static int countVolumes(BlobStore store, Entry entry, DiskTable table) {
    Set<Integer> volumeIds = new HashSet<>();
    boolean isSingle = table.getMode() == DiskTable.Mode.SINGLE;
    store.getIndex().listVolumes().stream()
        .filter(volume -> volume.blobCount() > 0 || (isSingle && !volume.removed()))
        .forEach(volume -> volumeIds.add(volume.id()));
    table.listAssignments().stream()
        .filter(assignment -> assignment.diskId() == entry.id() && !assignment.isLost())
        .forEach(assignment -> volumeIds.add(assignment.volumeId()));
    return volumeIds.size();
  }
}
