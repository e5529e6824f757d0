package dev.tessera.raft.jraft;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.EnumOutter;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import dev.tessera.disk.log.SegmentLog;
import dev.tessera.disk.store.RocksDbStore;
import dev.tessera.raft.LeaderMonitor;
import dev.tessera.raft.RaftReplica;
import dev.tessera.raft.StateMachine;
import dev.tessera.raft.jraft.storage.ReplicaDisk;
import dev.tessera.raft.jraft.storage.ReplicaFailure;
import dev.tessera.raft.jraft.storage.Scrubber;
import dev.tessera.raft.jraft.storage.SegmentLogStorage;
import dev.tessera.raft.jraft.storage.SnapshotVerifier;
import dev.tessera.raft.jraft.support.ExecutorScheduler;
import dev.tessera.raft.jraft.support.PeerIds;
import dev.tessera.raft.jraft.support.Statuses;
import dev.tessera.raft.jraft.support.Threads;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running JRaft node with its storage, transport and background tasks. */
final class JraftReplica<R> implements RaftReplica<R> {
  private static final Logger LOG = LoggerFactory.getLogger(JraftReplica.class);
  private static final long CONTROL_PERIOD_MILLIS = 150;

  /** Bounds the log that a restart applies, and so the outage after a power loss. */
  private static final long FLUSH_PERIOD_SECONDS = 5;

  private static final long MIN_FLUSH_ROW_COUNT = 10_000;

  private final HostResources host;
  private final NodeRef self;
  private final ReplicaDisk disk;
  private final ReplicaFailure failure;
  private final SegmentLogStorage logStorage;
  private final SegmentLog log;
  private final RocksDbStore store;
  private final ReplicaNode node;
  private final StateMachineDriver<R> driver;
  private final Followers followers = new Followers();
  private final SlowDiskDetector slowDiskDetector = new SlowDiskDetector(followers);
  private final SlowApplyDetector slowApplyDetector = new SlowApplyDetector(followers);
  private final RollbackGuard guard;
  private final LeaderMonitor leaderMonitor;
  private final ReplicaOptions options;
  private final InboundTransport inbound;
  private final Membership membership;
  private final VoterReset voterReset;
  private final ProposalGate proposals;
  private final LeadershipTransfer transfer;
  private final SnapshotTrigger snapshotTrigger;
  private final Scrubber scrubber;
  private final ReplicaEraser eraser;
  private final ComparisonReplica comparison;
  private final ComparisonLeader comparisonLeader;
  private final ScheduledExecutorService control;
  private final ScheduledExecutorService diskExecutor;

  private final PendingResults pendingResults;

  private volatile boolean closed;
  private boolean startedAsLearner;
  private boolean corruptCopyDeleted;

  /** Slows down while the process is starved, so that a wait for a CPU is no slow disk. */
  private long lagClockNanos;

  private JraftReplica(
      String groupName,
      HostResources host,
      ReplicaDisk disk,
      ReplicaFailure failure,
      SegmentLogStorage logStorage,
      RocksDbStore store,
      StateMachine<R> stateMachine) {
    this.host = host;
    this.disk = disk;
    this.failure = failure;
    this.store = store;
    self = host.identity().getSelf();
    this.logStorage = logStorage;
    log = logStorage.getLog();
    control = Threads.createTimer("raft-control-" + groupName);
    diskExecutor = Threads.createTimer("raft-checkpoint-" + groupName);
    GroupExecutor.registerGroup(groupName);
    node =
        new ReplicaNode(
            groupName,
            PeerIds.toPeerId(self),
            disk,
            store,
            new PendingVotes(host.client().getFailureDetector()));
    comparison = new ComparisonReplica(groupName, host, disk, store, stateMachine, failure);
    eraser = new ReplicaEraser(disk, log, store, stateMachine);
    driver =
        new StateMachineDriver<>(
            node,
            self,
            stateMachine,
            store,
            disk,
            failure,
            comparison,
            eraser,
            diskExecutor,
            host.meters());
    guard = new RollbackGuard(node, host, disk, failure);
    leaderMonitor =
        new LeaderMonitor(
            self.id(),
            node,
            host.client().getFailureDetector(),
            new ExecutorScheduler(control),
            host.electionDelayMillis());
    options =
        new ReplicaOptions(
            disk,
            failure,
            logStorage,
            store,
            driver,
            new OutboundTransport(
                node,
                host,
                disk,
                logStorage,
                failure,
                guard,
                followers,
                leaderMonitor,
                this::verifySnapshot),
            leaderMonitor);
    inbound = new InboundTransport(node, disk, logStorage, guard, leaderMonitor, failure);
    proposals = new ProposalGate(node);
    transfer = new LeadershipTransfer(node, followers, proposals, control);
    pendingResults = new PendingResults(groupName, this::isRunning);
    membership = new Membership(node, log, followers, control);
    voterReset = new VoterReset(node, disk, logStorage, guard);
    snapshotTrigger =
        new SnapshotTrigger(
            node, log, driver, followers, options.snapshotStorage, eraser, host.settings());
    options.snapshotStorage.setDownloadListener(() -> failure.tryRun(eraser::resetProgress));
    scrubber = new Scrubber(groupName, disk, log, store, options.snapshotStorage, failure);
    comparisonLeader = new ComparisonLeader(node, self, driver, membership, comparison);
  }

