package dev.tessera.gateway.blob;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.hedge.PeerLatencies;
import dev.tessera.gateway.hedge.PeerState;
import dev.tessera.gateway.trace.RequestTrace;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.BatchLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads ranges of one size class from whichever replica has them. Confined to one scheduler. */
final class BlobReader {
  private static final int MAX_PENDING_READS = 32_768;

  private final BatchLoop loop;
  private final Scheduler scheduler;
  private final RpcClient client;
  private final VolumeDirectory directory;
  private final Supplier<CompletableFuture<Empty>> mapRefresher;
  private final WriteTargets health;
  private final boolean small;
  private final HedgePolicy policy;
  private final PeerLatencies latencies;
  private final Counter hedgeCounter;
  private final Map<NodeRef, ReadQueue> queues = new HashMap<>();
  private int pendingCount;

  BlobReader(
      BatchLoop loop,
      RpcClient client,
      VolumeDirectory directory,
      Supplier<CompletableFuture<Empty>> mapRefresher,
      WriteTargets health,
      boolean small,
      MeterRegistry metrics) {
    this.loop = loop;
    this.scheduler = loop.getScheduler();
    this.client = client;
    this.directory = directory;
    this.mapRefresher = mapRefresher;
    this.health = health;
    this.small = small;
    latencies = new PeerLatencies(scheduler);
    policy =
        new HedgePolicy(
            scheduler,
            client.getFailureDetector(),
            small ? HedgePolicy.READ_HEDGE_MILLIS : HedgePolicy.BULK_READ_HEDGE_MILLIS);
    hedgeCounter = metrics.counter("tessera.blob.hedged.reads");
  }

  /** Passes the verified bytes of {@code range} to {@code listener}. */
  void readRange(BlobRange range, BlobReadListener listener) {
    if (pendingCount >= MAX_PENDING_READS) {
      listener.onBlobReadFailed(
          new RpcException(
              RpcException.Code.OVERLOADED, "Blob read queue has pendingCount=" + pendingCount));
      return;
    }
    pendingCount++;
    new PendingRead(range, listener).tryNextReplica();
  }

  private ReadQueue getQueue(NodeRef node) {
    ReadQueue queue = queues.get(node);
    if (queue == null) {
      var method = small ? BlobRpc.READ_SMALL_BLOBS : BlobRpc.READ_LARGE_BLOBS;
      queue = new ReadQueue(loop, client, node, method, policy, latencies);
      queues.put(node, queue);
    }
    return queue;
  }

  /**
   * Asks each replica once per round, until one has the bytes or all lack them. One replica's
   * tombstone does not end the read, because another may retain the blob for a download.
   */
  private final class PendingRead implements ReadQueue.Read {
    private final BlobRange range;
    private final BlobReadListener listener;
    private final long deadlineMillis = scheduler.getMillis() + HedgePolicy.READ_TIMEOUT_MILLIS;
    private final List<NodeRef> askedNodes = new ArrayList<>(2);
    private int outstandingCount;
    private int roundCount;
    private boolean lacksResponse;
    private boolean deleted;
    private boolean uncached;
    private boolean mapRefreshed;
    private boolean isFinished;

    PendingRead(BlobRange range, BlobReadListener listener) {
      this.listener = listener;
      this.range = range;
    }

    @Override
    public BlobRange getRange() {
      return range;
    }

    @Override
    public boolean isUncached() {
      return uncached;
    }

    @Override
    public void markUncached() {
      uncached = true;
    }

    @Override
    public void handleData(ByteBuf data) {
      if (isFinished) {
        data.release();
      } else {
        pendingCount--;
        isFinished = true;
        listener.onBlobRead(data);
      }
    }

    @Override
    public void handleMiss(@Nullable ReadStatus status) {
      outstandingCount--;
      lacksResponse |= status == null;
      deleted |= status == ReadStatus.DELETED;
      tryNextReplica();
    }

    @Override
    public boolean sendHedge() {
      if (isFinished) {
        return true;
      }
      NodeRef node = selectReplica();
      if (node != null && policy.getState(node).acceptsHedges()) {
        hedgeCounter.increment();
        askReplica(node);
        return true;
      }
      return false;
    }

    @Override
    public void rerouteFromNode(NodeRef node) {
      outstandingCount--;
      askedNodes.remove(node);
      tryNextReplica();
    }

    void tryNextReplica() {
      if (isFinished) {
        return;
      }
      NodeRef node = scheduler.getMillis() > deadlineMillis ? null : selectReplica();
      if (node != null) {
        askReplica(node);
      } else if (outstandingCount == 0) {
        finishRound();
      }
    }

    private void askReplica(NodeRef node) {
      RequestTrace trace = listener.getTrace();
      if (trace != null) {
        trace.recordNode(node);
        if (roundCount > 0 || !askedNodes.isEmpty()) {
          trace.recordRetry();
        }
      }
      askedNodes.add(node);
      outstandingCount++;
      getQueue(node).addRead(this);
    }

    private @Nullable NodeRef selectReplica() {
      List<NodeRef> replicas = directory.getIndex().getReplicas(range.blob().volumeId());
      NodeRef best = null;
      int lowestCost = Integer.MAX_VALUE;
      for (int step = 0; step < replicas.size() && lowestCost > 0; step++) {
        NodeRef node =
            replicas.get(VolumeIndex.getPreferredIndex(range.blob().getBatchId() + step, replicas));
        PeerState state = policy.getState(node);
        int cost =
            (state.acceptsHedges() ? 0 : 2)
                + (state == PeerState.HEALTHY && !latencies.isSlow(node) ? 0 : 1)
                + (health.isLagging(node) || directory.getIndex().isReportedDeadOrSlow(node)
                    ? 1
                    : 0);
        if (cost < lowestCost && !askedNodes.contains(node)) {
          best = node;
          lowestCost = cost;
        }
      }
      return best;
    }

    private void finishRound() {
      boolean allResponded = !lacksResponse && selectReplica() == null;
      if (allResponded && !mapRefreshed) {
        // The writer may have had a newer map, with a volume or replicas that this one lacks.
        mapRefreshed = true;
        askedNodes.clear();
        Futures.onComplete(mapRefresher.get(), _ -> tryNextReplica(), _ -> tryNextReplica());
      } else if ((allResponded && !askedNodes.isEmpty())
          || (deleted && scheduler.getMillis() > deadlineMillis)) {
        failRead(new BlobMissingException(range.blob()));
      } else if (scheduler.getMillis() > deadlineMillis) {
        failRead(
            new RpcException(
                RpcException.Code.UNAVAILABLE,
                "No replica returned blob=%s within timeoutMillis=%d"
                    .formatted(range.blob(), HedgePolicy.READ_TIMEOUT_MILLIS)));
      } else {
        askedNodes.clear();
        lacksResponse = false;
        scheduler.schedule(HedgePolicy.getRetryDelayMillis(++roundCount), this::tryNextReplica);
      }
    }

    private void failRead(RuntimeException failure) {
      if (!isFinished) {
        pendingCount--;
        isFinished = true;
        listener.onBlobReadFailed(failure);
      }
    }
  }
}
