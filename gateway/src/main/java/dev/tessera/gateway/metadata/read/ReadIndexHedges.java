package dev.tessera.gateway.metadata.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.RangeMove;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sends one event loop's reads whose validation is late to the leader, which serves them with
 * ReadIndex and so needs neither a witness nor an open epoch.
 *
 * <p>A read of a range that has been handed off follows it to the destination's leader, which
 * responds as soon as it has adopted the range.
 *
 * <p>These reads bypass the cache, so they have a budget: a tenth of the reads of about the last 10
 * s. That covers all reads during a witness's replacement. Reads beyond it wait for a witness.
 */
final class ReadIndexHedges {
  private static final double CREDIT_PER_READ = 0.1;
  private static final double DECAY_PER_PERIOD = 0.9;
  private static final long DECAY_PERIOD_MILLIS = 1_000;

  /** The queries that a loop without recent reads may send. */
  private static final int RESERVE_QUERY_COUNT = 1_024;

  private record Hedge(PendingRead read, Query query) {}

  /** Reads that wait for an adoption have a queue of their own, so that they delay no others. */
  private record Target(int groupId, boolean followsMove) {}

  private final GroupCalls calls;
  private final Supplier<GroupCalls> senders;
  private final MetadataCache cache;
  private final Counter hedgeCounter;
  private final Map<Target, QueryQueue<Hedge>> queues = new HashMap<>();

  /** The last move that each source group has reported, newest first. */
  private final SequencedMap<Integer, RangeMove> movesBySource = new LinkedHashMap<>();

  private double credit;

  /** {@code senders} returns the calls whose connections are in use. */
  ReadIndexHedges(
      GroupCalls calls, Supplier<GroupCalls> senders, MetadataCache cache, MeterRegistry metrics) {
    this.calls = calls;
    this.senders = senders;
    this.cache = cache;
    this.hedgeCounter = metrics.counter("tessera.metadata.hedged.reads");
    calls.getScheduler().scheduleRepeating(DECAY_PERIOD_MILLIS, () -> credit *= DECAY_PER_PERIOD);
  }

  void countRead() {
    credit += CREDIT_PER_READ;
  }

  /** Hedges {@code read}, of which {@code query} is the part that {@code groupId} owns. */
  void hedgeRead(int groupId, PendingRead read, Query query) {
    enqueueHedge(new Target(groupId, /* followsMove= */ false), read, query);
  }

  /** Hedges {@code read} at the destination of a move of its key, if one has been reported. */
  void followMove(PendingRead read) {
    for (RangeMove move : movesBySource.values()) {
      if (move.range().contains(read.getQuery().getStart())
          && calls.getRecord(move.destinationGroupId()).epoch() > 0) {
        calls.getDirectory().requestRefresh(move.destinationGroupId());
        enqueueHedge(
            new Target(move.destinationGroupId(), /* followsMove= */ true),
            read,
            read.getQuery().clipTo(move.range().end()));
        return;
      }
    }
  }

  private void enqueueHedge(Target target, PendingRead read, Query query) {
    if (!read.isHedged() && !read.isFinished() && hasBudget()) {
      read.setHedged(true);
      read.traceRetry();
      queues.computeIfAbsent(target, this::createQueue).add(new Hedge(read, query));
    }
  }

  private boolean hasBudget() {
    return credit > -RESERVE_QUERY_COUNT;
  }

  private QueryQueue<Hedge> createQueue(Target target) {
    return new QueryQueue<>(
        calls.getLoop(), "readIndexHedges", Hedge::query, hedges -> sendHedges(target, hedges));
  }

  private CompletableFuture<?> sendHedges(Target target, List<Hedge> hedges) {
    hedges.removeIf(hedge -> hedge.read().finishIfAbandoned());
    Runnable releaseReads = () -> hedges.forEach(hedge -> hedge.read().setHedged(false));
    if (hedges.isEmpty() || !hasBudget()) {
      releaseReads.run();
      return completedFuture(Empty.INSTANCE);
    }
    int groupId = target.groupId();
    EpochRecord record = calls.getRecord(groupId);
    QueryBatch<Hedge> batch = new QueryBatch<>(hedges, Hedge::query);
    MetadataRpc.ReadRequest request =
        new MetadataRpc.ReadRequest(
            groupId, batch.listQueries(), QueryBatch.MAX_WAIT_MILLIS, record.epoch());
    GroupCalls sender = senders.get();
    CompletableFuture<MetadataRpc.LinearizableResponse> call =
        sender
            .getLoop()
            .submitCall(
                calls.getScheduler(),
                () ->
                    sender.callInTerm(
                        groupId, record, record.leader(), MetadataRpc.READ_LINEARIZABLE, request));
    Futures.onComplete(
        call,
        response -> {
          credit -= response.reads().results().size();
          hedgeCounter.increment(response.reads().results().size());
          RangeMove move = response.lastMove();
          if (move != null && !move.equals(movesBySource.get(groupId))) {
            movesBySource.putFirst(groupId, move);
          }
          releaseReads.run();
          List<Hedge> unservedHedges =
              batch.distributeResults(
                  response.reads(),
                  (hedge, entry, _, _, isFirstReader) -> {
                    if (isFirstReader) {
                      cache.putEntry(hedge.query(), groupId, entry);
                    }
                    if (!(entry.result() instanceof QueryResult.WrongRange)) {
                      hedge.read().completeRead(entry.result());
                    } else if (!target.followsMove()) {
                      followMove(hedge.read());
                    }
                  });
          unservedHedges.forEach(hedge -> enqueueHedge(target, hedge.read(), hedge.query()));
        },
        _ -> releaseReads.run());
    return call;
  }
}
