package dev.tessera.gateway.admission;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sheds the requests that exceed the cluster's capacity, on one event loop.
 *
 * <p>There is one rule: a request is shed if the {@link QueueLimit} of one of its scopes is full
 * for its priority. A scope counts only requests that wait for the cluster. The scopes are the
 * loop's reads, the loop's writes, and the writes of each prefix. Only a few writes of a prefix
 * count in the loop's scope, so that a flooded prefix gets no other one shed.
 *
 * <p>Users below their fair share have the higher priority, so the heaviest are shed first. Among
 * equals, it rises with each rejection, so no request starves.
 *
 * <p>Long before that, {@link UserQueues} and {@link ResponseQueues} delay the heaviest users, so
 * that they do not delay the others.
 */
public class Admission {
  /** The cost of a listing, as a multiple of a point read. */
  public static final int LISTING_COST = 8;

  /** Sending this many bytes costs about as much as a point read. */
  private static final int BYTES_PER_COST = 16 << 10;

  /** That of 16 GiB. */
  private static final int MAX_COST = 1 << 20;

  /** The deadline of a write may be running, which allows 5 s. */
  private static final long MAX_LARGE_WRITE_WAIT_MILLIS = 1_000;

  private static final long WINDOW_MILLIS = 100;
  private static final long READ_TARGET_MILLIS = 50;

  /** Far above the latency of a saturated group, so that small batches cannot cause it. */
  private static final long WRITE_TARGET_MILLIS = 250;

  private static final int MAX_LOOP_LIMIT = 32_768;

  /** With any priority, one prefix leaves half of the writes that an event loop may queue. */
  static final int MAX_PREFIX_LIMIT = 8_192;

  /** A loop's scopes apply only above this count, which exempts closed loops and bulk loads. */
  static final int MIN_GATEWAY_LIMIT = 4_096;

  /** No number of rejections outranks it. */
  private static final int LIGHT_USER_PRIORITY = RejectionCounts.MAX_COUNT + 1;

  /** The hash of a prefix is not negative. */
  private static final int NO_PREFIX = -1;

  /** What a gateway's event loops share. One of them may have all connections. */
  public static final class GatewayLoad {
    private final LongAdder waitingReadCount = new LongAdder();
    private final LongAdder waitingWriteCount = new LongAdder();
    private final RejectionCounts rejections = new RejectionCounts();
  }

  /** A request that waits for its user's turn. One method is called, and neither throws. */
  public interface Deferred {
    void start();

    void shed();
  }

  /** The loop's reads, or its writes. */
  private record LoopScope(
      QueueLimit limit, LongAdder gatewayWaitingCount, UserCosts users, Counter shedRequests) {
    LoopScope(long targetMillis, LongAdder gatewayWaitingCount, Counter shedRequests) {
      this(
          new QueueLimit(targetMillis, MAX_LOOP_LIMIT),
          gatewayWaitingCount,
          new UserCosts(),
          shedRequests);
    }

    void addWaitingRequests(int count) {
      limit.addWaitingRequests(count);
      gatewayWaitingCount.add(count);
    }
  }

  private final Scheduler scheduler;
  private final LoopSaturation saturation;
  private final RejectionCounts rejections;
  private final LoopScope reads;
  private final LoopScope writes;
  private final UserQueues userQueues;
  private final ResponseQueues responses;
  private final UserUsage usage = new UserUsage();
  private final Congestion readCongestion = new Congestion();
  private final ScanCongestion scanCongestion = new ScanCongestion();

  /** Only large writes count here. A flood of small writes is shed by its prefix instead. */
  private final Congestion writeCongestion = new Congestion();

  /** The requests and blob reads that wait for the cluster, and the responses that are queued. */
  private final UserCosts costsInProgress = new UserCosts();

  /** The prefixes that have had a waiting write in this window, or whose limit is lowered. */
  private final Map<Integer, QueueLimit> limitsByPrefixHash = new HashMap<>();

  private long windowStartMillis;

