package dev.tessera.simulation;

import dev.tessera.raft.LeaderMonitor;
import java.util.List;

/** Checks that a suspected leader is replaced at once, but only if a majority suspects it. */
final class LeaderFaults {
  /** The detector's timeout with two ticks, a repeated pre-vote, and two rounds of messages. */
  private static final int ELECTION_LIMIT_MILLIS = 225;

  private static final int FAULT_MILLIS = 1_500;

  /** Longer than the handover to the preferred replica of a new group. */
  private static final int SETTLING_MILLIS = 6_000;

  private LeaderFaults() {}

  /**
   * Some simulated processes run their tasks late, and so suspect later by half of their margin.
   */
  private static int getStarvationMillis(SimulatedGroup group) {
    return group.getVotingReplicas().stream()
            .mapToInt(replica ->
                replica.getVoter().getMonitor().getQuorumTimeoutMillis()
                    - LeaderMonitor.MIN_ELECTION_TIMEOUT_MILLIS)
            .max()
            .orElseThrow()
        / 2;
  }

  static void injectFaults(Cluster cluster, NodeFaults nodes) {
    Simulator simulator = cluster.getSimulator();
    simulator.runFor(SETTLING_MILLIS);
    SimulatedGroup group = simulator.drawElement(cluster.getGroups());
    long firstTerm = group.getTerm();
    nodes.pauseNode(group.getLeader().getNode(), FAULT_MILLIS);
    simulator.runFor(ELECTION_LIMIT_MILLIS + getStarvationMillis(group));
    if (group.getTerm() == firstTerm) {
      simulator.reportViolation(
          Invariant.LIVENESS, "groupId=" + group.getId() + " has kept its paused leader");
    }
    simulator.runFor(2 * FAULT_MILLIS);

    long secondTerm = group.getTerm();
    SimulatedReplica leader = group.getLeader();
    SimulatedReplica follower =
        simulator.drawElement(
            group.getVotingReplicas().stream().filter(replica -> !replica.equals(leader)).toList());
    nodes.partitionNode(follower.getNode(), List.of(leader.getNode()), FAULT_MILLIS);
    simulator.runFor(2 * FAULT_MILLIS);
    if (group.getTerm() != secondTerm) {
      simulator.reportViolation(
          Invariant.LIVENESS, "One follower has deposed the leader of groupId=" + group.getId());
    }
  }
}
