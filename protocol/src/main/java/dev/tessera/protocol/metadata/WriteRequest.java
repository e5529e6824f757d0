package dev.tessera.protocol.metadata;

import dev.tessera.rpc.WireVersions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Mutations that a group applies at most once, however often the request is repeated.
 *
 * @param deadlineMillis on the group's clock. The group rejects the request after it, and remembers
 *     the result until then.
 * @param origins one for each mutation, or none if no client has sent them
 */
public record WriteRequest(
    int groupId, Id id, long deadlineMillis, List<Mutation> mutations, List<Origin> origins) {
  /** The time from the last observed group clock to the deadline. */
  public static final long LIFETIME_MILLIS = 5_000;

  /** Creates a request of the group's own leader. */
  public WriteRequest(int groupId, Id id, long deadlineMillis, List<Mutation> mutations) {
    this(groupId, id, deadlineMillis, mutations, List.of());
  }

  /** A random number of the sender, and its request counter. */
  public record Id(long clientId, long sequence) {}

  /**
   * What is known of the client's request behind a mutation.
   *
   * @param firstVersion the first batch that has rejected it, or 0
   * @param stamp a version of the group that had committed while the client was still connected
   * @param arrival null before {@link Arrival#WIRE_VERSION}, or if the leader's clock is unknown
   */
  public record Origin(
      long firstVersion, @Nullable Invocation invocation, long stamp, @Nullable Arrival arrival) {
    /**
     * For a mutation that changes no object, and need not be ordered with the writes of its key.
     */
    public static final long UNORDERED_STAMP = Long.MAX_VALUE;

    public Origin(long firstVersion, @Nullable Invocation invocation, long stamp) {
      this(firstVersion, invocation, stamp, null);
    }

    /** Returns the first batch that has contained the mutation, up to {@code batchVersion}. */
    public long getFirstVersion(long batchVersion) {
      return firstVersion == 0 ? batchVersion : firstVersion;
    }

    /** Returns whether earlier writes of its key must not follow the mutation. */
    public boolean fencesOthers() {
      return stamp != UNORDERED_STAMP && (arrival == null || !arrival.isCheckOnly());
    }
  }

  /**
   * When the last byte of a client's request reached the gateway's machine.
   *
   * @param clockId the process of {@code leaderId} whose clock the gateway has sampled. The node
   *     may have restarted since, on a machine with another uptime.
   * @param nanos an upper bound, on that monotonic clock
   * @param unreadNanos how long the request then waited in its socket
   * @param earlierVersion a version that had committed before the arrival, or 0
   * @param laterVersion a batch that was formed after the gateway had read the request, or 0
   * @param processingMillis how long the gateway then worked on it before its deadline started, as
   *     for a copy. The group need not remember the writes of that time.
   * @param isCheckOnly whether the mutation is compared with other writes, but fences none
   * @param heldNanos how much earlier it would have arrived if the gateway had kept reading its
   *     body, plus any unusual uncertainty about the leader's clock
   */
  public record Arrival(
      int leaderId,
      int clockId,
      long nanos,
      long unreadNanos,
      long earlierVersion,
      long laterVersion,
      int processingMillis,
      boolean isCheckOnly,
      long heldNanos) {
    public static final int WIRE_VERSION = WireVersions.VERSION_4;

    /**
     * Writes that arrive within this time may apply in either order while their clients seem to be
     * connected. Without it, the usual differences in latency would fail concurrent writes.
     */
    public static final long TOLERANCE_NANOS = 100_000_000;

    /** A write that is older than this when its leader decides has only the tolerance below. */
    public static final long DELAYED_AGE_NANOS = 500_000_000;

    /** Covers the resolution of the kernel's receive times, and a follower's conversions. */
    public static final long DELAYED_TOLERANCE_NANOS = 10_000_000;
  }

  /**
   * One attempt of an SDK call.
   *
   * @param hash equal for the same mutation in all attempts of the call
   * @param attemptNumber from 1, or 0 if the SDK does not number its attempts
   * @param callHash equal for all mutations of the call, whatever their content. With a {@code
   *     kind}, it differs for the entries of DeleteObjects that have other version IDs or
   *     conditions.
   * @param kind null before wire version 3, which records only retries, and only for a minute
   * @param hasUniqueId whether the SDK is known to use the ID for one call only, although {@code
   *     attemptNumber} is 0; needs a {@code kind}
   * @param response what this attempt will report; needs a {@code kind}
   * @param signatureHash equal if an HTTP client or a proxy sends this attempt again; 0 without a
   *     {@code kind}, or if the client may send a constant ID. With {@code mayReuseId}, the lowest
   *     bit is {@link #REUSED_CONNECTION_BIT} instead.
   * @param mayReuseId whether another call may have the same ID, content and signature; needs a
   *     {@code kind}, and an {@code attemptNumber} or, from wire version 4, {@code hasUniqueId}.
   *     Then every request with the ID and content may be a retry or a new call.
   */
  public record Invocation(
      long hash,
      int attemptNumber,
      long callHash,
      @Nullable Kind kind,
      boolean hasUniqueId,
      @Nullable ResponseDetails response,
      long signatureHash,
      boolean mayReuseId) {
    public static final int MAX_ATTEMPT_NUMBER = 999_999;

    /** Set in a {@code signatureHash} if the request was not the first of its connection. */
    public static final long REUSED_CONNECTION_BIT = 1;

    /**
     * How long a group remembers a call after its last attempt. The signature of an earlier attempt
     * may be dated 15 minutes ahead, and is valid for 15 minutes after that date.
     */
    public static final long RETENTION_MILLIS = 35 * 60_000;

    /** How an attempt is recorded. The order is stored. */
    public enum Kind {
      WRITE,
      /** Its content differs between attempts if its source changes, but it is still one write. */
      COPY,
      /** A {@link Mutation.CheckAttempt} that stands for a bucket change which has succeeded. */
      FINISHED_CHANGE,
      /** A {@link Mutation.CheckAttempt} that only postpones the expiry of its call's row. */
      RENEWAL,
      /**
       * A {@link Mutation.CheckAttempt} that stands for an error response. It also aborts the
       * repetitions of its own attempt.
       */
      REJECTION
    }

    public Invocation(long hash, int attemptNumber, long callHash) {
      this(hash, attemptNumber, callHash, null);
    }

    public Invocation(long hash, int attemptNumber, long callHash, @Nullable Kind kind) {
      this(hash, attemptNumber, callHash, kind, false, null, 0);
    }

    /** Creates an attempt whose ID is not reused. */
    public Invocation(
        long hash,
        int attemptNumber,
        long callHash,
        @Nullable Kind kind,
        boolean hasUniqueId,
        @Nullable ResponseDetails response,
        long signatureHash) {
      this(hash, attemptNumber, callHash, kind, hasUniqueId, response, signatureHash, false);
    }

    /**
     * Returns whether two requests with these signature hashes may be one that was sent twice, in
     * either order. With {@code mayReuseId} the sender is libcurl, which does that only from a
     * reused connection to a new one.
     */
    public static boolean isRepetition(long storedHash, long signatureHash, boolean mayReuseId) {
      return storedHash != 0
          && (storedHash ^ signatureHash) == (mayReuseId ? REUSED_CONNECTION_BIT : 0);
    }
  }

  public @Nullable Origin findOrigin(int mutationIndex) {
    return origins.isEmpty() ? null : origins.get(mutationIndex);
  }
}
