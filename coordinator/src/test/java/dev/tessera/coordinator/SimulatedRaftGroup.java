package dev.tessera.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.raft.RaftHost;
import dev.tessera.raft.RaftReplica;
import dev.tessera.raft.StateMachine;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Consensus by construction: one shared log, which a leader extends while it reaches a majority.
 */
final class SimulatedRaftGroup {
  private static final long ELECTION_MILLIS = 300;

  private final SimulatedNetwork network;
  private final List<byte[]> entries = new ArrayList<>();
  private final List<Replica<?>> replicas = new ArrayList<>();
  private final List<NodeRef> voters = new ArrayList<>();
  private List<NodeRef> initialVoters;
  private Replica<?> leader;
  private long term;
  private int configurationChangeCount;

  /** Whether a paused replica counts as unreachable, so that a paused leader is replaced. */
  boolean detectsPauses;

  /** The nodes whose disks have no space to open a replica. */
  final Set<String> fullAddresses = new HashSet<>();

  SimulatedRaftGroup(SimulatedNetwork network) {
    this.network = network;
    network.startHost("raft").scheduleRepeating(ELECTION_MILLIS, this::runElection);
  }

  /** Returns a group with the current log and no running replicas, like a backup of all disks. */
  SimulatedRaftGroup copyDisks() {
    SimulatedRaftGroup copy = new SimulatedRaftGroup(network);
    copy.entries.addAll(entries);
    copy.voters.addAll(voters);
    copy.initialVoters = initialVoters;
    return copy;
  }

  List<NodeRef> getInitialVoters() {
    return initialVoters;
  }

  List<NodeRef> getVoters() {
    return List.copyOf(voters);
  }

  /** Returns the number of entries and configuration changes so far. */
  int getChangeCount() {
    return entries.size() + configurationChangeCount;
  }

  NodeRef getLeader() {
    return leader == null ? null : leader.self;
  }

  void transferLeadership(NodeRef target) {
    leader.transferLeadership(target);
  }

  /** Stops the replica of {@code node}, but not its process. */
  void stopReplica(NodeRef node) {
    replicas.removeIf(replica -> replica.self.equals(node));
  }

  RaftHost createHost(SimulatedNetwork.Host host, NodeRef self) {
    return new RaftHost() {
      @Override
      public void suspendVerification(String groupName) {
        throw new UnsupportedOperationException("The coordinators' replica never stays closed");
      }

      @Override
      public NodeRef getSelf() {
        return self;
      }

      @Override
      public List<String> listGroups() {
        return List.of();
      }

      @Override
      public <R> RaftReplica<R> openReplica(
          String name, List<NodeRef> nodes, StateMachine<R> machine) {
        if (fullAddresses.contains(self.address())) {
          throw new UncheckedIOException(new IOException("No space left on device"));
        }
        if (initialVoters == null) {
          initialVoters = nodes;
          voters.addAll(nodes);
        }
        // A list that names no node replaces a damaged one, and bootstraps nothing.
        if (!nodes.stream().map(NodeRef::id).toList().equals(List.of(0))) {
          assertThat(nodes).as("every replica has the same initialVoters").isEqualTo(initialVoters);
        }
        Replica<R> replica = new Replica<>(host, self, machine);
        replicas.add(replica);
        return replica;
      }

      @Override
      public void close() {}
    };
  }

  private void runElection() {
    if (leader == null || !leader.hasMajority()) {
      setLeader(replicas.stream().filter(Replica::hasMajority).findFirst().orElse(null));
    }
  }

  private void setLeader(Replica<?> replica) {
    if (leader != null) {
      leader.machine.onLeaderStop();
    }
    leader = replica;
    if (replica != null) {
      replica.recoverState();
      replica.machine.onLeaderStart(++term);
    }
  }

  private final class Replica<R> implements RaftReplica<R> {
    private final SimulatedNetwork.Host host;
    private final NodeRef self;
    private final StateMachine<R> machine;
    private final InMemoryKeyValueStore store = new InMemoryKeyValueStore();
    private int appliedCount;

    Replica(SimulatedNetwork.Host host, NodeRef self, StateMachine<R> machine) {
      this.host = host;
      this.self = self;
      this.machine = machine;
      machine.restore(store);
    }

    /** Catches up, then reloads from the store, so that every election also tests the rows. */
    void recoverState() {
      applyEntries();
      machine.restore(store);
    }

    boolean hasMajority() {
      long reachableCount =
          replicas.stream().filter(other -> voters.contains(other.self) && canReach(other)).count();
      return voters.contains(self) && 2 * reachableCount > voters.size();
    }

    private boolean canReach(Replica<?> other) {
      return network.isConnected(host, other.host)
          && !(detectsPauses && (host.isPaused() || other.host.isPaused()));
    }

    private CompletableFuture<Empty> changeConfiguration(Runnable change) {
      return commit(() -> {
        change.run();
        configurationChangeCount++;
        return Empty.INSTANCE;
      });
    }

    private R applyEntries() {
      R result = null;
      while (appliedCount < entries.size()) {
        result = machine.apply(appliedCount + 1, term, entries.get(appliedCount));
        appliedCount++;
      }
      return result;
    }

    private <T> CompletableFuture<T> commit(Supplier<T> action) {
      return CompletableFuture.supplyAsync(
          () -> {
            if (!equals(leader) || !hasMajority()) {
              throw new RpcException(RpcException.Code.UNAVAILABLE, "No majority");
            }
            return action.get();
          },
          task -> host.schedule(2, task));
    }

    @Override
    public CompletableFuture<R> propose(byte[] entry, long proposalTerm) {
      return commit(() -> {
        entries.add(entry);
        return applyEntries();
      });
    }

    @Override
    public CompletableFuture<Empty> awaitReadIndex() {
      return commit(() -> Empty.INSTANCE);
    }

    @Override
    public NodeRef getLeader() {
      return SimulatedRaftGroup.this.getLeader();
    }

    @Override
    public List<NodeRef> getVoters() {
      return List.copyOf(voters);
    }

    @Override
    public CompletableFuture<Empty> addLearner(NodeRef node) {
      return isResponsive(node)
          ? changeConfiguration(() -> {})
          : CompletableFuture.failedFuture(
              new RpcException(RpcException.Code.UNAVAILABLE, "No response from node=" + node));
    }

    @Override
    public boolean isResponsive(NodeRef node) {
      return replicas.stream().anyMatch(other -> other.self.equals(node) && canReach(other));
    }

    @Override
    public CompletableFuture<Empty> promoteLearner(NodeRef node) {
      return changeConfiguration(() -> voters.add(node));
    }

    @Override
    public CompletableFuture<Empty> removeReplica(NodeRef node) {
      return changeConfiguration(() -> voters.remove(node));
    }

    @Override
    public void transferLeadership(NodeRef node) {
      replicas.stream()
          .filter(replica -> replica.self.equals(node) && replica.hasMajority())
          .forEach(SimulatedRaftGroup.this::setLeader);
    }

    @Override
    public void resignLeadership(List<NodeRef> successors) {
      transferLeadership(successors.getFirst());
    }

    @Override
    public boolean isDiskVerified() {
      return true;
    }

    @Override
    public CompletableFuture<Throwable> getFailure() {
      return new CompletableFuture<>();
    }

    @Override
    public void close() {}

    @Override
    public void destroy() {}
  }
}
