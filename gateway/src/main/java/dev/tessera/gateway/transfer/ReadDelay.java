package dev.tessera.gateway.transfer;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long the gateway has left the end of a body unread. A write's deadline starts when its last
 * byte is read, so bytes that waited in socket buffers could otherwise commit after their client
 * has given up.
 */
final class ReadDelay {
  static final long MAX_DELAY_MILLIS = 10_000;

  /** More than the socket buffers of a stalled connection usually hold on both sides. */
  static final long MAX_BUFFERED_BYTES = 16 << 20;

  private record Pause(long offset, long millis) {}

  private final Deque<Pause> pauses = new ArrayDeque<>(0);
  private long pauseStartMillis;

  ReadDelay(long nowMillis) {
    this.pauseStartMillis = nowMillis;
  }

  void startPause(long nowMillis) {
    pauseStartMillis = nowMillis;
  }

  /** Notes that reading continues at {@code offset}. */
  void endPause(long offset, long nowMillis) {
    while (!pauses.isEmpty() && pauses.element().offset() < offset - MAX_BUFFERED_BYTES) {
      pauses.remove();
    }
    if (nowMillis > pauseStartMillis) {
      pauses.add(new Pause(offset, nowMillis - pauseStartMillis));
    }
  }

  boolean isExcessive() {
    return !pauses.isEmpty() && pauses.stream().mapToLong(Pause::millis).sum() > MAX_DELAY_MILLIS;
  }
}
