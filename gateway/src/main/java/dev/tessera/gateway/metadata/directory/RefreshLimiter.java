package dev.tessera.gateway.metadata.directory;

import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.FailureDetector;
import java.util.HashMap;
import java.util.Map;

/**
 * A token bucket for each group and epoch, which limits the refreshes that slow calls cause. Every
 * gateway would otherwise poll an overloaded group every 10 ms. Confined to one scheduler.
 */
final class RefreshLimiter {
  /** At one refresh every 10 ms, these outlast a failover. */
  private static final int MAX_TOKEN_COUNT = 100;

  private static final double MILLIS_PER_TOKEN = 500;

  private record Bucket(int epoch, double tokenCount, long updateMillis) {}

  private final FailureDetector detector;
  private final Map<Integer, Bucket> bucketsByGroupId = new HashMap<>();

  RefreshLimiter(FailureDetector detector) {
    this.detector = detector;
  }

  /** Returns whether to refresh {@code groupId} now, whose known epoch is {@code record}. */
  boolean admitRefresh(int groupId, EpochRecord record, long nowMillis) {
    if (detector.isSuspected(record.leader().address())
        || detector.isSuspected(record.witness().node().address())) {
      return true;
    }
    Bucket bucket = bucketsByGroupId.get(groupId);
    double tokenCount =
        bucket == null || bucket.epoch() != record.epoch()
            ? MAX_TOKEN_COUNT
            : Math.min(
                MAX_TOKEN_COUNT,
                bucket.tokenCount() + (nowMillis - bucket.updateMillis()) / MILLIS_PER_TOKEN);
    if (tokenCount < 1) {
      return false;
    }
    bucketsByGroupId.put(groupId, new Bucket(record.epoch(), tokenCount - 1, nowMillis));
    return true;
  }
}
