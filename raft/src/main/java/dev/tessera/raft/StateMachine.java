package dev.tessera.raft;

import dev.tessera.disk.KeyValueStore;

/**
 * Deterministic logic over a replicated log. One thread at a time calls these methods, in log
 * order. An exception from any of them stops the replica.
 *
 * @param <R> the result of an entry, which only its proposer sees
 */
public interface StateMachine<R> {
  /**
   * Discards derived state and loads it from {@code store}: at start, and after a snapshot
   * installation.
   */
  void restore(KeyValueStore store);

  /**
   * Applies a committed entry with at most one {@link KeyValueStore#write}. Entries up to the index
   * of the last write that the store holds are not delivered again.
   */
  R apply(long index, long term, byte[] entry);

  /**
   * This replica leads in {@code term}, and has applied every entry of earlier terms. After a
   * failed leadership transfer, this is called again with the same term, and earlier proposals of
   * that term may still be applied afterward.
   */
  void onLeaderStart(long term);

  void onLeaderStop();

  /**
   * Returns whether intact replicas of all releases hold the same bytes in the rows whose key
   * starts with {@code table}. A replica is rebuilt if those differ from a majority's. Callable
   * from any thread.
   */
  default boolean isComparedTable(byte table) {
    return true;
  }

  /**
   * Returns the wall clock time before which no row names anything that has been removed, or 0.
   * When it rises, the replica rewrites its files, which may still hold such names. It may also
   * fall. Callable from any thread, and never ahead of the store.
   */
  default long getCleanedBeforeMillis() {
    return 0;
  }

  /**
   * Applies the entry at {@code index}, which says that another replica had wrong rows. That one
   * may have served them, and applies no later entry. Like {@link #apply}, this may write once.
   */
  default void onReplicaOutvoted(long index) {}
}
