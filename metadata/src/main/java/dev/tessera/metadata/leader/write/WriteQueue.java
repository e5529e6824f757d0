package dev.tessera.metadata.leader.write;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.rpc.RpcException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The write requests that wait for a batch. They stay queued during an epoch change. */
public final class WriteQueue {
  private static final int MAX_QUEUED_BYTES = 32 << 20;

  /** About 900 small objects. A read of a key with a pending write waits for its whole batch. */
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** A log entry has at most 8 MiB: less than a full batch, and then one request. */
  private static final int MAX_REQUEST_BYTES = (8 << 20) - 2 * MAX_BATCH_BYTES;

  record PendingWrite(WriteRequest request, int byteCount, CompletableFuture<WriteResult> result) {}

  private final Deque<PendingWrite> writes = new ArrayDeque<>();
  private final Map<WriteRequest.Id, CompletableFuture<WriteResult>> pendingResults =
      new HashMap<>();
  private int queuedBytes;
  private int mutationCount;
  private boolean allDeferrable;

  /**
   * A repetition of a request that has no result yet shares that result. Gateways hedge slow
   * requests, which would otherwise double the work of a leader that is already behind.
   */
  public CompletableFuture<WriteResult> addRequest(WriteRequest request, boolean deferrable) {
    CompletableFuture<WriteResult> pendingResult = pendingResults.get(request.id());
    if (pendingResult != null) {
      return pendingResult;
    }
    int requestBytes = estimateBytes(request);
    if (requestBytes > MAX_REQUEST_BYTES) {
      return failedFuture(
          new RpcException(
              RpcException.Code.INVALID,
              "requestBytes=" + requestBytes + " exceeds the limit of " + MAX_REQUEST_BYTES));
    }
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      return failedFuture(
          new RpcException(
              RpcException.Code.OVERLOADED,
              "groupId=" + request.groupId() + " has queuedBytes=" + queuedBytes));
    }
    PendingWrite write = new PendingWrite(request, requestBytes, new CompletableFuture<>());
    allDeferrable = deferrable && (allDeferrable || writes.isEmpty());
    mutationCount += request.mutations().size();
    writes.add(write);
    pendingResults.put(request.id(), write.result());
    write.result().whenComplete((_, _) -> pendingResults.remove(request.id()));
    queuedBytes += requestBytes;
    return write.result();
  }

  public boolean isEmpty() {
    return writes.isEmpty();
  }

  boolean isDeferrable() {
    return allDeferrable;
  }

  int getMutationCount() {
    return mutationCount;
  }

  boolean hasFullBatch() {
    return queuedBytes >= MAX_BATCH_BYTES;
  }

  public List<PendingWrite> takeBatch() {
    List<PendingWrite> batch = new ArrayList<>();
    int initialBytes = queuedBytes;
    while (!writes.isEmpty() && initialBytes - queuedBytes < MAX_BATCH_BYTES) {
      batch.add(writes.remove());
      queuedBytes -= batch.getLast().byteCount();
      mutationCount -= batch.getLast().request().mutations().size();
    }
    return batch;
  }

  /** Puts a {@code batch} that was never proposed before all other requests. */
  void returnBatch(List<PendingWrite> batch) {
    allDeferrable = false;
    for (PendingWrite write : batch.reversed()) {
      writes.addFirst(write);
      queuedBytes += write.byteCount();
      mutationCount += write.request().mutations().size();
    }
  }

  private static int estimateBytes(WriteRequest request) {
    return request.mutations().stream().mapToInt(Mutation::estimateBytes).sum();
  }

  public static void failWrites(List<PendingWrite> batch, String reason) {
    RpcException failure = new RpcException(RpcException.Code.UNAVAILABLE, reason);
    batch.forEach(write -> write.result().completeExceptionally(failure));
  }
}
