package dev.tessera.blob;

import dev.tessera.blob.node.Peers;
import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.ReadBlobs;
import dev.tessera.protocol.blob.BlobRpc.ReadResult;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Cached copies of the small blobs that refills ask this node for, and that other nodes store, as
 * after a range move (journal/one-round-trip.md). The second request for a blob fetches it in the
 * background, so one that is read only once crosses the network once. Thread-safe.
 */
final class RemoteBlobCopies {
  private static final int MAX_PENDING_FETCH_COUNT = 256;

  private final Peers peers;
  private final BlobCache cache;
  private final Set<BlobRef> pendingBlobs = ConcurrentHashMap.newKeySet();
  private final AtomicInteger fetchCount = new AtomicInteger();

  RemoteBlobCopies(Peers peers, BlobCache cache) {
    this.peers = peers;
    this.cache = cache;
  }

  /** Returns the copy of {@code blob}, which is in {@code volume}, or null. It never waits. */
  @Nullable AttachedBlob findCopy(BlobRef blob, Volume volume) {
    BlobRef cacheKey = createCacheKey(blob);
    if (!cache.isProbablyPresent(cacheKey)) {
      cache.put(cacheKey, ByteBuffer.allocate(0));
      return null;
    }
    byte[] encoded = new byte[BlobRange.computeEncodedLength(blob.length())];
    if (cache.get(cacheKey, 0, ByteBuffer.wrap(encoded))) {
      return new AttachedBlob(blob, encoded);
    }
    if (pendingBlobs.size() < MAX_PENDING_FETCH_COUNT && pendingBlobs.add(blob)) {
      fetchBlob(blob, volume.replicas());
    }
    return null;
  }

  /** The replicas take turns, so the next request after a failure probably asks another. */
  private void fetchBlob(BlobRef blob, List<NodeRef> replicas) {
    peers
        .callNodeAsync(
            replicas.get(Math.floorMod(fetchCount.getAndIncrement(), replicas.size())),
            BlobRpc.READ_SMALL_BLOBS,
            new ReadBlobs(List.of(BlobRange.ofBlob(blob)), /* waitsForDisk= */ true))
        .thenAccept(result -> storeCopy(blob, result))
        .whenComplete((_, _) -> pendingBlobs.remove(blob));
  }

  private void storeCopy(BlobRef blob, ReadResult result) {
    byte[] encoded = ByteBufUtil.getBytes(result.payload());
    result.payload().release();
    if (result.statuses().equals(List.of(ReadStatus.FOUND))
        && new AttachedBlob(blob, encoded).verifyData() != null) {
      cache.put(createCacheKey(blob), ByteBuffer.wrap(encoded));
    }
  }

  /** No volume has a negative ID, so no read of a volume takes a copy for a stored blob. */
  private static BlobRef createCacheKey(BlobRef blob) {
    return new BlobRef(~blob.volumeId(), blob.generation(), blob.id(), blob.length());
  }
}