  /** Opens the files of {@code disk} and starts the replica. */
  static <R> JraftReplica<R> start(
      String groupName, HostResources host, ReplicaDisk disk, StateMachine<R> stateMachine)
      throws IOException {
    disk.prepareDirectory();
    ReplicaFailure failure = new ReplicaFailure(groupName);
    SegmentLogStorage logStorage =
        new SegmentLogStorage(disk, host.settings().getSegmentBytes(), host.diskHealth(), failure);
    RocksDbStore store;
    try {
      store = new RocksDbStore(disk.getStoreDirectory(), host.storeOptions(), failure::report);
    } catch (IOException exception) {
      logStorage.getLog().close();
      throw exception;
    }
    JraftReplica<R> replica =
        new JraftReplica<>(groupName, host, disk, failure, logStorage, store, stateMachine);
    disk.markStart();
    replica.guard.checkStartPosition();
    if (failure.tryRun(() -> stateMachine.restore(store))) {
      failure.tryRun(replica::startNode);
    }
    replica.startTasks();
    return replica;
  }

  private void startNode() throws IOException {
    SnapshotVerifier.verifyStartSnapshot(disk.getSnapshotDirectory(), log.getFirstIndex());
    if (!node.init(options)) {
      throw new IOException("JRaft did not start");
    }
    guard.startVerification(
        node.getCurrentConf().getPeers().stream().map(PeerIds::toNodeRef).toList());
    startedAsLearner = node.getCurrentConf().getLearners().contains(node.getServerId());
  }

  private void startTasks() {
    control.scheduleWithFixedDelay(
        this::runPeriodicChecks,
        CONTROL_PERIOD_MILLIS,
        CONTROL_PERIOD_MILLIS,
        TimeUnit.MILLISECONDS);
    leaderMonitor.start(disk.getRecord().term());
    diskExecutor.scheduleWithFixedDelay(
        this::flushStore, FLUSH_PERIOD_SECONDS, FLUSH_PERIOD_SECONDS, TimeUnit.SECONDS);
    scrubber.start(host.settings().scrubPeriod());
    failure.getCause().thenRunAsync(this::stopNode, control);
  }

  private void verifySnapshot() {
    scrubber.requestSnapshotVerification();
  }

  private void flushStore() {
    if (isRunning() && !host.diskHealth().getCondition().exhausted()) {
      store.updateCompactionTrigger(MIN_FLUSH_ROW_COUNT);
    }
    if (isRunning() && !host.diskHealth().getCondition().full()) {
      store.compactDeletedRanges(MIN_FLUSH_ROW_COUNT);
      store.flushRows(MIN_FLUSH_ROW_COUNT);
    }
  }

  private void stopNode() {
    host.meters().counter("tessera.raft.replica.failures").increment();
    pendingResults.failAll();
    if (node.getNodeState() != State.STATE_UNINITIALIZED) {
      node.onError(
          new RaftException(
              EnumOutter.ErrorType.ERROR_TYPE_STATE_MACHINE, RaftError.EIO, "Replica failed"));
    }
  }

