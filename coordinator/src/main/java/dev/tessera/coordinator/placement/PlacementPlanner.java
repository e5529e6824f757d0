package dev.tessera.coordinator.placement;

import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateChange.PutGroup;
import dev.tessera.protocol.cluster.StateChange.PutNode;
import dev.tessera.protocol.cluster.StateChange.PutVolume;
import dev.tessera.protocol.cluster.StateChange.RemoveNode;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.raft.AcceptanceTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Computes the next step from the current map toward a redundant and balanced one. It keeps no
 * state between calls, so a new coordinator leader continues where the last one stopped.
 */
public final class PlacementPlanner {
  private PlacementPlanner() {}

  /** Returns the changes to the node registry alone. */
  public static List<StateChange> planNodes(ClusterView view) {
    Set<NodeInfo> registered = Set.copyOf(view.getMap().nodes());
    ReplicaCounts counts = new ReplicaCounts(view);
    List<StateChange> changes = new ArrayList<>();
    for (ObservedNode node : view.getNodes()) {
      if (node.health().isGone()
          && counts.getGroupCount(node) == 0
          && counts.getVolumeCount(node) == 0) {
        changes.add(new RemoveNode(node.getId()));
      } else if (!registered.contains(node.info())) {
        changes.add(new PutNode(node.info()));
      }
    }
    return changes;
  }

  /** Plans for a cluster in which no resume has lost the owner of a range. */
  public static List<StateChange> planChanges(
      ClusterView view, int groupsPerReplicaSet, RandomGenerator random) {
    return planChanges(view, groupsPerReplicaSet, /* hasLostRange= */ false, random);
  }

  /**
   * Returns the changes to nodes, groups and volumes; none if the cluster is in a steady state.
   *
   * @param hasLostRange the result of {@link UnownedRanges#recordView} for {@code view}
   */
  public static List<StateChange> planChanges(
      ClusterView view, int groupsPerReplicaSet, boolean hasLostRange, RandomGenerator random) {
    List<StateChange> changes = planNodes(view);
    Set<GroupPlacement> currentGroups = Set.copyOf(view.getMap().groups());
    List<GroupPlacement> groups =
        new GroupPlanner(view, hasLostRange, random).planGroups(groupsPerReplicaSet);
    for (GroupPlacement planned : new WitnessPlanner(view, groups, random).planWitnesses()) {
      GroupPlacement group = recordAcceptance(view, planned);
      if (!currentGroups.contains(group)) {
        changes.add(new PutGroup(group));
      }
    }
    new VolumePlanner(view, groups, random)
        .planVolumes()
        .forEach(volume -> changes.add(new PutVolume(volume)));
    return changes;
  }

  /** An accepted disk can revive objects, so each storage node must check their blobs. */
  private static GroupPlacement recordAcceptance(ClusterView view, GroupPlacement group) {
    GroupStatus status = view.findLeaderReport(group.id());
    return status == null
        ? group
        : group.withAcceptanceNumber(
            Math.max(
                group.acceptanceNumber(),
                AcceptanceTerms.getAcceptanceNumber(status.record().term())));
  }
}
