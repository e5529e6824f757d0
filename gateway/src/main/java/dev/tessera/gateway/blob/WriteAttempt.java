package dev.tessera.gateway.blob;

import dev.tessera.gateway.blob.VolumeSelector.Target;
import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.hedge.PeerState;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.WriteBlobs;
import dev.tessera.protocol.blob.BlobRpc.WriteResult;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to store a batch on every node of a target. A replica counts as slow only in
 * comparison with one that has responded, so overload, which delays all of them, is no failure.
 */
final class WriteAttempt {
  private static final int SLOW_LATENCY_FACTOR = 3;

  private final WriteContext context;
  private final Target target;
  private final long batchId;
  private final int generation;
  private final int[] lengths;

  /** For each blob, the node that sends it with refills if that node stores it, or 0. */
  private final int[] leaderIds;

  private final ByteBuf payload;
  private final List<BlobRef> blobs = new ArrayList<>();
  private final List<NodeRef> waitingNodes;

  /** The latest call to each node, until it is reported as overdue. */
  private final Map<NodeRef, CompletableFuture<?>> calls = new HashMap<>();

  private final long minSlowMillis;
  private final long startMillis;
  private final long timeoutMillis;
  private final CompletableFuture<Boolean> stored = new CompletableFuture<>();
  private Scheduler.@Nullable Timer slowTimer;

  /** Counted down in ticks, so that a pause of this event loop makes no node slow. */
  private long remainingMillis;

  private int rejectionCount;

  WriteAttempt(
      WriteContext context,
      Target target,
      long batchId,
      List<ByteBuf> contents,
      int[] leaderIds,
      long timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
    this.context = context;
    this.target = target;
    this.batchId = batchId;
    this.leaderIds = leaderIds;
    generation = context.uploadGeneration().get();
    waitingNodes = new ArrayList<>(target.nodes());
    startMillis = context.getScheduler().getMillis();
    lengths = new int[contents.size()];
    int payloadLength = 0;
    for (int slot = 0; slot < lengths.length; slot++) {
      lengths[slot] = contents.get(slot).readableBytes();
      payloadLength += BlobRange.computeEncodedLength(lengths[slot]);
      blobs.add(BlobRef.of(target.volume().id(), generation, batchId, slot, lengths[slot]));
    }
    minSlowMillis =
        blobs.getFirst().isSmall()
            ? HedgePolicy.WRITE_HEDGE_MILLIS
            : HedgePolicy.BULK_WRITE_HEDGE_MILLIS;
    payload = ByteBufAllocator.DEFAULT.directBuffer(payloadLength);
    for (int slot = 0; slot < lengths.length; slot++) {
      BlobRange.ofBlob(blobs.get(slot)).encode(contents.get(slot), payload);
    }
  }

  List<BlobRef> getBlobs() {
    return blobs;
  }

  /** Returns whether a node's queue was full. */
  boolean wasRejected() {
    return rejectionCount > 0;
  }

  /** Sends the batch. The result is false if another attempt is needed. */
  CompletableFuture<Boolean> start() {
    target.nodes().forEach(node -> sendRequest(node, true));
    return stored;
  }

  private void sendRequest(NodeRef node, boolean firstRequest) {
    if (stored.isDone()) {
      return;
    }
    Volume volume = target.volume();
    boolean small = blobs.getFirst().isSmall();
    long cachedSlots = small ? selectCachedSlots(node) : 0;
    boolean cachesAll = Long.bitCount(cachedSlots) == lengths.length;
    WriteBlobs request =
        new WriteBlobs(
            node.id(),
            volume.id(),
            volume.membershipVersion(),
            target.skippedNodeId(),
            cachesAll,
            generation,
            batchId,
            lengths,
            payload,
            small && context.loop().getPolicy().getDelayNanos() > 0,
            cachesAll ? 0 : cachedSlots);
    var method = small ? BlobRpc.WRITE_SMALL_BLOBS : BlobRpc.WRITE_LARGE_BLOBS;
    CompletableFuture<WriteResult> call =
        context.client().call(node.address(), method, request, timeoutMillis);
    calls.put(node, call);
    Futures.onComplete(
        call,
        result -> handleResult(node, result),
        failure -> handleFailure(node, failure, firstRequest));
  }

