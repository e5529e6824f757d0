package dev.tessera.gateway.admission;

/**
 * Decides whether a user that mostly lists has filled the queues of scans. Few of the others' reads
 * wait there, so their mean latency does not show it, and all users' scans are the samples.
 */
final class ScanCongestion {
  private final Congestion congestion = new Congestion();
  private int waitingScanCount;
  private boolean hasFinishedScan;
  private boolean isCongested;

  void beginRead(int cost) {
    waitingScanCount += cost >= Admission.LISTING_COST ? 1 : 0;
  }

  void endRead(int cost, boolean isHeavyUser, long latencyNanos) {
    if (isHeavyUser) {
      congestion.recordHeavyCall(cost);
    }
    if (cost >= Admission.LISTING_COST) {
      waitingScanCount--;
      hasFinishedScan = true;
      congestion.recordLatency(latencyNanos);
    }
  }

  /** See {@link Congestion#finishPeriod}. */
  boolean finishPeriod(boolean wasUncontended) {
    boolean wasCostly = congestion.hasCostlyCalls();
    boolean wasSlow = congestion.finishPeriod(wasUncontended);
    // Scans finish in batches, which can take several periods.
    isCongested = hasFinishedScan ? wasCostly && wasSlow : isCongested && waitingScanCount > 0;
    hasFinishedScan = false;
    return isCongested;
  }
}
