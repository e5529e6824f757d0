package dev.tessera.simulation;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.GroupStateMachine;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * An abstract Raft group. It has one committed log, which grows only while the leader of the newest
 * term reaches a majority. Within the contract of {@link ReplicatedLog} it is adversarial: an
 * election keeps a random prefix of the uncommitted entries and does not tell the old leader.
 */
final class SimulatedGroup {
  private static final int HEARTBEAT_MILLIS = 100;
  private static final int SLOW_COMMIT_MILLIS = 15;

  /** An entry of the log: a command, a change of voters, or neither at the start of a term. */
  record Entry(
      long term,
      byte[] command,
      UnaryOperator<List<NodeRef>> voterChange,
      SimulatedReplica proposer,
      CompletableFuture<ApplyResult> result) {}

  /** Receives each command at the instant at which it commits. */
  interface Observer {
    default void onProposed(SimulatedGroup group, GroupCommand command) {}

    void onCommitted(
        SimulatedGroup group, GroupCommand command, GroupState before, ApplyResult result);
  }

  private final Cluster cluster;
  private final Simulator simulator;
  private final int id;
  private final List<Entry> log = new ArrayList<>();
  private final Queue<Entry> uncommitted = new ArrayDeque<>();
  private final List<SimulatedReplica> replicas = new ArrayList<>();
  private final List<Observer> observers = new ArrayList<>();

  /** Applies each entry as it commits, so that observers see the state that no replica has yet. */
  private final GroupStateMachine committedMachine =
      new GroupStateMachine(new IgnoredEvents(), StorageNode.createRowCache());

  private final InMemoryKeyValueStore committedStore = new InMemoryKeyValueStore();
  private final Map<Integer, Integer> changeHashesByIndex = new HashMap<>();
  private final List<NodeRef> initialVoters;
  private int divergedIndex;
  private List<NodeRef> voters;
  private SimulatedReplica leader;
  private long term;
  private long electionMillis;
  private boolean diskFull;
  private boolean diskExhausted;
  private int slowCommitCount;
  private int slowCommitMillis = SLOW_COMMIT_MILLIS;
  private long nextCommitMillis;

