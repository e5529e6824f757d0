package dev.tessera.coordinator;

import dev.tessera.coordinator.placement.ClusterView;
import dev.tessera.coordinator.placement.ObservedNode;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.raft.ReplicatedLog;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the registered coordinators the voters of their Raft group, one change at a time. */
final class CoordinatorMembership {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorMembership.class);

  private final Scheduler scheduler;
  private final RpcClient client;
  private final ReplicatedLog<?> log;
  private final NodeRef self;
  private final int minVoterCount;
  private final Map<NodeRef, Long> lastResponseMillisByVoter = new HashMap<>();
  private boolean changing;

  CoordinatorMembership(
      Scheduler scheduler,
      RpcClient client,
      ReplicatedLog<?> log,
      NodeRef self,
      int minVoterCount) {
    this.scheduler = scheduler;
    this.client = client;
    this.log = log;
    this.self = self;
    this.minVoterCount = minVoterCount;
  }

  /** Returns the voters, without those whose replica is silent although its process may run. */
  List<NodeRef> listResponsiveVoters() {
    long nowMillis = scheduler.getMillis();
    List<NodeRef> voters = log.getVoters();
    lastResponseMillisByVoter.keySet().retainAll(voters);
    List<NodeRef> responsiveVoters = new ArrayList<>();
    for (NodeRef voter : voters) {
      long responseMillis =
          lastResponseMillisByVoter.merge(
              voter, nowMillis, (last, now) -> log.isResponsive(voter) ? now : last);
      if (nowMillis - responseMillis < NodeReport.MIN_FAULT_MILLIS) {
        responsiveVoters.add(voter);
      }
    }
    return responsiveVoters;
  }

  /**
   * Adds a voter, or removes a draining one, only after {@code publishedMap} shows that, because
   * {@link ForeignCoordinators} infers the voters from the storage nodes' copies.
   */
  void convergeVoters(ClusterView view, ClusterMap publishedMap) {
    if (changing) {
      return;
    }
    List<NodeRef> voters = view.getCoordinators();
    List<NodeRef> available =
        view
            .getNodes(node -> node.info().role() == NodeInfo.Role.COORDINATOR && node.isAvailable())
            .stream()
            .map(node -> node.info().ref())
            .toList();
    List<NodeRef> availableVoters = available.stream().filter(voters::contains).toList();
    for (NodeRef voter : voters) {
      ObservedNode node = view.findNode(voter.id());
      // A initial voter whose disk was wiped before its first heartbeat is not in the registry.
      boolean superseded =
          node == null
              ? available.stream().anyMatch(other -> other.address().equals(voter.address()))
              : node.health() == NodeHealth.SUPERSEDED;
      boolean redundant =
          node != null
              && node.isLeaving()
              && availableVoters.size() >= minVoterCount
              && (node.health().isGone()
                  || publishedMap.nodes().stream()
                      .anyMatch(
                          published -> published.ref().equals(voter) && published.draining()));
      if (voter.equals(self) && redundant) {
        log.resignLeadership(availableVoters);
        return;
      } else if (!voter.equals(self) && (superseded || redundant)) {
        runChange("Removing", voter, log.removeReplica(voter));
        return;
      }
    }
    available.stream()
        .filter(node -> voters.stream().noneMatch(voter -> voter.address().equals(node.address())))
        .filter(node ->
            publishedMap.nodes().stream()
                .anyMatch(published -> published.ref().address().equals(node.address())))
        .findFirst()
        .ifPresent(node -> runChange("Adding", node, addVoter(node)));
  }

  private CompletableFuture<Empty> addVoter(NodeRef node) {
    return ForeignLogs.discardLog(client, node)
        .thenComposeAsync(_ -> log.addVoter(node), scheduler);
  }

  private void runChange(String action, NodeRef node, CompletableFuture<Empty> change) {
    LOG.info("{} coordinator={}", action, node);
    changing = true;
    Futures.onCompleteAsync(
        change,
        scheduler,
        _ -> changing = false,
        failure -> {
          LOG.warn("{} coordinator={} failed: {}", action, node, failure.getMessage());
          changing = false;
        });
  }
}
