package dev.tessera.gateway.metadata.read;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.gateway.metadata.directory.RoutingTable.Route;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.Futures;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a small sample of cache hits with storage. If they differ, a write has committed since
 * the entry was validated, and the witness must now say so. Otherwise a table is wrong in a way
 * that its checksums do not detect.
 */
final class CacheAudit {
  private static final Logger LOGGER = LoggerFactory.getLogger(CacheAudit.class);
  private static final Codec<QueryResult> RESULT_CODEC = Codec.of(QueryResult.class);
  private static final int MEAN_HITS_PER_AUDIT = 100;
  private static final long MIN_PERIOD_MILLIS = 50;
  private static final int MAX_REPORT_ATTEMPT_COUNT = 1_000;

  private final GroupCalls calls;
  private final Function<Route, EpochChannel> channels;
  private final RandomGenerator random;
  private final Counter mismatches;
  private final Set<MetadataRpc.GroupEpoch> pendingReports = new HashSet<>();
  private int remainingHitCount;
  private long nextAuditMillis = Long.MIN_VALUE;

  CacheAudit(
      GroupCalls calls,
      Function<Route, EpochChannel> channels,
      RandomGenerator random,
      MeterRegistry metrics) {
    this.calls = calls;
    this.channels = channels;
    this.random = random;
    this.remainingHitCount = drawHitCount(random);
    this.mismatches = metrics.counter("tessera.audit.mismatches");
  }

  void sampleHit(EpochChannel channel, Query query, CacheEntry entry) {
    if (--remainingHitCount > 0) {
      return;
    }
    remainingHitCount = drawHitCount(random);
    long nowMillis = calls.getScheduler().getMillis();
    if (nowMillis >= nextAuditMillis) {
      nextAuditMillis = nowMillis + MIN_PERIOD_MILLIS;
      channel.requestRefill(
          new Sample(
              channel,
              query,
              entry.asOf(),
              entry.result(),
              nowMillis + HedgePolicy.READ_TIMEOUT_MILLIS));
    }
  }

  /**
   * Reports that the witness of {@code channel} returned an impossible {@code marker} for {@code
   * query}. The leader's next epoch drops the table, and invalidates the group's entries in every
   * gateway.
   */
  void reportMarker(EpochChannel channel, Query query, long marker) {
    MetadataRpc.GroupEpoch report =
        new MetadataRpc.GroupEpoch(channel.getGroupId(), channel.getEpoch());
    if (pendingReports.add(report)) {
      mismatches.increment();
      LOGGER.error(
          "A witness table of groupId={} is or was corrupt: epoch={} returned marker={} for key={}",
          report.groupId(),
          report.epoch(),
          marker,
          query.getStart());
      sendReport(report, 1);
    }
  }

  /** With a fixed interval, a client that reads keys in a cycle has some of them never audited. */
  private static int drawHitCount(RandomGenerator random) {
    return random.nextInt(1, 2 * MEAN_HITS_PER_AUDIT);
  }

  private void sendReport(MetadataRpc.GroupEpoch report, int attemptCount) {
    EpochRecord record = calls.getDirectory().getTable().getRecord(report.groupId());
    Futures.onComplete(
        calls.callInTerm(
            report.groupId(), record, record.leader(), MetadataRpc.REPORT_CORRUPT_WITNESS, report),
        _ -> pendingReports.remove(report),
        _ -> {
          if (attemptCount < MAX_REPORT_ATTEMPT_COUNT) {
            calls.retryLater(report.groupId(), () -> sendReport(report, attemptCount + 1));
          } else {
            pendingReports.remove(report);
          }
        });
  }

  private final class Sample extends EpochReader {
    private final EpochChannel channel;
    private final long cachedAsOf;
    private final QueryResult cachedResult;
    private final long deadlineMillis;

    Sample(
        EpochChannel channel,
        Query query,
        long cachedAsOf,
        QueryResult cachedResult,
        long deadlineMillis) {
      super(query, calls.getScheduler());
      this.deadlineMillis = deadlineMillis;
      this.channel = channel;
      this.cachedAsOf = cachedAsOf;
      this.cachedResult = cachedResult;
    }

    @Override
    void onRefilled(CacheEntry stored, boolean fromLeader) {
      if (stored.asOf() >= cachedAsOf
          && MetadataCache.isCacheable(stored.result())
          && !Arrays.equals(
              RESULT_CODEC.encode(stored.result()), RESULT_CODEC.encode(cachedResult))) {
        channel.requestValidation(this);
      }
    }

    @Override
    void onValidated(long marker, ValidateResponse response) {
      // The witness of a later epoch may know nothing of the time after cachedAsOf.
      if (marker <= cachedAsOf && response.floor() <= cachedAsOf) {
        reportMarker(channel, query, marker);
      }
    }

    @Override
    void onFailure() {
      if (calls.getScheduler().getMillis() < deadlineMillis) {
        calls.retryLater(channel.getGroupId(), this::restart);
      }
    }

    /** Starts again in the current epoch, unless the range has moved or was invalidated. */
    private void restart() {
      Route route = calls.getDirectory().getTable().findRoute(query.getStart());
      if (route != null
          && route.groupId() == channel.getGroupId()
          && route.owned().arrivalVersion() <= cachedAsOf) {
        EpochChannel current = channels.apply(route);
        current.requestRefill(new Sample(current, query, cachedAsOf, cachedResult, deadlineMillis));
      }
    }
  }
}
