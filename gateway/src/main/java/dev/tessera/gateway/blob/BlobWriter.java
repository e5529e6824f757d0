package dev.tessera.gateway.blob;

import dev.tessera.gateway.blob.VolumeSelector.Target;
import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.trace.RequestTrace;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.batch.BatchQueue;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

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
  private final BatchQueue<PendingBlob> queue;
  private long nextBatchId;
  private long pendingBytes;

  /**
   * Whether all nodes of a target were suspected since the last success. In a large cluster, the
   * failure detector may know nothing about the next target.
   */
  private boolean clusterWasUnreachable;

  /** Halves when a node rejects a batch, because sending one again wastes more than waiting. */
  private double inFlightLimit = MAX_BATCHES_IN_FLIGHT;

  private record PendingBlob(ByteBuf data, long startMillis, BlobWriteListener listener) {}

  BlobWriter(
      WriteContext context,
      String queueName,
      int maxBlobsPerBatch,
      RandomGenerator random,
      MeterRegistry metrics) {
    this.context = context;
    int minWeight = Math.ceilDiv(MAX_BATCH_BYTES, maxBlobsPerBatch);
    queue =
        new BatchQueue<>(
            context.loop(),
            new BatchQueue.Kind(
                queueName, /* hasWrites= */ true, MAX_BATCH_BYTES, MAX_BATCHES_IN_FLIGHT),
            blob -> Math.max(minWeight, blob.data().readableBytes()),
            this::sendBatch);
    // Writers count up from random points among 2^57, so their ranges practically never meet.
    nextBatchId = random.nextLong() >>> (BlobRef.SLOT_BITS + 1);
    retryCounter = metrics.counter("tessera.blob.write.retries");
    twoCopyCounter = metrics.counter("tessera.blob.two.copy.writes");
  }

  /** Reads {@code data} until {@code listener} is called, and does not release it. */
  void writeBlob(ByteBuf data, BlobWriteListener listener) {
    if (pendingBytes > MAX_PENDING_BYTES) {
      listener.onBlobWriteFailed(
          new RpcException(
              RpcException.Code.OVERLOADED, "Blob write queue has pendingBytes=" + pendingBytes));
      return;
    }
    pendingBytes += data.readableBytes();
    queue.add(new PendingBlob(data, context.getScheduler().getMillis(), listener));
  }

  private CompletableFuture<?> sendBatch(List<PendingBlob> blobs) {
    Batch batch = new Batch(blobs);
    batch.startAttempt();
    return batch.finished;
  }

  private final class Batch {
    private final List<ByteBuf> contents = new ArrayList<>();
    private final List<BlobWriteListener> listeners = new ArrayList<>();
    private final CompletableFuture<Empty> finished = new CompletableFuture<>();
    private final long startMillis;
    private int byteCount;
    private int attemptCount;

    Batch(List<PendingBlob> blobs) {
      startMillis = blobs.getFirst().startMillis();
      for (PendingBlob blob : blobs) {
        contents.add(blob.data());
        listeners.add(blob.listener());
        byteCount += blob.data().readableBytes();
      }
    }

    void startAttempt() {
      Target target = context.selector().selectTarget();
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
                nextBatchId++,
                contents,
                Math.min(remainingMillis, HedgePolicy.CALL_TIMEOUT_MILLIS));
        Futures.forwardOutcome(
            attempt.start(),
            stored -> {
              inFlightLimit =
                  Math.clamp(
                      attempt.wasRejected() ? inFlightLimit / 2 : inFlightLimit + 1 / inFlightLimit,
                      1,
                      MAX_BATCHES_IN_FLIGHT);
              queue.setMaxFullBatchesInFlight((int) inFlightLimit);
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
