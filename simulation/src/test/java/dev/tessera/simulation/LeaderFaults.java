package dev.tessera.simulation;

import java.util.List;

/** Checks that a suspected leader is replaced at once, but only if a majority suspects it. */
final class LeaderFaults {
  /** The detector's timeout with two ticks, a repeated pre-vote, and two rounds of messages. */
  private static final int ELECTION_LIMIT_MILLIS = 225;

  /** Timers that are 1.5 ms late on average add 200 ms to the timeout. */
  private static final int SLOW_FOLLOWER_MILLIS = 200;

  private static final int FAULT_MILLIS = 1_500;

  /** Longer than the handover to the preferred replica of a new group. */
  private static final int SETTLING_MILLIS = 6_000;

  private LeaderFaults() {}

  private static boolean hasSlowFollower(SimulatedGroup group) {
    return group.getVotingReplicas().stream()
        .anyMatch(replica ->
            !replica.equals(group.getLeader()) && replica.getNode().getProcess().runsTasksLate());
  }

  static void injectFaults(Cluster cluster, NodeFaults nodes) {
    Simulator simulator = cluster.getSimulator();
    simulator.runFor(SETTLING_MILLIS);
    SimulatedGroup group = simulator.drawElement(cluster.getGroups());
    long firstTerm = group.getTerm();
    nodes.pauseNode(group.getLeader().getNode(), FAULT_MILLIS);
    simulator.runFor(ELECTION_LIMIT_MILLIS + (hasSlowFollower(group) ? SLOW_FOLLOWER_MILLIS : 0));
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
