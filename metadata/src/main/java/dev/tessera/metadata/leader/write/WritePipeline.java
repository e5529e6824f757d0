package dev.tessera.metadata.leader.write;

import dev.tessera.metadata.leader.fence.WriteFence;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.write.WriteQueue.PendingWrite;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.protocol.witness.WitnessRpc.AdvanceRequest;
import dev.tessera.rpc.Futures;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders the writes of one epoch. A batch gets the next version, advances the witness, and is
 * proposed only after the witness has acknowledged, so whatever commits is already witnessed. One
 * advance is in flight at a time, which rules out gaps. Any failure ends the epoch, because a
 * marker whose batch never commits would block its readers.
 *
 * <p>Writes collect until a batch is due. One that is not deferrable waits only while another batch
 * is in flight, so a lone write never waits.
 */
public final class WritePipeline {
  private static final int MAX_BATCHES_IN_FLIGHT = 2;

  /**
   * Full batches cannot grow, so more of them must cover the latency of the witness and of Raft.
   */
  private static final int MAX_FULL_BATCHES_IN_FLIGHT = 4;

  /** A batch of this many writes outweighs the CPU time of its entry (journal/group-commit.md). */
  private static final int DUE_MUTATION_COUNT = 64;

  /** This long after the start of a batch, the next is due whatever its size. */
  private static final long DUE_MILLIS = 8;

  /** Gateways with a long delay extend that time to two of their flushes, up to this limit. */
  private static final long MAX_DUE_MILLIS = 16;

  private static final long HEARTBEAT_PERIOD_MILLIS = 50;

  /** Receives the events of a pipeline. */
  public interface Listener {
    void onWitnessFailure(String reason);

    void onEpochExhausted(String reason);

    /**
     * Called when the proposal of {@code requests} has ended, in log order if it was applied.
     * {@code result} is null if it failed.
     */
    void onBatchFinished(List<WriteRequest> requests, @Nullable ApplyResult result);

    /** Called when the queue has got a batch back, possibly after the next epoch has opened. */
    void onBatchReturned();

    void onValidations(int count);

    /** Returns whether the next batch must wait. Each heartbeat asks again. */
    boolean isPausingWrites();
  }

  private final LeaderTerm term;
  private final EpochRecord record;
  private final WriteQueue queue;
  private final Listener listener;
  private final ConfirmationMonitor confirmations;

  private final WriteFence fence;
  private long lastVersion;
  private long lastAdvanceMillis;
  private long lastBatchMillis;
  private int batchesInFlight;
  private boolean isStartScheduled;
  private boolean isTimerScheduled;
  private boolean advancing;
  private boolean stopped;

  public WritePipeline(
      LeaderTerm term, EpochRecord record, WriteQueue queue, WriteFence fence, Listener listener) {
    this.term = term;
    this.record = record;
    this.queue = queue;
    this.listener = listener;
    this.confirmations = new ConfirmationMonitor(term, record);

    this.lastVersion = Versions.getOpenVersion(record.epoch());
    this.fence = fence;
    this.lastBatchMillis = term.getMillis() - MAX_DUE_MILLIS;
    this.lastAdvanceMillis = term.getMillis() - HEARTBEAT_PERIOD_MILLIS;
  }

  public void start() {
    requestBatch();
    sendHeartbeats();
  }

  public void stop() {
    stopped = true;
  }

  /** Starts a batch if one is due, after the writes that the scheduler has already received. */
  public void requestBatch() {
    if (!isStartScheduled && canStartBatch()) {
      isStartScheduled = true;
      term.getNode().scheduler().execute(this::startBatch);
    } else if (!isTimerScheduled && !queue.isEmpty() && queue.isDeferrable() && !isBatchDue()) {
      isTimerScheduled = true;
      term.schedule(
          lastBatchMillis + getDueMillis() - term.getMillis(),
          () -> {
            isTimerScheduled = false;
            requestBatch();
          });
    }
  }

  private boolean canStartBatch() {
    return !stopped
        && !advancing
        && batchesInFlight < getBatchLimit()
        && !queue.isEmpty()
        && !listener.isPausingWrites();
  }

  private int getBatchLimit() {
    if (queue.hasFullBatch()) {
      return MAX_FULL_BATCHES_IN_FLIGHT;
    }
    if (isBatchDue()) {
      return MAX_BATCHES_IN_FLIGHT;
    }
    return queue.isDeferrable() ? 0 : 1;
  }

  private boolean isBatchDue() {
    return queue.getMutationCount() >= DUE_MUTATION_COUNT
        || term.getMillis() - lastBatchMillis >= getDueMillis();
  }

