package dev.tessera.gateway.metadata;

import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.Futures;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a small sample of cache hits with storage. If they differ, a write has committed since
 * the entry was validated, and the witness must now say so. A witness that does not is corrupt.
 */
final class CacheAudit {
  private static final Logger LOGGER = LoggerFactory.getLogger(CacheAudit.class);
  private static final Codec<QueryResult> RESULT_CODEC = Codec.of(QueryResult.class);
  private static final int MIN_HITS_PER_AUDIT = 100;
  private static final long MIN_PERIOD_MILLIS = 50;
  private static final long REPORT_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_REPORT_ATTEMPT_COUNT = 1_000;

  private final GroupCalls calls;
  private final Counter mismatches;
  private int hitCount;
  private long nextAuditMillis = Long.MIN_VALUE;

  CacheAudit(GroupCalls calls, MeterRegistry metrics) {
    this.calls = calls;
    this.mismatches = metrics.counter("tessera.audit.mismatches");
  }

  void sampleHit(EpochChannel channel, Query query, CacheEntry entry) {
    if (++hitCount < MIN_HITS_PER_AUDIT) {
      return;
    }
    hitCount = 0;
    long nowMillis = calls.getScheduler().getMillis();
    if (nowMillis >= nextAuditMillis) {
      nextAuditMillis = nowMillis + MIN_PERIOD_MILLIS;
      channel.requestRefill(new Sample(channel, query, entry.asOf(), entry.result()));
    }
  }

  /**
   * The leader's next epoch drops the table, and invalidates the group's entries in every gateway.
   */
  private void reportWitness(int groupId, int epoch, int attemptCount) {
    EpochRecord record = calls.getDirectory().getTable().getRecord(groupId);
    Futures.onComplete(
        calls.call(
            groupId,
            record.epoch(),
            record.leader(),
            MetadataRpc.REPORT_CORRUPT_WITNESS,
            new MetadataRpc.GroupEpoch(groupId, epoch),
            REPORT_TIMEOUT_MILLIS),
        _ -> {},
        _ -> {
          if (attemptCount < MAX_REPORT_ATTEMPT_COUNT) {
            calls.retryLater(groupId, () -> reportWitness(groupId, epoch, attemptCount + 1));
          }
        });
  }

  private final class Sample implements EpochChannel.Reader {
    private final EpochChannel channel;
    private final Query query;
    private final long cachedAsOf;
    private final QueryResult cachedResult;

    Sample(EpochChannel channel, Query query, long cachedAsOf, QueryResult cachedResult) {
      this.channel = channel;
      this.query = query;
      this.cachedAsOf = cachedAsOf;
      this.cachedResult = cachedResult;
    }

    @Override
    public Query getQuery() {
      return query;
    }

    @Override
    public long getMinVersion() {
      return cachedAsOf;
    }

    @Override
    public void onRefilled(CacheEntry stored) {
      if (stored.asOf() >= cachedAsOf
          && MetadataCache.isCacheable(stored.result())
          && !Arrays.equals(
              RESULT_CODEC.encode(stored.result()), RESULT_CODEC.encode(cachedResult))) {
        channel.requestValidation(this);
      }
    }

    @Override
    public void onValidated(long marker, long through) {
      if (marker <= cachedAsOf) {
        mismatches.increment();
        LOGGER.error(
            "The witness of groupId={} epoch={} validated a stale entry of key={}",
            channel.getGroupId(),
            channel.getEpoch(),
            query.getStart());
        reportWitness(channel.getGroupId(), channel.getEpoch(), 1);
      }
    }

    @Override
    public void onFailure() {}
  }
}
