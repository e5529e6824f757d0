package dev.tessera.gateway.metadata.read;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.metadata.ReadListener;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.directory.RoutingTable.Route;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.batch.RequestMeter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The read path of one event loop. A read is served under an epoch that was confirmed after it
 * arrived: by that epoch's leader, or by an entry that is at least as new as the witness's marker.
 * A scan is served for the part of its range that the owner of its first position holds.
 *
 * <p>No client sees a write before the epoch's leader has applied it. So the leader's current state
 * is fresh enough for any read that has arrived, and no read waits for a pending write.
 */
public final class ValidatedReads {
  private static final int MAX_PENDING_READ_COUNT = 32_768;

  /** About twice the batches by which a busy follower lags. */
  private static final int RECENT_BATCH_COUNT = 4;

  /** Each new epoch ends a slow refill, but not a hedge (journal/writes-under-saturation.md). */
  private static final int HEDGED_FAILURE_COUNT = 2;

  private final ReadQueues localQueues;
  private final ReadQueues sharedQueues;
  private final GroupCalls calls;
  private final MetadataCache cache;
  private final RequestMeter meter;
  private final CacheAudit audit;
  private final ReadIndexHedges hedges;
  private final StalenessPredictor predictor = new StalenessPredictor();
  private final Counter lateRefillCounter;
  private final Counter unchangedCounter;
  private final Runnable onReadFinished = this::recordReadEnd;
  private int pendingCount;

  /** Reads use {@code sharedQueues} while those delay them, and {@code localQueues} otherwise. */
  public ValidatedReads(
      ReadQueues localQueues,
      ReadQueues sharedQueues,
      RandomGenerator random,
      MeterRegistry metrics) {
    this.localQueues = localQueues;
    this.sharedQueues = sharedQueues;
    this.calls = localQueues.getCalls();
    this.cache = localQueues.getCache();
    this.meter = calls.getLoop().getMeter();
    this.audit = new CacheAudit(calls, route -> selectQueues().getChannel(route), random, metrics);
    this.hedges = new ReadIndexHedges(calls, () -> selectQueues().getCalls(), cache, metrics);
    this.lateRefillCounter = metrics.counter("tessera.cache.misses.validated");
    this.unchangedCounter = metrics.counter("tessera.cache.misses.unchanged");
  }

  public void startRead(Query query, ReadListener listener) {
    if (pendingCount == MAX_PENDING_READ_COUNT) {
      listener.onReadFailed(
          new RpcException(
              RpcException.Code.OVERLOADED, "pendingCount=" + pendingCount + " reads are waiting"));
      return;
    }
    pendingCount++;
    meter.recordStart();
    hedges.countRead();
    PendingRead read =
        new PendingRead(
            query,
            listener,
            calls.getScheduler().getMillis() + HedgePolicy.READ_TIMEOUT_MILLIS,
            cache.getResultBudget(),
            onReadFinished);
    read.reserveResults(0);
    if (!read.isFinished()) {
      startAttempt(read);
    }
  }

  /** Notes a version that a write of this loop has shown to be committed. */
  public void observeCommit(int groupId, long version) {
    selectQueues().observeCommit(groupId, version);
  }

  private ReadQueues selectQueues() {
    return sharedQueues.getCalls().getLoop().isDelaying() ? sharedQueues : localQueues;
  }

  private void recordReadEnd() {
    pendingCount--;
    meter.recordEnd();
  }

  private void startAttempt(PendingRead read) {
    Route route = calls.getDirectory().getTable().findRoute(read.getQuery().getStart());
    if (route == null) {
      hedges.followMove(read);
      retryRead(read, GroupDirectory.ALL_GROUPS);
      return;
    }
    new Attempt(read, route, selectQueues().getChannel(route)).start();
  }

  private void retryRead(PendingRead read, int groupId) {
    if (calls.getScheduler().getMillis() >= read.getDeadlineMillis()) {
      read.failRead(GroupCalls.createTimeoutException(read.getQuery().getStart()));
    } else if (!read.finishIfAbandoned()) {
      calls.retryLater(
          groupId,
          () -> {
            if (!read.finishIfAbandoned()) {
              startAttempt(read);
            }
          });
    }
  }

