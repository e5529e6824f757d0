package dev.tessera.blob;

import dev.tessera.blob.disk.DiskAdmission.Intent;
import dev.tessera.blob.disk.DiskTable.Assignment;
import dev.tessera.blob.disk.DiskTable.Entry;
import dev.tessera.blob.disk.DiskTable.Status;
import dev.tessera.protocol.blob.DiskReport.State;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's disks, and the route from a volume to its store. No lookup blocks. Thread-safe. */
final class DiskSet {
  /** A stop waits this long for the disks, and a start for those other than the node's own. */
  private static final long MAX_WAIT_MILLIS = 10_000;

  /**
   * An open store.
   *
   * @param isAvoided whether it is slow or hung, and another disk is not
   * @param isBypassed whether it is hung, and another disk is not
   */
  record Route(Disk disk, DiskService service, boolean isAvoided, boolean isBypassed) {
    /** Returns the store, unless requests should not wait for it. */
    @Nullable DiskService findService() {
      return isBypassed || disk.getService() != service ? null : service;
    }

    boolean acceptsWrites() {
      return !isAvoided
          && findService() != null
          && service.getStore().getSpace().getFreeBytes() > 0;
    }
  }

  private final SharedServices shared;
  private final DiskRegistry registry;
  private final Map<Path, Disk> disks = new ConcurrentSkipListMap<>();
  private volatile Map<Long, Route> routes = Map.of();

  DiskSet(DiskSettings settings, SharedServices shared) throws IOException {
    this.shared = shared;
    registry =
        new DiskRegistry(
            new DiskLayout(settings, shared.peers().self().id()),
            shared.peers(),
            this::updateRoutes);
  }

  /** Opens the disks in parallel. Only the failure of the node's own directory fails the start. */
  void start() throws IOException {
    List<Path> configured = registry.getLayout().settings().dataDirectories();
    Set<Path> directories = new LinkedHashSet<>(configured);
    for (Entry entry : registry.getTable().listDisks()) {
      Path directory = Path.of(entry.directory());
      if (entry.status() != Status.REMOVED) {
        if (entry.isAdded()) {
          directories.add(directory);
        }
      } else if (!directories.remove(directory)) {
        registry.editTable(table -> {
          table.removeDisk(entry.id(), shared.peers().getMap());
          return table;
        });
      }
    }
    Map<Disk, CompletableFuture<Void>> openings = new HashMap<>();
    for (Path directory : directories) {
      Disk disk = createDisk(directory);
      openings.put(disk, disk.start(Intent.AUTOMATIC));
    }
    try {
      awaitDisks(openings);
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof IOException cause) {
        throw cause;
      } else if (failure.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      // A refused disk has logged its reason, and the node runs without it.
    }
  }

  private static void awaitDisks(Map<Disk, CompletableFuture<Void>> operations) {
    CompletableFuture.allOf(
            operations.entrySet().stream()
                .map(entry ->
                    entry.getKey().isNodeDirectory()
                        ? entry.getValue()
                        : entry
                            .getValue()
                            .exceptionally(_ -> null)
                            .completeOnTimeout(null, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  Disk createDisk(Path directory) {
    Disk disk = new Disk(directory, registry, shared);
    disks.put(directory, disk);
    return disk;
  }

  /** The result completes when the disk is closed. */
  CompletableFuture<Void> removeDisk(Disk disk) {
    disks.remove(disk.getDirectory(), disk);
    updateRoutes();
    return disk.stop();
  }

  DiskRegistry getRegistry() {
    return registry;
  }

  /** Returns the directories in use, in the order of their paths. */
  Collection<Disk> listDisks() {
    return disks.values();
  }

  @Nullable Disk findDisk(Path directory) {
    return disks.get(directory);
  }

  /** Applies the present state of the disks. If all are slow or hung, requests wait for them. */
  synchronized void updateRoutes() {
    Map<Disk, State> states = new HashMap<>();
    for (Disk disk : disks.values()) {
      Disk.Fault fault = disk.findFault();
      states.put(disk, fault == null ? State.ONLINE : fault.state());
    }
    boolean hasHealthyDisk = states.containsValue(State.ONLINE);
    Map<Long, Route> next = new HashMap<>();
    states.forEach((disk, state) -> {
      DiskService service = disk.getService();
      Long id = disk.getDiskId();
      if (service != null && id != null) {
        boolean isAvoided = hasHealthyDisk && (state == State.SLOW || state == State.HUNG);
        next.put(id, new Route(disk, service, isAvoided, isAvoided && state == State.HUNG));
      }
    });
    routes = next;
  }

  Map<Long, Route> getRoutes() {
    return routes;
  }

  @Nullable Assignment findAssignment(int volumeId) {
    return registry.getTable().findAssignment(volumeId);
  }

  /** Returns the route to the store of {@code assignment}, or null if that is lost or closed. */
  @Nullable Route findRoute(@Nullable Assignment assignment) {
    return assignment == null || assignment.isLost() ? null : routes.get(assignment.diskId());
  }

  /** Returns the store in which a volume lives, or null if it has none that responds. */
  @Nullable DiskService findService(int volumeId) {
    Route route = findRoute(findAssignment(volumeId));
    return route == null ? null : route.findService();
  }

  /** Returns the stores that respond. */
  List<DiskService> listServices() {
    List<DiskService> services = new ArrayList<>();
    for (Route route : routes.values()) {
      DiskService service = route.findService();
      if (service != null) {
        services.add(service);
      }
    }
    return services;
  }

  /** Returns the stores, other than {@code owner}, that may have blobs of a volume. */
  List<DiskService> listFormerServices(int volumeId, @Nullable DiskService owner) {
    List<DiskService> services = listServices();
    services.removeIf(service -> service == owner || !service.knowsVolume(volumeId));
    return services;
  }

  /** Returns a store that takes new blobs, or null. */
  @Nullable DiskService findWritableService() {
    return routes.values().stream()
        .filter(Route::acceptsWrites)
        .map(Route::service)
        .findAny()
        .orElse(null);
  }

  /** Returns the generation in the label of each open disk, by its ID. */
  Map<Long, Long> collectGenerations() {
    Map<Long, Long> generations = new HashMap<>();
    routes.forEach((id, route) -> {
      long generation = route.disk().getGeneration();
      // The directory may have been opened again meanwhile, with another disk.
      if (route.disk().getService() == route.service()) {
        generations.put(id, generation);
      }
    });
    return generations;
  }

  void close() {
    CompletableFuture.allOf(
            disks.values().stream().map(Disk::stop).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }
}
