package dev.tessera.blob.reference;

import static java.util.Objects.requireNonNull;

import dev.tessera.blob.node.Peers;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.GroupStatuses;
import dev.tessera.protocol.metadata.MetadataRpc.RaiseGenerationRequest;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The replicas of all metadata groups as they last described themselves, and the checks that they
 * have the current history. Confined to one thread, on which it blocks.
 */
public final class GroupReplicas {
  /** A call that {@link #retryCall} repeats. {@code attempt} counts from 1. */
  interface Call<T> {
    T run(int attempt) throws InterruptedException;
  }

  /**
   * The replicas for two reads of the same rows. A row that one replica has lost must not free its
   * blobs before a comparison has restored it, so the second read uses neither a leader nor a
   * replica of the first.
   */
  final class Selection {
    private final Set<Replica> firstReplicas = new HashSet<>();
    private boolean isSecondRead;

    void startSecondRead() {
      isSecondRead = true;
    }

    /** Throws {@link RpcException} unless a suitable replica has the current history. */
    NodeRef selectReplica(int groupId, int attempt) {
      checkEpoch(groupId);
      EpochRecord record = requireNonNull(records.get(groupId));
      firstEpochsByGroupId.putIfAbsent(groupId, record.epoch());
      NodeRef snapshotSender = snapshotSendersByGroupId.get(groupId);
      if (snapshotSender != null) {
        hasReadSnapshotSender = true;
        return snapshotSender;
      }
      boolean readsLeader = !isSecondRead || record.fenceSet().size() == 1;
      List<NodeRef> candidates =
          readsLeader
              ? List.of(record.leader())
              : record.fenceSet().stream()
                  // The first read has skipped a group that then owned no range.
                  .filter(node -> !node.equals(record.leader()))
                  .filter(node -> !firstReplicas.contains(new Replica(groupId, node.id())))
                  .toList();
      // A restarted replica serves reads before it has applied the end of its log.
      List<NodeRef> current =
          candidates.stream()
              .filter(node -> currentReplicas.contains(new Replica(groupId, node.id())))
              .toList();
      if (current.isEmpty()) {
        throw new RpcException(
            RpcException.Code.UNAVAILABLE,
            "None of replicas=%s of groupId=%d has caught up".formatted(candidates, groupId));
      }
      NodeRef selected = current.get(attempt % current.size());
      if (!isSecondRead) {
        firstReplicas.add(new Replica(groupId, selected.id()));
      }
      return selected;
    }
  }

  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final long RETRY_DELAY_MILLIS = 500;

  /** A restart and an acceptance skip far more epochs than this, and no read lasts for as many. */
  private static final int MAX_EPOCH_ADVANCE = 1 << 15;

  private record Replica(int groupId, int nodeId) {}

  private final Peers peers;
  private final BlockedSnapshots blockedSnapshots;
  private final long retryDelayMillis;
  private final int recoveryHash;
  private final Map<Integer, NodeRef> snapshotSendersByGroupId = new HashMap<>();
  private final Map<Integer, EpochRecord> records = new TreeMap<>();
  private final Set<Replica> currentReplicas = new HashSet<>();
  private final Map<Integer, Integer> firstEpochsByGroupId = new HashMap<>();
  private final Map<Integer, Integer> currentCountsByGroupId = new HashMap<>();
  private boolean hasReadSnapshotSender;

  /**
   * Each group of {@code blockedSnapshots} is read only at its snapshot's sender, without a
   * caught-up majority.
   */
  public GroupReplicas(Peers peers, BlockedSnapshots blockedSnapshots) {
    this(peers, blockedSnapshots, RETRY_DELAY_MILLIS);
  }

  public GroupReplicas(Peers peers, BlockedSnapshots blockedSnapshots, long retryDelayMillis) {
    this.peers = peers;
    this.blockedSnapshots = blockedSnapshots;
    this.retryDelayMillis = retryDelayMillis;
    recoveryHash = peers.getMap().computeRecoveryHash();
  }

  Peers getPeers() {
    return peers;
  }

  /** Returns whether some read may have lacked the latest references. */
  boolean hasReadSnapshotSender() {
    return hasReadSnapshotSender;
  }

  /**
   * Returns the records of the groups that own ranges. A group that a resume has lost is included
   * only while it runs.
   */
  Map<Integer, EpochRecord> collectOwners() {
    ClusterMap map = peers.getMap();
    Map<Integer, EpochRecord> owners = new TreeMap<>(records);
    owners.values().removeIf(record -> record.ranges().isEmpty());
    owners.keySet().removeIf(groupId -> map.isLostGroup(groupId) && !hasMajority(groupId));
    return owners;
  }