  /**
   * A read under one epoch. Its route and arrival version come from exactly the validated epoch.
   */
  private final class Attempt extends EpochReader {
    private final PendingRead read;
    private final byte[] cacheKey;
    private final long arrivalVersion;
    private final EpochChannel channel;

    /** Committed before the validation was sent, so the witness has every write up to it. */
    private final long renewalVersion;

    private @Nullable CacheEntry entry;
    private long minVersion;
    private long floor;

    /** The leader has applied each write of this query that an entry up to this version shows. */
    private long provenVersion;

    /** Whether the cached entry would suffice if it is current. It then had {@link #history}. */
    private boolean isPredicted;

    private byte history;
    private long cachedAsOf;
    private boolean validatesFirst;
    private boolean hasRecentWrite;
    private boolean confirmed;
    private boolean validated;
    private boolean refilling;
    private boolean fromLeader;
    private boolean missed;
    private boolean repeated;
    private volatile boolean failed;

    Attempt(PendingRead read, Route route, EpochChannel channel) {
      super(read.getQuery().clipTo(route.getEnd()), calls.getScheduler());
      this.read = read;
      this.cacheKey = MetadataCache.createKey(query);
      this.arrivalVersion = route.owned().arrivalVersion();
      this.channel = channel;
      this.renewalVersion = channel.getCommittedVersion();
    }

    void start() {
      contentRequest = read.getContentRequest();
      MetadataCache.EntrySummary summary =
          cache.findSummary(query, cacheKey, contentRequest != null);
      isPredicted = summary != null && !lacksBlob(summary.result());
      if (summary != null && isPredicted) {
        history = summary.history();
        cachedAsOf = summary.asOf();
        knownDigest = channel.canRefillConditionally() ? summary.digest() : null;
        validatesFirst =
            knownDigest == null || !channel.prefersRefill(predictor.getStaleShare(query, history));
      }
      if (validatesFirst) {
        read.traceNode(channel.getRecord().witness().node());
        channel.requestValidation(this);
      } else {
        markMissed();
        channel.requestMissingEntry(this, summary != null && isOftenWritten(summary));
      }
    }

    /** Returns whether the entry was stale at a check within the group's last few batches. */
    private boolean isOftenWritten(MetadataCache.EntrySummary summary) {
      return summary.history() == EntryHistory.STALE
          && Math.abs(renewalVersion - summary.asOf()) <= RECENT_BATCH_COUNT;
    }

    /**
     * Returns whether the blob of the {@code cached} object is needed and not cached. A refill then
     * takes one round trip, and a validation would take a second one for the blob.
     */
    private boolean lacksBlob(@Nullable QueryResult cached) {
      ContentRequest request = contentRequest;
      BlobRef blob = request == null || cached == null ? null : request.selectBlob(cached);
      if (request == null || blob == null) {
        return false;
      }
      if (cache.hasBlob(blob)) {
        contentRequest = request.withKnownBlob(blob);
        return false;
      }
      return channel.canAttachBlobs();
    }

    @Override
    void onConfirmed() {
      confirmed = true;
      checkEntry();
    }

    @Override
    void onValidationDelayed() {
      hedges.hedgeRead(channel.getGroupId(), read, query);
    }

    @Override
    void onValidated(long marker, ValidateResponse response) {
      if (Math.max(marker, response.floor()) > response.highWatermark()) {
        // No write has this version, so no refill could reach it.
        audit.reportMarker(channel, query, marker);
        onFailure();
        return;
      }
      if (validated) {
        confirmFollowerEntry(marker, response.appliedVersion());
        return;
      }
      validated = true;
      confirmed = true;
      minVersion = Math.max(marker, arrivalVersion);
      floor = response.floor();
      // The marker bounds only the writes that the witness had seen.
      provenVersion =
          marker <= response.appliedVersion()
              ? response.highWatermark()
              : response.appliedVersion();
      hasRecentWrite = marker >= response.appliedVersion();
      if (validatesFirst && marker > cachedAsOf && query instanceof Query.Point) {
        knownDigest = null; // The key has changed, so the replica would hash its record in vain.
      }
      checkEntry();
    }

