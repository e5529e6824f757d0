package dev.tessera.blob.reconcile;

import dev.tessera.blob.store.BlobState;

/** What a node does with one blob. {@link #decide} is the only source of these decisions. */
public enum BlobDecision {
  /** The index is right as it is. */
  KEEP,
  /** Has the repair copy the blob from another replica. */
  FETCH,
  DELETE,
  /** The blob is referenced, and every live replica has deleted it. */
  REPORT_LOST,
  /** Ends the report of a lost blob that no request can read. */
  FORGET,
  /** The facts permit no decision yet. */
  RETRY;

  /** What the metadata groups said about a blob, after its {@link BlobState} had been read. */
  public enum Referrer {
    NONE,
    /** The leader lacks the reference: it has been deleted just now, or the leader has lost it. */
    SECOND_REPLICA_ONLY,
    /** A row of a bucket that the coordinators lack. */
    UNREGISTERED_BUCKET,
    BUCKET
  }

  /** Whether a live replica has the bytes of a blob that has a tombstone here. */
  public enum Copy {
    FOUND,
    NONE,
    UNKNOWN
  }

  /**
   * Everything that is known about one blob.
   *
   * @param hasPeerTombstone whether a peer had deleted the blob before the groups were asked
   * @param isFenced whether every group rejects new references to the blob's generation
   * @param isCurrent whether every group was read at replicas with its latest references
   * @param isSynced whether this node has merged its peers' indexes of the blob's volume
   */
  public record Facts(
      BlobState state,
      Referrer referrer,
      boolean hasPeerTombstone,
      boolean isFenced,
      boolean isCurrent,
      boolean isSynced,
      Copy copy) {}

  /** A node gives up a blob only if the metadata's current history has no reference to it. */
  public static BlobDecision decide(Facts facts) {
    if (facts.referrer() == Referrer.NONE) {
      // Without one of these proofs, the blob's upload may still commit.
      boolean isGarbage = facts.hasPeerTombstone() || (facts.isFenced() && facts.isCurrent());
      return !facts.state().hasEntry() ? KEEP : isGarbage ? DELETE : RETRY;
    }
    if (!facts.isCurrent()) {
      return RETRY;
    }
    if (facts.referrer() == Referrer.SECOND_REPLICA_ONLY) {
      return facts.state().hasEntry() ? RETRY : KEEP;
    }
    boolean isReadable = facts.referrer() == Referrer.BUCKET;
    return switch (facts.state()) {
      case STORED -> KEEP;
      case LOST_PLACEHOLDER -> isReadable ? KEEP : FORGET;
      case ABSENT -> !isReadable ? KEEP : facts.isSynced() ? FETCH : RETRY;
      case TOMBSTONE ->
          switch (facts.copy()) {
            case FOUND -> FETCH;
            case UNKNOWN -> RETRY;
            case NONE -> isReadable ? REPORT_LOST : KEEP;
          };
    };
  }
}
