package dev.tessera.gateway.metadata;

import dev.tessera.protocol.ObjectKey;

/**
 * Tells a waiting request when a prefix may have been written. That is a hint, and the request then
 * reads the prefix as usual. Confined to an event loop.
 */
public interface PrefixWatcher {
  /** The writes of a prefix that a read reflects. */
  record Baseline(int groupId, long version) {}

  /** Waits for the next write of one prefix. */
  interface Listener {
    /** Returns whether the wait should end without a write. It is asked a few times a second. */
    boolean isEnding();

    /** Called at most once, and never inside {@link #startWatch}. */
    void onWatchEnded();
  }

  /** Returns a baseline for the reads of {@code prefix} that start afterwards. */
  Baseline getBaseline(ObjectKey prefix);

  /**
   * Watches {@code prefix}, which ends in a slash, for a write after {@code baseline}.
   *
   * @return cancels the watch
   */
  Runnable startWatch(ObjectKey prefix, Baseline baseline, Listener listener);
}
