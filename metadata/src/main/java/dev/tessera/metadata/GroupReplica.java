package dev.tessera.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.leader.GroupLeader;
import dev.tessera.metadata.leader.epoch.HandoverBackoff;
import dev.tessera.metadata.leader.fence.RecentWrites;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.GroupStateMachine;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.RangeExporter;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc.EpochStatus;
import dev.tessera.protocol.metadata.RangeMove;
import dev.tessera.raft.ReplicatedLog;
import dev.tessera.raft.StateMachine;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a group: it serves reads, confirms epochs to the witness, and runs a {@link
 * GroupLeader} while Raft makes it the leader. Its methods are callable from any thread.
 */
public final class GroupReplica {

  private static final long CATCH_UP_RETRY_MILLIS = 50;
  private static final long ADOPTION_WAIT_MILLIS = 200;

  private final int groupId;
  private final NodeContext node;
  private final int clockId;
  private final GroupStateMachine stateMachine;
  private final RecentWrites recentWrites;
  private final VersionWaiters versionWaiters = new VersionWaiters();
  private final AtomicInteger fencedEpoch = new AtomicInteger();
  private volatile @Nullable ReplicatedLog<ApplyResult> log;
  private volatile @Nullable GroupLeader leader;
  private volatile boolean caughtUp;
  private volatile long sizeBytes;
  private volatile @Nullable RangeMove lastMove;

  // Confined to the scheduler. Raft may elect this replica before the log is attached.
  private final HandoverBackoff handovers = new HandoverBackoff();
  private long leaderTerm;
  private boolean stopped;

  GroupReplica(int groupId, NodeContext node, int clockId) {
    this.clockId = clockId;
    this.groupId = groupId;
    this.node = node;
    recentWrites = new RecentWrites(node.scheduler()::getNanos);
    stateMachine =
        new GroupStateMachine(
            new Events(), node.rowCache(), node.readExecutor(), node.scanExecutor());
  }

  public StateMachine<ApplyResult> getStateMachine() {
    return stateMachine;
  }

  /** Attaches the log that drives {@link #getStateMachine}. */
  public void start(ReplicatedLog<ApplyResult> replicatedLog) {
    node.scheduler()
        .execute(() -> {
          log = replicatedLog;
          awaitCatchUp(replicatedLog);
          updateLeader(leaderTerm);
        });
  }

  void stop() {
    node.scheduler()
        .execute(() -> {
          stopped = true;
          updateLeader(0);
          versionWaiters.expireWaiters(Long.MAX_VALUE);
        });
  }

  GroupState getState() {
    return stateMachine.getState();
  }

  EpochRecord getRecord() {
    return stateMachine.getState().record();
  }