  /**
   * All event loops of a gateway share {@code gatewayLoad}.
   *
   * @param busyClock returns the nanoseconds in which the event loop has had work
   */
  public Admission(
      Scheduler scheduler, LongSupplier busyClock, GatewayLoad gatewayLoad, MeterRegistry metrics) {
    this.scheduler = scheduler;
    saturation = new LoopSaturation(busyClock);
    rejections = gatewayLoad.rejections;
    reads =
        new LoopScope(
            READ_TARGET_MILLIS,
            gatewayLoad.waitingReadCount,
            metrics.counter("tessera.reads.shed"));
    writes =
        new LoopScope(
            WRITE_TARGET_MILLIS,
            gatewayLoad.waitingWriteCount,
            metrics.counter("tessera.writes.shed"));
    userQueues =
        new UserQueues(scheduler, costsInProgress, metrics.counter("tessera.requests.deferred"));
    responses = new ResponseQueues(scheduler, usage, costsInProgress, userQueues::scheduleStart);
    windowStartMillis = scheduler.getMillis();
  }

  /** Returns whether a new request must go to {@link #deferRequest} instead of starting now. */
  public boolean mustWait(Caller caller) {
    advanceWindow();
    return userQueues.mustWait(caller.hashUser());
  }

  public void deferRequest(Caller caller, Deferred request) {
    userQueues.addRequest(caller.hashUser(), request);
  }

  /**
   * Returns whether a response with a body of {@code byteCount} bytes may be built and sent now. If
   * not, pass it to {@link #deferResponse}.
   */
  public boolean tryAdmitResponse(Caller caller, long byteCount) {
    advanceWindow();
    return responses.trySend(caller.hashUser(), computeCost(byteCount));
  }

  /** Runs {@code sender}, which must not throw, in a later iteration of the event loop. */
  public void deferResponse(Caller caller, long byteCount, Runnable sender) {
    responses.addResponse(caller.hashUser(), computeCost(byteCount), sender);
  }

  /** Notes the time from the arrival of a GET, HEAD or LIST to the first byte of its response. */
  public void recordReadLatency(Caller caller, long latencyNanos) {
    if (usage.isShared() && !usage.isHeavy(caller.hashUser())) {
      readCongestion.recordLatency(latencyNanos);
    }
  }

  /** Runs {@code read}, which fetches {@code byteCount} bytes of a download, when its user may. */
  public <T> CompletableFuture<T> admitBlobRead(
      Caller caller, int byteCount, Supplier<CompletableFuture<T>> read) {
    int userHash = caller.hashUser();
    return runInWindow(
        userHash,
        UserQueues.NO_TIMEOUT,
        () -> startTransfer(userHash, computeCost(byteCount), read));
  }

  /** The same for a {@code write} of a large upload, which always runs. */
  public <T> CompletableFuture<T> admitBlobWrite(
      Caller caller, int byteCount, Supplier<CompletableFuture<T>> write) {
    int cost = computeCost(byteCount);
    return admitLargeWrite(caller, cost, () -> startTransfer(caller.hashUser(), cost, write));
  }

  /**
   * Runs {@code write} when its user may, or after a bounded wait. It must add its {@code cost} to
   * what the user has in progress, as {@link Permit#beginWait} does.
   */
  public <T> CompletableFuture<T> admitLargeWrite(
      Caller caller, int cost, Supplier<CompletableFuture<T>> write) {
    int userHash = caller.hashUser();
    return runInWindow(
        userHash,
        MAX_LARGE_WRITE_WAIT_MILLIS,
        () -> {
          if (usage.isHeavy(userHash)) {
            writeCongestion.recordHeavyCall(cost);
          }
          return write.get();
        });
  }

  private <T> CompletableFuture<T> runInWindow(
      int userHash, long maxWaitMillis, Supplier<CompletableFuture<T>> step) {
    advanceWindow();
    if (!userQueues.mustWait(userHash)) {
      return Futures.startOperation(step);
    }
    CompletableFuture<Boolean> admitted = new CompletableFuture<>();
    CompletableFuture<T> result = admitted.thenCompose(_ -> step.get());
    userQueues.addStep(userHash, maxWaitMillis, () -> admitted.complete(true));
    return result;
  }

