package dev.tessera.s3.server;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The undecoded requests that wait because their event loop has started enough in this iteration,
 * or because no active permit is free (journal/gateway-overload.md). Their users take turns. A wait
 * costs almost nothing and a rejection over a third of a response, so only a few are rejected
 * early. Confined to that event loop.
 */
final class ArrivalQueue {
  /** Each call to another node takes an iteration, so those must be short. 256 lowers the peak. */
  static final int MAX_STARTS_PER_ITERATION = 1_024;

  /** A queue whose oldest request has waited this long indicates an overload, and not a burst. */
  static final long TARGET_MILLIS = 100;

  static final long TIMEOUT_MILLIS = 3_000;

  /** While permits are free, no request is shed unless this many wait on the gateway. */
  static final int MIN_GATEWAY_LIMIT = 4_096;

  /** A rejection takes 10 to 30 us, so those of an overloaded loop take up to 3% of its time. */
  static final long REJECTION_INTERVAL_NANOS = 1_000_000;

  /** Unused intervals accumulate for this long, because requests arrive in batches. */
  static final long REJECTION_BURST_NANOS = 100_000_000;

  /** Any event loop may release a permit, so the queue polls for one. */
  private static final long PERMIT_POLL_NANOS = 1_000_000;

  /** What the queues of a gateway share. Thread-safe. */
  static final class Totals {
    private final long maxBufferBytes;
    private final AtomicLong bufferBytes = new AtomicLong();
    private final AtomicInteger waitingCount = new AtomicInteger();
    private final LongAdder shedCount = new LongAdder();

    Totals(long maxBufferBytes) {
      this.maxBufferBytes = maxBufferBytes;
    }

    int getWaitingCount() {
      return waitingCount.get();
    }

    long getShedCount() {
      return shedCount.sum();
    }
  }

  /** A connection with an undecoded request. No method throws. */
  interface Client {
    /** Returns whether the connection has an active permit now. */
    boolean tryActivate();

    void startRequest(long waitNanos);

    void rejectRequest();
  }

  /** One user's requests, oldest first. Those whose wait has ended are removed lazily. */
  private static final class UserQueue {
    final int userHash;
    final Queue<Waiter> waiters = new ArrayDeque<>(1);
    int waitingCount;

    UserQueue(int userHash) {
      this.userHash = userHash;
    }
  }

  /** A request in the queue. */
  final class Waiter {
    private final Client client;
    private final UserQueue user;
    private final long startNanos = loop.ticker().nanoTime();
    private int bufferBytes;
    private boolean hasEnded;

    private Waiter(Client client, UserQueue user) {
      this.client = client;
      this.user = user;
    }

    /** Sets the size of the request's buffer. If that exceeds the memory limit, the wait ends. */
    void setBufferBytes(int byteCount) {
      long totalBytes = totals.bufferBytes.addAndGet(byteCount - bufferBytes);
      bufferBytes = byteCount;
      if (totalBytes <= totals.maxBufferBytes) {
        return;
      }
      if (client.tryActivate()) {
        start();
      } else {
        shed();
      }
    }

    /** Leaves the queue without a call of the client. */
    void cancel() {
      if (hasEnded) {
        throw new IllegalStateException("The wait of userHash=" + user.userHash + " has ended");
      }
      hasEnded = true;
      waitingCount--;
      totals.bufferBytes.addAndGet(-bufferBytes);
      totals.waitingCount.decrementAndGet();
      removeEndedHeads(waiters);
      removeEndedHeads(user.waiters);
      if (--user.waitingCount == 0) {
        queuesByUser.remove(user.userHash);
      }
    }

    private long getWaitNanos() {
      return loop.ticker().nanoTime() - startNanos;
    }

    private void start() {
      cancel();
      startCount++;
      client.startRequest(getWaitNanos());
    }

    private void shed() {
      cancel();
      totals.shedCount.increment();
      client.rejectRequest();
    }
  }

  private final EventLoop loop;
  private final Totals totals;
  private final Runnable iterationEnd = this::finishIteration;

