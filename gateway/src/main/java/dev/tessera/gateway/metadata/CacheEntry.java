package dev.tessera.gateway.metadata;

import dev.tessera.protocol.metadata.QueryResult;

/** The result of a query, and the version of its group at which that result is known to hold. */
final class CacheEntry {
  private final int groupId;
  private final QueryResult result;

  /** Event loops race to raise this. Whichever value stays is true. */
  private volatile long asOf;

  CacheEntry(int groupId, long asOf, QueryResult result) {
    this.groupId = groupId;
    this.asOf = asOf;
    this.result = result;
  }

  int getGroupId() {
    return groupId;
  }

  long getAsOf() {
    return asOf;
  }

  QueryResult getResult() {
    return result;
  }

  /**
   * Returns whether the entry has every write up to {@code minVersion}. If so, nothing has changed
   * it up to {@code through} either, and recording that keeps it valid when its slots are reused.
   */
  boolean revalidate(long minVersion, long through) {
    long current = asOf;
    if (current < minVersion) {
      return false;
    }
    if (current < through) {
      asOf = through;
    }
    return true;
  }
}