  SimulatedGroup(Cluster cluster, int id, List<NodeRef> initialVoters) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.id = id;
    this.initialVoters = initialVoters;
    this.voters = initialVoters;
    committedMachine.restore(committedStore);
    simulator.scheduleWithin(1, 20, this::sendHeartbeats);
  }

  int getId() {
    return id;
  }

  GroupState getState() {
    return committedMachine.getState();
  }

  EpochRecord getRecord() {
    return getState().record();
  }

  InMemoryKeyValueStore getStore() {
    return committedStore;
  }

  List<NodeRef> getInitialVoters() {
    return initialVoters;
  }

  List<NodeRef> getVoters() {
    return voters;
  }

  long getTerm() {
    return term;
  }

  int getCommitIndex() {
    return log.size();
  }

  Entry getEntry(int index) {
    return log.get(index - 1);
  }

  /** Returns the leader of the newest term, which may have crashed, or null before the first. */
  SimulatedReplica getLeader() {
    return leader;
  }

  List<SimulatedReplica> getVotingReplicas() {
    return replicas.stream().filter(replica -> replica.isOpen() && isVoter(replica)).toList();
  }

  boolean isDiskFull() {
    return diskFull;
  }

  void setDiskFull(boolean full) {
    diskFull = full;
  }

  boolean isDiskExhausted() {
    return diskExhausted;
  }

  void setDiskExhausted(boolean exhausted) {
    diskExhausted = exhausted;
  }

  /** Delays each of the next {@code entryCount} commits. */
  void delayCommits(int entryCount) {
    slowCommitCount = entryCount;
    nextCommitMillis = simulator.getMillis() + slowCommitMillis;
  }

  /** Delays each further commit until {@code intervalMillis} after the previous one. */
  void delayAllCommits(int intervalMillis) {
    slowCommitMillis = intervalMillis;
    delayCommits(Integer.MAX_VALUE);
  }

  /** Compares what {@code replica} has just written with the committed machine's changes. */
  void compareChanges(SimulatedReplica replica) {
    int index = replica.getAppliedIndex();
    if (divergedIndex == 0
        && changeHashesByIndex.get(index) != replica.getStore().hashLastChanges()) {
      divergedIndex = index;
    }
  }

  /** Runs last, so that a divergence hides no violation that a client can see. */
  void checkIdenticalRows() {
    if (divergedIndex != 0) {
      simulator.reportViolation(
          Invariant.IDENTICAL_ROWS,
          "A replica of groupId=" + id + " wrote other rows at index=" + divergedIndex);
    }
  }

  void addObserver(Observer observer) {
    observers.add(observer);
  }

  void addReplica(SimulatedReplica replica) {
    replicas.removeIf(existing -> !existing.isOpen());
    replicas.add(replica);
  }

  /** An entry from a deposed leader is dropped; its future fails when that leader steps down. */
  void appendEntry(Entry entry) {
    if (entry.term() == term) {
      uncommitted.add(entry);
      if (entry.command() != null) {
        GroupCommand command = GroupCommand.CODEC.decode(entry.command());
        observers.forEach(observer -> observer.onProposed(this, command));
      }
      simulator.scheduleWithin(0, simulator.drawBoolean(0.2) ? 30 : 3, this::commitNextEntry);
    } else {
      simulator.countPath(RarePath.DEPOSED_LEADER_PROPOSED);
    }
  }

  /** Returns whether a leader with a majority exchanges messages with {@code node}'s replica. */
  boolean isReachable(NodeRef node) {
    return hasActiveLeader()
        && replicas.stream()
            .anyMatch(replica -> replica.getSelf().equals(node) && isConnected(leader, replica));
  }

  /** Starts a term under {@code candidate}, if it is a voter that reaches a majority. */
  boolean electLeader(SimulatedReplica candidate) {
    if (!isVoter(candidate) || !reachesMajority(candidate)) {
      return false;
    }
    for (int count = simulator.drawInt(0, uncommitted.size()); count > 0; count--) {
      commitEntry(uncommitted.remove());
    }
    uncommitted.clear();
    if (leader != null) {
      leader.stepDownLater(term);
    }
    leader = candidate;
    term++;
    simulator.trace(() -> "groupId=" + id + " elects " + candidate.getNode() + " term=" + term);
    candidate.becomeLeader(term, log.size() + 1);
    appendEntry(new Entry(term, null, null, null, new CompletableFuture<>()));
    postponeElection();
    return true;
  }

  private void sendHeartbeats() {
    if (hasActiveLeader()) {
      postponeElection();
      for (int count = uncommitted.size(); count > 0; count--) {
        commitNextEntry();
      }
      replicas.forEach(this::announceCommitIndex);
    } else if (simulator.getMillis() >= electionMillis && !replicas.isEmpty()) {
      if (!electLeader(simulator.drawElement(replicas)) && leader != null) {
        leader.stepDownLater(term);
      }
    }
    simulator.scheduleWithin(HEARTBEAT_MILLIS, HEARTBEAT_MILLIS, this::sendHeartbeats);
  }

  private void postponeElection() {
    electionMillis = simulator.getMillis() + simulator.drawInt(150, 700);
  }

  private void commitNextEntry() {
    if (uncommitted.isEmpty() || !hasActiveLeader()) {
      return;
    }
    if (slowCommitCount > 0) {
      if (simulator.getMillis() < nextCommitMillis) {
        simulator.scheduleWithin(1, 5, this::commitNextEntry);
        return;
      }
      delayCommits(slowCommitCount - 1);
    }
    commitEntry(uncommitted.remove());
    for (SimulatedReplica replica : replicas) {
      // A follower may learn of the commit only from the next entry or heartbeat.
      if (replica.equals(leader) || simulator.drawBoolean(0.4)) {
        announceCommitIndex(replica);
      }
    }
  }

  private void announceCommitIndex(SimulatedReplica replica) {
    if (isVoter(replica) && isConnected(leader, replica)) {
      if (!replica.equals(leader)) {
        replica.getVoter().getMonitor().recordAppend(leader.getSelf(), term);
      }
      replica.learnCommitIndex(log.size());
    }
  }

  private void commitEntry(Entry entry) {
    log.add(entry);
    replicas.stream()
        .filter(replica -> leader != null && isVoter(replica) && isConnected(leader, replica))
        .forEach(replica -> replica.recordAppend(log.size()));
    simulator.countPathIf(
        entry.result().isCompletedExceptionally(), RarePath.FAILED_PROPOSAL_COMMITTED);
    if (entry.voterChange() != null) {
      List<NodeRef> changed = entry.voterChange().apply(voters);
      simulator.countPathIf(changed.size() > voters.size(), RarePath.VOTER_ADDED);
      simulator.countPathIf(changed.size() < voters.size(), RarePath.VOTER_REMOVED);
      simulator.trace(() -> "groupId=" + id + " commits voters=" + changed);
      voters = changed;
    } else if (entry.command() != null) {
      GroupState before = getState();
      GroupCommand command = GroupCommand.CODEC.decode(entry.command());
      ApplyResult result = committedMachine.apply(log.size(), entry.term(), entry.command());
      changeHashesByIndex.put(log.size(), committedStore.hashLastChanges());
      simulator.trace(() -> "groupId=" + id + " commits " + command + " = " + result);
      observers.forEach(observer -> observer.onCommitted(this, command, before, result));
    }
  }

  private boolean hasActiveLeader() {
    return leader != null && leader.isLeaderOf(term) && isVoter(leader) && reachesMajority(leader);
  }

  private boolean isVoter(SimulatedReplica replica) {
    return voters.contains(replica.getSelf());
  }

  private boolean reachesMajority(SimulatedReplica candidate) {
    int count = 0;
    for (SimulatedReplica replica : replicas) {
      count += isVoter(replica) && isConnected(candidate, replica) ? 1 : 0;
    }
    return count > voters.size() / 2;
  }

  boolean isConnected(SimulatedReplica first, SimulatedReplica second) {
    return first.isRunning()
        && second.isRunning()
        && cluster.getNetwork().canSend(first.getNode(), second.getNode())
        && cluster.getNetwork().canSend(second.getNode(), first.getNode());
  }

  private static final class IgnoredEvents implements GroupStateMachine.Listener {
    @Override
    public void onApplied(GroupState state) {}

    @Override
    public void onLeaderStart(long term) {}

    @Override
    public void onLeaderStop() {}
  }
}
