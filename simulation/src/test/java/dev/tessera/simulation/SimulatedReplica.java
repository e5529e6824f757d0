package dev.tessera.simulation;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.raft.RaftReplica;
import dev.tessera.raft.StateMachine;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One open replica of a {@link SimulatedGroup}. It drives a production state machine. */
final class SimulatedReplica implements RaftReplica<ApplyResult> {
  private static final int SNAPSHOT_LAG_ENTRY_COUNT = 10;

  /** The state from which a replica restarts. */
  record Checkpoint(InMemoryKeyValueStore store, int appliedIndex, List<NodeRef> voters) {}

  private record ReadIndexWaiter(int index, CompletableFuture<Empty> result) {}

  private final SimulatedGroup group;
  private final StorageNode node;
  private final NodeRef self;
  private final Simulator simulator;
  private final String name;
  private final SimulatedProcess process;
  private final Scheduler applyThread;
  private final SimulatedVoter voter;
  private final StateMachine<ApplyResult> stateMachine;
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final List<CompletableFuture<?>> pendingProposals = new ArrayList<>();
  private final List<ReadIndexWaiter> readIndexWaiters = new ArrayList<>();
  private final Map<Long, Long> appendNanosByIndex = new HashMap<>();
  private final double checkpointProbability;
  private InMemoryKeyValueStore store;
  private List<NodeRef> voters;
  private int appliedIndex;
  private int knownCommitIndex;
  private long stallEndMillis;
  private boolean closed;
  private boolean failsNextProposal;
  private boolean isUnverifiedCopy;
  private boolean isComparisonRequested;

  /** The term that this replica won and has not stepped down from, or 0. */
  private long electedTerm;

  private int termStartIndex;

  /** The term that the state machine was told to lead, or 0. */
  private long startedTerm;

  SimulatedReplica(
      SimulatedGroup group, StorageNode node, String name, StateMachine<ApplyResult> stateMachine) {
    this.group = group;
    this.node = node;
    this.self = node.getSelf();
    this.simulator = node.simulator;
    this.name = name;
    this.process = node.getProcess();
    this.applyThread = process.createThread();
    this.voter = new SimulatedVoter(group, this, applyThread);
    this.stateMachine = stateMachine;
    this.checkpointProbability = simulator.drawElement(List.of(0.0, 0.02, 0.2));
    simulator.countPathIf(node.getDisk().containsKey(name), RarePath.RESTART_FROM_OLDER_STATE);
    List<NodeRef> initialVoters = group.getCommitIndex() == 0 ? group.getVoters() : List.of();
    restoreCheckpoint(
        node.getDisk()
            .computeIfAbsent(
                name, _ -> new Checkpoint(new InMemoryKeyValueStore(), 0, initialVoters)));
  }

  StorageNode getNode() {
    return node;
  }

  NodeRef getSelf() {
    return self;
  }

  InMemoryKeyValueStore getStore() {
    return store;
  }

  int getAppliedIndex() {
    return appliedIndex;
  }

  SimulatedVoter getVoter() {
    return voter;
  }

  boolean isApplying() {
    return appliedIndex < knownCommitIndex;
  }

  boolean isOpen() {
    return !closed && process.isAlive();
  }

  boolean isRunning() {
    return !closed && process.isRunning();
  }

  boolean isLeaderOf(long term) {
    return electedTerm == term;
  }

  /** Stops applying entries for {@code durationMillis}, while the replica still votes. */
  void stallApplication(int durationMillis) {
    simulator.countPath(RarePath.REPLICA_DELAYED);
    stallEndMillis = simulator.getMillis() + durationMillis;
  }

  /** Reports the next proposal as failed, although it stays in the log. */
  void failNextProposal() {
    failsNextProposal = true;
  }

  /** The simulation runs no comparison, so its own snapshots leave no such mark. */
  void markUnverifiedCopy() {
    isUnverifiedCopy = true;
  }

  boolean isComparisonRequested() {
    return isComparisonRequested;
  }

  @Override
  public boolean isUnverifiedCopy() {
    return isUnverifiedCopy;
  }

  @Override
  public void requestComparison() {
    isComparisonRequested = true;
  }

  /** Applies the result of a comparison that has outvoted another replica. */
  void reportOutvotedPeer() {
    applyThread.execute(() -> stateMachine.onReplicaOutvoted(appliedIndex));
  }

  /** Stops the replica as a storage error would. */
  void injectFailure() {
    if (isOpen()) {
      applyThread.execute(() -> {
        close();
        failure.complete(new IOException("Injected storage error"));
      });
    }
  }

  void becomeLeader(long term, int startIndex) {
    electedTerm = term;
    termStartIndex = startIndex;
  }

