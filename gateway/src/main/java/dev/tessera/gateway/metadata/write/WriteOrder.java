package dev.tessera.gateway.metadata.write;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.gateway.metadata.directory.CommittedVersions;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.directory.MonotonicClocks;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteOrderRpc;
import dev.tessera.protocol.metadata.WriteRequest.Arrival;
import dev.tessera.protocol.metadata.WriteRequest.Origin;
import dev.tessera.rpc.NodeRef;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one write tells a leader's write fence on each attempt, and when it stops trying. A stamp is
 * a version that had committed before the client was last seen connected. The arrival time never
 * advances, so an open connection, which may be a proxy's, readmits no overtaken write.
 */
final class WriteOrder {
  /** The result of {@link #recordRejection} for a write that must fail. */
  static final long NO_RETRY = -1;

  /**
   * An overtaken write waits for an overwrite that is provably concurrent, or for the end of
   * another write's reservation.
   */
  private static final long[] OVERTAKEN_DELAYS_MILLIS = {10, 50, 200, 400};

  /** Those attempts end after this time, because the client's retry then succeeds sooner. */
  private static final long MAX_OVERTAKEN_NANOS = 1_000_000_000;

  /** A write that no overwrite can save waits only for a clock sample, if attempts are cheap. */
  private static final long MAX_FAST_ROUND_TRIP_NANOS = 50_000_000;

  /** A write that is stale more often waits for others, and is repeated after the delay below. */
  private static final int MAX_IMMEDIATE_RETRY_COUNT = 8;

  private static final long STALE_DELAY_MILLIS = 10;

  /** Below the time for which a leader reserves the key of a rejected write. */
  private static final long MAX_FIN_DELAY_MILLIS = 300;

  /**
   * A leader recognizes a write's earlier attempts by their arrival time, so that rarely changes.
   */
  private static final long MIN_CORRECTION_NANOS = 10_000_000;

  /** Any larger uncertainty about the leader's clock counts against the write. */
  private static final long MAX_CLOCK_ERROR_NANOS = 20_000_000;

  private static final long[] NO_TIMES = {};
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final WriteSource source;
  private boolean hasTimes;
  private long readNanos;
  private long arrivalNanos;
  private long heldNanos;
  private int staleCount;
  private int overtakenCount;

  /** The time that the overtaken attempts and their delays have taken. */
  private long overtakenNanos;

  // When the last attempt started, and its arrival time.
  private long attemptNanos;
  private @Nullable Arrival sentArrival;

  /** The arrival times that were sent, which are on the clocks of the leaders so far. */
  private long[] sentArrivals = NO_TIMES;

  /** Whether the network may have delayed the request, and a FIN behind it may be on its way. */
  private boolean mayPrecedeFin;

  // The state in the group of the last attempt.
  private int groupId;
  private long firstVersion;

  /** Whether the last attempt had no arrival time, and the highest stamp that it can ever get. */
  private boolean hasFinalStamp;

  WriteOrder(WriteSource source) {
    this.source = source;
  }

  /** Returns the origin for an attempt at group {@code ownerId}, or null if the client has left. */
  @Nullable Origin createOrigin(GroupCalls calls, int ownerId) {
    ClientConnection connection = source.connection();
    if (connection == null) {
      return new Origin(0, source.invocation(), Origin.UNORDERED_STAMP);
    }
    if (ownerId != groupId) {
      groupId = ownerId;
      firstVersion = 0;
    }
    GroupDirectory directory = calls.getDirectory();
    CommittedVersions versions = directory.getCommittedVersions();
    long stamp = versions.getLatestVersion(groupId); // It must precede the poll.
    long polledNanos = connection.pollArrivalNanos();
    if (polledNanos == ClientConnection.DISCONNECTED) {
      return null;
    }
    long nowNanos = calls.getScheduler().getNanos();
    attemptNanos = nowNanos;
    if (!hasTimes) {
      hasTimes = true;
      readNanos = Math.min(connection.getReadNanos(), nowNanos);
      arrivalNanos = Math.min(polledNanos, readNanos);
      heldNanos = connection.getHeldNanos();
      mayPrecedeFin = connection.getEarliestSendNanos() < arrivalNanos - Arrival.TOLERANCE_NANOS;
    }
    boolean allowsArrival = directory.allowsWireVersion(Arrival.WIRE_VERSION);
    Arrival arrival =
        allowsArrival ? createArrival(directory, calls.getRecord(groupId).leader()) : null;
    // Without an arrival time, the stamp must exclude every write that arrived too much later.
    long maxStampNanos = arrivalNanos - heldNanos + Arrival.TOLERANCE_NANOS;
    hasFinalStamp = arrival == null && nowNanos > maxStampNanos;
    if (hasFinalStamp) {
      stamp = Math.min(stamp, versions.getVersionBefore(groupId, maxStampNanos));
    }
    mayPrecedeFin &= allowsArrival; // Otherwise the wait could outlast the tolerance.
    if (mayPrecedeFin) {
      // The write then waits for that FIN only if its key was written after it may have been sent.
      stamp =
          Math.min(stamp, versions.getVersionBefore(groupId, connection.getEarliestSendNanos()));
    }
    sentArrival = arrival;
    return new Origin(firstVersion, source.invocation(), stamp, arrival);
  }