  private void runPeriodicChecks() {
    if (!isRunning()) {
      return;
    }
    failure.tryRun(() -> {
      if (driver.getLeaderTerm() != 0) {
        replaceSlowLeader();
      }
      guard.applyAcceptance();
      voterReset.resetIfRequested();
      if (host.allowsComparison().getAsBoolean()) {
        comparisonLeader.runStep();
      }
      host.diskHealth().recordTableBytes(node.getGroupId(), store.getTableBytes());
      host.diskHealth().sampleFreeSpace();
      snapshotTrigger.takeSnapshotIfDue(host.diskHealth().getCondition(), hasReportedCopy());
      if (!corruptCopyDeleted && disk.canVote()) {
        corruptCopyDeleted = true;
        diskExecutor.execute(() -> failure.tryRun(disk::deleteCorruptCopy));
      }
      if (startedAsLearner && needsElectionTimer()) {
        throw new IOException(
            "JRaft starts no election timer for a promoted learner; reopen the replica");
      }
    });
  }

  /**
   * An election can depend on this replica before it learns that its promotion has committed. The
   * applied voters alone prove nothing, because a former voter replays its earlier membership.
   */
  private boolean needsElectionTimer() {
    return node.getCurrentConf().contains(node.getServerId())
        && (getVoters().contains(self)
            || voterReset.summarizeLog().lastAppendAgeMillis()
                > leaderMonitor.getQuorumTimeoutMillis());
  }

  private void replaceSlowLeader() {
    lagClockNanos +=
        TimeUnit.MILLISECONDS.toNanos(CONTROL_PERIOD_MILLIS)
            * LeaderMonitor.MIN_ELECTION_TIMEOUT_MILLIS
            / leaderMonitor.getQuorumTimeoutMillis();
    NodeRef target =
        slowDiskDetector.findReplacement(getVoters(), self, disk.getDurableIndex(), lagClockNanos);
    if (target == null) {
      target =
          slowApplyDetector.findReplacement(
              getVoters(), node.getAppliedIndex(), node.getLastCommittedIndex(), lagClockNanos);
    }
    if (target != null) {
      transferFromSlowDisk(target);
    }
  }

  private void transferFromSlowDisk(NodeRef target) {
    transfer.requestTransfer(
        target,
        () -> {
          host.diskHealth().markSlow();
          host.meters().counter("tessera.raft.slow.disk.transfers").increment();
          LOG.warn(
              "The local disk is slow; group={} moves its leader to {}", node.getGroupId(), target);
        });
  }

  CompletableFuture<Envelope> handleRequest(Envelope envelope) {
    return isRunning()
        ? inbound.handleRequest(envelope)
        : failedFuture(pendingResults.createStoppedException());
  }

  void addPageReport(PageReport report) {
    control.execute(() -> comparisonLeader.addReport(report));
  }

  /** Returns whether the last comparison found different rows and no majority of equal replicas. */
  boolean hasDiverged() {
    return comparison.lacksMajority();
  }

  /** See {@link ComparisonReplica#estimateRemainingBytes}. */
  long estimateUncomparedBytes() {
    return comparison.estimateRemainingBytes();
  }

  ReplicaEraser getEraser() {
    return eraser;
  }

  /** See {@link ReplicaEraser#runStep}. */
  boolean runErasureStep() throws IOException {
    return isRunning() && eraser.runStep(host.diskHealth().getCondition().full());
  }

  /** See {@link ComparisonReplica#hasReportedCopy}. */
  boolean hasReportedCopy() {
    return comparison.hasReportedCopy();
  }

  @Override
  public long getEntryAgeNanos(long index, long term) {
    return logStorage.getEntryAgeNanos(index, term);
  }

  @Override
  public boolean isUnverifiedCopy() {
    return comparison.isUnverifiedCopy();
  }

  @Override
  public void requestComparison() {
    comparison.requestPass();
  }

