package dev.tessera.gateway.metadata.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.batch.BatchQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One batch loop's writes to one group. A batch is one {@link WriteRequest}, which is repeated
 * unchanged at this group, whoever leads it, until the group commits a result.
 */
final class GroupWriter {
  private static final BatchQueue.Kind KIND =
      new BatchQueue.Kind("writes", /* hasWrites= */ true, 256 << 10, 4);

  /** A write this close to its deadline fails alone, so that it cannot expire its whole batch. */
  private static final long MIN_REMAINING_MILLIS = 1_000;

  private final int groupId;
  private final GroupCalls calls;
  private final long clientId;
  private final BatchQueue<PendingWrite> queue;
  private final HedgePolicy policy;
  private long nextSequence;

  GroupWriter(int groupId, GroupCalls calls, long clientId) {
    this.groupId = groupId;
    this.calls = calls;
    this.clientId = clientId;
    this.policy = calls.createPolicy(HedgePolicy.WRITE_HEDGE_MILLIS);
    this.queue =
        new BatchQueue<>(
            calls.getLoop(), KIND, write -> write.mutation().estimateBytes(), this::sendBatch);
  }

  void addWrite(PendingWrite write) {
    queue.add(write);
  }

  private CompletableFuture<?> sendBatch(List<PendingWrite> batch) {
    long groupClockMillis = calls.getDirectory().getClocks().getGroupClock(groupId);
    long nowMillis = calls.getScheduler().getMillis();
    List<PendingWrite> writes = new ArrayList<>(batch.size());
    List<Mutation> mutations = new ArrayList<>(batch.size());
    List<WriteRequest.Origin> origins = new ArrayList<>(batch.size());
    long deadlineMillis = Long.MAX_VALUE;
    for (PendingWrite write : batch) {
      if (write.groupDeadlineMillis() - groupClockMillis < MIN_REMAINING_MILLIS
          || write.localDeadlineMillis() - nowMillis < MIN_REMAINING_MILLIS) {
        failWrite(write);
      } else {
        writes.add(write);
        mutations.add(write.mutation());
        origins.add(write.origin());
        deadlineMillis = Math.min(deadlineMillis, write.groupDeadlineMillis());
      }
    }
    if (writes.isEmpty()) {
      return completedFuture(Empty.INSTANCE);
    }
    CompletableFuture<Empty> finished = new CompletableFuture<>();
    sendRequest(
        new WriteRequest(
            groupId,
            new WriteRequest.Id(clientId, nextSequence++),
            deadlineMillis,
            mutations,
            origins),
        writes,
        calls.getScheduler().getNanos(),
        finished);
    return finished;
  }

  /** No copy of {@code request} was sent before {@code createdNanos}. */
  private void sendRequest(
      WriteRequest request,
      List<PendingWrite> writes,
      long createdNanos,
      CompletableFuture<Empty> finished) {
    long nowMillis = calls.getScheduler().getMillis();
    if (writes.stream().anyMatch(write -> nowMillis >= write.localDeadlineMillis())) {
      finished.complete(Empty.INSTANCE);
      writes.forEach(this::failWrite);
      return;
    }
    EpochRecord record = calls.getRecord(groupId);
    boolean deferrable = calls.getLoop().isDelaying();
    Futures.onComplete(
        policy.callAnyNode(
            calls.selectPaths(record.leader(), record.fenceSet()),
            node ->
                node.equals(record.leader())
                    ? calls.callInTerm(
                        groupId,
                        record,
                        node,
                        MetadataRpc.WRITE,
                        new MetadataRpc.WriteCall(request, deferrable))
                    : calls.callInTerm(groupId, record, node, MetadataRpc.RELAY_WRITE, request),
            () -> {}),
        result -> {
          finished.complete(Empty.INSTANCE);
          if (result instanceof WriteResult.Applied applied) {
            completeWrites(writes, applied, createdNanos);
          } else {
            writes.forEach(this::failWrite);
          }
        },
        _ -> {
          if (calls.getRecord(groupId).epoch() == record.epoch()) {
            calls.retryLater(groupId, () -> sendRequest(request, writes, createdNanos, finished));
          } else {
            sendRequest(request, writes, createdNanos, finished);
          }
        });
  }

  private void completeWrites(
      List<PendingWrite> writes, WriteResult.Applied result, long createdNanos) {
    calls
        .getDirectory()
        .getCommittedVersions()
        .observeWrite(groupId, result.version(), createdNanos);
    for (int index = 0; index < writes.size(); index++) {
      PendingWrite write = writes.get(index);
      MutationResult mutationResult = result.results().get(index);
      boolean isSuperseded = result.supersededIndexes().contains(index);
      calls
          .getLoop()
          .deliverResult(
              write.executor(),
              () -> write.listener().onResult(mutationResult, result.version(), isSuperseded));
    }
  }

  private void failWrite(PendingWrite write) {
    calls.getLoop().deliverResult(write.executor(), write.listener()::onTimeout);
  }
}
