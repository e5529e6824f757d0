package dev.tessera.metadata.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.GarbageQueue;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.WireVersions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Deletes the blobs of the garbage queue from their volumes, and then trims the queue. */
final class GarbageDrain {
  /** Lets a download that has read its metadata reach the blobs, or retain them. */
  private static final long GRACE_MILLIS = 10_000;

  private static final long DELETE_TIMEOUT_MILLIS = 3_000;

  /** An older confirmation of leadership may predate a pause that spanned a recovery. */
  private static final long MAX_CONFIRMATION_AGE_MILLIS = 5_000;

  private static final long PERIOD_MILLIS = 500;

  private final LeaderTerm term;

  GarbageDrain(LeaderTerm term) {
    this.term = term;
  }

  void start() {
    term.repeatTask(PERIOD_MILLIS, "The garbage drain", this::drainQueue);
  }

  /** Drains all blobs whose grace period has ended. */
  private CompletableFuture<Empty> drainQueue() {
    if (term.getState().garbage().isEmpty()) {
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
                : deleteSlices(page.blobs())
                    .thenCompose(_ -> term.propose(new GroupCommand.TrimGarbage(page.endIndex())))
                    .thenCompose(_ -> drainUpTo(maxClockMillis)));
  }

  /** One row of the queue can have more blobs than a frame holds. */
  private CompletableFuture<Void> deleteSlices(List<BlobRef> blobs) {
    int count = Math.min(blobs.size(), GarbageQueue.MAX_PAGE_BLOB_COUNT);
    // Read before the confirmation, because a pause after it can span an acceptance.
    GroupPlacement placement = term.getNode().findPlacement(term.getGroupId());
    long acceptanceNumber = placement == null ? 0 : placement.acceptanceNumber();
    CompletableFuture<Void> deleted =
        confirmLeadership()
            .thenCompose(_ -> deleteBlobs(blobs.subList(0, count), acceptanceNumber));
    return count == blobs.size()
        ? deleted
        : deleted.thenCompose(_ -> deleteSlices(blobs.subList(count, blobs.size())));
  }

  /**
   * A leader that was paused during a restart or an acceptance has the queue of an abandoned
   * history, whose blobs may be referenced again.
   */
  private CompletableFuture<Void> confirmLeadership() {
    long startMillis = term.getMillis();
    return term.completeOnScheduler(term.getLog().awaitReadIndex())
        .thenRun(() -> {
          long ageMillis = term.getMillis() - startMillis;
          if (term.isRestarting() || ageMillis > MAX_CONFIRMATION_AGE_MILLIS) {
            throw new RpcException(
                RpcException.Code.UNAVAILABLE,
                "The garbage queue may be outdated: restarting=%b, confirmation ageMillis=%d"
                    .formatted(term.isRestarting(), ageMillis));
          }
        });
  }

  private BlobRpc.DeleteBlobs createRequest(List<BlobRef> blobs, long acceptanceNumber) {
    return term.getNode().clusterMap().get().allowsWireVersion(WireVersions.VERSION_3)
        ? new BlobRpc.DeleteBlobs(
            blobs, term.getGroupId(), term.getState().record().epoch(), acceptanceNumber)
        : new BlobRpc.DeleteBlobs(blobs);
  }

  /**
   * Succeeds if a replica of each volume acknowledges. The others learn of the deletion from it.
   */
  private CompletableFuture<Void> deleteBlobs(List<BlobRef> deletedBlobs, long acceptanceNumber) {
    Map<Integer, List<BlobRef>> blobsByVolume =
        deletedBlobs.stream().collect(Collectors.groupingBy(BlobRef::volumeId));
    Map<NodeRef, List<BlobRef>> blobsByNode = new LinkedHashMap<>();
    ClusterMap map = term.getNode().clusterMap().get();
    for (Volume volume : map.volumes()) {
      List<BlobRef> blobs = blobsByVolume.get(volume.id());
      if (blobs != null) {
        volume
            .replicas()
            .forEach(replica ->
                blobsByNode.computeIfAbsent(replica, _ -> new ArrayList<>()).addAll(blobs));
      }
    }
    Set<Integer> unacknowledgedVolumes = new TreeSet<>(blobsByVolume.keySet());
    if (map.followsResume()) {
      // A lost volume may never return. If it does, the orphan collection deletes these blobs.
      unacknowledgedVolumes.retainAll(
          map.volumes().stream().map(Volume::id).collect(Collectors.toSet()));
    }
    List<CompletableFuture<?>> calls = new ArrayList<>();
    blobsByNode.forEach((node, blobs) ->
        calls.add(
            term.call(
                    node.address(),
                    BlobRpc.DELETE_BLOBS,
                    createRequest(blobs, acceptanceNumber),
                    DELETE_TIMEOUT_MILLIS)
                .thenRun(
                    () -> blobs.forEach(blob -> unacknowledgedVolumes.remove(blob.volumeId())))));
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .thenRun(() -> {
          if (!unacknowledgedVolumes.isEmpty()) {
            throw new RpcException(
                RpcException.Code.UNAVAILABLE,
                "No replica deleted the blobs of volumeIds=" + unacknowledgedVolumes);
          }
        });
  }
}
