package dev.tessera.cli.node;

import dev.tessera.raft.RaftHost;
import dev.tessera.raft.RaftReplica;
import dev.tessera.raft.StateMachine;
import dev.tessera.rpc.NodeRef;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A {@link RaftHost} that remembers its replicas, to hand their leadership over at shutdown. */
final class LeadershipHandover implements RaftHost {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int POLLS_PER_ATTEMPT = 40;
  private static final int MAX_ATTEMPTS = 4;

  private final RaftHost host;
  private final Map<String, RaftReplica<?>> replicas = new ConcurrentHashMap<>();

  LeadershipHandover(RaftHost host) {
    this.host = host;
  }

  /**
   * Blocks until other nodes lead the groups that this one leads, which spares them an election
   * timeout. Gives up after about two seconds, because the other replicas may be down.
   */
  void handOverGroups() throws InterruptedException {
    List<RaftReplica<?>> led = replicas.values().stream().filter(this::isLeading).toList();
    for (int poll = 0;
        poll < MAX_ATTEMPTS * POLLS_PER_ATTEMPT && !led.stream().allMatch(this::hasOtherLeader);
        poll++) {
      if (poll % POLLS_PER_ATTEMPT == 0) {
        // Each attempt has another target, and different groups start with different ones.
        for (int index = 0; index < led.size(); index++) {
          transferLeadership(led.get(index), index + poll / POLLS_PER_ATTEMPT);
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void transferLeadership(RaftReplica<?> replica, int targetIndex) {
    List<NodeRef> others =
        replica.getVoters().stream().filter(voter -> !voter.equals(getSelf())).toList();
    if (isLeading(replica) && !others.isEmpty()) {
      replica.transferLeadership(others.get(targetIndex % others.size()));
    }
  }

  private boolean isLeading(RaftReplica<?> replica) {
    return getSelf().equals(replica.getLeader());
  }

  private boolean hasOtherLeader(RaftReplica<?> replica) {
    NodeRef leader = replica.getLeader();
    return leader != null && !leader.equals(getSelf());
  }

  @Override
  public NodeRef getSelf() {
    return host.getSelf();
  }

  @Override
  public List<String> listGroups() {
    return host.listGroups();
  }

  @Override
  public <R> RaftReplica<R> openReplica(
      String groupName, List<NodeRef> founders, StateMachine<R> stateMachine) {
    RaftReplica<R> replica = host.openReplica(groupName, founders, stateMachine);
    replicas.put(groupName, replica);
    return replica;
  }

  @Override
  public void close() {
    host.close();
  }
}
