package dev.tessera.protocol.cluster;

/**
 * How far a node, or a part of it, has erased. A time of 0 is unknown, as for a new replica.
 *
 * @param auditedBeforeMillis see {@link ErasureState#auditedBeforeMillis}
 * @param erasedBeforeMillis see {@link ErasureState#erasedBeforeMillis}
 * @param part the replica or store with the lowest {@code erasedBeforeMillis}
 */
public record ErasureReport(long auditedBeforeMillis, long erasedBeforeMillis, String part) {
  /** The report of a node that stores nothing. */
  public static final ErasureReport NO_DATA = ofMetadata(Long.MAX_VALUE, "");

  /** Returns the report of a part without blobs. */
  public static ErasureReport ofMetadata(long erasedBeforeMillis, String part) {
    return new ErasureReport(Long.MAX_VALUE, erasedBeforeMillis, part);
  }

  /** Returns the report that covers both parts. */
  public ErasureReport merge(ErasureReport other) {
    ErasureReport earlier = other.erasedBeforeMillis < erasedBeforeMillis ? other : this;
    return new ErasureReport(
        Math.min(auditedBeforeMillis, other.auditedBeforeMillis),
        earlier.erasedBeforeMillis,
        earlier.part);
  }
}
