package dev.tessera.gateway.blob;

import dev.tessera.gateway.blob.VolumeSelector.Target;
import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.trace.RequestTrace;
import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.batch.BatchQueue;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Groups one batch loop's blobs of one size class into batches, and retries each batch until it is
 * stored. Every attempt has new blob IDs, and what a failed one leaves is an orphan.
 */
final class BlobWriter {
  private static final int MAX_BATCH_BYTES = 512 << 10;
  private static final int MAX_BATCHES_IN_FLIGHT = 8;
  private static final long MAX_PENDING_BYTES = 256 << 20;

  /** Applies while the nodes respond, so that a stalled disk does not fail a long upload. */
  private static final long SLOW_NODES_TIMEOUT_MILLIS = 3 * HedgePolicy.CALL_TIMEOUT_MILLIS;

  private final WriteContext context;

  private final Counter retryCounter;
  private final Counter twoCopyCounter;
  private final BatchQueue.Kind queueKind;
  private final int minWeight;

  /** For the blobs that may go to any volume. */
  private final WriteQueue defaultQueue;

  /** By the volumes of a cell or a leader in {@link #queuesIndex}. */
  private final IdentityHashMap<List<Volume>, WriteQueue> localQueues = new IdentityHashMap<>();

  private @Nullable VolumeIndex queuesIndex;
  private long nextBatchId;
  private long pendingBytes;

  /**
   * Whether all nodes of a target were suspected since the last success. In a large cluster, the
   * failure detector may know nothing about the next target.
   */
  private boolean clusterWasUnreachable;

  private record PendingBlob(
      ByteBuf data, int leaderId, long startMillis, BlobWriteListener listener) {}

  BlobWriter(
      WriteContext context,
      String queueName,
      int maxBlobsPerBatch,
      RandomGenerator random,
      MeterRegistry metrics) {
    this.context = context;
    minWeight = Math.ceilDiv(MAX_BATCH_BYTES, maxBlobsPerBatch);
    queueKind =
        new BatchQueue.Kind(
            queueName, /* hasWrites= */ true, MAX_BATCH_BYTES, MAX_BATCHES_IN_FLIGHT);
    defaultQueue = new WriteQueue(List.of());
    // Writers count up from random points among 2^57, so their ranges practically never meet.
    nextBatchId = random.nextLong() >>> (BlobRef.SLOT_BITS + 1);
    retryCounter = metrics.counter("tessera.blob.write.retries");
    twoCopyCounter = metrics.counter("tessera.blob.two.copy.writes");
  }

  /**
   * Reads {@code data} until {@code listener} is called, and does not release it.
   *
   * @param group the group whose nodes should store the blob, or null
   */
  void writeBlob(ByteBuf data, @Nullable EpochRecord group, BlobWriteListener listener) {
    if (pendingBytes > MAX_PENDING_BYTES) {
      listener.onBlobWriteFailed(
          new RpcException(
              RpcException.Code.OVERLOADED, "Blob write queue has pendingBytes=" + pendingBytes));
      return;
    }
    pendingBytes += data.readableBytes();
    int leaderId =
        group != null && data.readableBytes() <= AttachedBlob.MAX_LENGTH ? group.leader().id() : 0;
    (group == null ? defaultQueue : selectQueue(group))
        .batches.add(new PendingBlob(data, leaderId, context.getScheduler().getMillis(), listener));
  }

  private WriteQueue selectQueue(EpochRecord group) {
    VolumeIndex index = context.directory().getIndex();
    if (!index.equals(queuesIndex)) {
      queuesIndex = index;
      localQueues.clear(); // They still send the blobs that they have.
    }
    List<Volume> volumes = context.selector().listLocalVolumes(index, group);
    if (volumes.isEmpty()) {
      return getOverflowQueue(index);
    }
    WriteQueue local = localQueues.computeIfAbsent(volumes, WriteQueue::new);
    // One hot group can saturate its cell. Without a delay, a blocked queue is how batches form.
    boolean isSaturated = context.loop().isDelaying() && local.batches.isBlocked();
    return isSaturated && volumes.size() < index.listWritableVolumes().size()
        ? getOverflowQueue(index)
        : local;
  }

  private WriteQueue getOverflowQueue(VolumeIndex index) {
    List<Volume> volumes = index.listOverflowVolumes();
    return volumes.isEmpty() ? defaultQueue : localQueues.computeIfAbsent(volumes, WriteQueue::new);
  }

  /**
   * Returns an ID whose preferred replica is {@code leaderId}, if the volume has that node. Readers
   * then find the blob in its cache even after the key has moved to another group.
   */
  private long takeBatchId(Volume volume, int leaderId) {
    List<NodeRef> replicas = volume.replicas();
    for (long batchId = nextBatchId; batchId < nextBatchId + replicas.size(); batchId++) {
      if (replicas.get(VolumeIndex.getPreferredIndex(batchId, replicas)).id() == leaderId) {
        nextBatchId = batchId;
        break;
      }
    }
    return nextBatchId++;
  }

