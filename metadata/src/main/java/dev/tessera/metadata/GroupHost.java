package dev.tessera.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.raft.RaftHost;
import dev.tessera.raft.RaftReplica;
import dev.tessera.rpc.Futures;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the Raft replicas that a storage node should host, and destroys those that have left. */
public final class GroupHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupHost.class);
  public static final String NAME_PREFIX = "metadata-";
  private static final Pattern GROUP_NAME_PATTERN = Pattern.compile(NAME_PREFIX + "[0-9]{1,9}");
  private static final long CHECK_PERIOD_MILLIS = 1_000;
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 1_000;

  /** A disk that waits for running peers is verified well within this time. */
  private static final long MAX_VERIFICATION_WAIT_MILLIS = 10_000;

  private final MetadataService service;
  private final NodeContext node;
  private final RaftHost raftHost;
  private final Executor executor;

  /** Confined to {@link #executor}. */
  private final Map<Integer, RaftReplica<ApplyResult>> openReplicas = new HashMap<>();

  /** Confined to {@link #executor}. */
  private final Set<String> groupsOnDisk;

  /** The closed replicas that await their second confirmation. Confined to {@link #executor}. */
  private final Set<Integer> leavingGroupIds = new HashSet<>();

  /** Since when each replica has had an unverified disk. Written on {@link #executor}. */
  private final Map<Integer, Long> waitStartMillisByGroupId = new ConcurrentHashMap<>();

  /** Written on {@link #executor}. */
  private volatile List<Integer> lostGroupIds = List.of();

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
              service.describeGroups().forEach(group -> destroyIfRemoved(group.groupId()));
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
      List.copyOf(openReplicas.keySet()).forEach(this::closeIfLost);
      lostGroupIds = listLostGroupIds(node.clusterMap().get());
      openReplicas.forEach((groupId, replica) -> {
        if (replica.isDiskVerified()) {
          waitStartMillisByGroupId.remove(groupId);
        } else {
          waitStartMillisByGroupId.putIfAbsent(groupId, node.scheduler().getMillis());
        }
      });
    });
  }

  /** Returns the lost groups with a replica on disk. Thread-safe. */
  public List<Integer> getLostGroupIds() {
    return lostGroupIds;
  }

  private List<Integer> listLostGroupIds(ClusterMap map) {
    if (!map.followsResume()) {
      return List.of();
    }
    return groupsOnDisk.stream()
        .filter(name -> GROUP_NAME_PATTERN.matcher(name).matches())
        .map(name -> Integer.valueOf(name.substring(NAME_PREFIX.length())))
        .filter(map::isLostGroup)
        .sorted()
        .toList();
  }

  /** Keeps the files, because the coordinators may place the group here again. */
  private void closeIfLost(int groupId) {
    RaftReplica<ApplyResult> raftReplica =
        node.clusterMap().get().isLostGroup(groupId) ? openReplicas.remove(groupId) : null;
    if (raftReplica != null) {
      LOGGER.warn("Closing the replica of groupId={}, which the resumed state lacks", groupId);
      service.removeReplica(groupId);
      waitStartMillisByGroupId.remove(groupId);
      raftReplica.close();
      raftHost.suspendVerification(NAME_PREFIX + groupId);
    }
  }

  private void openReplica(GroupPlacement group) {
    groupsOnDisk.add(NAME_PREFIX + group.id());
    GroupReplica replica = service.addReplica(group.id());
    RaftReplica<ApplyResult> raftReplica;
    try {
      raftReplica =
          raftHost.openReplica(
              NAME_PREFIX + group.id(), group.initialVoters(), replica.getStateMachine());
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

  private void destroyIfRemoved(int groupId) {
    confirmRemoval(groupId)
        .thenAccept(removed -> {
          if (removed) {
            executor.execute(() -> closeRemovedReplica(groupId));
          }
        });
  }

  /** Returns whether the group's leader confirms this node's removal. Needs the scheduler. */
  private CompletableFuture<Boolean> confirmRemoval(int groupId) {
    GroupPlacement placement = node.findPlacement(groupId);
    boolean isBlocked = isBlockedByVerification(groupId);
    if (placement == null || (placement.replicas().contains(node.self()) && !isBlocked)) {
      return completedFuture(false);
    }
    ReplicaRpc.RemovalRequest request =
        new ReplicaRpc.RemovalRequest(groupId, node.self(), isBlocked);
    return Futures.collectSuccesses(
            placement.replicas().stream()
                .map(replica ->
                    node.rpc()
                        .call(
                            replica.address(),
                            ReplicaRpc.CONFIRM_REMOVAL,
                            request,
                            CONFIRMATION_TIMEOUT_MILLIS))
                .toList())
        .thenApply(confirmations -> !confirmations.isEmpty());
  }

  /**
   * A leader with a newer map may add this replica again after its confirmation. It cannot add a
   * closed one, so only a second confirmation, after the close, permits the deletion.
   */
  private void closeRemovedReplica(int groupId) {
    RaftReplica<ApplyResult> raftReplica =
        isDispensable(groupId) ? openReplicas.remove(groupId) : null;
    if (raftReplica == null) {
      return;
    }
    leavingGroupIds.add(groupId);
    service.removeReplica(groupId);
    raftReplica.close();
    Futures.composeAsync(() -> confirmRemoval(groupId), node.scheduler())
        .thenAcceptAsync(removed -> finishRemoval(groupId, raftReplica, removed), executor);
  }

  /** The next periodic check opens the replica again, unless it is destroyed here. */
  private void finishRemoval(int groupId, RaftReplica<ApplyResult> closedReplica, boolean removed) {
    leavingGroupIds.remove(groupId);
    if (removed && isDispensable(groupId)) {
      LOGGER.info("Destroying the replica of groupId={}, which has moved to other nodes", groupId);
      closedReplica.destroy();
      groupsOnDisk.remove(NAME_PREFIX + groupId);
      waitStartMillisByGroupId.remove(groupId);
    }
  }

  private boolean isDispensable(int groupId) {
    return isPlacedElsewhere(groupId) || isBlockedByVerification(groupId);
  }

  /**
   * A removed replica may await a former voter that never returns. If the group is placed here
   * again, only an empty replica can join it.
   */
  private boolean isBlockedByVerification(int groupId) {
    Long startMillis = waitStartMillisByGroupId.get(groupId);
    return startMillis != null
        && node.scheduler().getMillis() - startMillis >= MAX_VERIFICATION_WAIT_MILLIS;
  }

  private boolean isPlacedElsewhere(int groupId) {
    GroupPlacement placement = node.findPlacement(groupId);
    return placement != null && !placement.replicas().contains(node.self());
  }
}
