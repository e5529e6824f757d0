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
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits a limited number of connections. At the limit, a new connection evicts one that has sent
 * no valid signature, or else an idle one, or else one whose request body has stalled. Thread-safe.
 */
final class ConnectionLimiter {
  /** The time for a TLS handshake and the first request, during which a connection is kept. */
  static final long AUTHENTICATION_TIMEOUT_MILLIS = 3_000;

  /**
   * Above 1/8 of the limit, unauthenticated connections do not get that time. Clients that
   * reconnect when they are evicted would otherwise keep all slots.
   */
  private static final int LIMIT_TO_UNAUTHENTICATED_RATIO = 8;

  /** Bounds the time that a flood of connections spends on scans of all slots. */
  private static final long SCAN_INTERVAL_MILLIS = 250;

  private final int maxConnections;
  private final LongSupplier clockMillis;

  /** The oldest comes first. */
  private final SequencedSet<ConnectionSlot> unauthenticated = new LinkedHashSet<>();

  private final Set<ConnectionSlot> authenticated = new HashSet<>();
  private final Queue<Stall> stalls = new ArrayDeque<>();
  private long nextScanMillis = Long.MIN_VALUE;

  ConnectionLimiter(int maxConnections, LongSupplier clockMillis) {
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
    ConnectionSlot evicted = null;
    synchronized (this) {
      if (unauthenticated.size() + authenticated.size() >= maxConnections) {
        evicted = evictSlot();
        if (evicted == null) {
          return null;
        }
        releaseSlot(evicted);
      }
      unauthenticated.add(slot);
    }
    if (evicted != null) {
      evicted.notifyEviction();
    }
    return slot;
  }

  synchronized void recordAuthentication(ConnectionSlot slot) {
    if (unauthenticated.remove(slot)) {
      authenticated.add(slot);
    }
  }

  synchronized void releaseSlot(ConnectionSlot slot) {
    unauthenticated.remove(slot);
    authenticated.remove(slot);
  }

  private @Nullable ConnectionSlot evictSlot() {
    long timeoutMillis =
        unauthenticated.size() > maxConnections / LIMIT_TO_UNAUTHENTICATED_RATIO
            ? 0
            : AUTHENTICATION_TIMEOUT_MILLIS;
    if (!unauthenticated.isEmpty()
        && unauthenticated.getFirst().evictIfUnauthenticated(timeoutMillis)) {
      return unauthenticated.getFirst();
    }
    if (getMillis() >= nextScanMillis) {
      scanSlots();
    }
    for (Stall stall; (stall = stalls.poll()) != null; ) {
      if (authenticated.contains(stall.slot()) && stall.slot().evictIfStalled()) {
        return stall.slot();
      }
    }
    return null;
  }

  private void scanSlots() {
    nextScanMillis = getMillis() + SCAN_INTERVAL_MILLIS;
    stalls.clear();
    authenticated.stream()
        .map(ConnectionSlot::findStall)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(Stall::hasRequest).thenComparingLong(Stall::startMillis))
        .forEach(stalls::add);
  }
}
