package dev.tessera.gateway.metadata.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.gateway.metadata.directory.WriteDeadline;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.rpc.BatchPacer;
import dev.tessera.rpc.BatchQueue;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One event loop's writes to one group. A batch is one {@link WriteRequest}, which is repeated
 * unchanged at this group, whoever leads it, until the group commits a result.
 *
 * <p>A mutation is stamped with a version that had committed before its client's last proof, so it
 * cannot undo a write that began after that client gave up. If its stamp is stale or its batch was
 * full, it joins a later batch.
 */
final class GroupWriter {
  private static final BatchQueue.Policy REQUEST_POLICY =
      new BatchQueue.Policy(
          4, 4, 256 << 10, new BatchPacer.Pacing(3, 3, BatchPacer.Pacing.WRITE_TICK_MILLIS));

  /** A tick that has collected no more than this leaves the batching to the leader. */
  private static final int MAX_DEFERRABLE_WRITE_COUNT = 3;

  /** A write this close to its deadline fails alone, so that it cannot expire its whole batch. */
  private static final long MIN_REMAINING_MILLIS = 1_000;

  /**
   * The least time from a write's previous probe to its second, third and further ones. Until then
   * it is sent with its old stamp, because the leader may only be holding it back for older writes.
   * A request's five probes therefore last until its deadline.
   */
  private static final List<Long> PROBE_INTERVALS_MILLIS = List.of(0L, 100L, 400L, 1_200L, 4_000L);

  /**
   * After this many probes, the first one in each epoch follows a reservation of the key, which
   * keeps its stamp from becoming stale.
   */
  private static final int MAX_UNRESERVED_PROBE_COUNT = 2;

  private static final long NO_STAMP = -1;

  /** Receives the committed writes whose object no later mutation of the batch has replaced. */
  public interface CommitListener {
    void onCommitted(int groupId, long version, Mutation mutation, MutationResult result);
  }

  /**
   * A mutation that waits for its result.
   *
   * @param groupDeadlineMillis on the group's clock; after it the write cannot commit
   * @param localDeadlineMillis on the scheduler's clock; after it the write is not sent
   */
  private record PendingWrite(
      Mutation mutation,
      long groupDeadlineMillis,
      long localDeadlineMillis,
      WriteSource source,
      StampState stamps,
      ProbeState probes,
      CompletableFuture<MutationResult> result) {}

  /** The probes that a write has requested, in all groups that have owned its key. */
  static final class ProbeState {
    private int probeCount;
    private long nextProbeMillis = Long.MIN_VALUE;
  }

  /** The stamps that a write has tried in this group. */
  private static final class StampState {
    /** The first batch that rejected the write, or 0. */
    long firstVersion;

    long lastSentStamp = NO_STAMP;

    /** The last epoch whose leader has reserved the key, by rejecting a first version. */
    int reservedEpoch;

    /** The value of {@code reservedEpoch} at the last probe. */
    int probedEpoch;
  }

  private final int groupId;
  private final GroupCalls calls;
  private final CommitListener listener;
  private final long clientId;
  private final BatchQueue<PendingWrite> queue;
  private final HedgePolicy policy;
  private final Counter probedWrites;
  private long nextSequence;

  GroupWriter(
      int groupId, GroupCalls calls, long clientId, CommitListener listener, Counter probedWrites) {
    this.probedWrites = probedWrites;
    this.groupId = groupId;
    this.calls = calls;
    this.clientId = clientId;
    this.listener = listener;
    this.policy = calls.createPolicy(HedgePolicy.WRITE_HEDGE_MILLIS);
    this.queue =
        new BatchQueue<>(
            calls.getScheduler(),
            REQUEST_POLICY,
            write -> write.mutation().estimateBytes(),
            this::sendBatch);
  }

  CompletableFuture<MutationResult> writeMutation(
      Mutation mutation, WriteSource source, ProbeState probes) {
    WriteDeadline deadline = source.deadline();
    PendingWrite write =
        new PendingWrite(
            mutation,
            deadline.getGroupClock(groupId) + WriteRequest.LIFETIME_MILLIS,
            deadline.getLocalDeadlineMillis(),
            source,
            new StampState(),
            probes,
            new CompletableFuture<>());
    queue.add(write);
    return write.result();
  }