  /**
   * Steps down from {@code term} after a delay in which this replica still believes that it leads.
   */
  void stepDownLater(long term) {
    applyThread.schedule(
        simulator.drawInt(0, simulator.drawBoolean(0.3) ? 3_000 : 100),
        () -> {
          if (electedTerm == term) {
            electedTerm = 0;
            stopLeading();
          }
        });
  }

  /** Notes that the replica has the committed entry at {@code index}. */
  void recordAppend(long index) {
    appendNanosByIndex.put(index, applyThread.getNanos());
  }

  @Override
  public long getEntryAgeNanos(long index, long term) {
    Long appendNanos = appendNanosByIndex.remove(index);
    return appendNanos == null ? 0 : applyThread.getNanos() - appendNanos;
  }

  void learnCommitIndex(int index) {
    knownCommitIndex = Math.max(knownCommitIndex, index);
    if (appliedIndex < knownCommitIndex || !readIndexWaiters.isEmpty()) {
      applyThread.execute(this::applyEntries);
    }
  }

  @Override
  public CompletableFuture<ApplyResult> propose(byte[] entry, long term) {
    if (entry.length > MAX_ENTRY_BYTES) {
      simulator.reportException(new IllegalArgumentException("entry.length=" + entry.length));
    }
    return appendEntry(term, entry, null);
  }

  @Override
  public CompletableFuture<Empty> awaitReadIndex() {
    ReadIndexWaiter waiter = new ReadIndexWaiter(group.getCommitIndex(), new CompletableFuture<>());
    applyThread.schedule(
        simulator.drawInt(1, 10),
        () -> {
          if (group.getVoters().contains(getSelf()) && group.isReachable(getSelf())) {
            readIndexWaiters.add(waiter);
            learnCommitIndex(waiter.index());
          } else {
            waiter.result().completeExceptionally(createUnavailableException());
          }
        });
    return waiter.result();
  }

  @Override
  public NodeRef getLeader() {
    return startedTerm != 0 || group.getLeader() == null ? getSelf() : group.getLeader().getSelf();
  }

  @Override
  public List<NodeRef> getVoters() {
    return voters;
  }

  @Override
  public boolean isDiskFull() {
    return group.isDiskFull();
  }

  @Override
  public boolean isDiskExhausted() {
    return group.isDiskExhausted();
  }

  @Override
  public CompletableFuture<Empty> addLearner(NodeRef added) {
    return (group.isReachable(added) && !hasUnverifiedDisk(added))
        ? changeVoters(UnaryOperator.identity())
            .whenComplete(
                (_, cause) -> simulator.countPathIf(cause == null, RarePath.LEARNER_ADDED))
        : failedFuture(createUnavailableException());
  }

  @Override
  public boolean isResponsive(NodeRef replica) {
    return replica.equals(getSelf()) || group.isReachable(replica);
  }

  @Override
  public CompletableFuture<Empty> promoteLearner(NodeRef added) {
    return group.isReachable(added)
        ? changeVoters(
            current -> Stream.concat(current.stream(), Stream.of(added)).distinct().toList())
        : failedFuture(createUnavailableException());
  }

  @Override
  public CompletableFuture<Empty> removeReplica(NodeRef removed) {
    return changeVoters(
        current -> current.stream().filter(voter -> !voter.equals(removed)).toList());
  }

  /**
   * A transfer that fails restarts the leader in the same term, with its entries still in flight.
   */
  @Override
  public void transferLeadership(NodeRef target) {
    applyThread.execute(() -> {
      long term = startedTerm;
      if (term == 0
          || !equals(group.getLeader())
          || !isLeaderOf(term)
          || !group.isReachable(target)) {
        return;
      }
      startedTerm = 0;
      stateMachine.onLeaderStop();
      boolean transferred =
          !target.equals(getSelf())
              && simulator.drawBoolean(0.8)
              && group.getVotingReplicas().stream()
                  .anyMatch(
                      replica -> replica.getSelf().equals(target) && group.electLeader(replica));
      if (!transferred) {
        simulator.countPath(RarePath.LEADER_RESTARTED_IN_TERM);
        applyThread.schedule(simulator.drawInt(0, 20), this::startLeadingIfCaughtUp);
      }
    });
  }

  @Override
  public void resignLeadership(List<NodeRef> successors) {
    successors.stream().filter(group::isReachable).findFirst().ifPresent(this::transferLeadership);
  }

  @Override
  public boolean isDiskVerified() {
    return !node.getUnverifiedGroupNames().contains(name);
  }

  @Override
  public CompletableFuture<Throwable> getFailure() {
    return failure;
  }

  @Override
  public void close() {
    closed = true;
    voter.getMonitor().close();
    electedTerm = 0;
    stopLeading();
  }

