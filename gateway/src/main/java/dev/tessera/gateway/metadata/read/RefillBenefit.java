package dev.tessera.gateway.metadata.read;

import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.rpc.batch.BatchLoop;
import java.util.concurrent.CompletableFuture;

/**
 * Decides for one group whether a cached entry is refilled at once, or validated first
 * (journal/one-round-trip.md). The calls are measured on the batch loop, and any thread may ask.
 */
final class RefillBenefit {
  /** Storage then serves at most four times the refills that validations would have left. */
  private static final double MIN_STALE_SHARE = 0.25;

  /** The same for a busy group, which then serves at most a third more refills of such entries. */
  private static final double MIN_BUSY_STALE_SHARE = 0.75;

  private static final int SAMPLE_COUNT = 8;

  /** A moving average of the duration of calls, failed ones included. */
  private final class Latency {
    private volatile double meanNanos;

    void measureCall(CompletableFuture<?> call) {
      long startNanos = loop.getScheduler().getNanos();
      call.whenComplete((_, _) -> {
        double oldNanos = meanNanos;
        long sampleNanos = loop.getScheduler().getNanos() - startNanos;
        meanNanos = oldNanos + (sampleNanos - oldNanos) / SAMPLE_COUNT;
      });
    }
  }

  private final BatchLoop loop;
  private final Latency validations = new Latency();
  private final Latency refills = new Latency();

  /** A moving average over the refills. The first reads of an epoch assume a busy group. */
  private volatile double busyShare = 1;

  RefillBenefit(BatchLoop loop) {
    this.loop = loop;
  }

  void measureValidation(CompletableFuture<?> call) {
    validations.measureCall(call);
  }

  void measureRefill(CompletableFuture<?> call) {
    refills.measureCall(call);
  }

  /**
   * A follower's response counts as busy: it serves only beside a slow leader, and at more cost.
   */
  void recordResponse(ReadResponse response) {
    double oldShare = busyShare;
    int sample = response.isBusy() || !response.fromLeader() ? 1 : 0;
    busyShare = oldShare + (sample - oldShare) / SAMPLE_COUNT;
  }

  /**
   * Validating takes V + {@code staleShare} R, and refilling takes R. So the entries return to the
   * witness when the group's replicas start to queue.
   */
  boolean prefersRefill(double staleShare) {
    if (staleShare < Math.max(MIN_STALE_SHARE, busyShare > 0.5 ? MIN_BUSY_STALE_SHARE : 0)) {
      return false;
    }
    double flushWaitNanos = loop.getDelayNanos() / 2.0;
    return (1 - staleShare) * (flushWaitNanos + refills.meanNanos)
        <= flushWaitNanos + validations.meanNanos;
  }
}
