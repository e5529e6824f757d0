package dev.tessera.loadtest.check;

/** A kind of response that the checker reports. */
public enum Anomaly {
  /** A read returned a version older than one acknowledged before the read started. */
  STALE_READ,
  /** A read returned an object whose deletion was acknowledged before the read started. */
  RESURRECTION,
  /** A GET or HEAD found no object although a PUT was acknowledged and no DELETE followed. */
  LOST_WRITE,
  /** A LIST left out an object although a PUT was acknowledged and no DELETE followed. */
  LIST_OMISSION,
  /** A read returned a version that an earlier, completed read had shown to be replaced. */
  NON_MONOTONIC_READ,
  /** A body, size, ETag or name matches nothing that was written. */
  CORRUPT_CONTENT,
  /** A response breaks the S3 protocol, such as a LIST that is out of order. */
  INVALID_RESPONSE,
  /** An attempt with an unknown outcome took effect after a later write was acknowledged. */
  LATE_WRITE
}
