package dev.tessera.simulation.disk;

import dev.tessera.blob.disk.DiskAdmission.Intent;
import dev.tessera.blob.disk.DiskLabel;
import dev.tessera.blob.disk.DiskTable;
import dev.tessera.coordinator.placement.ClusterView;
import dev.tessera.coordinator.placement.ObservedNode;
import dev.tessera.coordinator.placement.PlacementPlanner;
import dev.tessera.coordinator.placement.StatusBuilder;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import dev.tessera.simulation.disk.ModeledDisk.Store;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Runs the production decisions about disks, and the coordinator's planner, while disks fail, fill,
 * return, are swapped, restored and drained. Maps and reports arrive late.
 */
public final class DiskSimulation {
  /** What must never happen. */
  public enum Violation {
    /** The cluster has settled with a blob that neither has three copies nor is reported. */
    UNREPORTED_LOSS,
    /** A blob on a disk that has returned does not get three copies. */
    BLOB_NOT_RESTORED,
    FOREIGN_DISK_USED,
    MISSING_MOUNT_FILLED,
    /** A replica is dropped while it and a lost store may have had a blob's only copies. */
    POSSIBLE_HOLDER_DROPPED,
    NO_CONVERGENCE;

    void check(boolean condition, Object detail) {
      if (!condition) {
        throw new IllegalStateException(this + ": " + detail);
      }
    }
  }

  private static final int FAULT_STEP_COUNT = 40;
  private static final int MAX_RECOVERY_STEP_COUNT = 400;
  private static final int FAILED_AFTER_STEPS = 8;

  private final Random random;
  private final Map<Integer, ModeledNode> nodes = new TreeMap<>();
  private final Map<Integer, NodeReport> reports = new HashMap<>();
  private final Map<Integer, Integer> downSteps = new HashMap<>();
  private final Map<Integer, Set<Integer>> referencesByVolumeId = new TreeMap<>();

  /** The disks and snapshots that exist, but are not mounted. */
  private final List<ModeledDisk> unmountedDisks = new ArrayList<>();

  private final Map<String, Integer> countsByName = new TreeMap<>();
  private ClusterState state = ClusterState.EMPTY;
  private int lastBlobId;