  @Override
  public CompletableFuture<R> propose(byte[] entry, long term) {
    if (entry.length == 0 || entry.length > MAX_ENTRY_BYTES) {
      return failedFuture(
          new RpcException(
              RpcException.Code.INVALID,
              "entry.length=" + entry.length + " is not between 1 and " + MAX_ENTRY_BYTES));
    }
    if (entry[0] == ComparisonEntry.PREFIX) {
      return failedFuture(
          new RpcException(RpcException.Code.INVALID, "entry[0]=255 is reserved for comparisons"));
    }
    if (term == 0 || term != driver.getLeaderTerm()) {
      return failedFuture(
          new RpcException(RpcException.Code.UNAVAILABLE, "Not the leader of term=" + term));
    }
    Proposal<R> proposal = new Proposal<>();
    return pendingResults.trackResult(() -> {
      proposals.submitTask(new Task(ByteBuffer.wrap(entry), proposal, term));
      return proposal.result;
    });
  }

  @Override
  public CompletableFuture<Empty> awaitReadIndex() {
    return pendingResults.trackResult(() -> {
      CompletableFuture<Empty> result = new CompletableFuture<>();
      node.readIndex(
          new byte[0],
          new ReadIndexClosure() {
            @Override
            public void run(Status status, long index, byte[] context) {
              Statuses.completeFuture(result, status);
            }
          });
      return result;
    });
  }

  @Override
  public @Nullable NodeRef getLeader() {
    // The driver learns of a step-down only after it has applied the entries before it.
    NodeRef leader = isRunning() ? driver.getLeader() : null;
    return self.equals(leader) && node.getNodeState() != State.STATE_LEADER ? null : leader;
  }

  @Override
  public List<NodeRef> getVoters() {
    return driver.getVoters();
  }

  @Override
  public boolean isDiskFull() {
    return host.diskHealth().getCondition().blocksNewData()
        || followers.isAnyDiskFull()
        || isDiskExhausted();
  }

  @Override
  public boolean isDiskExhausted() {
    return followers.isDiskExhausted(getVoters(), self, host.diskHealth().getCondition());
  }

  @Override
  public CompletableFuture<Empty> addLearner(NodeRef replica) {
    return pendingResults.trackResult(() -> membership.addLearner(replica));
  }

  @Override
  public CompletableFuture<Empty> promoteLearner(NodeRef replica) {
    return pendingResults.trackResult(() -> membership.promoteLearner(replica));
  }

  @Override
  public boolean isResponsive(NodeRef replica) {
    return replica.equals(self) || membership.isResponsive(replica);
  }

  @Override
  public CompletableFuture<Empty> removeReplica(NodeRef replica) {
    return pendingResults.trackResult(() -> membership.removeReplica(replica));
  }

  @Override
  public void transferLeadership(NodeRef target) {
    control.execute(() -> transfer.requestOptionalTransfer(target));
  }

  @Override
  public void resignLeadership(List<NodeRef> successors) {
    control.execute(() -> transfer.resignLeadership(successors));
  }

  @Override
  public CompletableFuture<Throwable> getFailure() {
    return failure.getCause().thenApplyAsync(cause -> cause);
  }

  @Override
  public boolean isDiskVerified() {
    return guard.isDiskVerified();
  }

  /** Returns null unless the replica is running. */
  @Nullable VoterReset findVoterReset() {
    return isRunning() ? voterReset : null;
  }

  void stopWithFailure(Throwable cause) {
    failure.report(cause);
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    leaderMonitor.close();
    scrubber.close();
    control.close();
    try {
      node.shutdown();
      inbound.close();
      node.join();
      comparison.close();
      diskExecutor.close();
      host.diskHealth().recordTableBytes(node.getGroupId(), 0);
      try (store;
          log) {
        if (failure.isCorrupt()) {
          disk.markCorrupt();
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(
          "Interrupted while closing group=" + node.getGroupId(), interrupted);
    } finally {
      pendingResults.failAll();
    }
  }

  @Override
  public synchronized void destroy() {
    close();
    try {
      disk.destroy();
      host.identity().getVerification().removeGroup(node.getGroupId());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private boolean isRunning() {
    return !closed && !failure.hasFailed();
  }
}