  private CompletableFuture<?> sendBatch(List<PendingWrite> batch) {

    long groupClockMillis = calls.getDirectory().getClocks().getGroupClock(groupId);
    long nowMillis = calls.getScheduler().getMillis();
    List<PendingWrite> writes = new ArrayList<>(batch.size());
    List<Mutation> mutations = new ArrayList<>(batch.size());
    List<WriteRequest.Origin> origins = new ArrayList<>(batch.size());
    long deadlineMillis = Long.MAX_VALUE;
    for (PendingWrite write : batch) {
      ClientConnection connection = write.source().connection();
      long proofNanos = connection == null ? Long.MAX_VALUE : connection.pollProofNanos();
      if (write.groupDeadlineMillis() - groupClockMillis < MIN_REMAINING_MILLIS
          || write.localDeadlineMillis() - nowMillis < MIN_REMAINING_MILLIS
          || proofNanos == ClientConnection.DISCONNECTED) {
        failWrites(List.of(write));
        continue;
      }
      long stamp =
          connection == null
              ? WriteRequest.Origin.UNORDERED_STAMP
              : calls.getDirectory().getCommittedVersionBefore(groupId, proofNanos);
      boolean needsProof = proofNanos != Long.MAX_VALUE;
      if (needsProof && hasMovedAway(write.mutation(), stamp)) {
        write.result().complete(MutationResult.of(MutationStatus.WRONG_RANGE));
      } else if (connection != null && needsProof && needsProbe(write, stamp, nowMillis)) {
        probeAndRequeue(write, connection, nowMillis);
      } else {
        write.stamps().lastSentStamp = stamp;
        writes.add(write);
        mutations.add(write.mutation());
        origins.add(
            new WriteRequest.Origin(
                write.stamps().firstVersion, write.source().invocation(), stamp));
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
        finished);
    return finished;
  }

  /**
   * The leader would report the stale stamp instead of the move, which would cost a probe. A queued
   * write has no request without a committed result, so it cannot apply in this group any more.
   */
  private boolean hasMovedAway(Mutation mutation, long stamp) {
    EpochRecord record = calls.getRecord(groupId);
    return stamp < Versions.getOpenVersion(record.epoch())
        && !record.ownsRange(KeyRange.ofKey(mutation.key()));
  }

  private boolean needsProbe(PendingWrite write, long stamp, long nowMillis) {
    StampState stamps = write.stamps();
    int epoch = calls.getRecord(groupId).epoch();
    long openVersion = Versions.getOpenVersion(epoch);
    if (stamp >= openVersion && stamp > stamps.lastSentStamp) {
      return false;
    }
    if (write.probes().probeCount >= MAX_UNRESERVED_PROBE_COUNT) {
      if (stamps.reservedEpoch < epoch) {
        return false; // The rejection of the old stamp reserves the key.
      } else if (stamps.reservedEpoch > epoch) {
        calls.getDirectory().requestRefresh(groupId);
        return false; // The group may not own the key in that epoch.
      } else if (stamps.probedEpoch < stamps.reservedEpoch) {
        return true;
      }
    }
    if (stamp < openVersion) {
      // The leader would reject it. That also tells a gateway which has seen none of its versions.
      return calls.getDirectory().getCommittedVersion(groupId) >= openVersion;
    }
    return nowMillis >= write.probes().nextProbeMillis;
  }

  private void probeAndRequeue(PendingWrite write, ClientConnection connection, long nowMillis) {
    int intervalIndex = Math.min(write.probes().probeCount++, PROBE_INTERVALS_MILLIS.size() - 1);
    write.probes().nextProbeMillis = nowMillis + PROBE_INTERVALS_MILLIS.get(intervalIndex);
    write.stamps().probedEpoch = write.stamps().reservedEpoch;
    probedWrites.increment();
    Futures.onCompleteAsync(
        connection.probeClient(),
        calls.getScheduler(),
        acknowledged -> {
          if (acknowledged) {
            queue.add(write);
          } else {
            failWrites(List.of(write));
          }
        },
        write.result()::completeExceptionally);
  }

  private void sendRequest(
      WriteRequest request, List<PendingWrite> writes, CompletableFuture<Empty> finished) {
    long nowMillis = calls.getScheduler().getMillis();
    if (writes.stream().anyMatch(write -> nowMillis >= write.localDeadlineMillis())) {
      finished.complete(Empty.INSTANCE);
      failWrites(writes);
      return;
    }
    EpochRecord record = calls.getRecord(groupId);
    boolean deferrable =
        calls.getScheduler().getPacingLevel() > 0 && writes.size() <= MAX_DEFERRABLE_WRITE_COUNT;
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
            completeWrites(writes, applied);
          } else {
            failWrites(writes);
          }
        },
        _ -> {
          if (calls.getRecord(groupId).epoch() == record.epoch()) {
            calls.retryLater(groupId, () -> sendRequest(request, writes, finished));
          } else {
            sendRequest(request, writes, finished);
          }
        });
  }

  private void completeWrites(List<PendingWrite> writes, WriteResult.Applied result) {
    calls.getDirectory().observeCommit(groupId, result.version());
    for (int index = 0; index < writes.size(); index++) {
      PendingWrite write = writes.get(index);
      MutationResult mutationResult = result.results().get(index);
      MutationStatus status = mutationResult.status();
      if (status == MutationStatus.STALE_STAMP || status == MutationStatus.BATCH_FULL) {
        if (status != MutationStatus.STALE_STAMP) {
          write.stamps().lastSentStamp = NO_STAMP; // It has passed the fence, so needs no probe.
        } else if (write.stamps().firstVersion != 0 && result.version() != 0) {
          write.stamps().reservedEpoch = Versions.getEpoch(result.version());
        }
        if (write.stamps().firstVersion == 0) {
          write.stamps().firstVersion = result.version();
        }
        queue.add(write);
        continue;
      }
      if (status == MutationStatus.OK
          && result.version() != 0
          && !result.supersededIndexes().contains(index)) {
        listener.onCommitted(groupId, result.version(), write.mutation(), mutationResult);
      }
      write.result().complete(mutationResult);
    }
  }

  private static void failWrites(List<PendingWrite> writes) {
    writes.forEach(write ->
        write
            .result()
            .completeExceptionally(GroupCalls.createTimeoutException(write.mutation().key())));
  }
}
