package dev.tessera.protocol.metadata;

import java.util.List;

/**
 * Mutations that a group applies at most once, however often the request is repeated.
 *
 * @param deadlineMillis on the group's clock. The group rejects the request after it, and remembers
 *     the result until then.
 */
public record WriteRequest(int groupId, Id id, long deadlineMillis, List<Mutation> mutations) {
  /** The time from the last observed group clock to the deadline. */
  public static final long LIFETIME_MILLIS = 5_000;

  /** A random number of the sender, and its request counter. */
  public record Id(long clientId, long sequence) {}
}