  private DiskSimulation(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    for (int id = 3 + random.nextInt(3); id > 0; id--) {
      ModeledNode node = new ModeledNode(id, random);
      nodes.put(id, node);
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        addDisk(node, new ModeledDisk());
      }
    }
  }

  /** Returns how often each kind of event has occurred, or throws a violation. */
  public static Map<String, Integer> runSeed(long seed) {
    DiskSimulation simulation = new DiskSimulation(seed);
    simulation.runPhases();
    return simulation.countsByName;
  }

  /** Returns the message of the seed's violation, or null. */
  public static String findViolation(long seed) {
    try {
      runSeed(seed);
      return null;
    } catch (IllegalStateException violation) {
      return violation.getMessage();
    }
  }

  private void runPhases() {
    runUntil(
        () -> !state.map().volumes().isEmpty() && getSummary().degradedCount() == 0,
        Violation.NO_CONVERGENCE);
    // Few kinds in each run, so that the recovery from one rarely hides the damage of another.
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
    Collections.shuffle(faults, random);
    faults = faults.subList(0, 1 + random.nextInt(1 + random.nextInt(faults.size())));
    nodes.values().forEach(node -> injectFault(Fault.TAKE_SNAPSHOT, node));
    for (int step = 0; step < FAULT_STEP_COUNT; step++) {
      if (random.nextInt(3) == 0) {
        Fault fault = drawElement(faults);
        List<ModeledNode> all = List.copyOf(nodes.values());
        (random.nextInt(3) == 0 ? all : List.of(drawElement(all)))
            .forEach(node -> injectFault(fault, node));
      }
      runStep();
      IntStream.range(0, 6).forEach(_ -> writeBlob());
    }
    nodes.values().forEach(this::repairNode);
    runUntil(this::hasSettled, Violation.NO_CONVERGENCE);
    visitBlobs((volume, blobId) -> {
      List<Store> stores = listStores(volume);
      Violation.UNREPORTED_LOSS.check(
          stores.stream().allMatch(store -> store.blobIds.contains(blobId))
              || stores.stream().anyMatch(store -> store.missingIds.contains(blobId)),
          "blobId=" + blobId + " of " + volume);
    });
    returnDisks();
  }

  /** Mounts every disk that still exists, and deletes the objects of the other lost blobs. */
  private void returnDisks() {
    for (ModeledDisk disk : unmountedDisks) {
      if (disk.label != null) {
        // A snapshot is refused beside its original, so it gets an identity of its own.
        disk.label = new DiskLabel(disk.label.nodeId(), random.nextLong(1, Long.MAX_VALUE), 1);
        disk.isFull = false;
        addDisk(nodes.get(disk.label.nodeId()), disk);
      }
    }
    referencesByVolumeId.forEach((volumeId, blobIds) -> {
      if (blobIds.removeIf(
          id -> nodes.values().stream().noneMatch(node -> node.canRead(volumeId, id)))) {
        countEvent("DESTROYED_BLOBS");
      }
    });
    runUntil(() -> getSummary().degradedCount() == 0 && hasSettled(), Violation.BLOB_NOT_RESTORED);
    visitBlobs((volume, blobId) ->
        Violation.BLOB_NOT_RESTORED.check(
            listStores(volume).stream().allMatch(store -> store.blobIds.contains(blobId)),
            "blobId=" + blobId + " of " + volume));
  }

  private void repairNode(ModeledNode node) {
    node.isRunning = true;
    node.superviseDisks();
    node.mounts.values().forEach(disk -> disk.isFull = false);
    for (String directory : node.directories) {
      if (!node.isOpen(directory)) {
        unmountDisk(node, directory, new ModeledDisk());
        node.openDisk(directory, Intent.REPLACE);
      }
    }
    addDisk(node, new ModeledDisk());
  }

  private static void addDisk(ModeledNode node, ModeledDisk disk) {
    String directory = "/disk-" + node.directories.size();
    node.mountDisk(directory, disk);
    node.openDisk(directory, Intent.ADD);
  }

  private void unmountDisk(ModeledNode node, String directory, ModeledDisk successor) {
    ModeledDisk previous = node.mountDisk(directory, successor);
    if (previous != null) {
      unmountedDisks.add(previous);
    }
  }

  private enum Fault {
    UNMOUNT,
    DESTROY,
    REPLACE,
    TAKE_SNAPSHOT,
    MOUNT_OWN_DISK,
    MOUNT_ANY_DISK,
    ACCEPT,
    RESTORE_AND_ACCEPT,
    SWAP,
    FILL,
    DRAIN,
    ADD,
    STOP_OR_START,
    LOSE_TABLE
  }

  private void injectFault(Fault fault, ModeledNode node) {
    String directory = drawElement(node.directories);
    ModeledDisk disk = node.mounts.get(directory);

    countEvent(fault.name());
    switch (fault) {
      case UNMOUNT -> unmountDisk(node, directory, null);
      case DESTROY -> node.mountDisk(directory, null);
      case REPLACE -> {
        if (node.isRunning) {
          unmountDisk(node, directory, new ModeledDisk());
          node.openDisk(directory, Intent.REPLACE);
        }
      }
      case TAKE_SNAPSHOT ->
          node.mounts.values().forEach(each -> unmountedDisks.add(each.createCopy()));
      case MOUNT_OWN_DISK, MOUNT_ANY_DISK -> {
        List<ModeledDisk> candidates =
            unmountedDisks.stream()
                .filter(each ->
                    each.label != null
                        && (fault == Fault.MOUNT_ANY_DISK || each.label.nodeId() == node.self.id()))
                .toList();
        if (!candidates.isEmpty()) {
          ModeledDisk mounted = drawElement(candidates);
          unmountedDisks.remove(mounted);
          String original =
              node.directories.stream()
                  .filter(each ->
                      node.mounts.get(each) != null
                          && node.mounts.get(each).label != null
                          && node.mounts.get(each).label.diskId() == mounted.label.diskId())
                  .findFirst()
                  .orElse(directory);
          unmountDisk(node, random.nextInt(4) == 0 ? directory : original, mounted);
        }
      }
      case ACCEPT ->
          node.mounts.keySet().stream()
              .filter(_ -> node.isRunning)
              .forEach(each -> node.openDisk(each, Intent.ADD));
      case RESTORE_AND_ACCEPT -> {
        injectFault(Fault.MOUNT_OWN_DISK, node);
        injectFault(Fault.ACCEPT, node);
      }
      case SWAP -> {
        String other = drawElement(node.directories);
        node.mountDisk(directory, node.mountDisk(other, node.mountDisk(directory, null)));
        if (other.equals(directory)) {
          node.mountDisk(directory, disk);
        }
      }
      case FILL -> {
        if (disk != null) {
          disk.isFull = !disk.isFull;
        }
      }
      case DRAIN -> {
        if (node.isOpen(directory)) {
          node.table.putDisk(node.table.findDisk(directory).withStatus(DiskTable.Status.DRAINING));
        }
      }
      case ADD -> {
        if (node.isRunning) {
          addDisk(node, new ModeledDisk());
        }
      }
      case STOP_OR_START -> {
        node.closeDisks();
        node.isRunning = !node.isRunning;
      }
      case LOSE_TABLE -> {
        if (random.nextBoolean()) {
          node.mountDisk(directory, null);
        }
        node.closeDisks();
        node.hasLostTable = true;
        node.table = DiskTable.createEmpty(DiskTable.Mode.REBUILT);
      }
    }
  }

  private void runUntil(BooleanSupplier condition, Violation violation) {
    for (int step = 0, matchCount = 0; matchCount < 10; step++) {
      violation.check(step < MAX_RECOVERY_STEP_COUNT, "the cluster has not settled");
      runStep();
      matchCount = condition.getAsBoolean() ? matchCount + 1 : 0;
    }
  }

  private void runStep() {
    List<ModeledNode> running =
        new ArrayList<>(nodes.values().stream().filter(node -> node.isRunning).toList());
    Collections.shuffle(running, random);
    nodes.forEach(
        (id, node) -> downSteps.put(id, node.isRunning ? 0 : downSteps.getOrDefault(id, 0) + 1));
    for (ModeledNode node : running) {
      if (random.nextInt(4) > 0) {
        node.map = state.map();
      }
      node.superviseDisks();
      node.repairVolumes(nodes, referencesByVolumeId);
      if (random.nextInt(4) > 0 || !reports.containsKey(node.self.id())) {
        reports.put(node.self.id(), createReport(node));
      }
    }
    ClusterView view = buildView(node -> reports.get(node.self.id()));
    List<StateChange> changes = PlacementPlanner.planChanges(view, 3, random);
    for (StateChange change : changes) {
      if (change instanceof StateChange.PutVolume(Volume next)
          && next.id() <= state.map().volumes().size()) {
        checkChange(state.map().volumes().get(next.id() - 1), next, view);
      }
    }
    state = state.apply(new StateDelta(1, state.version(), state.version() + 1, changes));
  }

  private void checkChange(Volume previous, Volume next, ClusterView view) {
    if (next.lostStoreIds().size() > previous.lostStoreIds().size()) {
      countEvent("READMISSION");
    }
    for (NodeRef dropped : previous.replicas()) {
      if (!next.replicas().contains(dropped)) {
        countEvent("MOVE");
        Violation.POSSIBLE_HOLDER_DROPPED.check(
            view.isLive(dropped)
                || previous.incomingIds().contains(dropped.id())
                || previous.lostStoreIds().isEmpty(),
            previous);
      }
    }
  }

  private NodeReport createReport(ModeledNode node) {
    return new NodeReport(null, node.createReport(nodes));
  }

  private ClusterView buildView(Function<ModeledNode, NodeReport> getReport) {
    List<ObservedNode> observed = new ArrayList<>();
    nodes.forEach((id, node) -> {
      int steps = downSteps.getOrDefault(id, 0);
      NodeHealth health =
          steps == 0
              ? NodeHealth.LIVE
              : steps < FAILED_AFTER_STEPS ? NodeHealth.DOWN : NodeHealth.FAILED;
      NodeInfo info =
          new NodeInfo(
              node.self,
              node.self.address(),
              NodeInfo.Role.STORAGE,
              "zone-" + id,
              "",
              steps == 0,
              false);
      observed.add(new ObservedNode(info, health, getReport.apply(node), state.version()));
    });
    return new ClusterView(state.map(), observed, List.of(), Map.of());
  }

  /** Returns the status by current reports. */
  private ClusterStatus.VolumeSummary getSummary() {
    return StatusBuilder.buildStatus(
            buildView(this::createReport),
            state,
            new NodeRef(0, ""),
            false,
            _ -> false,
            List.of(),
            null)
        .volumes();
  }

  /** Returns whether every replica has a store that has nothing left to compare or to check. */
  private boolean hasSettled() {
    for (Volume volume : state.map().volumes()) {
      List<Store> stores = listStores(volume);
      boolean hasLostBlobs =
          stores.stream().anyMatch(store -> store != null && !store.missingIds.isEmpty());
      if (stores.stream()
              .anyMatch(store ->
                  store == null || store.volume == null || !store.unsyncedPeerIds.isEmpty())
          || (!hasLostBlobs && !volume.incomingIds().isEmpty())) {
        return false;
      }
    }
    return true;
  }

  private List<Store> listStores(Volume volume) {
    return volume.listTarget().stream()
        .map(node -> nodes.get(node.id()).findStore(volume.id()))
        .toList();
  }

  private void visitBlobs(BiConsumer<Volume, Integer> visitor) {
    referencesByVolumeId.forEach((volumeId, blobIds) ->
        blobIds.forEach(blobId -> visitor.accept(state.map().volumes().get(volumeId - 1), blobId)));
  }

  /** Writes by the map of a random node, as a gateway with an old map would. */
  private void writeBlob() {
    List<Volume> writable =
        drawElement(List.copyOf(nodes.values())).map.volumes().stream()
            .filter(Volume::writable)
            .toList();
    if (writable.isEmpty()) {
      return;
    }
    Volume volume = drawElement(writable);
    List<ModeledNode> receivers =
        new ArrayList<>(
            volume.replicas().stream()
                .map(node -> nodes.get(node.id()))
                .filter(node -> node.acceptsWrite(volume))
                .toList());
    Collections.shuffle(receivers, random);
    if (receivers.size() == 3 && random.nextInt(3) == 0) {
      receivers.removeLast();
    }
    if (receivers.size() >= 2) {
      int blobId = ++lastBlobId;
      referencesByVolumeId.computeIfAbsent(volume.id(), _ -> new TreeSet<>()).add(blobId);
      receivers.forEach(node -> node.findStore(volume.id()).blobIds.add(blobId));
      volume.replicas().stream()
          .map(node -> nodes.get(node.id()))
          .filter(node -> !receivers.contains(node))
          .forEach(node ->
              receivers.forEach(receiver -> node.requestSync(volume.id(), receiver.self.id())));
    }
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private void countEvent(String name) {
    countsByName.merge(name, 1, Integer::sum);
  }
}