  /** The head is the oldest request that still waits. */
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  /** It is the first user's turn. */
  private final SequencedMap<Integer, UserQueue> queuesByUser = new LinkedHashMap<>();

  private int waitingCount;
  private int startCount;
  private boolean isIterationEndScheduled;
  private boolean lacksPermits;
  private long nextRejectionNanos;

  ArrivalQueue(EventLoop loop, Totals totals) {
    this.loop = loop;
    this.totals = totals;
    nextRejectionNanos = loop.ticker().nanoTime();
  }

  /** Returns whether a new request may start now. If not, pass it to {@link #addWaiter}. */
  boolean tryStart(Client client) {
    if (!isIterationEndScheduled) {
      isIterationEndScheduled = true;
      loop.execute(iterationEnd);
    }
    if (!waiters.isEmpty() || startCount >= MAX_STARTS_PER_ITERATION || !client.tryActivate()) {
      return false;
    }
    startCount++;
    return true;
  }

  /** Queues a request, or rejects it and returns null. */
  @Nullable Waiter addWaiter(Client client, int userHash) {
    if (isFullFor(userHash) && tryAdmitRejection()) {
      totals.shedCount.increment();
      client.rejectRequest();
      return null;
    }
    UserQueue user = queuesByUser.computeIfAbsent(userHash, UserQueue::new);
    Waiter waiter = new Waiter(client, user);
    waiters.add(waiter);
    user.waiters.add(waiter);
    user.waitingCount++;
    waitingCount++;
    totals.waitingCount.incrementAndGet();
    return waiter;
  }

  /** Returns whether a request should shrink its buffer before it waits. */
  boolean isMemoryLow() {
    return totals.bufferBytes.get() > totals.maxBufferBytes / 4;
  }

  /** Returns whether the queue is too long, and the user would have at least an equal share. */
  private boolean isFullFor(int userHash) {
    if ((!lacksPermits && totals.getWaitingCount() < MIN_GATEWAY_LIMIT)
        || !hasOldestWaited(TARGET_MILLIS)) {
      return false;
    }
    UserQueue user = queuesByUser.get(userHash);
    return (user == null ? 1 : user.waitingCount + 1) >= waitingCount / queuesByUser.size();
  }

  private boolean hasOldestWaited(long millis) {
    return !waiters.isEmpty()
        && waiters.element().getWaitNanos() >= TimeUnit.MILLISECONDS.toNanos(millis);
  }

  private static void removeEndedHeads(Queue<Waiter> queue) {
    while (!queue.isEmpty() && queue.element().hasEnded) {
      queue.remove();
    }
  }

  /**
   * A client that does not back off sends its next request when it is rejected, and rejecting all
   * of those would leave no time for the others.
   */
  private boolean tryAdmitRejection() {
    long unusedNanos = loop.ticker().nanoTime() - nextRejectionNanos;
    if (unusedNanos < 0) {
      return false;
    }
    nextRejectionNanos +=
        Math.max(0, unusedNanos - REJECTION_BURST_NANOS) + REJECTION_INTERVAL_NANOS;
    return true;
  }

  private void finishIteration() {
    for (int count = 0;
        count < MAX_STARTS_PER_ITERATION && hasOldestWaited(TIMEOUT_MILLIS);
        count++) {
      waiters.element().shed();
    }
    lacksPermits = false;
    while (!waiters.isEmpty() && startCount < MAX_STARTS_PER_ITERATION && !lacksPermits) {
      lacksPermits = !tryStartNextWaiter();
    }
    startCount = 0;
    isIterationEndScheduled = !waiters.isEmpty();
    if (isIterationEndScheduled) {
      // Unlike a plain task, a timer runs only after the loop has polled its sockets again.
      loop.schedule(iterationEnd, lacksPermits ? PERMIT_POLL_NANOS : 0, TimeUnit.NANOSECONDS);
    }
  }

  private boolean tryStartNextWaiter() {
    UserQueue user = queuesByUser.firstEntry().getValue();
    Waiter waiter = user.waiters.element();
    if (!waiter.client.tryActivate()) {
      return false;
    }
    queuesByUser.putLast(user.userHash, user);
    waiter.start();
    return true;
  }
}