  /** Each blob is cached once: by the leader of its key's group, or by the preferred replica. */
  private long selectCachedSlots(NodeRef node) {
    List<NodeRef> replicas = target.volume().replicas();
    NodeRef preferred = replicas.get(VolumeIndex.getPreferredIndex(batchId, replicas));
    long slots = 0;
    for (int slot = 0; slot < leaderIds.length; slot++) {
      int cachingId = preferred.id();
      for (NodeRef replica : replicas) {
        cachingId = replica.id() == leaderIds[slot] ? replica.id() : cachingId;
      }
      slots |= cachingId == node.id() ? 1L << slot : 0;
    }
    return slots;
  }

  private void handleResult(NodeRef node, WriteResult result) {
    context.uploadGeneration().accumulateAndGet(result.generation(), Math::max);
    if (stored.isDone()) {
      return;
    }
    switch (result.status()) {
      case STORED -> handleAcknowledgement(node);
      case DISK_FULL -> abandonNode(node, PeerState.FULL);
      case VOLUME_UNAVAILABLE -> {
        context.selector().rejectReplica(target.volume(), node);
        finishAttempt(false);
      }
      case STALE_GENERATION -> finishAttempt(false);
      case STALE_MEMBERSHIP -> {
        context.selector().rejectMembership(target.volume());
        finishAttempt(false);
      }
    }
  }

  private void handleAcknowledgement(NodeRef node) {
    waitingNodes.remove(node);
    if (blobs.getFirst().isSmall()) {
      context.health().getLatencies().recordLatency(node, getElapsedMillis());
    }
    if (waitingNodes.isEmpty()) {
      finishAttempt(true);
    } else {
      long elapsedMillis = getElapsedMillis();
      extendWait(Math.max(minSlowMillis, SLOW_LATENCY_FACTOR * elapsedMillis) - elapsedMillis);
      if (slowTimer == null) {
        scheduleSlowCheck();
      }
    }
  }

  private void handleFailure(NodeRef node, Throwable failure, boolean firstRequest) {
    if (stored.isDone()) {
      return;
    }
    if (RpcException.hasCode(failure, RpcException.Code.OVERLOADED)) {
      // Time outside a node's queue says nothing about its disk, so it does not make the node slow.
      long delayMillis = HedgePolicy.getRetryDelayMillis(++rejectionCount);
      extendWait(delayMillis + 2 * minSlowMillis);
      if (getElapsedMillis() < timeoutMillis) {
        context.getScheduler().schedule(delayMillis, () -> sendRequest(node, false));
      } else {
        finishAttempt(false);
      }
    } else if (firstRequest && RpcException.hasCode(failure, RpcException.Code.DISCONNECTED)) {
      // An idle connection may have closed while the node is healthy.
      sendRequest(node, false);
    } else if (waitingNodes.size() == target.nodes().size()
        && RpcException.hasCode(failure, RpcException.Code.TIMEOUT)) {
      // No replica has responded, so the first timeout is no reason to skip that one alone.
      finishAttempt(false);
    } else {
      abandonNode(node, PeerState.FAILING);
    }
  }

  private void extendWait(long minRemainingMillis) {
    remainingMillis = Math.max(remainingMillis, minRemainingMillis);
  }

  private void scheduleSlowCheck() {
    slowTimer = context.getScheduler().schedule(HedgePolicy.TICK_MILLIS, this::checkSlowNodes);
  }

  /** Gives up on the nodes that have not responded, if the batch can be stored without them. */
  private void checkSlowNodes() {
    remainingMillis -= HedgePolicy.TICK_MILLIS;
    if (remainingMillis <= 0
        && (waitingNodes.size() == 1 || context.selector().canAvoid(waitingNodes))) {
      reportWaitingNodesSlow();
    }
    // The failure detector or another attempt may have given up first.
    if (waitingNodes.stream().allMatch(context.health()::isLagging)) {
      Target next = context.selector().selectTarget();
      if (next != null && Collections.disjoint(next.nodes(), waitingNodes)) {
        waitingNodes.forEach(context.health()::probeZone);
        finishAttempt(false);
        return;
      }
    }
    scheduleSlowCheck();
  }

  private void reportWaitingNodesSlow() {
    for (NodeRef node : waitingNodes) {
      CompletableFuture<?> call = calls.remove(node);
      if (call != null) {
        context.health().reportOverdue(node, call);
      }
    }
  }

  private void abandonNode(NodeRef node, PeerState state) {
    context.health().reportRejection(node, state);
    context.health().probeZone(node);
    finishAttempt(false);
  }

  private void finishAttempt(boolean success) {
    if (slowTimer != null) {
      slowTimer.cancel();
    }
    payload.release();
    stored.complete(success);
  }

  private long getElapsedMillis() {
    return context.getScheduler().getMillis() - startMillis;
  }
}
