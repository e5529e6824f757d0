package dev.tessera.simulation;

import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.object.ObjectRecord;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Marker tables with faulty memory, in one group per run. Except in {@link #runWithFaultyMemory},
 * the checksums match the wrong slots, so the witness cannot detect the corruption.
 */
final class TableCorruption {
  private static final long TIMEOUT_MILLIS = 20_000;
  private static final int READS_PER_ROUND = 20;

  /** Long enough for an audit or an epoch change to finish while no fault is active. */
  private static final long SETTLE_MILLIS = 2_000;

  private final Simulator simulator;
  private final Cluster cluster;
  private final ReadChecker reads;
  private final Clients clients;
  private final Workload workload;

  private final Map<WitnessNode, ShardMemory> corruptTables = new HashMap<>();

  private long slotValue;
  private ObjectKey key;
  private SimulatedGroup group;
  private boolean detected;

  TableCorruption(Cluster cluster, ReadChecker reads, Clients clients, Workload workload) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.reads = reads;
    this.clients = clients;
    this.workload = workload;
  }

  /** Called after each response, so also after each advance. */
  void overwriteSlots() {
    corruptTables.values().forEach(slots -> slots.fillWithValidChecksums(slotValue));
  }

  /** The table loses every update. Reads may be stale until the audit notices. */
  void runWithLostUpdates() {
    selectGroup();
    reads.setFirstCheckedTime(Long.MAX_VALUE);
    runUnderLoad();
  }

  /** No entry or refill can reach the table's markers. Every read must be fresh, and succeed. */
  void runWithExcessiveMarkers() {
    selectGroup();
    slotValue = Long.MAX_VALUE;
    clients.requireAvailability(Invariant.ACCURATE_AUDIT);
    runUnderLoad();
  }

  /**
   * The table renews stale entries. Every read must be fresh as soon as its witness is replaced.
   * The workload must have stopped.
   */
  void runWithLostWitness() {
    selectGroup();
    List<ObjectKey> keys =
        KeySpace.KEYS.stream()
            .filter(other -> cluster.findOwnerId(other) == group.getId())
            .toList();
    readKeys(keys);
    String oldValue = readValue();
    reads.setFirstCheckedTime(Long.MAX_VALUE);
    corruptCurrentTable();
    awaitResults(keys.stream().map(this::overwriteKey).toList());
    // A miss shows each event loop a version after the overwrites, at which it then renews entries.
    readKeys(
        IntStream.range(0, READS_PER_ROUND)
            .mapToObj(
                index -> new ObjectKey(Arrays.copyOf(key.bytes(), key.bytes().length + 1 + index)))
            .toList());
    readKeys(keys);
    // In a few runs, one of the stale reads above was audited, and no stale entry is left.
    simulator.countPathIf(readValue().equals(oldValue), RarePath.STALE_ENTRY_RENEWED);
    simulator.runFor(SETTLE_MILLIS);
    removeWitness();
    reads.setFirstCheckedTime(simulator.nextSequence());
    readKeys(KeySpace.KEYS);
    simulator.runFor(SETTLE_MILLIS);
    readKeys(KeySpace.KEYS);
  }

  /** Every read must be fresh and succeed, and each corrupt shard must be replaced. */
  void runWithFaultyMemory() {
    selectGroup();
    clients.requireAvailability(Invariant.P4_FAILOVER);
    for (ShardMemory.Region region : ShardMemory.Region.values()) {
      readValue();
      awaitResults(List.of(overwriteKey(key)));
      int epoch = group.getRecord().epoch();
      long flippedBit = 1L << simulator.splitRandom().nextInt(Long.SIZE);
      boolean zeroes = region == ShardMemory.Region.KEY_SLOTS && simulator.drawBoolean(0.5);
      findWitness()
          .findMemory(group.getId(), region)
          .orElseThrow()
          .overwriteVersions(version -> zeroes ? 0 : version ^ flippedBit);
      readValue();
      simulator.runUntil(
          Invariant.LIVENESS,
          TIMEOUT_MILLIS,
          () ->
              group.getRecord().epoch() == epoch
                  ? "corrupt region=" + region + " is in use"
                  : null);
      simulator.runFor(SETTLE_MILLIS);
    }
  }

  private void selectGroup() {
    key = simulator.drawElement(KeySpace.PERMANENT_KEYS);
    group = cluster.getGroup(cluster.findOwnerId(key));
    group.addObserver((_, command, _, _) -> {
      if (!detected
          && command instanceof GroupCommand.Open open
          && open.rangeChange() instanceof RangeChange.Invalidate) {
        detected = true;
        simulator.countPath(RarePath.CORRUPT_WITNESS_REPLACED);
        // Reads are still checked from the start if the table could validate no stale entry.
        if (slotValue == 0) {
          reads.setFirstCheckedTime(simulator.nextSequence());
        }
      }
    });
  }

  private void runUnderLoad() {
    awaitDetection(() -> {
      // A new leader may select another witness, so each table is corrupt until the detection.
      corruptCurrentTable();
      overwriteKey(key);
      workload.sendWriteBurst();
      for (int count = 0; count < READS_PER_ROUND; count++) {
        clients.getObject(getReader(), count % 2 == 0 ? key : simulator.drawElement(KeySpace.KEYS));
      }
    });
    KeySpace.KEYS.forEach(other -> clients.getObject(getReader(), other));
    workload.raiseRate(1_000);
    simulator.runFor(1_000);
  }

  private void awaitDetection(Runnable sendRound) {
    simulator.runUntil(
        Invariant.ACCURATE_AUDIT,
        TIMEOUT_MILLIS,
        () -> {
          if (detected) {
            return null;
          }
          sendRound.run();
          return "no audit has invalidated the entries of groupId=" + group.getId();
        });
  }

  private void corruptCurrentTable() {
    WitnessNode witness = findWitness();
    witness
        .findMemory(group.getId(), ShardMemory.Region.KEY_SLOTS)
        .ifPresent(slots -> corruptTables.put(witness, slots));
  }

  /** Crashes a witness process, or elects another leader if the leader's node hosts the table. */
  private void removeWitness() {
    WitnessNode witness = findWitness();
    if (witness instanceof StorageNode) {
      group.electLeader(
          simulator.drawElement(
              group.getVotingReplicas().stream()
                  .filter(replica -> !replica.getNode().equals(witness))
                  .toList()));
    } else {
      witness.crash();
    }
    simulator.runUntil(
        Invariant.LIVENESS,
        TIMEOUT_MILLIS,
        () -> findWitness().equals(witness) ? "witness=" + witness + " is not replaced" : null);
  }

  private WitnessNode findWitness() {
    return cluster.findNode(group.getRecord().witness().node());
  }

  private GatewayNode getReader() {
    return cluster.getGateways().getLast();
  }

  private CompletableFuture<MutationStatus> overwriteKey(ObjectKey target) {
    return clients.write(
        cluster.getGateways().getFirst(),
        workload.createPut(target, Condition.NONE),
        /* mayDisconnect= */ false);
  }

  private String readValue() {
    return ReadChecker.describeObject(readKeys(List.of(key)).getFirst().orElse(null));
  }

  private List<Optional<ObjectRecord>> readKeys(List<ObjectKey> keys) {
    return awaitResults(keys.stream().map(other -> clients.getObject(getReader(), other)).toList());
  }

  private <T> List<T> awaitResults(List<CompletableFuture<T>> requests) {
    simulator.runUntil(
        Invariant.LIVENESS,
        TIMEOUT_MILLIS,
        () ->
            requests.stream().allMatch(request -> request.state() == Future.State.SUCCESS)
                ? null
                : "a request has not succeeded");
    return requests.stream().map(CompletableFuture::resultNow).toList();
  }
}
