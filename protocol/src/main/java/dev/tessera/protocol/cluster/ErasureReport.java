package dev.tessera.protocol.cluster;

/**
 * How far a node, or a part of it, has erased.
 *
 * @param auditedBeforeMillis see {@link ErasureState#auditedBeforeMillis}
 * @param erasedBeforeMillis the cluster's time may rise to it. It is 0 for a part that is closed,
 *     or that has not erased since it received its files from the cluster.
 * @param part the replica or store with the lowest {@code erasedBeforeMillis}
 * @param limitMillis the cluster's time must fall to it. It is 0 for files of an unknown age.
 */
public record ErasureReport(
    long auditedBeforeMillis, long erasedBeforeMillis, String part, long limitMillis) {
  /** The report of a node that stores nothing. */
  public static final ErasureReport NO_DATA = ofMetadata(Long.MAX_VALUE, "");

  /** For a part whose time of 0 keeps the cluster's time where it is. */
  public ErasureReport(long auditedBeforeMillis, long erasedBeforeMillis, String part) {
    this(
        auditedBeforeMillis,
        erasedBeforeMillis,
        part,
        erasedBeforeMillis == 0 ? Long.MAX_VALUE : erasedBeforeMillis);
  }

  /** Returns the report of a part without blobs. */
  public static ErasureReport ofMetadata(long erasedBeforeMillis, String part) {
    return new ErasureReport(Long.MAX_VALUE, erasedBeforeMillis, part);
  }

  public ErasureReport withLimit(long newLimitMillis) {
    return new ErasureReport(auditedBeforeMillis, erasedBeforeMillis, part, newLimitMillis);
  }

  /** Returns the report that covers both parts. */
  public ErasureReport merge(ErasureReport other) {
    ErasureReport earlier = other.erasedBeforeMillis < erasedBeforeMillis ? other : this;
    return new ErasureReport(
        Math.min(auditedBeforeMillis, other.auditedBeforeMillis),
        earlier.erasedBeforeMillis,
        earlier.part,
        Math.min(limitMillis, other.limitMillis));
  }
}
