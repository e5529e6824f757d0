package dev.tessera.metadata.leader;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.rpc.RpcException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The write requests that wait for a batch. They stay queued during an epoch change. */
final class WriteQueue {
  private static final int MAX_QUEUED_MUTATION_COUNT = 32_768;
  private static final int MAX_BATCH_MUTATION_COUNT = 2_048;

  record PendingWrite(WriteRequest request, CompletableFuture<WriteResult> result) {}

  private final Queue<PendingWrite> writes = new ArrayDeque<>();
  private int mutationCount;

  CompletableFuture<WriteResult> addRequest(WriteRequest request) {
    if (mutationCount >= MAX_QUEUED_MUTATION_COUNT) {
      return failedFuture(
          new RpcException(
              RpcException.Code.OVERLOADED,
              "groupId=" + request.groupId() + " has mutationCount=" + mutationCount + " queued"));
    }
    PendingWrite write = new PendingWrite(request, new CompletableFuture<>());
    writes.add(write);
    mutationCount += request.mutations().size();
    return write.result();
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  List<PendingWrite> takeBatch() {
    List<PendingWrite> batch = new ArrayList<>();
    int initialCount = mutationCount;
    while (!writes.isEmpty() && initialCount - mutationCount < MAX_BATCH_MUTATION_COUNT) {
      batch.add(writes.remove());
      mutationCount -= batch.getLast().request().mutations().size();
    }
    return batch;
  }

  static void failWrites(List<PendingWrite> batch, String reason) {
    RpcException failure = new RpcException(RpcException.Code.UNAVAILABLE, reason);
    batch.forEach(write -> write.result().completeExceptionally(failure));
  }
}