  /**
   * Returns the delay of the next attempt in milliseconds, or {@link #NO_RETRY}.
   *
   * @param status {@code STALE_STAMP}, {@code BATCH_FULL} or {@code OVERTAKEN}
   * @param version the batch that has rejected the last attempt, or 0 if that is unknown
   * @param mayBeOverwritten whether the write could succeed without an effect
   */
  long recordRejection(
      GroupCalls calls, MutationStatus status, long version, boolean mayBeOverwritten) {
    boolean wasFirstAttempt = firstVersion == 0;
    if (wasFirstAttempt) {
      firstVersion = version;
    }
    if (status == MutationStatus.STALE_STAMP && mayPrecedeFin) {
      mayPrecedeFin = false;
      long finNanos = requireNonNull(source.connection()).solicitFin();
      return Math.min(Math.ceilDiv(finNanos, NANOS_PER_MILLI), MAX_FIN_DELAY_MILLIS);
    } else if (status == MutationStatus.STALE_STAMP && hasFinalStamp) {
      firstVersion = 0; // A write with a first version would reserve its key, probably in vain.
    } else if (status != MutationStatus.OVERTAKEN) {
      return status == MutationStatus.STALE_STAMP && ++staleCount > MAX_IMMEDIATE_RETRY_COUNT
          ? STALE_DELAY_MILLIS
          : 0;
    }
    if (overtakenCount == OVERTAKEN_DELAYS_MILLIS.length) {
      return NO_RETRY;
    }
    long delayMillis = OVERTAKEN_DELAYS_MILLIS[overtakenCount++];
    long roundTripNanos = calls.getScheduler().getNanos() - attemptNanos;
    // A first attempt may have waited for a failover.
    overtakenNanos += delayMillis * NANOS_PER_MILLI + (wasFirstAttempt ? 0 : roundTripNanos);
    // A first attempt cannot prove that an overwrite was concurrent.
    boolean mayGain =
        mayBeOverwritten
            ? wasFirstAttempt || overtakenNanos + roundTripNanos <= MAX_OVERTAKEN_NANOS
            : roundTripNanos <= MAX_FAST_ROUND_TRIP_NANOS;
    return mayGain || hasNewArrival(calls) ? delayMillis : NO_RETRY;
  }

  /** Lets the writes that wait for this one pass, because its client has left. */
  void releaseKey(GroupCalls calls, ObjectKey key) {
    if (sentArrival != null) {
      // A reservation also ends by itself.
      var _ =
          calls.callNode(
              calls.getRecord(groupId).leader(),
              WriteOrderRpc.RELEASE_KEY,
              new WriteOrderRpc.ReleaseRequest(groupId, key, sentArrival.nanos()),
              HedgePolicy.CALL_TIMEOUT_MILLIS);
    }
  }

  /** Returns whether the gateway has learned more about the leader's clock since the attempt. */
  private boolean hasNewArrival(GroupCalls calls) {
    Arrival sent = sentArrival;
    Arrival next =
        sent == null
            ? null
            : createArrival(calls.getDirectory(), calls.getRecord(groupId).leader());
    return sent == null
        || next == null
        || next.clockId() != sent.clockId()
        || next.nanos() != sent.nanos()
        || next.heldNanos() + MIN_CORRECTION_NANOS < sent.heldNanos();
  }

  private long selectLeaderNanos(long convertedNanos) {
    for (long sentNanos : sentArrivals) {
      if (Math.abs(sentNanos - convertedNanos) < MIN_CORRECTION_NANOS) {
        return sentNanos;
      }
    }
    sentArrivals = Arrays.copyOf(sentArrivals, sentArrivals.length + 1);
    sentArrivals[sentArrivals.length - 1] = convertedNanos;
    return convertedNanos;
  }

  private @Nullable Arrival createArrival(GroupDirectory directory, NodeRef leader) {
    MonotonicClocks.Interval time =
        directory.getMonotonicClocks().convertTime(leader.address(), arrivalNanos);
    if (time == null || time.clockId() == 0) {
      return null;
    }
    long leaderNanos = selectLeaderNanos(time.maxNanos());
    long uncertainNanos = Math.max(0, leaderNanos - time.minNanos() - MAX_CLOCK_ERROR_NANOS);
    long processingMillis = source.deadline().localClockMillis() - readNanos / NANOS_PER_MILLI;
    CommittedVersions versions = directory.getCommittedVersions();
    return new Arrival(
        leader.id(),
        time.clockId(),
        leaderNanos,
        readNanos - arrivalNanos,
        versions.getVersionBefore(groupId, arrivalNanos - heldNanos),
        firstVersion != 0 ? versions.getVersionAfter(groupId, readNanos) : 0,
        Math.clamp(processingMillis, 0, Integer.MAX_VALUE),
        source.isCheckOnly(),
        heldNanos + uncertainNanos);
  }
}
