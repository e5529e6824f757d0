package dev.tessera.protocol.tenant;

/**
 * The changes of a tenant that a client has applied.
 *
 * @param incarnation identifies one numbering of the tenant's changes; 0 only in {@link #EMPTY}
 * @param sequence the last applied change
 * @param deletionSequence at least {@code sequence}. The client has no key whose deletion has a
 *     number up to this one, because its first listing began here.
 */
public record ChangePosition(long incarnation, long sequence, long deletionSequence) {
  /** The position of a client that has no object. It is valid in every incarnation. */
  public static final ChangePosition EMPTY = new ChangePosition(0, 0, 0);
}