  /**
   * Returns the leader, whose methods need the scheduler, or throws if this replica does not lead.
   */
  GroupLeader getLeader() {
    GroupLeader current = leader;
    if (current == null) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE, "This node does not lead groupId=" + groupId);
    }
    return current;
  }

  /**
   * Returns Raft's leader, which queues writes even before its epoch opens, or else the epoch's.
   */
  NodeRef findLeaderNode() {
    ReplicatedLog<ApplyResult> currentLog = log;
    NodeRef raftLeader = currentLog == null ? null : currentLog.getLeader();
    return raftLeader == null ? getRecord().leader() : raftLeader;
  }

  boolean isLeading() {
    return leader != null;
  }

  /** A restart ends the term, so this replica then has every version that it has ever applied. */
  boolean leadsEpoch(int epoch) {
    EpochRecord record = getRecord();
    return record.epoch() == epoch && leadsTermOf(record);
  }

  boolean leadsTermOf(EpochRecord record) {
    GroupLeader current = leader;
    return current != null && record.term() == current.getTerm();
  }

  /** See {@link ReplicatedLog#awaitReadIndex}. */
  CompletableFuture<?> awaitReadIndex() {
    ReplicatedLog<ApplyResult> currentLog = log;
    if (currentLog == null) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE, "The replica of groupId=" + groupId + " is starting");
    }
    return currentLog.awaitReadIndex();
  }

  /** The end of the segment has committed, which a ReadIndex tells a follower at once. */
  CompletableFuture<ReplicaRpc.SegmentDigest> readSegmentDigest(
      MoveState.MoveId id, int segmentIndex) {
    RangeExporter exporter = stateMachine.getExporter();
    return (exporter.hasSegment(id, segmentIndex)
            ? completedFuture(Empty.INSTANCE)
            : awaitReadIndex())
        .thenCompose(_ -> exporter.getExport(id).awaitSegment(segmentIndex))
        .thenApply(result -> {
          ReplicatedLog<ApplyResult> currentLog = log;
          return new ReplicaRpc.SegmentDigest(
              result.digest(), currentLog == null || currentLog.isUnverifiedCopy());
        });
  }

  @Nullable RangeMove getLastMove() {
    return lastMove;
  }

  /** Waits for the next epoch if {@code key} is in the range that this group is importing. */
  CompletableFuture<Empty> awaitAdoption(ObjectKey key) {
    GroupState state = getState();
    MoveState.Incoming incoming = state.moves().incoming();
    return versionWaiters.awaitVersion(
        incoming != null && incoming.range().contains(key)
            ? Versions.getOpenVersion(state.record().epoch() + 1)
            : 0,
        node.scheduler().getMillis() + ADOPTION_WAIT_MILLIS);
  }

  void recordReads(List<ObjectKey> keys, int unvalidatedCount) {
    GroupLeader current = leader;
    if (current != null && !keys.isEmpty()) {
      current.recordReads(keys, unvalidatedCount);
    }
  }

  void fenceEpoch(int epoch) {
    fencedEpoch.accumulateAndGet(epoch, Math::max);
  }

  EpochStatus confirmEpoch(int epoch) {
    // A fence is kept in memory only. After a restart, the log must first bring back its seal.
    if (!caughtUp) {
      return EpochStatus.UNKNOWN;
    }
    GroupState state = getState();
    // A move's seal stops only the writes. Its reads end with the fence, which precedes the Open.
    int endedEpoch =
        state.moves().isMoving() ? state.record().epoch() - 1 : getLastSealedEpoch(state.record());
    return epoch > Math.max(fencedEpoch.get(), endedEpoch) ? EpochStatus.OPEN : EpochStatus.SEALED;
  }

  private static int getLastSealedEpoch(EpochRecord record) {
    return record.sealed() ? record.epoch() : record.epoch() - 1;
  }

  /** Runs {@code reader} on the read executor, with a snapshot at {@code minVersion} or later. */
  <T> CompletableFuture<T> readSnapshot(
      long minVersion, long maxWaitMillis, BiFunction<KeyValueView, GroupState, T> reader) {
    return versionWaiters
        .awaitVersion(minVersion, node.scheduler().getMillis() + maxWaitMillis)
        .thenApplyAsync(_ -> stateMachine.readSnapshot(reader), node.readExecutor());
  }

  /** Runs {@code reader} on the scan executor, with a snapshot of everything applied so far. */
  <T> CompletableFuture<T> scanSnapshot(BiFunction<KeyValueView, GroupState, T> reader) {
    return completedFuture(reader).thenApplyAsync(stateMachine::readSnapshot, node.scanExecutor());
  }

  /**
   * Runs {@code reader} on the calling thread if the cache has all that it reads, and otherwise on
   * {@code executor}, with a snapshot. So {@code reader} may be aborted once, at a read.
   */
  <T> CompletableFuture<T> readCacheOrSnapshot(
      Executor executor, BiFunction<KeyValueView, GroupState, T> reader) {
    T result = stateMachine.readCache(reader);
    return result == null
        ? completedFuture(reader).thenApplyAsync(stateMachine::readSnapshot, executor)
        : completedFuture(result);
  }

  CompletableFuture<?> awaitApplied(long version) {
    return versionWaiters.awaitVersion(version, Long.MAX_VALUE - 1);
  }

  void expireReads() {
    versionWaiters.expireWaiters(node.scheduler().getMillis());
  }

  /**
   * Stops a leader that has stepped down while its state machine is too slow to report that, and
   * starts it again if Raft resumes the term. Needs the scheduler.
   */
  void reconcileLeader() {
    ReplicatedLog<ApplyResult> currentLog = log;
    if (currentLog == null || !node.self().equals(currentLog.getLeader())) {
      stopLeader();
    } else if (leader == null) {
      updateLeader(leaderTerm);
    }
  }

  void measureSize() {
    completedFuture(getRecord())
        .thenAcceptAsync(
            record -> sizeBytes = RangeRows.estimateSize(stateMachine.getStore(), record),
            node.readExecutor());
  }

  KeyValueStore getStore() {
    return stateMachine.getStore();
  }

  GroupStatus getStatus() {
    GroupState state = stateMachine.getState();
    GroupLeader currentLeader = leader;
    ReplicatedLog<ApplyResult> currentLog = log;
    return new GroupStatus(
        groupId,
        state.record(),
        state.version(),
        // Gateways keep the highest clock, and this one may be of an abandoned history.
        caughtUp ? state.clockMillis() : 0,
        currentLeader != null,
        caughtUp,
        currentLog == null ? List.of() : currentLog.getVoters(),
        state.moves().isMoving(),
        sizeBytes,
        currentLeader == null ? 0 : currentLeader.getWritesPerSecond(),
        currentLeader == null ? 0 : currentLeader.getReadsPerSecond(),
        // Any other replica may have applied a write that reads do not return yet.
        leadsTermOf(state.record()) ? state.dateLimitMillis() : 0,
        state.getDates().lostDates());
  }

  private void awaitCatchUp(ReplicatedLog<ApplyResult> replicatedLog) {
    if (!stopped) {
      Futures.onComplete(
          replicatedLog.awaitReadIndex(),
          _ -> {
            // An earlier process may have acknowledged the fence of this seal.
            fenceEpoch(getLastSealedEpoch(getRecord()));
            caughtUp = true;
          },
          _ -> node.scheduler().schedule(CATCH_UP_RETRY_MILLIS, () -> awaitCatchUp(replicatedLog)));
    }
  }

  /** Stops the current leader, and starts one for {@code term} unless that is 0. */
  private void updateLeader(long term) {
    leaderTerm = term;
    stopLeader();
    ReplicatedLog<ApplyResult> currentLog = log;
    if (term != 0 && currentLog != null && !stopped) {
      GroupLeader started =
          new GroupLeader(
              new LeaderTerm(groupId, term, node, currentLog, stateMachine),
              handovers,
              recentWrites,
              clockId);
      leader = started;
      started.start();
    }
  }

  private void stopLeader() {
    GroupLeader previous = leader;
    leader = null;
    if (previous != null) {
      previous.stop();
    }
  }

  private final class Events implements GroupStateMachine.Listener {
    @Override
    public void onApplied(GroupState state) {
      MoveState.Outgoing outgoing = state.moves().outgoing();
      if (outgoing != null) {
        lastMove = new RangeMove(outgoing.range(), outgoing.destinationGroupId());
      }
      versionWaiters.advanceTo(state.version());
    }

    @Override
    public void onCommandApplied(long index, long term, GroupCommand command, ApplyResult result) {
      ReplicatedLog<ApplyResult> currentLog = log;
      recentWrites.recordCommand(
          command, result, currentLog == null ? 0 : currentLog.getEntryAgeNanos(index, term));
    }

    @Override
    public void onRestored(GroupState state) {
      recentWrites.recordRestore(state.version());
    }

    @Override
    public void onLeaderStart(long term) {
      node.scheduler().execute(() -> updateLeader(term));
    }

    @Override
    public void onLeaderStop() {
      node.scheduler().execute(() -> updateLeader(0));
    }
  }
}
