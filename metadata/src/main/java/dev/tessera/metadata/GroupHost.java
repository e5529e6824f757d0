package dev.tessera.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.NodeContext;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.GroupSurvey;
import dev.tessera.raft.RaftHost;
import dev.tessera.raft.RaftReplica;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the Raft replicas that a storage node should host, and destroys those that have left. */
public final class GroupHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupHost.class);
  private static final String NAME_PREFIX = "metadata-";
  private static final long CHECK_PERIOD_MILLIS = 1_000;
  private static final long DESCRIBE_TIMEOUT_MILLIS = 500;

  /** Time for the commit of an addition for which the replica had caught up before it closed. */
  private static final long SECOND_CHECK_DELAY_MILLIS = 1_000;

  private final MetadataService service;
  private final NodeContext node;
  private final RaftHost raftHost;
  private final Executor executor;

  /** Confined to {@link #executor}. */
  private final Map<Integer, RaftReplica<ApplyResult>> openReplicas = new HashMap<>();

  /** Confined to {@link #executor}. */
  private final Set<String> groupsOnDisk;

  /** The closed replicas that await their second check. Confined to {@link #executor}. */
  private final Set<Integer> leavingGroupIds = new HashSet<>();

  /** {@code executor} has one thread, which may block. */
  public GroupHost(MetadataService service, RaftHost raftHost, Executor executor) {
    this.service = service;
    this.node = service.getNode();
    this.raftHost = raftHost;
    this.executor = executor;
    groupsOnDisk = new HashSet<>(raftHost.listGroups());
    node.scheduler()
        .scheduleRepeating(
            CHECK_PERIOD_MILLIS,
            () -> {
              updatePlacement(node.clusterMap().get());
              service.describeGroups().forEach(this::destroyIfRemoved);
            });
  }

  /** Opens the replicas that are on disk or placed here. Callable from any thread. */
  public void updatePlacement(ClusterMap map) {
    executor.execute(() -> {
      for (GroupPlacement group : map.groups()) {
        if (!openReplicas.containsKey(group.id())
            && !leavingGroupIds.contains(group.id())
            && (group.replicas().contains(node.self())
                || groupsOnDisk.contains(NAME_PREFIX + group.id()))) {
          openReplica(group);
        }
      }
    });
  }

  private void openReplica(GroupPlacement group) {
    groupsOnDisk.add(NAME_PREFIX + group.id());
    GroupReplica replica = service.addReplica(group.id());
    RaftReplica<ApplyResult> raftReplica;
    try {
      raftReplica =
          raftHost.openReplica(
              NAME_PREFIX + group.id(), group.founders(), replica.getStateMachine());
    } catch (UncheckedIOException failure) {
      // A full or failing disk must not stop the node's other groups and its blob reads.
      LOGGER.error("Cannot open the replica of groupId={}", group.id(), failure);
      service.removeReplica(group.id());
      return;
    }
    openReplicas.put(group.id(), raftReplica);
    replica.start(raftReplica);
    // The next periodic check opens a failed replica again.
    raftReplica
        .getFailure()
        .thenAcceptAsync(
            failure -> {
              LOGGER.error("The replica of groupId={} has stopped", group.id(), failure);
              if (openReplicas.remove(group.id(), raftReplica)) {
                service.removeReplica(group.id());
                raftReplica.close();
              }
            },
            executor);
  }

  private void destroyIfRemoved(GroupStatus local) {
    checkRemoval(local)
        .thenAccept(removed -> {
          if (removed) {
            executor.execute(() -> closeRemovedReplica(local));
          }
        });
  }

  /**
   * Returns whether a leader that is not behind {@code local} has committed this node's removal.
   */
  private CompletableFuture<Boolean> checkRemoval(GroupStatus local) {
    GroupPlacement placement = node.findPlacement(local.groupId());
    if (placement == null || placement.replicas().contains(node.self())) {
      return completedFuture(false);
    }
    return GroupSurvey.describeGroups(
            node.rpc(), placement.replicas().stream(), DESCRIBE_TIMEOUT_MILLIS)
        .thenApply(statuses -> statuses.stream().anyMatch(remote -> hasRemovedSelf(remote, local)));
  }

  private boolean hasRemovedSelf(GroupStatus remote, GroupStatus local) {
    return remote.groupId() == local.groupId()
        && remote.leading()
        && remote.record().epoch() >= local.record().epoch()
        && Stream.concat(remote.record().fenceSet().stream(), remote.voters().stream())
            .noneMatch(replica -> replica.id() == node.self().id());
  }

  /**
   * A leader with a newer map may be adding this replica again. It cannot add a closed one, so only
   * a second check, after the close, permits the deletion.
   */
  private void closeRemovedReplica(GroupStatus local) {
    RaftReplica<ApplyResult> raftReplica =
        isPlacedElsewhere(local.groupId()) ? openReplicas.remove(local.groupId()) : null;
    if (raftReplica == null) {
      return;
    }
    leavingGroupIds.add(local.groupId());
    service.removeReplica(local.groupId());
    raftReplica.close();
    node.scheduler()
        .schedule(
            SECOND_CHECK_DELAY_MILLIS,
            () ->
                checkRemoval(local)
                    .thenAcceptAsync(
                        removed -> finishRemoval(local.groupId(), raftReplica, removed), executor));
  }

  /** The next periodic check opens the replica again, unless it is destroyed here. */
  private void finishRemoval(int groupId, RaftReplica<ApplyResult> closedReplica, boolean removed) {
    leavingGroupIds.remove(groupId);
    if (removed && isPlacedElsewhere(groupId)) {
      LOGGER.info("Destroying the replica of groupId={}, which has moved to other nodes", groupId);
      closedReplica.destroy();
      groupsOnDisk.remove(NAME_PREFIX + groupId);
    }
  }

  private boolean isPlacedElsewhere(int groupId) {
    GroupPlacement placement = node.findPlacement(groupId);
    return placement != null && !placement.replicas().contains(node.self());
  }
}
