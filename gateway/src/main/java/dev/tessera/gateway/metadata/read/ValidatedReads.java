package dev.tessera.gateway.metadata.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.directory.RoutingTable.Route;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The read path of one event loop. Every read gets a marker from the witness, and is served by a
 * cache entry or a refill that is at least as new. A scan is served for the part of its range that
 * the owner of its first position holds.
 *
 * <p>No client sees a write before the epoch's leader has applied it. So the leader's current state
 * is fresh enough for any read that has arrived, and no read waits for a pending write.
 */
public final class ValidatedReads {
  private static final int MAX_PENDING_READ_COUNT = 32_768;

  private final GroupCalls calls;
  private final MetadataCache cache;
  private final CacheAudit audit;
  private final Map<Integer, EpochChannel> channels = new HashMap<>();
  private final ReadIndexHedges hedges;
  private int pendingCount;

  public ValidatedReads(
      GroupCalls calls, MetadataCache cache, RandomGenerator random, MeterRegistry metrics) {
    this.calls = calls;
    this.cache = cache;
    this.audit = new CacheAudit(calls, this::getChannel, random, metrics);
    this.hedges = new ReadIndexHedges(calls, cache, metrics);
  }

  public CompletableFuture<QueryResult> readQuery(Query query, Requester requester) {
    if (pendingCount == MAX_PENDING_READ_COUNT) {
      return failedFuture(
          new RpcException(
              RpcException.Code.OVERLOADED, "pendingCount=" + pendingCount + " reads are waiting"));
    }
    pendingCount++;
    hedges.countRead();
    PendingRead read =
        new PendingRead(
            query,
            requester,
            calls.getScheduler().getMillis() + HedgePolicy.READ_TIMEOUT_MILLIS,
            cache.getResultBudget(),
            () -> pendingCount--);
    read.reserveResults(0);
    if (!read.getResult().isDone()) {
      startAttempt(read);
    }
    return read.getResult();
  }

  /** Notes a version that a write of this loop has shown to be committed. */
  public void observeCommit(int groupId, long version) {
    EpochChannel channel = channels.get(groupId);
    if (channel != null) {
      channel.observeCommit(version);
    }
  }

  private void startAttempt(PendingRead read) {
    Route route = calls.getDirectory().getTable().findRoute(read.getQuery().getStart());
    if (route == null) {
      hedges.followMove(read);
      retryRead(read, GroupDirectory.ALL_GROUPS);
      return;
    }
    new Attempt(read, route, getChannel(route)).start();
  }

  private EpochChannel getChannel(Route route) {
    EpochChannel channel = channels.get(route.groupId());
    if (channel == null || channel.getEpoch() != route.record().epoch()) {
      channel = new EpochChannel(route.groupId(), route.record(), calls, cache);
      channels.put(route.groupId(), channel);
    }
    return channel;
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
  private final class Attempt implements EpochChannel.Reader {
    private final PendingRead read;
    private final Query query;
    private final byte[] cacheKey;
    private final long arrivalVersion;
    private final EpochChannel channel;

    /** Committed before the validation was sent, so the witness has every write up to it. */
    private final long renewalVersion;

    private @Nullable CacheEntry entry;
    private long minVersion;
    private long floor;
    private boolean validated;
    private boolean refilling;
    private boolean fromLeader;
    private boolean missed;
    private boolean repeated;
    private boolean failed;

    Attempt(PendingRead read, Route route, EpochChannel channel) {
      this.read = read;
      this.query = read.getQuery().clipTo(route.getEnd());
      this.cacheKey = MetadataCache.createKey(query);
      this.arrivalVersion = route.owned().arrivalVersion();
      this.channel = channel;
      this.renewalVersion = channel.getCommittedVersion();
    }

    void start() {
      channel.requestValidation(this);
      if (!cache.isProbablyPresent(query, cacheKey)) {
        startRefill();
      }
    }

    @Override
    public Query getQuery() {
      return query;
    }

    @Override
    public void onValidationDelayed() {
      hedges.hedgeRead(channel.getGroupId(), read, query);
    }

    @Override
    public void onValidated(long marker, ValidateResponse response) {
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
      minVersion = Math.max(marker, arrivalVersion);
      floor = response.floor();
      checkEntry();
    }

    @Override
    public void onRefilled(CacheEntry refilled, boolean isFromLeader) {
      fromLeader = isFromLeader;
      refilling = false;
      entry = refilled;
      checkEntry();
      if (!read.getResult().isDone()) {
        read.reserveResults(refilled.result().estimateBytes());
      }
      if (read.getResult().isDone()) {
        entry = null; // The queue of validations still refers to this attempt.
      }
    }

    @Override
    public void onFailure() {
      if (!failed) {
        failed = true;
        if (calls.getRecord(channel.getGroupId()).epoch() == channel.getEpoch()
            || calls.getScheduler().getMillis() >= read.getDeadlineMillis()) {
          retryRead(read, channel.getGroupId());
        } else if (!read.finishIfAbandoned()) {
          startAttempt(read);
        }
      }
    }

    @Override
    public boolean dropIfObsolete() {
      failed = failed || read.finishIfAbandoned();
      return failed;
    }

    private void startRefill() {
      refilling = true;
      missed = true;
      channel.requestRefill(this);
    }

    /** The follower lacks a write. The first repetition is immediate, for a leader that is back. */
    private void repeatRefill() {
      refilling = true;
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
      if (!validated || refilling || dropIfObsolete()) {
        return;
      }
      CacheEntry refilled = entry;
      if (refilled != null && fromLeader) {
        finishRead(refilled);
      } else if (refilled != null && refilled.asOf() >= Math.max(minVersion, floor)) {
        if (refilled.asOf() <= channel.getCommittedVersion()) {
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
      if (!missed) {
        audit.sampleHit(channel, query, valid);
      }
      read.completeRead(valid.result());
    }
  }
}
