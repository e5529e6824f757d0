package dev.tessera.blob.orphan;

import static java.util.Objects.requireNonNull;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.repair.DanglingReferences;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.GroupStatuses;
import dev.tessera.protocol.metadata.MetadataRpc.RaiseGenerationRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import dev.tessera.protocol.metadata.MetadataRpc.ScanRequest;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One scan of the blob references in all metadata groups. Blocks. */
final class ReferenceScanner {
  private static final int MAX_ATTEMPTS_PER_PAGE = 5;
  private static final long RETRY_DELAY_MILLIS = 500;

  /** A restart and an acceptance skip far more epochs than this, and no scan lasts for as many. */
  private static final int MAX_EPOCH_ADVANCE = 1 << 15;

  private record Replica(int groupId, int nodeId) {}

  private final Peers peers;
  private final int minGeneration;
  private final BlockedSnapshots blockedSnapshots;
  private final Map<Integer, NodeRef> snapshotSendersByGroupId = new HashMap<>();
  private final Set<Integer> fencedGroupIds = new HashSet<>();
  private final Map<Integer, EpochRecord> records = new HashMap<>();
  private final Set<Replica> currentReplicas = new HashSet<>();
  private final Set<Replica> firstPassReplicas = new HashSet<>();
  private final Map<Integer, Integer> firstEpochsByGroupId = new HashMap<>();
  private boolean isSecondPass;
  private ObjectKey position = ObjectKey.MIN;
  private long sequenceLimit;
  private int fencedGeneration = Integer.MAX_VALUE;
  private byte @Nullable [] lastPartRow;

  ReferenceScanner(Peers peers, int minGeneration) {
    this(peers, minGeneration, BlockedSnapshots.NONE);
  }

  /**
   * Reads each group of {@code blockedSnapshots} only at its snapshot's sender, without a caught-up
   * majority. That replica may lack the latest references, so such a scan permits only the deletion
   * of blobs whose tombstone a peer has.
   */
  ReferenceScanner(Peers peers, int minGeneration, BlockedSnapshots blockedSnapshots) {
    this.peers = peers;
    this.minGeneration = minGeneration;
    this.blockedSnapshots = blockedSnapshots;
  }

