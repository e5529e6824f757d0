package dev.tessera.blob;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.blob.disk.DiskTable;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.orphan.UploadGeneration;
import dev.tessera.blob.store.BlobLog;
import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.WriteBlobs;
import dev.tessera.protocol.blob.BlobRpc.WriteResult;
import dev.tessera.protocol.blob.BlobRpc.WriteStatus;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Verifies the batches that gateways send and appends them. Runs on event loops. */
final class WriteHandler {
  private final Peers peers;
  private final DiskSet disks;
  private final DiskSupervisor supervisor;
  private final BlobCache cache;
  private final UploadGeneration generation;

  private final Counter blobCounter;

  WriteHandler(
      Peers peers,
      DiskSet disks,
      DiskSupervisor supervisor,
      BlobCache cache,
      UploadGeneration generation,
      MeterRegistry metrics) {
    this.peers = peers;
    this.disks = disks;
    this.supervisor = supervisor;
    this.cache = cache;
    this.generation = generation;

    blobCounter = metrics.counter("tessera.blob.writes");
  }

  CompletableFuture<WriteResult> writeBlobs(WriteBlobs request, boolean small) {
    try {
      return appendBlobs(request, small)
          .thenApply(this::createResult)
          .whenComplete((_, _) -> request.payload().release());
    } catch (RuntimeException failure) {
      request.payload().release();
      throw failure;
    }
  }

  CompletableFuture<WriteResult> probeDisk(NodeRef node) {
    peers.checkReceiver(node.id());
    DiskService service = disks.findWritableService();
    if (service == null) {
      service =
          disks.listServices().stream().findAny().orElseThrow(WriteHandler::createOfflineFailure);
    }
    return service
        .getStore()
        .getWriteLog(true)
        .appendEntries(List.of())
        .thenApply(stored -> createResult(stored ? WriteStatus.STORED : WriteStatus.DISK_FULL));
  }

  private CompletableFuture<WriteStatus> appendBlobs(WriteBlobs request, boolean small) {
    peers.checkReceiver(request.nodeId());
    List<BlobLog.Entry> entries = parseEntries(request);
    return disks.findAssignment(request.volumeId()) != null
        ? appendEntries(request, entries, small)
        : supervisor
            .placeVolume(request.volumeId(), request.membershipVersion())
            .thenCompose(_ -> appendEntries(request, entries, small));
  }

  private CompletableFuture<WriteStatus> appendEntries(
      WriteBlobs request, List<BlobLog.Entry> entries, boolean small) {
    DiskTable.Assignment assignment = disks.findAssignment(request.volumeId());
    DiskSet.Route route = disks.findRoute(assignment);
    if (route == null
        || route.findService() == null
        || (route.isAvoided() && canWriteElsewhere())) {
      return completedFuture(rejectVolume());
    }
    DiskService service = route.service();
    if (request.membershipVersion() < requireNonNull(assignment).membershipVersion()
        || isFenced(request, service)) {
      return completedFuture(WriteStatus.STALE_MEMBERSHIP);
    }
    if (generation.advanceTo(request.generation()) > request.generation()) {
      return completedFuture(WriteStatus.STALE_GENERATION);
    }
    BlobLog log = service.getStore().getWriteLog(small);
    log.getPacer().addDeferrableRecords(request.deferrable() ? entries.size() : 0);
    CompletableFuture<Boolean> appended = log.appendEntries(entries);
    // Copying here overlaps with the commit. Nobody knows the blobs' names before it completes.
    for (BlobLog.Entry entry : entries) {
      boolean isCached =
          request.cache() || (request.cachedSlots() >>> entry.blob().getSlot() & 1) != 0;
      if (isCached && entry.blob().isSmall()) {
        cache.put(entry.blob(), entry.encodedBlob());
      }
    }
    return appended.handle((stored, failure) -> {
      if (failure == null && stored) {
        return finishWrite(request, service);
      }
      boolean isStopped =
          failure != null && RpcException.hasCode(failure, RpcException.Code.UNAVAILABLE);
      if ((failure == null || isStopped)
          && disks.getRoutes().values().stream()
              .anyMatch(other -> other.service() != service && other.acceptsWrites())
          && canWriteElsewhere()) {
        return WriteStatus.VOLUME_UNAVAILABLE;
      } else if (failure != null) {
        throw new CompletionException(failure);
      }
      return WriteStatus.DISK_FULL;
    });
  }

  private boolean canWriteElsewhere() {
    return peers.getMap().allowsWireVersion(WireVersions.VERSION_4)
        && disks.findWritableService() != null;
  }

  /** A gateway avoids only the volume while another disk takes blobs, and otherwise the node. */
  private WriteStatus rejectVolume() {
    if (canWriteElsewhere()) {
      return WriteStatus.VOLUME_UNAVAILABLE;
    }
    throw createOfflineFailure();
  }

  private static RpcException createOfflineFailure() {
    return new RpcException(RpcException.Code.UNAVAILABLE, "No disk of this node takes the blobs");
  }

  /**
   * Checks the fence again now that every lookup finds the blobs. A new replica raises the fence
   * and then lists the index, so either it sees these blobs or this write is not acknowledged.
   */
  private WriteStatus finishWrite(WriteBlobs request, DiskService service) {
    DiskSet.Route route = disks.findRoute(disks.findAssignment(request.volumeId()));
    if (route == null || route.service() != service) {
      return rejectVolume();
    }
    if (isFenced(request, service)) {
      return WriteStatus.STALE_MEMBERSHIP;
    }
    if (request.skippedNodeId() != 0) {
      service
          .getMissedWrites()
          .addWrite(request.skippedNodeId(), request.volumeId(), request.generation());
    }
    blobCounter.increment(request.lengths().length);
    return WriteStatus.STORED;
  }

  private static boolean isFenced(WriteBlobs request, DiskService service) {
    return request.membershipVersion()
        < service.getStore().getIndex().getVolume(request.volumeId()).membershipVersion();
  }

  private static List<BlobLog.Entry> parseEntries(WriteBlobs request) {
    int[] lengths = request.lengths();
    ByteBuffer payload = request.payload().nioBuffer();
    if (lengths.length > BlobRef.SLOTS_PER_BATCH
        || payload.remaining() > BlobRpc.MAX_PAYLOAD_BYTES) {
      throw new RpcException(
          RpcException.Code.INVALID,
          "Batch is too large: blobCount=%d payloadBytes=%d"
              .formatted(lengths.length, payload.remaining()));
    }
    List<BlobLog.Entry> entries = new ArrayList<>(lengths.length);
    int offset = payload.position();
    for (int slot = 0; slot < lengths.length; slot++) {
      BlobRef blob =
          BlobRef.of(
              request.volumeId(), request.generation(), request.batchId(), slot, lengths[slot]);
      BlobRange range = BlobRange.ofBlob(blob);
      if (!range.isValid() || range.getEncodedLength() > payload.limit() - offset) {
        throw new RpcException(RpcException.Code.INVALID, "Invalid length of blob=" + blob);
      }
      ByteBuffer encoded = payload.slice(offset, range.getEncodedLength());
      if (!range.verify(encoded)) {
        throw new RpcException(RpcException.Code.INVALID, "Wrong checksum of blob=" + blob);
      }
      entries.add(new BlobLog.Entry(blob, encoded, null));
      offset += range.getEncodedLength();
    }
    return entries;
  }

  private WriteResult createResult(WriteStatus status) {
    return new WriteResult(status, generation.getCurrent());
  }
}
