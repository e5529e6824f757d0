package dev.tessera.simulation;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.WriteRequest.Arrival;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks what the write fence lets pass, acknowledges without an effect, and refuses. */
final class OrderChecker {
  /** The fence's tolerance, and the error of a gateway's estimate of the leader's clock. */
  private static final long MIN_HIDDEN_GAP_MILLIS = Arrival.TOLERANCE_NANOS / 1_000_000 + 20;

  private static final long MIN_DELAYED_GAP_MILLIS =
      Arrival.DELAYED_TOLERANCE_NANOS / 1_000_000 + 20;

  /** The clients that have sent one mutation. Only deletions and aborts can have several. */
  static final class Senders {
    int sentCount;
    long firstSentTime;
    long firstSentMillis;
    long disconnectTime = Long.MAX_VALUE;
    boolean hidesDisconnect;

    /** Whether the evaluated attempt was old enough to lose its tolerance. */
    boolean isDelayed;
  }

  private record Overwrite(long commitTime, Senders senders) {}

  private final Simulator simulator;

  /** For each key, part or upload's parts, the committed mutation that was sent last. */
  private final Map<Object, Senders> lastSenders = new HashMap<>();

  private final Map<ObjectKey, List<Overwrite>> overwritesByKey = new HashMap<>();

  /** For each key, when a mutation was last sent or evaluated. */
  private final Map<ObjectKey, Long> lastActivityTimes = new HashMap<>();

  private final Set<ObjectKey> writtenKeys = new HashSet<>();

  OrderChecker(Simulator simulator) {
    this.simulator = simulator;
  }

  void recordActivity(Mutation mutation) {
    lastActivityTimes.put(mutation.key(), simulator.nextSequence());
  }

  /**
   * Checks that the committed {@code mutation} follows no write that began after its client left.
   */
  void checkCommit(Mutation mutation, Senders senders) {
    writtenKeys.add(mutation.key());
    List<Senders> predecessors = new ArrayList<>(List.of(recordSenders(mutation, senders)));
    if (mutation instanceof Mutation.AbortUpload || mutation instanceof Mutation.CompleteUpload) {
      predecessors.add(lastSenders.getOrDefault(ReferenceModel.findUploadId(mutation), senders));
    }
    if (predecessors.stream().anyMatch(predecessor -> mustFollow(predecessor, senders))) {
      simulator.reportViolation(
          senders.hidesDisconnect ? Invariant.DELAYED_WRITE_ORDER : Invariant.ABANDONED_WRITE_ORDER,
          mutation + " committed after a later write");
    }
  }

  /** Notes if {@code mutation}, which has just applied, has replaced all that its key held. */
  void recordResult(Mutation mutation, MutationResult result, Senders senders) {
    if (mutation.isUnconditionalOverwrite() && result.equals(MutationResult.OK)) {
      overwritesByKey
          .computeIfAbsent(mutation.key(), _ -> new ArrayList<>())
          .add(new Overwrite(simulator.nextSequence(), senders));
    }
  }

  /**
   * Returns the last time at which {@code mutation}, which has succeeded without an effect, could
   * have applied unobserved.
   */
  long checkOverwritten(Mutation mutation, Senders senders) {
    simulator.countPath(RarePath.WRITE_OVERWRITTEN);
    recordSenders(mutation, senders);
    List<Overwrite> concurrent =
        overwritesByKey.getOrDefault(mutation.key(), List.of()).stream()
            .filter(overwrite -> overwrite.commitTime() > senders.firstSentTime)
            .toList();
    if (concurrent.isEmpty() || !mutation.isUnconditionalOverwrite()) {
      simulator.reportViolation(
          Invariant.P1_DURABILITY, mutation + " was dropped without a concurrent overwrite");
      return 0;
    }
    if (concurrent.stream().allMatch(overwrite -> mustFollow(senders, overwrite.senders()))) {
      simulator.reportViolation(
          Invariant.ABANDONED_WRITE_ORDER, mutation + " was dropped for an abandoned write");
    }
    return concurrent.getLast().commitTime();
  }

  /**
   * Checks the refusal of a write that was sent at {@code startTime}. A leader is also in doubt if
   * it was restored, or applied another leader's writes late.
   */
  void checkOvertaken(long startTime, Mutation mutation) {
    simulator.countPath(RarePath.WRITE_OVERTAKEN);
    // The delay of a handoff's message makes the range's writes seem that much later.
    boolean hasMovedEntry =
        simulator.getPathCount(RarePath.RANGE_ADOPTED) > 0 && writtenKeys.contains(mutation.key());
    if (!hasMovedEntry
        && lastActivityTimes.get(mutation.key()) < startTime
        && simulator.getPathCount(RarePath.CLOCK_FAULT) == 0
        && simulator.getPathCount(RarePath.RESTART_FROM_OLDER_STATE) == 0
        && simulator.getPathCount(RarePath.SNAPSHOT_INSTALLED) == 0
        && simulator.getPathCount(RarePath.REPLICA_DELAYED) == 0) {
      simulator.reportViolation(
          Invariant.NO_FALSE_CONFLICT, mutation + " was refused without a concurrent write");
    }
  }

  /** Returns the last-sent mutation of the target of {@code mutation}, including that one. */
  private Senders recordSenders(Mutation mutation, Senders senders) {
    if (mutation instanceof Mutation.PutPart put) {
      lastSenders.merge(put.uploadId(), senders, OrderChecker::selectLater);
      return lastSenders.merge(
          List.of(put.uploadId(), put.part().number()), senders, OrderChecker::selectLater);
    }
    return lastSenders.merge(mutation.key(), senders, OrderChecker::selectLater);
  }

  private static Senders selectLater(Senders first, Senders second) {
    return first.firstSentTime >= second.firstSentTime ? first : second;
  }

  /** Only a hidden disconnect depends on clocks. */
  private boolean mustFollow(Senders later, Senders abandoned) {
    long minGapMillis =
        abandoned.isDelayed && simulator.getPathCount(RarePath.RANGE_ADOPTED) == 0
            ? MIN_DELAYED_GAP_MILLIS
            : MIN_HIDDEN_GAP_MILLIS;
    return abandoned.sentCount == 1
        && later.firstSentTime > abandoned.disconnectTime
        && (!abandoned.hidesDisconnect
            || (later.firstSentMillis > abandoned.firstSentMillis + minGapMillis
                && simulator.getPathCount(RarePath.CLOCK_FAULT) == 0));
  }
}
