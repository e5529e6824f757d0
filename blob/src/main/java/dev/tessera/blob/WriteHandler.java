package dev.tessera.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.orphan.UploadGeneration;
import dev.tessera.blob.repair.MissedWrites;
import dev.tessera.blob.store.BlobLog;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.WriteBlobs;
import dev.tessera.protocol.blob.BlobRpc.WriteResult;
import dev.tessera.protocol.blob.BlobRpc.WriteStatus;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Verifies the batches that gateways send and appends them. Runs on event loops. */
final class WriteHandler {
  private final Peers peers;
  private final BlobStore store;
  private final BlobCache cache;
  private final UploadGeneration generation;
  private final MissedWrites missedWrites;
  private final Counter blobCounter;

  WriteHandler(
      Peers peers,
      BlobStore store,
      BlobCache cache,
      UploadGeneration generation,
      MissedWrites missedWrites,
      MeterRegistry metrics) {
    this.peers = peers;
    this.store = store;
    this.cache = cache;
    this.generation = generation;
    this.missedWrites = missedWrites;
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
    return store
        .getWriteLog(true)
        .appendEntries(List.of())
        .thenApply(stored -> createResult(stored ? WriteStatus.STORED : WriteStatus.DISK_FULL));
  }

  private CompletableFuture<WriteStatus> appendBlobs(WriteBlobs request, boolean small) {
    peers.checkReceiver(request.nodeId());
    List<BlobLog.Entry> entries = parseEntries(request);
    if (isFenced(request)) {
      return completedFuture(WriteStatus.STALE_MEMBERSHIP);
    }
    if (generation.advanceTo(request.generation()) > request.generation()) {
      return completedFuture(WriteStatus.STALE_GENERATION);
    }
    BlobLog log = store.getWriteLog(small);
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
    return appended.thenApply(stored -> stored ? finishWrite(request) : WriteStatus.DISK_FULL);
  }

  /**
   * Checks the fence again now that every lookup finds the blobs. A new replica raises the fence
   * and then lists the index, so either it sees these blobs or this write is not acknowledged.
   */
  private WriteStatus finishWrite(WriteBlobs request) {
    if (isFenced(request)) {
      return WriteStatus.STALE_MEMBERSHIP;
    }
    if (request.skippedNodeId() != 0) {
      missedWrites.addWrite(request.skippedNodeId(), request.volumeId(), request.generation());
    }
    blobCounter.increment(request.lengths().length);
    return WriteStatus.STORED;
  }

  private boolean isFenced(WriteBlobs request) {
    return request.membershipVersion()
        < store.getIndex().getVolume(request.volumeId()).membershipVersion();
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
