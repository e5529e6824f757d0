package dev.tessera.node;

import dev.tessera.raft.RaftReplica;
import dev.tessera.raft.jraft.JraftHost;
import dev.tessera.rpc.NodeRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Transfers the leadership of a node's Raft groups at shutdown. */
final class LeadershipHandover {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int POLLS_PER_ATTEMPT = 40;
  private static final int MAX_ATTEMPTS = 4;

  private final JraftHost host;

  LeadershipHandover(JraftHost host) {
    this.host = host;
  }

  /**
   * Blocks until other nodes lead the groups that this one leads, which spares them an election
   * timeout. Gives up after about two seconds, because the other replicas may be down.
   */
  void handOverGroups() throws InterruptedException {
    List<RaftReplica<?>> led = host.getOpenReplicas().stream().filter(this::isLeading).toList();
    for (int poll = 0;
        poll < MAX_ATTEMPTS * POLLS_PER_ATTEMPT && !led.stream().allMatch(this::hasOtherLeader);
        poll++) {
      if (poll % POLLS_PER_ATTEMPT == 0) {
        // Different groups prefer different successors.
        for (int index = 0; index < led.size(); index++) {
          resignLeadership(led.get(index), index);
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void resignLeadership(RaftReplica<?> replica, int rotation) {
    List<NodeRef> successors = new ArrayList<>(replica.getVoters());
    successors.remove(host.getSelf());
    Collections.rotate(successors, rotation);
    replica.resignLeadership(successors);
  }

  private boolean isLeading(RaftReplica<?> replica) {
    return host.getSelf().equals(replica.getLeader());
  }

  private boolean hasOtherLeader(RaftReplica<?> replica) {
    NodeRef leader = replica.getLeader();
    return leader != null && !leader.equals(host.getSelf());
  }
}
