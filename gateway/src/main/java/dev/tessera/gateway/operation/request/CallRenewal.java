package dev.tessera.gateway.operation.request;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/**
 * Keeps an SDK write from outlasting the row that another attempt of its call has left. That row's
 * retention covers the attempt's signature, and five minutes more, but an upload can take hours.
 * One timer serves all requests of an event loop.
 */
final class CallRenewal {
  private static final int MAX_UNRENEWED_PERIOD_COUNT = 4;

  private final CallRows rows;
  private final EventExecutor loop;
  private final long periodNanos;

  /** In the order of their next renewal. */
  private final SequencedSet<Request> requests = new LinkedHashSet<>();

  private boolean hasTimer;

  CallRenewal(CallRows rows, EventExecutor loop, long periodMillis) {
    this.rows = rows;
    this.loop = loop;
    periodNanos = TimeUnit.MILLISECONDS.toNanos(periodMillis);
  }

  /** Renews the row of {@code request} until {@link #stopRenewal}, or limits its duration. */
  void startRenewal(Request request) {
    long nowNanos = System.nanoTime();
    // These have their rows at other keys, or no body to wait for.
    if (request.head.key().isEmpty() || request.head.method().equals(HttpMethod.DELETE)) {
      request.getRetryState().expiryNanos = nowNanos + MAX_UNRENEWED_PERIOD_COUNT * periodNanos;
    } else {
      enqueueRequest(request, nowNanos);
      scheduleTimer(nowNanos);
    }
  }

  void stopRenewal(Request request) {
    requests.remove(request);
  }

  private void enqueueRequest(Request request, long nowNanos) {
    request.getRetryState().renewalNanos = nowNanos + periodNanos;
    requests.add(request);
  }

  private void scheduleTimer(long nowNanos) {
    if (!hasTimer && !requests.isEmpty()) {
      hasTimer = true;
      loop.schedule(this::renewDueRows, getNextRenewalNanos() - nowNanos, TimeUnit.NANOSECONDS);
    }
  }

  private long getNextRenewalNanos() {
    return requests.getFirst().getRetryState().renewalNanos;
  }

  /** The next period repeats a renewal that fails. A longer outage closes the connection. */
  private void renewDueRows() {
    hasTimer = false;
    long nowNanos = System.nanoTime();
    while (!requests.isEmpty() && getNextRenewalNanos() - nowNanos <= 0) {
      Request request = requests.removeFirst();
      enqueueRequest(request, nowNanos);
      rows.renewRow(request);
    }
    scheduleTimer(nowNanos);
  }
}