  /** The blobs that prefer the same volumes. */
  private final class WriteQueue {
    private final List<Volume> localVolumes;
    private final BatchQueue<PendingBlob> batches;

    /** Halves when a node rejects a batch, because sending one again wastes more than waiting. */
    private double inFlightLimit = MAX_BATCHES_IN_FLIGHT;

    WriteQueue(List<Volume> localVolumes) {
      this.localVolumes = localVolumes;
      batches =
          new BatchQueue<>(
              context.loop(),
              queueKind,
              blob -> Math.max(minWeight, blob.data().readableBytes()),
              this::sendBatch);
    }

    private CompletableFuture<?> sendBatch(List<PendingBlob> blobs) {
      Batch batch = new Batch(this, blobs);
      batch.startAttempt();
      return batch.finished;
    }

    void adaptLimit(boolean wasRejected) {
      inFlightLimit =
          Math.clamp(
              wasRejected ? inFlightLimit / 2 : inFlightLimit + 1 / inFlightLimit,
              1,
              MAX_BATCHES_IN_FLIGHT);
      batches.setMaxFullBatchesInFlight((int) inFlightLimit);
    }
  }

  private final class Batch {
    private final WriteQueue queue;
    private final int[] leaderIds;
    private final List<ByteBuf> contents = new ArrayList<>();
    private final List<BlobWriteListener> listeners = new ArrayList<>();
    private final CompletableFuture<Empty> finished = new CompletableFuture<>();
    private final long startMillis;
    private int byteCount;
    private int attemptCount;

    Batch(WriteQueue queue, List<PendingBlob> blobs) {
      this.queue = queue;
      leaderIds = new int[blobs.size()];
      startMillis = blobs.getFirst().startMillis();
      for (PendingBlob blob : blobs) {
        leaderIds[contents.size()] = blob.leaderId();
        contents.add(blob.data());
        listeners.add(blob.listener());
        byteCount += blob.data().readableBytes();
      }
    }

    void startAttempt() {
      Target target = context.selector().selectTarget(queue.localVolumes);
      long timeoutMillis =
          target == null
                  || clusterWasUnreachable
                  || target.nodes().stream().anyMatch(context.health()::isSuspected)
              ? HedgePolicy.WRITE_TIMEOUT_MILLIS
              : SLOW_NODES_TIMEOUT_MILLIS;
      long remainingMillis =
          startMillis
              + timeoutMillis
              - HedgePolicy.MAX_RETRY_DELAY_MILLIS
              - context.getScheduler().getMillis();
      if (context.selector().isFull()) {
        failBatch(new StorageFullException("Every volume has a replica whose disk is full"));
      } else if (remainingMillis <= 0) {
        failBatch(
            new RpcException(
                RpcException.Code.UNAVAILABLE,
                "No volume stored two copies within timeoutMillis=" + timeoutMillis));
      } else if (target == null) {
        scheduleAttempt();
      } else {
        traceAttempt(target);
        WriteAttempt attempt =
            new WriteAttempt(
                context,
                target,
                takeBatchId(target.volume(), leaderIds[0]),
                contents,
                leaderIds,
                Math.min(remainingMillis, HedgePolicy.CALL_TIMEOUT_MILLIS));
        Futures.forwardOutcome(
            attempt.start(),
            stored -> {
              queue.adaptLimit(attempt.wasRejected());
              clusterWasUnreachable =
                  !stored
                      && (clusterWasUnreachable
                          || target.nodes().stream().allMatch(context.health()::isSuspected));
              if (stored) {
                completeBatch(target, attempt.getBlobs());
              } else {
                retryBatch();
              }
            },
            this::failBatch);
      }
    }

    private void traceAttempt(Target target) {
      for (BlobWriteListener listener : listeners) {
        RequestTrace trace = listener.getTrace();
        if (trace != null) {
          target.nodes().forEach(trace::recordNode);
          if (attemptCount > 0) {
            trace.recordRetry();
          }
        }
      }
    }

    private void retryBatch() {
      retryCounter.increment();
      scheduleAttempt();
    }

    private void scheduleAttempt() {
      context
          .getScheduler()
          .schedule(HedgePolicy.getRetryDelayMillis(attemptCount++), this::startAttempt);
    }

    private void completeBatch(Target target, List<BlobRef> blobs) {
      if (target.skippedNodeId() != 0) {
        twoCopyCounter.increment(blobs.size());
      }
      finishBatch();
      for (int slot = 0; slot < blobs.size(); slot++) {
        listeners.get(slot).onBlobWritten(blobs.get(slot));
      }
    }

    private void failBatch(RuntimeException failure) {
      finishBatch();

      listeners.forEach(listener -> listener.onBlobWriteFailed(failure));
    }

    private void finishBatch() {
      pendingBytes -= byteCount;
      finished.complete(Empty.INSTANCE);
    }
  }
}
