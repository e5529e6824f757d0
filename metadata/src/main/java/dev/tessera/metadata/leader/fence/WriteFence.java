package dev.tessera.metadata.leader.fence;

import dev.tessera.metadata.leader.fence.WriteHasher.Hashes;
import dev.tessera.metadata.leader.fence.WriteTable.Bounds;
import dev.tessera.metadata.leader.fence.WriteTable.Overwrite;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Arrival;
import dev.tessera.protocol.metadata.WriteRequest.Origin;
import dev.tessera.protocol.metadata.WriteResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's decision whether a write may follow the writes of its key that have passed. Two
 * rules keep an abandoned write from undoing a later one.
 *
 * <p><b>Stamps,</b> for a disconnect that the gateway sees. The <em>first version</em> of a write
 * is the first batch that contained it. A write that began after a client had disconnected has a
 * first version above that client's stamp. So a write passes only if no write of its key with a
 * higher first version has passed. Otherwise its gateway stamps it again, provided that its client
 * is still connected. No clock is involved.
 *
 * <p><b>Arrival times,</b> for a disconnect that a proxy or the network hides. A write is
 * <em>overtaken</em> once a write of its key has passed that arrived over {@link
 * Arrival#TOLERANCE_NANOS} later, and no new stamp readmits it. A write that has been delayed for
 * {@link Arrival#DELAYED_AGE_NANOS} has almost no tolerance. An unconditional one can still succeed
 * without an effect, as if it had applied just before a concurrent overwrite. Versions, not clocks,
 * prove that the two were concurrent, so a wrong clock loses no write.
 */
public final class WriteFence {
  /** The mutations that must not apply, by their index across the requests of a batch. */
  public record Decisions(int[] staleIndexes, int[] overtakenIndexes, int[] overwrittenIndexes) {}

  private enum Decision {
    PASS,
    /** The write needs a new stamp, or its arrival time on this node's clock. */
    STALE,
    OVERTAKEN,
    OVERWRITTEN
  }

  /** A write that has reserved its keys, and the index of its result. */
  private record ReservedWrite(
      WriteRequest.Id requestId, int requestIndex, int mutationIndex, long[] hashes, long holder) {}

  /**
   * A batch without a result. The writes that have passed fence others at once, but enter the
   * {@link RecentWrites} only if they are evaluated.
   */
  private record PendingBatch(Map<Long, Bounds> passedByHash, List<ReservedWrite> reservedWrites) {}

  private final RecentWrites recentWrites;
  private final int leaderId;
  private final int clockId;
  private final Reservations reservations = new Reservations();
  private final MinimumAges minimumAges = new MinimumAges();
  private final NavigableMap<Long, PendingBatch> pendingBatchesByVersion = new TreeMap<>();

  /** {@code leaderId} is the ID of this node, and {@code clockId} that of its process's clock. */
  public WriteFence(RecentWrites recentWrites, int leaderId, int clockId) {
    this.clockId = clockId;
    this.recentWrites = recentWrites;
    this.leaderId = leaderId;
  }

  /** The caller passes the results of the batch {@code version} to {@link #finishBatch}. */
  public Decisions decideBatch(List<WriteRequest> requests, long version, long nowNanos) {
    reservations.removeExpiredReservations(nowNanos);
    minimumAges.removeExpiredEntries(nowNanos);
    // The batches of an earlier epoch have been applied or rejected.
    pendingBatchesByVersion.headMap(Versions.getOpenVersion(Versions.getEpoch(version))).clear();
    IntStream.Builder stale = IntStream.builder();
    IntStream.Builder overtaken = IntStream.builder();
    IntStream.Builder overwritten = IntStream.builder();
    pendingBatchesByVersion.put(version, new PendingBatch(new HashMap<>(), new ArrayList<>()));
    int batchIndex = 0;
    synchronized (recentWrites) {
      for (int requestIndex = 0; requestIndex < requests.size(); requestIndex++) {
        WriteRequest request = requests.get(requestIndex);
        for (int index = 0; index < request.mutations().size(); index++, batchIndex++) {
          switch (decideWrite(request, requestIndex, index, version, nowNanos)) {
            case PASS -> {}
            case STALE -> stale.add(batchIndex);
            case OVERTAKEN -> overtaken.add(batchIndex);
            case OVERWRITTEN -> overwritten.add(batchIndex);
          }
        }
      }
    }
    return new Decisions(
        stale.build().toArray(), overtaken.build().toArray(), overwritten.build().toArray());
  }

  /**
   * Releases the keys of the writes that will not be sent again, because their request or SDK call
   * already had a result. {@code results} has one element for each request of the batch.
   */
  public void finishBatch(long version, List<WriteResult> results) {
    PendingBatch batch = pendingBatchesByVersion.remove(version);
    for (ReservedWrite write : batch == null ? List.<ReservedWrite>of() : batch.reservedWrites()) {
      if (!(results.get(write.requestIndex()) instanceof WriteResult.Applied applied
          && applied.version() != 0
          && applied.results().get(write.mutationIndex()).status() == MutationStatus.STALE_STAMP)) {
        reservations.releaseKeys(write.hashes(), write.holder());
      } else {
        reservations.addRejectedRequest(write.requestId());
      }
    }
  }

  /** Ends the reservation of {@code key} by the write that arrived at {@code arrivalNanos}. */
  public void releaseKey(ObjectKey key, long arrivalNanos) {
    synchronized (recentWrites) {
      Hashes hashes = recentWrites.getHasher().computeHashes(new Mutation.CheckAttempt(key));
      reservations.releaseKeys(hashes.checked(), arrivalNanos);
    }
  }

  private Decision decideWrite(
      WriteRequest request, int requestIndex, int index, long version, long nowNanos) {
    Origin origin = request.findOrigin(index);
    if (origin == null || origin.stamp() == Origin.UNORDERED_STAMP) {
      return Decision.PASS;
    } else if (reservations.isRejectedRequest(request.id())) {
      return Decision.STALE; // This copy gets the stored result, and must not end a reservation.
    }
    Arrival arrival = origin.arrival();
    if (arrival != null && arrival.leaderId() != leaderId) {
      return Decision.STALE;
    } else if (arrival != null && arrival.clockId() != clockId) {
      return Decision.OVERTAKEN; // Its gateway then samples this clock, and converts again.
    }
    Mutation mutation = request.mutations().get(index);
    Hashes hashes = recentWrites.getHasher().computeHashes(mutation);
    long firstVersion = origin.getFirstVersion(version);
    // The gateway of a write without an arrival time limits its stamp instead.
    long arrivalNanos = arrival == null ? nowNanos : Math.min(arrival.nanos(), nowNanos);
    // A write whose body was held recognizes its own entry by this time.
    long recordedNanos =
        arrival != null && arrival.heldNanos() != 0 ? arrival.nanos() : arrivalNanos;
    long minArrivalNanos = arrival == null ? nowNanos : arrivalNanos - arrival.heldNanos();
    long holder = arrival == null ? request.id().clientId() + firstVersion : arrival.nanos();
    Bounds later = new Bounds();
    Bounds unknown = new Bounds();
    recentWrites
        .getTable()
        .findLaterWrites(hashes.checked(), origin.stamp(), minArrivalNanos, later);
    boolean hasLaterCommit = later.arrivalNanos > arrivalNanos + Arrival.DELAYED_TOLERANCE_NANOS;
    for (PendingBatch pending : pendingBatchesByVersion.values()) {
      for (long hash : hashes.checked()) {
        Bounds passed = pending.passedByHash().get(hash);
        if (passed != null) {
          later.raiseBounds(passed);
        }
      }
    }
    // The times of moved writes include the delay of the handoff, so they keep the full tolerance.
    boolean isOvertakenWhileDelayed =
        arrival != null
            && nowNanos - arrivalNanos > Arrival.DELAYED_AGE_NANOS
            && later.getArrivalNanosAfter(arrival.earlierVersion())
                > arrivalNanos + Arrival.DELAYED_TOLERANCE_NANOS;
    recentWrites.findMovedAndEvictedWrites(
        mutation.key(), hashes.checked(), origin.stamp(), minArrivalNanos, later, unknown);
    PendingBatch batch = pendingBatchesByVersion.lastEntry().getValue();
    Decision decision =
        arrival == null
            ? Decision.PASS
            : compareArrivals(mutation, hashes, arrival, arrivalNanos, later, unknown);
    if (decision == Decision.PASS && isOvertakenWhileDelayed) {
      decision = Decision.OVERTAKEN;
    }
    boolean isStale = Math.max(later.firstVersion, unknown.firstVersion) > origin.stamp();
    long keyHash = hashes.checked()[0];
    long ageNanos = nowNanos - arrivalNanos;
    if (decision == Decision.OVERTAKEN
        && hasLaterCommit
        && findLaterOverwrite(mutation, keyHash, arrivalNanos) == null) {
      minimumAges.recordOvertakenWrite(keyHash, arrivalNanos, nowNanos);
    }
    boolean isEarly =
        arrival != null && origin.fencesOthers() && isEarly(keyHash, ageNanos, nowNanos);
    if (decision == Decision.PASS
        && (isStale
            || isEarly
            || (origin.fencesOthers()
                && reservations.blocksWrite(hashes.raised(), firstVersion, arrivalNanos)))) {
      // A write without an arrival time may be overtaken, which only its gateway can tell.
      if (arrival == null && origin.firstVersion() == 0) {
        return Decision.STALE;
      }
      // Such a write will probably have only the tolerance of a delayed one when it returns.
      boolean needsOrder =
          (isEarly || ageNanos > Arrival.TOLERANCE_NANOS) && !reservations.isCrowded(keyHash);
      long maxArrivalNanos =
          Math.clamp(
              minArrivalNanos + Arrival.TOLERANCE_NANOS,
              arrivalNanos,
              needsOrder ? arrivalNanos + Arrival.DELAYED_TOLERANCE_NANOS : Long.MAX_VALUE);
      long maxFirstVersion = isStale ? version : Math.max(origin.stamp(), firstVersion);
      reservations.reserveKeys(
          hashes.checked(),
          holder,
          isEarly ? Long.MAX_VALUE : maxFirstVersion,
          arrival == null ? Long.MAX_VALUE : maxArrivalNanos,
          Reservations.computeEndNanos(nowNanos, needsOrder ? ageNanos : 0));
      batch
          .reservedWrites()
          .add(new ReservedWrite(request.id(), requestIndex, index, hashes.checked(), holder));
      return Decision.STALE;
    }
    reservations.releaseKeys(hashes.checked(), holder);
    if (decision != Decision.OVERTAKEN && origin.fencesOthers()) {
      for (long hash : hashes.raised()) {
        batch
            .passedByHash()
            .computeIfAbsent(hash, _ -> new Bounds())
            .raiseBounds(firstVersion, recordedNanos);
      }
    }
    return decision;
  }

  /** Returns whether a write must wait for slower ones that may have arrived before it. */
  private boolean isEarly(long keyHash, long ageNanos, long nowNanos) {
    if (ageNanos >= minimumAges.getMinAgeNanos(keyHash)) {
      return false;
    } else if (reservations.isCrowded(keyHash)) {
      minimumAges.suspendKey(keyHash, nowNanos);
      return false;
    }
    return true;
  }

  /** Returns the overwrite before which {@code mutation} could succeed without an effect. */
  private @Nullable Overwrite findLaterOverwrite(
      Mutation mutation, long keyHash, long arrivalNanos) {
    return mutation.isUnconditionalOverwrite()
        ? recentWrites.getTable().findLaterOverwrite(keyHash, arrivalNanos)
        : null;
  }

  private Decision compareArrivals(
      Mutation mutation,
      Hashes hashes,
      Arrival arrival,
      long arrivalNanos,
      Bounds later,
      Bounds unknown) {
    // A replica that has applied a write late knows only a loose bound on its time.
    long laterNanos = later.getArrivalNanosAfter(arrival.earlierVersion());
    long unknownNanos = unknown.getArrivalNanosAfter(arrival.earlierVersion());
    Overwrite overwrite =
        laterNanos > arrivalNanos
            ? findLaterOverwrite(mutation, hashes.checked()[0], arrivalNanos)
            : null;
    // The overwrite then reached the leader after this write had been read, and its client was
    // still connected at that time.
    if (overwrite != null
        && arrival.laterVersion() != 0
        && overwrite.minVersion() >= arrival.laterVersion()) {
      return Decision.OVERWRITTEN;
    }
    long maxArrivalNanos = arrivalNanos - arrival.heldNanos() + Arrival.TOLERANCE_NANOS;
    boolean wasOverwrittenUnread =
        overwrite != null && overwrite.commitNanos() < arrivalNanos + arrival.unreadNanos();
    // A time in the future was converted before this machine was frozen.
    boolean isInFuture = arrival.nanos() > arrivalNanos + Arrival.TOLERANCE_NANOS;
    // That is the entry of another mutation of the request, or of a copy of it.
    boolean isOwnEntry = laterNanos == arrival.nanos();
    return (laterNanos > maxArrivalNanos && !isOwnEntry)
            || unknownNanos > maxArrivalNanos + 1_000_000L * arrival.processingMillis()
            || isInFuture
            || wasOverwrittenUnread
        ? Decision.OVERTAKEN
        : Decision.PASS;
  }
}
