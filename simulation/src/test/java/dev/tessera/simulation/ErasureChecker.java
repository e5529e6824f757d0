package dev.tessera.simulation;

import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.ErasureRow;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.protocol.metadata.OwnedRange;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Runs erasure passes beside moves and failovers, and checks that no group claims a time while one
 * of its rows names something that was removed before it.
 */
final class ErasureChecker implements SimulatedGroup.Observer {
  /** Its period is 1 s, and its retention 2 s. */
  static final ErasureState STATE = new ErasureState(4_000, 0, 0, 0);

  private static final long CALL_RETENTION_MILLIS = 1_000;

  /** A pass waits 10 s for queued blobs, so only later faults meet its end. */
  private static final int LATE_FAULTS_MILLIS = 25_000;

  /** A pass after a move waits a minute for the pruning of back references. */
  private static final int PASS_TIMEOUT_MILLIS = 400_000;

  private final Cluster cluster;
  private final Simulator simulator;
  private final ReferenceModel model;
  private final Map<BlobRef, Long> releaseMillisByBlob = new HashMap<>();

  /** Since when each boundary has been no prefix of a stored key. */
  private final Map<ObjectKey, Long> exposureMillisByBoundary = new HashMap<>();

  ErasureChecker(Cluster cluster, ReferenceModel model) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.model = model;
  }

  void start() {
    cluster.getGroups().forEach(group -> group.addObserver(this));
    rotateCalls();
  }

  private void rotateCalls() {
    byte[] rotation =
        GroupCommand.CODEC.encode(new GroupCommand.RotateCalls(0, CALL_RETENTION_MILLIS));
    for (SimulatedGroup group : cluster.getGroups()) {
      if (group.getLeader() != null) {
        group.getLeader().propose(rotation, group.getTerm());
      }
    }
    simulator.scheduleWithin(1_000, 2_000, this::rotateCalls);
  }

  /** Injects further faults, and then waits until every group has erased all earlier removals. */
  void checkPasses(FaultInjector injector) {
    long endMillis = simulator.getMillis() + LATE_FAULTS_MILLIS;
    while (simulator.getMillis() < endMillis) {
      simulator.runFor(simulator.drawInt(2_000, 12_000));
      injector.injectFault(simulator.drawElement(Scenario.ERASURE.getFaults()));
    }
    simulator.runUntil(
        Invariant.LIVENESS,
        PASS_TIMEOUT_MILLIS,
        () ->
            cluster.getGroups().stream()
                .filter(group -> readCleanedMillis(group) < endMillis)
                .map(group ->
                    "groupId=%d has %s"
                        .formatted(group.getId(), ErasureRow.readFrom(group.getStore())))
                .findFirst()
                .orElse(null));
  }

  @Override
  public void onCommitted(
      SimulatedGroup group, GroupCommand command, GroupState before, ApplyResult result) {
    if (command instanceof GroupCommand.Batch) {
      group
          .getState()
          .garbage()
          .readPage(group.getStore(), Long.MAX_VALUE)
          .blobs()
          .forEach(blob -> releaseMillisByBlob.putIfAbsent(blob, simulator.getMillis()));
    }
    if (command instanceof GroupCommand.Batch || command instanceof GroupCommand.Open) {
      updateBoundaries();
    }
    if (result.accepted()
        && (command instanceof GroupCommand.FinishErasure
            || command instanceof GroupCommand.Open)) {
      checkRows(group);
    }
  }

  private void updateBoundaries() {
    Set<ObjectKey> exposed = new HashSet<>();
    for (SimulatedGroup group : cluster.getGroups()) {
      group
          .getRecord()
          .ranges()
          .forEach(owned -> exposed.addAll(List.of(owned.range().start(), owned.range().end())));
    }
    exposed.removeIf(boundary ->
        boundary.bytes().length <= ObjectKey.BUCKET_ID_LENGTH
            || hasKey(KeyRange.ofPrefix(boundary)));
    exposureMillisByBoundary.keySet().retainAll(exposed);
    exposed.forEach(
        boundary -> exposureMillisByBoundary.putIfAbsent(boundary, simulator.getMillis()));
  }

  private boolean hasKey(KeyRange range) {
    return KeySpace.KEYS.stream()
            .anyMatch(key -> range.contains(key) && !model.getVersions(key).isEmpty())
        || model.getUploads().stream().anyMatch(upload -> range.contains(upload.key()));
  }

  private void checkRows(SimulatedGroup group) {
    long cleanedMillis = readCleanedMillis(group);
    for (OwnedRange owned : group.getRecord().ranges()) {
      if (exposureMillisByBoundary.getOrDefault(owned.range().start(), Long.MAX_VALUE)
          < cleanedMillis) {
        reportViolation(group, "the boundary " + owned.range().start());
      }
    }
    new RowKeys.RowRange(
            new byte[] {RowKeys.BACK_REFERENCES}, new byte[] {RowKeys.BACK_REFERENCES + 1})
        .forEachRow(
            group.getStore(),
            (row, value) -> {
              ByteBuffer name = ByteBuffer.wrap(row).position(1);
              BlobRef blob =
                  new BlobRef(
                      name.getInt(),
                      name.getInt(),
                      name.getLong(),
                      ByteBuffer.wrap(value).getInt());
              if (releaseMillisByBlob.getOrDefault(blob, Long.MAX_VALUE) < cleanedMillis) {
                reportViolation(group, "the back reference of " + blob);
              }
            });
  }

  private static long readCleanedMillis(SimulatedGroup group) {
    return ErasureRow.readFrom(group.getStore()).cleanedBeforeMillis();
  }

  private void reportViolation(SimulatedGroup group, String row) {
    simulator.reportViolation(
        Invariant.ERASED_NAMES,
        "groupId=%d has cleanedBeforeMillis=%d and %s"
            .formatted(group.getId(), readCleanedMillis(group), row));
  }
}