  /** Runs {@code call}, and after a failure again with new descriptions of the groups. */
  <T> T retryCall(Call<T> call) throws InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        if (attempt > 1 || records.isEmpty()) {
          describeGroups();
        }
        return call.run(attempt);
      } catch (RpcException failure) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
        Thread.sleep(retryDelayMillis);
      }
    }
  }

  /** Makes every group that owns a range reject new references below {@code minGeneration}. */
  public void raiseFences(int minGeneration) throws InterruptedException {
    retryCall(_ -> {
      List<CompletableFuture<Empty>> calls = new ArrayList<>();
      collectOwners()
          .forEach((groupId, record) ->
              calls.add(
                  peers.callNodeAsync(
                      record.leader(),
                      MetadataRpc.RAISE_GENERATION,
                      new RaiseGenerationRequest(groupId, minGeneration))));
      return Peers.awaitResults(calls);
    });
  }

  /**
   * Throws {@link RpcException} unless each group that has been read still continues that history.
   * Call it just before deleting blobs, because this process may have been paused during a
   * recovery.
   */
  void checkHistory() throws InterruptedException {
    describeGroups();
    firstEpochsByGroupId.forEach((groupId, firstEpoch) -> {
      checkEpoch(groupId);
      int epoch = requireNonNull(records.get(groupId)).epoch();
      if (epoch - firstEpoch > MAX_EPOCH_ADVANCE) {
        throw new RpcException(
            RpcException.Code.UNAVAILABLE,
            "groupId=%d was read in epoch=%d, and has been recovered in epoch=%d"
                .formatted(groupId, firstEpoch, epoch));
      }
    });
    if (peers.getMap().computeRecoveryHash() != recoveryHash) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "The map shows a recovery since recoveryHash=" + recoveryHash);
    }
  }

  /** Records that a response came from a snapshot of {@code epoch}, for {@link #checkHistory}. */
  void recordReadEpoch(int groupId, int epoch) {
    firstEpochsByGroupId.merge(groupId, epoch, Math::min);
  }

  /** Rejects an epoch that a restart replaces, or whose leader may have been deposed unnoticed. */
  private void checkEpoch(int groupId) {
    int epoch = requireNonNull(records.get(groupId)).epoch();
    boolean restarting =
        peers.getMap().groups().stream()
            .anyMatch(group -> group.id() == groupId && group.isRestarting(epoch));
    if (restarting || !hasMajority(groupId)) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "epoch=%d of groupId=%d may be outdated: restarting=%b, hasMajority=%b"
              .formatted(epoch, groupId, restarting, hasMajority(groupId)));
    }
  }

  private boolean hasMajority(int groupId) {
    return currentCountsByGroupId.getOrDefault(groupId, 0)
            >= requireNonNull(records.get(groupId)).getMajority()
        || snapshotSendersByGroupId.containsKey(groupId);
  }

  private void describeGroups() throws InterruptedException {
    List<NodeRef> nodes =
        peers.getMap().groups().stream()
            .flatMap(group -> group.replicas().stream())
            .distinct()
            .toList();
    currentReplicas.clear();
    currentCountsByGroupId.clear();
    snapshotSendersByGroupId.clear();
    Map<NodeRef, GroupStatuses> responses =
        peers.callEachNode(nodes, MetadataRpc.DESCRIBE_GROUPS, _ -> Empty.INSTANCE);
    for (var response : responses.entrySet()) {
      for (GroupStatus status : response.getValue().groups()) {
        if (status.confirming()) {
          currentCountsByGroupId.merge(status.groupId(), 1, Integer::sum);
          currentReplicas.add(new Replica(status.groupId(), response.getKey().id()));
        }
        records.merge(
            status.groupId(),
            status.record(),
            (known, other) -> other.epoch() > known.epoch() ? other : known);
      }
    }
    responses.forEach((node, response) ->
        response.groups().stream()
            .filter(status -> isCurrentSnapshotSender(node, status))
            .forEach(status -> snapshotSendersByGroupId.put(status.groupId(), node)));
  }

  /**
   * Returns whether {@code node} has the group's current history. It leads this node's replica, and
   * every majority includes one of the two, so no recovery has opened an epoch without them.
   */
  private boolean isCurrentSnapshotSender(NodeRef node, GroupStatus status) {
    EpochRecord record = requireNonNull(records.get(status.groupId()));
    long otherVoterCount =
        record.fenceSet().stream()
            .filter(voter -> voter.id() != node.id() && voter.id() != peers.self().id())
            .count();
    return node.address()
            .equals(blockedSnapshots.findSenderAddress(status.groupId(), status.record().term()))
        && status.record().epoch() == record.epoch()
        && otherVoterCount < record.getMajority()
        // A restarted replica may not have applied the entries that created the revived objects.
        && (status.confirming() || peers.getMap().computeRecoveryHash() == 0);
  }
}