  @Override
  public void destroy() {
    close();
    if (group.getVoters().contains(getSelf())) {
      simulator.reportViolation(
          Invariant.P1_DURABILITY, node + " destroyed " + name + " while it was a voter");
    }
    simulator.countPath(RarePath.REPLICA_DESTROYED);
    simulator.trace(() -> node + " destroys " + name);
    node.getDisk().remove(name);
    node.getUnverifiedGroupNames().remove(name);
  }

  private boolean hasUnverifiedDisk(NodeRef replica) {
    return node.cluster.getStorageNodes().stream()
        .anyMatch(other ->
            other.getUnverifiedGroupNames().contains(name) && other.getSelf().equals(replica));
  }

  private CompletableFuture<Empty> changeVoters(UnaryOperator<List<NodeRef>> change) {
    return appendEntry(startedTerm, null, change).thenApply(_ -> Empty.INSTANCE);
  }

  private CompletableFuture<ApplyResult> appendEntry(
      long term, byte[] command, UnaryOperator<List<NodeRef>> voterChange) {
    double failureProbability = node.cluster.getProposalFailureProbability();
    if (term == 0 || term != startedTerm || simulator.drawBoolean(failureProbability)) {
      return failedFuture(createUnavailableException());
    }
    CompletableFuture<ApplyResult> result = new CompletableFuture<>();
    pendingProposals.add(result);
    group.appendEntry(new SimulatedGroup.Entry(term, command, voterChange, this, result));
    if (failsNextProposal || simulator.drawBoolean(failureProbability)) {
      failsNextProposal = false;
      result.completeExceptionally(createUnavailableException());
    }
    return result;
  }

  private void applyEntries() {
    if (closed || simulator.getMillis() < stallEndMillis) {
      return;
    }
    if (knownCommitIndex - appliedIndex > SNAPSHOT_LAG_ENTRY_COUNT
        && electedTerm == 0
        && simulator.drawBoolean(0.3)) {
      simulator.countPath(RarePath.SNAPSHOT_INSTALLED);
      restoreCheckpoint(
          new Checkpoint(group.getStore(), group.getCommitIndex(), group.getVoters()));
    }
    // Other threads run between entries, and so see the intermediate states of a long replay.
    for (int count = simulator.drawInt(1, 8);
        count > 0 && appliedIndex < knownCommitIndex;
        count--) {
      applyEntry(group.getEntry(++appliedIndex));
    }
    if (appliedIndex < knownCommitIndex) {
      applyThread.execute(this::applyEntries);
    }
    readIndexWaiters.removeIf(
        waiter -> waiter.index() <= appliedIndex && waiter.result().complete(Empty.INSTANCE));
    if (simulator.drawBoolean(checkpointProbability)) {
      node.getDisk().put(name, new Checkpoint(store.copy(), appliedIndex, voters));
    }
  }

  private void applyEntry(SimulatedGroup.Entry entry) {
    if (startedTerm != 0 && entry.term() > startedTerm) {
      stopLeading();
    }
    if (entry.term() > electedTerm) {
      electedTerm = 0;
    }
    ApplyResult result = null;
    if (entry.voterChange() != null) {
      voters = entry.voterChange().apply(voters.isEmpty() ? group.getInitialVoters() : voters);
    } else if (entry.command() != null) {
      result = stateMachine.apply(appliedIndex, entry.term(), entry.command());
      group.compareChanges(this);
    } else if (voters.isEmpty()) {
      // In JRaft, the first entry of a term carries the configuration to every replica.
      voters = group.getInitialVoters();
    }
    if (equals(entry.proposer())) {
      entry.result().complete(result);
      pendingProposals.removeIf(CompletableFuture::isDone);
    }
    if (appliedIndex == termStartIndex) {
      stopLeading();
      startLeadingIfCaughtUp();
    }
  }

  private void startLeadingIfCaughtUp() {
    if (electedTerm != 0 && startedTerm == 0 && appliedIndex >= termStartIndex) {
      startedTerm = electedTerm;
      stateMachine.onLeaderStart(startedTerm);
    }
  }

  private void stopLeading() {
    List.copyOf(pendingProposals)
        .forEach(result -> result.completeExceptionally(createUnavailableException()));
    pendingProposals.clear();
    if (startedTerm != 0) {
      startedTerm = 0;
      stateMachine.onLeaderStop();
    }
  }

  private void restoreCheckpoint(Checkpoint checkpoint) {
    store = checkpoint.store().copy();
    appliedIndex = checkpoint.appliedIndex();
    voters = checkpoint.voters();
    stateMachine.restore(store);
  }

  private RpcException createUnavailableException() {
    return new RpcException(RpcException.Code.UNAVAILABLE, name + " is unavailable on " + node);
  }
}