  private long getDueMillis() {
    long delayNanos = term.getNode().scheduler().getClientDelayNanos();
    return Math.clamp(2 * delayNanos / 1_000_000, DUE_MILLIS, MAX_DUE_MILLIS);
  }

  private void startBatch() {
    isStartScheduled = false;
    if (!canStartBatch()) {
      return;
    }
    if (Versions.isLastOfEpoch(lastVersion)) {
      listener.onEpochExhausted("no sequence number is left");
      return;
    }
    List<PendingWrite> writes = queue.takeBatch();
    List<WriteRequest> requests = writes.stream().map(PendingWrite::request).toList();
    int[] hashes = BatchHashes.computeHashes(requests);
    long version = lastVersion + 1;
    long nowNanos = term.getNode().scheduler().getNanos();
    WriteFence.Decisions decisions = fence.decideBatch(requests, version, nowNanos);
    boolean isFinalized =
        term.getNode().clusterMap().get().allowsWireVersion(WriteRequest.Arrival.WIRE_VERSION);
    lastBatchMillis = term.getMillis();
    batchesInFlight++;
    advanceWitness(
        version,
        hashes,
        () ->
            proposeBatch(
                new GroupCommand.Batch(
                    version,
                    term.readGroupClock(),
                    hashes,
                    requests,
                    term.getLog().isDiskFull(),
                    decisions.staleIndexes(),
                    term.getWallClock().getMinMillis(),
                    term.getNode().readLimits().batchBytes(),
                    /* ordersTimes= */ true,
                    /* deletesWhenFull= */ true,
                    isFinalized ? nowNanos : 0,
                    decisions.overtakenIndexes(),
                    decisions.overwrittenIndexes(),
                    /* keepsNullIndex= */ isFinalized),
                writes),
        () -> returnBatch(writes));
  }

  /** The next epoch takes {@code writes}, which saves their gateways a round trip. */
  private void returnBatch(List<PendingWrite> writes) {
    if (term.isActive()) {
      queue.returnBatch(writes);
      listener.onBatchReturned();
    } else {
      WriteQueue.failWrites(writes, "epoch=" + record.epoch() + " ended before the proposal");
    }
  }

  private void sendHeartbeats() {
    if (stopped) {
      return;
    }
    if (!advancing && term.getMillis() - lastAdvanceMillis >= HEARTBEAT_PERIOD_MILLIS / 2) {
      advanceWitness(lastVersion, new int[0], () -> {}, () -> {});
    }
    term.schedule(HEARTBEAT_PERIOD_MILLIS, this::sendHeartbeats);
  }

  private void advanceWitness(
      long version, int[] hashes, Runnable onWitnessed, Runnable onAbandoned) {
    AdvanceRequest request =
        new AdvanceRequest(
            term.getGroupId(), lastVersion, version, hashes, term.getState().version());
    lastVersion = version;
    lastAdvanceMillis = term.getMillis();
    advancing = true;
    Consumer<String> abandon =
        reason -> {
          onAbandoned.run();
          if (!stopped) {
            listener.onWitnessFailure(reason);
          }
        };
    Futures.onComplete(
        term.call(record.witness().node().address(), WitnessRpc.ADVANCE, request),
        response -> {
          if (stopped || (!response.confirming() && confirmations.recordReport())) {
            abandon.accept("the witness gets no confirmations");
            return;
          }
          advancing = false;
          listener.onValidations(response.validationCount());
          onWitnessed.run();
          requestBatch();
        },
        failure -> abandon.accept("advance failed: " + failure.getMessage()));
  }

  private void proposeBatch(GroupCommand.Batch batch, List<PendingWrite> writes) {
    Futures.onComplete(
        term.propose(batch),
        result -> finishBatch(batch, writes, result),
        failure -> {
          listener.onBatchFinished(batch.requests(), null);
          WriteQueue.failWrites(writes, "The proposal failed: " + failure.getMessage());
          if (!stopped) {
            listener.onEpochExhausted("a proposal failed: " + failure.getMessage());
          }
        });
  }

  private void finishBatch(
      GroupCommand.Batch batch, List<PendingWrite> writes, ApplyResult result) {
    batchesInFlight--;
    fence.finishBatch(batch.version(), result.writeResults());
    listener.onBatchFinished(batch.requests(), result);
    requestBatch();
    for (int index = 0; index < writes.size(); index++) {
      writes.get(index).result().complete(result.writeResults().get(index));
    }
  }
}