  private <T> CompletableFuture<T> startTransfer(
      int userHash, int cost, Supplier<CompletableFuture<T>> transfer) {
    beginCall(userHash, cost);
    return Futures.startOperation(transfer).whenComplete((_, _) -> endCall(userHash, cost));
  }

  private void beginCall(int userHash, int cost) {
    costsInProgress.addCost(userHash, cost);
    usage.addCost(userHash, cost);
    if (usage.isHeavy(userHash)) {
      readCongestion.recordHeavyCall(cost);
    }
  }

  private void endCall(int userHash, int cost) {
    costsInProgress.addCost(userHash, -cost);
    userQueues.scheduleStart();
  }

  /** Returns the cost of moving {@code byteCount} bytes, as a multiple of a point read. */
  public static int computeCost(long byteCount) {
    return 1 + Math.clamp(byteCount / BYTES_PER_COST, 0, MAX_COST);
  }

  /**
   * Returns the permit of a read, which waits for the cluster from now on, or null if it is shed.
   *
   * @param cost what the read adds to its user's share, as a multiple of a point read
   */
  public @Nullable Permit admitRead(Caller caller, int cost) {
    long nowMillis = advanceWindow();
    if (isFull(reads, 0) && shedRequest(caller, reads, null)) {
      return null;
    }
    CountedPermit permit = new CountedPermit(reads, caller.hashUser(), cost, NO_PREFIX);
    permit.beginWait(nowMillis);
    return permit;
  }

  /**
   * Returns the permit of a write to {@code key}, or null if it is shed. Ask before storing any of
   * its bytes.
   *
   * @param cost what the write adds to its user's share, as a multiple of one key's write
   */
  public @Nullable Permit admitWrite(Caller caller, ObjectKey key, int cost) {
    advanceWindow();
    int prefixHash = KeyHashes.hashParent(key);
    return shedRequest(caller, writes, limitsByPrefixHash.get(prefixHash))
        ? null
        : new CountedPermit(writes, caller.hashUser(), cost, prefixHash);
  }

  /** Applies the rule, and returns whether the request is shed. */
  private boolean shedRequest(Caller caller, LoopScope scope, @Nullable QueueLimit prefixLimit) {
    int targetHash = caller.hashTarget();
    int knownCount = rejections.getCount(targetHash);
    int rejectionCount =
        Math.clamp(caller.getAttemptNumber() - 1L, knownCount, RejectionCounts.MAX_COUNT);
    if (rejectionCount == 0 && prefixLimit != null) {
      prefixLimit.recordFirstAttempt();
    }
    int priority =
        rejectionCount
            + (scope.users.isBelowFairShare(caller.hashUser()) ? LIGHT_USER_PRIORITY : 0);
    boolean isShed = isFull(scope, priority);
    isShed |= prefixLimit != null && prefixLimit.isFull(priority);
    if (isShed) {
      rejections.setCount(targetHash, rejectionCount + 1, scheduler.getMillis());
      scope.shedRequests.increment();
    } else if (knownCount > 0) {
      rejections.removeCount(targetHash);
    }
    return isShed;
  }

  /**
   * A rejection costs a saturated loop nearly as much as a response, and is retried, so shedding
   * would replace most responses by rejections.
   */
  private boolean isFull(LoopScope scope, int priority) {
    return scope.limit.isFull(priority)
        && !saturation.isSaturated()
        && QueueLimit.isReached(scope.gatewayWaitingCount.sum(), MIN_GATEWAY_LIMIT, priority);
  }

