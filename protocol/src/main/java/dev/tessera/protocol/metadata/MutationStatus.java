package dev.tessera.protocol.metadata;

/** The committed result on a mutation. Only {@link #OK} changes anything. The order is stored. */
public enum MutationStatus {
  OK,
  PRECONDITION_FAILED,
  NO_SUCH_KEY,
  NO_SUCH_UPLOAD,
  INVALID_PART,
  /** The bucket is deleted, or an attempt to delete it is undecided. */
  BUCKET_CLOSED,
  BUCKET_NOT_EMPTY,
  /** The attempt to delete the bucket was already undone, or a retry has replaced the attempt. */
  ATTEMPT_ABORTED,
  /** The group does not own the key. */
  WRONG_RANGE,
  /** A blob belongs to an upload generation that is fenced for orphan collection. */
  GENERATION_FENCED,
  /** The disk of a replica is nearly full, and the mutation would add data. */
  STORAGE_FULL,
  /** The key may have been written since the request's stamp. The blobs remain usable. */
  STALE_STAMP,
  NO_SUCH_VERSION,
  /** The version is a delete marker, which has no tags or lock. */
  DELETE_MARKER,
  OBJECT_LOCKED,
  /** The mutation sets a lock in a bucket without object lock. */
  LOCK_NOT_ENABLED,
  /** The leader has not yet learned whether a retention period has ended. */
  CLOCK_UNKNOWN,
  /** The write would destroy a version, and its condition forbids that. */
  OVERWRITE_DENIED,
  /** The {@link Condition#source} was replaced or changed. */
  SOURCE_CHANGED,
  /** The batch had read its limit of stored rows. The mutation can be sent again as it is. */
  BATCH_FULL,
  /** An earlier attempt of the SDK call has applied, but its result does not fit this mutation. */
  CALL_APPLIED,
  /** A write that arrived later may have applied. The blobs remain usable. */
  OVERTAKEN,
  /** The bucket has versions, so a copy cannot keep the content of its source. */
  CONTENT_REQUIRED,
  /** The write would take its tenant above its quota. */
  QUOTA_EXCEEDED
}
