package dev.tessera.metadata.leader.garbage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.DeletionBacklog;
import dev.tessera.metadata.state.GarbageQueue;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Deletes the blobs of the garbage queue from their volumes, and then trims the queue. It calls
 * only the nodes that store some of them. The trim moves the deletions that a node has not
 * acknowledged to that node's {@link DeletionBacklog}.
 */
public final class GarbageDrain {
  /** Lets a download that has read its metadata reach the blobs, or retain them. */
  private static final long GRACE_MILLIS = 10_000;

  private static final long PERIOD_MILLIS = 500;

  /** A drain that calls many nodes postpones the next, so that its calls do not grow with them. */
  private static final long PAUSE_MILLIS_PER_NODE = 100;

  private static final long MAX_PAUSE_MILLIS = 20_000;
  private static final long BACKLOG_PERIOD_MILLIS = 1_000;

  private final LeaderTerm term;
  private final DeletionSender sender;
  private final BacklogDelivery backlogs;
  private long nextDrainMillis = Long.MIN_VALUE;

  public GarbageDrain(LeaderTerm term) {
    this.term = term;
    sender = new DeletionSender(term);
    backlogs = new BacklogDelivery(term);
  }

  public void start() {
    term.repeatTask(PERIOD_MILLIS, "The garbage drain", this::drainQueue);
    term.repeatTask(BACKLOG_PERIOD_MILLIS, "The deletion backlog", backlogs::deliverBacklogs);
  }

  /** Drains all blobs whose grace period has ended. */
  private CompletableFuture<Empty> drainQueue() {
    if (term.getState().garbage().isEmpty() || term.getMillis() < nextDrainMillis) {
      return completedFuture(Empty.INSTANCE);
    }
    long maxClockMillis = term.getState().clockMillis() - GRACE_MILLIS;
    return drainUpTo(maxClockMillis);
  }

  private CompletableFuture<Empty> drainUpTo(long maxClockMillis) {
    return term.readSnapshot(
            view -> GroupState.readFrom(view).garbage().readPage(view, maxClockMillis))
        .thenCompose(page ->
            page.blobs().isEmpty()
                ? completedFuture(Empty.INSTANCE)
                : drainPage(page).thenCompose(_ -> drainUpTo(maxClockMillis)));
  }

  private CompletableFuture<?> drainPage(GarbageQueue.Page page) {
    int recoveryHash = term.getNode().clusterMap().get().computeRecoveryHash();
    Map<Integer, Set<Integer>> missedVolumeIdsByNodeId = new TreeMap<>();
    return deleteSlices(page.blobs(), missedVolumeIdsByNodeId)
        .thenCompose(_ -> {
          if (!keepsBacklogs() || missedVolumeIdsByNodeId.isEmpty()) {
            return term.propose(new GroupCommand.TrimGarbage(page.endIndex()));
          }
          List<DeletionBacklog.MissedVolumes> missed = new ArrayList<>();
          missedVolumeIdsByNodeId.forEach((nodeId, volumeIds) ->
              missed.add(new DeletionBacklog.MissedVolumes(nodeId, List.copyOf(volumeIds))));
          return term.propose(new GroupCommand.TrimGarbage(page.endIndex(), missed, recoveryHash))
              .whenComplete((_, _) -> backlogs.addNodes(missed));
        });
  }

  /** The group has back references only once every node can read a backlog's commands. */
  private boolean keepsBacklogs() {
    return term.getState().references() != null;
  }

  /** One row of an earlier release can have more blobs than a frame holds. */
  private CompletableFuture<Void> deleteSlices(
      List<BlobRef> blobs, Map<Integer, Set<Integer>> missedVolumeIdsByNodeId) {
    int count = Math.min(blobs.size(), GarbageQueue.MAX_PAGE_BLOB_COUNT);
    CompletableFuture<Void> deleted = deleteBlobs(blobs.subList(0, count), missedVolumeIdsByNodeId);
    return count == blobs.size()
        ? deleted
        : deleted.thenCompose(
            _ -> deleteSlices(blobs.subList(count, blobs.size()), missedVolumeIdsByNodeId));
  }

  /** Without backlogs, a replica of each volume must acknowledge, from which the others learn. */
  private CompletableFuture<Void> deleteBlobs(
      List<BlobRef> blobs, Map<Integer, Set<Integer>> missedVolumeIdsByNodeId) {
    Map<Integer, List<BlobRef>> blobsByVolumeId =
        blobs.stream().collect(Collectors.groupingBy(BlobRef::volumeId));
    ClusterMap map = term.getNode().clusterMap().get();
    List<Volume> volumes =
        map.volumes().stream().filter(volume -> blobsByVolumeId.containsKey(volume.id())).toList();
    Map<NodeRef, List<BlobRef>> blobsByNode = new LinkedHashMap<>();
    for (Volume volume : volumes) {
      // A node that is behind gets these from its backlog, so that its timeouts delay no other.
      volume.replicas().stream()
          .filter(node -> !backlogs.hasBacklog(node.id()))
          .forEach(node ->
              blobsByNode
                  .computeIfAbsent(node, _ -> new ArrayList<>())
                  .addAll(blobsByVolumeId.getOrDefault(volume.id(), List.of())));
    }
    nextDrainMillis =
        term.getMillis() + Math.min(PAUSE_MILLIS_PER_NODE * blobsByNode.size(), MAX_PAUSE_MILLIS);
    // A volume that a resume has lost may never return. If it does, its nodes sweep it.
    Set<Integer> pendingVolumeIds =
        new TreeSet<>(map.followsResume() ? Set.of() : blobsByVolumeId.keySet());
    return sender
        .sendDeletions(blobsByNode)
        .thenAccept(failedNodes -> {
          for (Volume volume : volumes) {
            List<NodeRef> missingNodes =
                volume.replicas().stream()
                    .filter(node -> failedNodes.contains(node) || !blobsByNode.containsKey(node))
                    .toList();
            missingNodes.forEach(node ->
                missedVolumeIdsByNodeId
                    .computeIfAbsent(node.id(), _ -> new TreeSet<>())
                    .add(volume.id()));
            if (keepsBacklogs() || missingNodes.size() < volume.replicas().size()) {
              pendingVolumeIds.remove(volume.id());
            } else {
              pendingVolumeIds.add(volume.id());
            }
          }
          if (!pendingVolumeIds.isEmpty()) {
            throw new RpcException(
                RpcException.Code.UNAVAILABLE,
                "No replica deleted the blobs of volumeIds=" + pendingVolumeIds);
          }
        });
  }
}