    @Override
    void onRefilled(CacheEntry refilled, boolean isFromLeader) {
      fromLeader = isFromLeader;
      refilling = false;
      entry = refilled;
      checkEntry();
      if (!read.isFinished()) {
        read.reserveResults(refilled.result().estimateBytes());
      }
      if (read.isFinished()) {
        entry = null; // The queue of validations still refers to this attempt.
      }
    }

    @Override
    void onFailure() {
      if (!failed) {
        failed = true;
        read.traceRetry();
        if (read.countFailure() >= HEDGED_FAILURE_COUNT) {
          hedges.hedgeRead(channel.getGroupId(), read, query);
        }
        if (calls.getRecord(channel.getGroupId()).epoch() == channel.getEpoch()
            || calls.getScheduler().getMillis() >= read.getDeadlineMillis()) {
          retryRead(read, channel.getGroupId());
        } else if (!read.finishIfAbandoned()) {
          startAttempt(read);
        }
      }
    }

    @Override
    boolean isObsolete() {
      return failed || !read.isAwaited();
    }

    private boolean dropIfObsolete() {
      return failed || read.finishIfAbandoned();
    }

    private void startRefill() {
      markMissed();
      if (hasRecentWrite) {
        channel.requestRefill(this);
      } else {
        channel.requestRefillFromAnyReplica(this);
      }
    }

    private void markMissed() {
      refilling = true;
      missed = true;
      read.traceNode(channel.getRecord().leader());
    }

    /** The follower lacks a write. The first repetition is immediate, for a leader that is back. */
    private void repeatRefill() {
      refilling = true;
      read.traceRetry();
      if (!repeated) {
        repeated = true;
        channel.repeatRefill(this);
      } else {
        retryStep(() -> channel.repeatRefill(this));
      }
    }

    private void retryStep(Runnable step) {
      if (calls.getScheduler().getMillis() < read.getDeadlineMillis()) {
        calls.retryLater(channel.getGroupId(), step);
      } else {
        onFailure();
      }
    }

    private void checkEntry() {
      if (!confirmed || refilling || dropIfObsolete()) {
        return;
      }
      CacheEntry refilled = entry;
      if (refilled != null && fromLeader) {
        finishRead(refilled);
      } else if (!validated) {
        channel.requestValidation(this);
      } else if (refilled != null && refilled.asOf() >= Math.max(minVersion, floor)) {
        if (refilled.asOf() <= Math.max(provenVersion, channel.getCommittedVersion())) {
          acceptFollowerEntry(refilled);
        } else {
          channel.requestValidation(this);
        }
      } else {
        CacheEntry cached =
            cache.findValidEntry(
                query, cacheKey, channel.getGroupId(), minVersion, floor, renewalVersion);
        if (cached != null) {
          finishRead(cached);
        } else if (refilled == null) {
          startRefill();
        } else {
          repeatRefill();
        }
      }
    }

    /** A follower may be ahead of the leader. {@code marker} bounds the writes that it showed. */
    private void confirmFollowerEntry(long marker, long appliedVersion) {
      if (dropIfObsolete()) {
        return;
      }
      CacheEntry refilled = requireNonNull(entry);
      if (Math.min(marker, refilled.asOf()) <= appliedVersion) {
        acceptFollowerEntry(refilled);
      } else {
        retryStep(() -> channel.requestValidation(this));
      }
    }

    private void acceptFollowerEntry(CacheEntry refilled) {
      cache.putEntry(query, channel.getGroupId(), refilled);
      finishRead(refilled);
    }

    private void finishRead(CacheEntry valid) {
      if (valid.result() instanceof QueryResult.WrongRange) {
        hedges.hedgeRead(channel.getGroupId(), read, query);
        onFailure();
        return;
      }
      cache.countRead(!missed);
      if (isPredicted) {
        predictor.recordCheck(query, history, validatesFirst ? missed : !isUnchanged);
      }
      if (!missed) {
        audit.sampleHit(channel, query, valid);
      } else if (validatesFirst) {
        lateRefillCounter.increment();
      }
      if (isUnchanged) {
        unchangedCounter.increment();
      }
      read.completeRead(valid.result());
    }
  }
}