  /**
   * Returns the next references, or null once the pages tile the whole key space. Every page comes
   * from a snapshot that rejects new references below the minimum generation, so together they
   * include every older blob that is or ever will be referenced.
   */
  @Nullable ScanPage readNextPage() throws InterruptedException {
    if (!position.isBefore(ObjectKey.MAX)) {
      return null;
    }
    for (int attempt = 1; ; attempt++) {
      try {
        if (attempt > 1 || records.isEmpty()) {
          describeGroups();
        }
        ScanPage page = requestPage(attempt);
        fencedGeneration = Math.min(fencedGeneration, page.minGeneration());
        position = page.end();
        sequenceLimit = page.sequenceLimit();
        lastPartRow = page.lastPartRow();
        return page;
      } catch (RpcException failure) {
        if (attempt == MAX_ATTEMPTS_PER_PAGE) {
          throw failure;
        }
        fencedGroupIds.clear();
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  /**
   * Starts again after the last page, with other replicas than those that have been read. A row
   * that one replica has lost must not free its blobs before a comparison has restored it.
   */
  void startSecondPass() {
    isSecondPass = true;
    position = ObjectKey.MIN;
    sequenceLimit = 0;
    lastPartRow = null;
  }

  /**
   * Runs both passes and {@link #checkHistory}. The blobs that it did not visit are unreferenced.
   */
  void visitAllReferences(Consumer<BlobRef> visitor) throws InterruptedException {
    visitRemainingPages(visitor);
    startSecondPass();
    visitRemainingPages(visitor);
    checkHistory();
  }

  private void visitRemainingPages(Consumer<BlobRef> visitor) throws InterruptedException {
    for (ScanPage page = readNextPage(); page != null; page = readNextPage()) {
      page.blobs().forEach(visitor);
    }
  }

  /**
   * Throws {@link RpcException} unless each scanned group still continues the history that was
   * read. Call it just before deleting blobs, because this process may have been paused during a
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
            "groupId=%d was scanned in epoch=%d, and has been recovered in epoch=%d"
                .formatted(groupId, firstEpoch, epoch));
      }
    });
  }

  /** Returns the generation below which the groups of all pages so far reject new references. */
  int getFencedGeneration() {
    return fencedGeneration;
  }

  private ScanPage requestPage(int attempt) throws InterruptedException {
    for (Map.Entry<Integer, EpochRecord> entry : records.entrySet()) {
      for (OwnedRange owned : entry.getValue().ranges()) {
        if (owned.range().contains(position)) {
          return scanGroup(
              entry.getKey(),
              entry.getValue().leader(),
              selectReplica(entry.getKey(), entry.getValue(), attempt),
              new KeyRange(position, owned.range().end()));
        }
      }
    }
    throw new RpcException(
        RpcException.Code.UNAVAILABLE, "No known group owns position=" + position);
  }

  private NodeRef selectReplica(int groupId, EpochRecord record, int attempt) {
    NodeRef snapshotSender = snapshotSendersByGroupId.get(groupId);
    if (snapshotSender != null) {
      return snapshotSender;
    }
    boolean readsLeader = !isSecondPass || record.fenceSet().size() == 1;
    List<NodeRef> candidates =
        readsLeader
            ? List.of(record.leader())
            : record.fenceSet().stream()
                .filter(node -> !firstPassReplicas.contains(new Replica(groupId, node.id())))
                .toList();
    // A restarted replica serves scans before it has applied the end of its log.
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
    if (!isSecondPass) {
      firstPassReplicas.add(new Replica(groupId, selected.id()));
    }
    return selected;
  }

  private ScanPage scanGroup(int groupId, NodeRef leader, NodeRef replica, KeyRange range)
      throws InterruptedException {
    checkEpoch(groupId);
    firstEpochsByGroupId.putIfAbsent(groupId, requireNonNull(records.get(groupId)).epoch());
    if (minGeneration > 0 && fencedGroupIds.add(groupId)) {
      peers.callNode(
          leader, MetadataRpc.RAISE_GENERATION, new RaiseGenerationRequest(groupId, minGeneration));
    }
    ScanPage page =
        peers.callNode(
            replica,
            MetadataRpc.SCAN_RANGE,
            new ScanRequest(groupId, range, true, sequenceLimit, lastPartRow));
    if (page.minGeneration() < minGeneration
        || !(position.isBefore(page.end())
            || (position.equals(page.end())
                && (page.sequenceLimit() != 0 || page.lastPartRow() != null)))
        || range.end().isBefore(page.end())) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "groupId=%d responded to a scan of %s at minGeneration=%d with end=%s at minGeneration=%d"
              .formatted(groupId, range, minGeneration, page.end(), page.minGeneration()));
    }
    return page;
  }

  /** Rejects an epoch that a restart replaces, or whose leader may have been deposed unnoticed. */
  private void checkEpoch(int groupId) {
    EpochRecord record = requireNonNull(records.get(groupId));
    long replicaCount =
        currentReplicas.stream().filter(replica -> replica.groupId() == groupId).count();
    boolean restarting =
        peers.getMap().groups().stream()
            .anyMatch(group -> group.id() == groupId && group.isRestarting(record.epoch()));
    boolean hasMajority =
        replicaCount >= record.getMajority() || snapshotSendersByGroupId.containsKey(groupId);
    if (restarting || !hasMajority) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "epoch=%d of groupId=%d may be outdated: restarting=%b, current replicaCount=%d"
              .formatted(record.epoch(), groupId, restarting, replicaCount));
    }
  }

  private void describeGroups() throws InterruptedException {
    List<NodeRef> nodes =
        peers.getMap().groups().stream()
            .flatMap(group -> group.replicas().stream())
            .distinct()
            .toList();
    currentReplicas.clear();
    snapshotSendersByGroupId.clear();
    Map<NodeRef, GroupStatuses> responses =
        peers.callEachNode(nodes, MetadataRpc.DESCRIBE_GROUPS, _ -> Empty.INSTANCE);
    for (var response : responses.entrySet()) {
      for (GroupStatus status : response.getValue().groups()) {
        if (status.confirming()) {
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
        && (status.confirming() || !DanglingReferences.hasRecovery(peers.getMap()));
  }
}