  /** Starts a window if one is due, and returns the current time. */
  private long advanceWindow() {
    long nowMillis = scheduler.getMillis();
    if (nowMillis - windowStartMillis >= WINDOW_MILLIS) {
      reads.limit.startWindow();
      writes.limit.startWindow();
      limitsByPrefixHash.values().forEach(QueueLimit::startWindow);
      limitsByPrefixHash.values().removeIf(QueueLimit::isIdle);
      saturation.startWindow(nowMillis - windowStartMillis);
      boolean wereReadsSlow = readCongestion.finishPeriod(userQueues.isUncontended());
      boolean wereWritesSlow = writeCongestion.finishPeriod(userQueues.isUncontended());
      boolean wereScansSlow = scanCongestion.finishPeriod(userQueues.isWithinMinWindow());
      usage.advancePeriods((nowMillis - windowStartMillis) / WINDOW_MILLIS);
      userQueues.startPeriod(
          usage.isShared(),
          saturation.wasWindowFull() || wereReadsSlow || wereWritesSlow || wereScansSlow);
      windowStartMillis = nowMillis;
    }
    return nowMillis;
  }

  private QueueLimit getPrefixLimit(int prefixHash) {
    return limitsByPrefixHash.computeIfAbsent(
        prefixHash, _ -> new QueueLimit(WRITE_TARGET_MILLIS, MAX_PREFIX_LIMIT));
  }

  private final class CountedPermit implements Permit {
    private final LoopScope scope;
    private final int userHash;
    private final int cost;
    private final int prefixHash;
    private @Nullable QueueLimit prefixLimit;
    private long waitStartMillis;
    private boolean isReleased;

    /** The number of its prefix's waiting writes with this one; 1 for a read; 0 before the wait. */
    private int position;

    CountedPermit(LoopScope scope, int userHash, int cost, int prefixHash) {
      this.scope = scope;
      this.userHash = userHash;
      this.cost = cost;
      this.prefixHash = prefixHash;
    }

    @Override
    public void beginWait() {
      if (position == 0 && !isReleased) {
        beginWait(scheduler.getMillis());
      }
    }

    void beginWait(long nowMillis) {
      waitStartMillis = nowMillis;
      position = 1;
      if (prefixHash != NO_PREFIX) {
        prefixLimit = getPrefixLimit(prefixHash);
        prefixLimit.addWaitingRequests(1);
        position = prefixLimit.getWaitingCount();
      } else {
        scanCongestion.beginRead(cost);
      }
      if (position <= QueueLimit.MIN_LIMIT) {
        scope.addWaitingRequests(1);
      }
      scope.users.addCost(userHash, cost);
      beginCall(userHash, cost);
    }

    @Override
    public void release(@Nullable Throwable failure) {
      if (isReleased) {
        throw new IllegalStateException("The permit at position=" + position + " is released");
      }
      isReleased = true;
      if (position == 0) {
        return;
      }
      long latencyMillis = scheduler.getMillis() - waitStartMillis;
      scope.users.addCost(userHash, -cost);
      if (prefixHash != NO_PREFIX && usage.isShared() && !usage.isHeavy(userHash)) {
        writeCongestion.recordLatency(1_000_000 * latencyMillis);
      } else if (prefixHash == NO_PREFIX) {
        scanCongestion.endRead(cost, usage.isHeavy(userHash), 1_000_000 * latencyMillis);
      }
      endCall(userHash, cost);
      if (prefixLimit == null || prefixLimit.getWaitingCount() <= QueueLimit.MIN_LIMIT) {
        scope.addWaitingRequests(-1);
      }
      // The timeouts of an unavailable group indicate no queue in the rest of the cluster.
      if (position <= QueueLimit.MIN_LIMIT
          && (failure == null || !(Futures.unwrap(failure) instanceof RpcException))) {
        scope.limit.recordLatency(latencyMillis);
      }
      if (prefixLimit != null) {
        prefixLimit.addWaitingRequests(-1);
        // The latency of a write with few others ahead of it indicates no queue.
        if (position > QueueLimit.MIN_LIMIT / 2) {
          prefixLimit.recordLatency(latencyMillis);
        }
      }
    }
  }
}
