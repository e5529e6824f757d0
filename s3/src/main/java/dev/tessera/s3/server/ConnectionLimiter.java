package dev.tessera.s3.server;

import dev.tessera.s3.server.ConnectionSlot.Stall;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Admits a limited number of connections, of which fewer may be active, and so hold buffers. At
 * either limit, it evicts a connection that has sent no valid signature, or else an idle one, or
 * else one whose transfer has stalled. Thread-safe.
 */
final class ConnectionLimiter {
  /** The time for a TLS handshake and the first request, during which a connection is kept. */
  static final long AUTHENTICATION_TIMEOUT_MILLIS = 3_000;

  /**
   * Above 1/8 of the active limit, unauthenticated connections do not get that time. Clients that
   * reconnect when they are evicted would otherwise keep all slots.
   */
  private static final int LIMIT_TO_UNAUTHENTICATED_RATIO = 8;

  /** Idle connections leave this fraction of the active permits to new ones, as a divisor. */
  private static final int RESERVED_PERMIT_DIVISOR = 16;

  /** Bounds the time that a flood of connections spends on scans of all slots. */
  private static final long MIN_SCAN_INTERVAL_MILLIS = 250;

  private static final int SCANNED_SLOTS_PER_MILLI = 100;

  private final int maxConnections;
  private final int maxActiveConnections;
  private final Semaphore activePermits;
  private final LongSupplier clockMillis;

  /** The oldest comes first. */
  private final SequencedSet<ConnectionSlot> unauthenticated = new LinkedHashSet<>();

  private final Set<ConnectionSlot> authenticated = new HashSet<>();
  private final StallQueue stalls = new StallQueue(_ -> true);
  private final StallQueue activeStalls = new StallQueue(ConnectionSlot::isActive);

  ConnectionLimiter(int maxConnections, int maxActiveConnections, LongSupplier clockMillis) {
    this.maxActiveConnections = maxActiveConnections;
    this.activePermits = new Semaphore(maxActiveConnections);
    this.maxConnections = maxConnections;
    this.clockMillis = clockMillis;
  }

  long getMillis() {
    return clockMillis.getAsLong();
  }

  /**
   * Returns null if every slot is in use and none can be evicted.
   *
   * @param evictionListener closes the connection without blocking; it runs on any thread
   */
  @Nullable ConnectionSlot tryAcquireSlot(Runnable evictionListener) {
    ConnectionSlot slot = new ConnectionSlot(this, evictionListener);
    synchronized (this) {
      boolean isFull = unauthenticated.size() + authenticated.size() >= maxConnections;
      if ((isFull && !evictSlot(false)) || !slot.tryActivate()) {
        return null;
      }
      unauthenticated.add(slot);
    }
    return slot;
  }

  /**
   * Returns false if the active limit is reached and no active connection can be evicted.
   *
   * @param isIdle whether the permit is for an idle connection, whose request can wait
   */
  boolean tryAcquireActivePermit(boolean isIdle) {
    int reservedCount = isIdle ? maxActiveConnections / RESERVED_PERMIT_DIVISOR : 0;
    if (activePermits.availablePermits() > reservedCount && activePermits.tryAcquire()) {
      return true;
    }
    synchronized (this) {
      return evictSlot(true) && activePermits.tryAcquire();
    }
  }

  void releaseActivePermit() {
    activePermits.release();
  }

  synchronized void recordAuthentication(ConnectionSlot slot) {
    if (unauthenticated.remove(slot)) {
      authenticated.add(slot);
    }
  }

  synchronized void releaseSlot(ConnectionSlot slot) {
    unauthenticated.remove(slot);
    authenticated.remove(slot);
    slot.finishRelease();
  }

  private boolean evictSlot(boolean mustBeActive) {
    ConnectionSlot evicted = selectEvictedSlot(mustBeActive);
    if (evicted != null) {
      releaseSlot(evicted);
      evicted.notifyEviction();
    }
    return evicted != null;
  }

  private @Nullable ConnectionSlot selectEvictedSlot(boolean mustBeActive) {
    long timeoutMillis =
        unauthenticated.size() > maxActiveConnections / LIMIT_TO_UNAUTHENTICATED_RATIO
            ? 0
            : AUTHENTICATION_TIMEOUT_MILLIS;
    if (!unauthenticated.isEmpty()
        && unauthenticated.getFirst().evictIfUnauthenticated(timeoutMillis)) {
      return unauthenticated.getFirst();
    }
    return (mustBeActive ? activeStalls : stalls).evictNext();
  }

  /** The authenticated slots that pass a filter and had stalled at the last scan. */
  private final class StallQueue {
    private final Predicate<ConnectionSlot> filter;
    private final Queue<Stall> queue = new ArrayDeque<>();
    private long nextScanMillis = Long.MIN_VALUE;

    StallQueue(Predicate<ConnectionSlot> filter) {
      this.filter = filter;
    }

    @Nullable ConnectionSlot evictNext() {
      if (getMillis() >= nextScanMillis) {
        scanSlots();
      }
      for (Stall stall; (stall = queue.poll()) != null; ) {
        ConnectionSlot slot = stall.slot();
        if (authenticated.contains(slot) && filter.test(slot) && slot.evictIfStalled()) {
          return slot;
        }
      }
      return null;
    }

    private void scanSlots() {
      nextScanMillis =
          getMillis()
              + Math.max(MIN_SCAN_INTERVAL_MILLIS, authenticated.size() / SCANNED_SLOTS_PER_MILLI);
      queue.clear();
      authenticated.stream()
          .filter(filter)
          .map(ConnectionSlot::findStall)
          .filter(Objects::nonNull)
          .sorted(Comparator.comparing(Stall::hasRequest).thenComparingLong(Stall::startMillis))
          .forEach(queue::add);
    }
  }
}
