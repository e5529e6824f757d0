package dev.tessera.coordinator.placement;

import dev.tessera.protocol.cluster.Command.RestartGroups;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Places restarted groups on live nodes, and decommissions the nodes that they have lost. */
public final class RestartPlanner {
  private RestartPlanner() {}

  /** Returns the changes for {@code command}, or throws if it does not match {@code view}. */
  public static List<StateChange> planRestarts(
      ClusterView view, RestartGroups command, RandomGenerator random) {
    Map<Integer, GroupPlacement> groups = new HashMap<>();
    Map<Integer, Double> replicaCounts = new HashMap<>();
    for (GroupPlacement group : view.getMap().groups()) {
      groups.put(group.id(), group);
      group.replicas().forEach(replica -> replicaCounts.merge(replica.id(), 1.0, Double::sum));
    }
    NodePool pool = new NodePool(view.getNodes(ObservedNode::acceptsGroups), replicaCounts, random);
    List<StateChange> changes = new ArrayList<>();
    // A choice between two claims of a range amends restarts or acceptances that are under way.
    boolean isChoice =
        command.requests().stream()
            .anyMatch(
                request -> addsYieldedRange(groups.get(request.groupId()), request.restart()));
    for (RestartGroups.Request request : command.requests()) {
      GroupPlacement group = groups.get(request.groupId());
      GroupRestart restart = request.restart();
      if (isChoice) {
        changes.addAll(planChoice(group, request));
        continue;
      }
      if (group == null
          || GroupRestart.getChoiceBase(group).firstEpoch() >= restart.firstEpoch()
          || !restart.yieldedRanges().equals(GroupRestart.listYieldedRanges(group))
          || !restart.survivors().stream().allMatch(view::isLive)) {
        throw createOutdatedRejection(request);
      }
      changes.add(
          new StateChange.PutGroup(
              group.withReplicas(selectReplicas(view, pool, group, restart)).withRestart(restart)));
      restart.lostNodes().forEach(lost -> decommissionNode(view, lost, changes));
    }
    return changes.stream().distinct().toList();
  }

  private static boolean addsYieldedRange(@Nullable GroupPlacement group, GroupRestart restart) {
    return group != null
        && restart.yieldedRanges().size() > GroupRestart.listYieldedRanges(group).size();
  }

  private static List<StateChange> planChoice(
      @Nullable GroupPlacement group, RestartGroups.Request request) {
    GroupRestart restart = request.restart();

    if (group == null
        || !restart
            .withYieldedRanges(GroupRestart.listYieldedRanges(group))
            .equals(GroupRestart.getChoiceBase(group))
        || Collections.indexOfSubList(
                restart.yieldedRanges(), GroupRestart.listYieldedRanges(group))
            != 0) {
      throw createOutdatedRejection(request);
    }
    return List.of(new StateChange.PutGroup(group.withYieldedRanges(restart.yieldedRanges())));
  }

  private static RpcException createOutdatedRejection(RestartGroups.Request request) {
    return createRejection("groupId=" + request.groupId() + " has changed; repeat the command");
  }

  private static void decommissionNode(ClusterView view, NodeRef lost, List<StateChange> changes) {
    ObservedNode node = view.findNode(lost.id());
    if (node == null) {
      return;
    }
    if (node.isLive() || node.health() == NodeHealth.UNKNOWN) {
      throw createRejection(node.info().name() + " may be running, so it cannot be declared lost");
    }
    changes.add(new StateChange.PutNode(node.info().withDraining(true)));
  }

  private static List<NodeRef> selectReplicas(
      ClusterView view, NodePool pool, GroupPlacement group, GroupRestart restart) {
    List<ObservedNode> replicas =
        pool.completeReplicaSet(
            view.getNodes(
                Stream.concat(restart.survivors().stream(), group.replicas().stream()).toList()));
    if (replicas.size() < ClusterView.REPLICA_COUNT) {
      throw createRejection(
          "The live storage nodes span fewer than 3 zones. Start replacements for the lost nodes first");
    }
    return NodePool.toRefs(replicas);
  }

  private static RpcException createRejection(String message) {
    return new RpcException(RpcException.Code.INVALID, message);
  }
}
