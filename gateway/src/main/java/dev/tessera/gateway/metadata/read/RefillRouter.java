package dev.tessera.gateway.metadata.read;

import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.Scheduler;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Shifts a group's refills to its followers while the leader responds much more slowly than they
 * do, because the group is hot or the leader's machine is slow (journal/follower-refills.md). The
 * leader is the default, because it has the blobs cached and its refills need no marker. A follower
 * whose node is busy gets only probes, because its refills cost more CPU time than the leader's.
 *
 * <p>Confined to one scheduler. A wrong choice costs time and never correctness.
 */
final class RefillRouter {
  /** Shares are in this many parts. */
  private static final int SHARE_UNITS = 32;

  /** The leader keeps some refills, which measure it and carry the sampled keys. */
  private static final int MAX_FOLLOWER_SHARE = SHARE_UNITS - 2;

  /** Measures the followers while the leader's latency is high enough for them to be faster. */
  private static final int PROBE_SHARE = 1;

  private static final int SHARE_INCREASE = 4;
  private static final int SHARE_DECREASE = 1;
  private static final long ADJUSTMENT_PERIOD_NANOS = 50_000_000;

  /** A replica is slow above this multiple of another's latency, plus the margin. */
  private static final double SLOW_RATIO = 1.5;

  private static final double SLOW_MARGIN_NANOS = 4e6;
  private static final int SAMPLE_COUNT = 8;

  /** A slow follower gets one of this many batches, which shows when it has recovered. */
  private static final int BATCHES_PER_FOLLOWER_PROBE = 16;

  private final Scheduler scheduler;

  /** The leader, then the followers. */
  private final List<NodeRef> replicas;

  /** A moving average for each replica, or infinity before its first response. */
  private final double[] latencyNanos;

  /** What each follower has last reported. False for the leader. */
  private final boolean[] isBusy;

  private int followerShare;
  private int shareCredit;
  private int followerBatchCount;
  private long lastAdjustmentNanos;

  /** Since the last adjustment. */
  private boolean hasAskedFollower;

  RefillRouter(Scheduler scheduler, List<NodeRef> replicasLeaderFirst) {
    this.scheduler = scheduler;
    replicas = List.copyOf(replicasLeaderFirst);
    latencyNanos = new double[replicas.size()];
    isBusy = new boolean[replicas.size()];
    Arrays.fill(latencyNanos, Double.POSITIVE_INFINITY);
    lastAdjustmentNanos = scheduler.getNanos();
  }

  /** Returns whether the next refill goes to a follower. */
  boolean takeFollowerTurn() {
    shareCredit += followerShare;
    if (shareCredit < SHARE_UNITS) {
      return false;
    }
    shareCredit -= SHARE_UNITS;
    // A probe can cost a call and a disk read, so a busy group sends only one in each period.
    boolean isAllowed = followerShare > PROBE_SHARE || !hasAskedFollower;
    hasAskedFollower = true;
    return isAllowed;
  }

  /**
   * Returns the follower for the next batch of such refills. They take turns unless one is slow.
   */
  NodeRef selectFollower() {
    int followerCount = replicas.size() - 1;
    int batchIndex = followerBatchCount;
    followerBatchCount = (batchIndex + 1) % (followerCount * BATCHES_PER_FOLLOWER_PROBE);
    int index = 1 + batchIndex % followerCount;
    int fastestIndex = findFastestFollower();
    boolean isProbe = batchIndex < followerCount;
    return replicas.get(isProbe || !isSlower(index, fastestIndex) ? index : fastestIndex);
  }

  /** Measures {@code call}, a refill that has just been sent to {@code node}, and returns it. */
  CompletableFuture<ReadResponse> measureCall(NodeRef node, CompletableFuture<ReadResponse> call) {
    long startNanos = scheduler.getNanos();
    Futures.onComplete(
        call,
        response -> {
          int index = replicas.indexOf(node);
          isBusy[index] = index > 0 && response.isBusy();
          recordLatency(index, startNanos);
        },
        _ -> {});
    return call;
  }

  private void recordLatency(int index, long startNanos) {
    long nowNanos = scheduler.getNanos();
    double average = latencyNanos[index];
    // The cap keeps one stall from making a replica slow.
    double sample = Math.min((double) (nowNanos - startNanos), 2 * getSlowNanos(average));
    latencyNanos[index] =
        Double.isInfinite(average) ? sample : average + (sample - average) / SAMPLE_COUNT;
    long periodCount = (nowNanos - lastAdjustmentNanos) / ADJUSTMENT_PERIOD_NANOS;
    if (periodCount > 0 && replicas.size() > 1) {
      lastAdjustmentNanos = nowNanos;
      hasAskedFollower = false;
      adjustShare(periodCount);
    }
  }

  /** The share also falls for the periods without refills. */
  private void adjustShare(long periodCount) {
    boolean isLeaderSlow = periodCount < SHARE_UNITS && isSlower(0, findFastestFollower());
    followerShare =
        Math.clamp(
            followerShare + (isLeaderSlow ? SHARE_INCREASE : -SHARE_DECREASE * periodCount),
            latencyNanos[0] > SLOW_MARGIN_NANOS ? PROBE_SHARE : 0,
            MAX_FOLLOWER_SHARE);
  }

  private int findFastestFollower() {
    int fastestIndex = 1;
    for (int index = 2; index < latencyNanos.length; index++) {
      fastestIndex = getRankedNanos(index) < getRankedNanos(fastestIndex) ? index : fastestIndex;
    }
    return fastestIndex;
  }

  private boolean isSlower(int index, int otherIndex) {
    return getRankedNanos(index) > getSlowNanos(getRankedNanos(otherIndex));
  }

  private double getRankedNanos(int index) {
    return isBusy[index] ? Double.POSITIVE_INFINITY : latencyNanos[index];
  }

  private static double getSlowNanos(double latencyNanos) {
    return SLOW_RATIO * latencyNanos + SLOW_MARGIN_NANOS;
  }
}
