package dev.tessera.blob.store;

/** What a node's index has for one blob. */
public enum BlobState {
  /** A record, which may await its repair, and no tombstone. */
  STORED,
  /** An entry without bytes for a blob of which no live replica had a copy. */
  LOST_PLACEHOLDER,
  TOMBSTONE,
  ABSENT;

  /** Returns whether a deletion would remove something. */
  public boolean hasEntry() {
    return this == STORED || this == LOST_PLACEHOLDER;
  }
}
