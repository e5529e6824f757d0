package dev.tessera.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.protocol.blob.LocalBlobs;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.Volume;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Reads the small blobs that travel with refills. A blob from the disk enters the cache, because
 * this node is asked for it again while it leads the key's group.
 */
final class AttachmentReader implements LocalBlobs {
  /** Bounds the queue of a disk, and so the heap of the responses that wait for it. */
  private static final int MAX_PENDING_READ_COUNT = 1_024;

  private final Peers peers;
  private final DiskSet disks;
  private final BlobCache cache;
  private final RemoteBlobCopies remoteCopies;
  private final Counter cacheCounter;
  private final Counter diskCounter;
  private volatile Volumes volumes = new Volumes(-1, Set.of(), Map.of());

  private record Volumes(long mapVersion, Set<Integer> ownIds, Map<Integer, Volume> remoteById) {}

  AttachmentReader(Peers peers, DiskSet disks, BlobCache cache, MeterRegistry metrics) {
    this.peers = peers;
    this.disks = disks;
    this.cache = cache;
    remoteCopies = new RemoteBlobCopies(peers, cache);
    cacheCounter = metrics.counter("tessera.blob.reads", "source", "cache");
    diskCounter = metrics.counter("tessera.blob.reads", "source", "disk");
  }

  @Override
  public CompletableFuture<List<@Nullable AttachedBlob>> readBlobs(List<BlobRef> blobs) {
    AtomicReferenceArray<@Nullable AttachedBlob> results = new AtomicReferenceArray<>(blobs.size());
    Map<DiskService, List<Integer>> missIndexesByService = new HashMap<>(2);
    Volumes known = getVolumes();
    int hitCount = 0;
    for (int index = 0; index < blobs.size(); index++) {
      BlobRef blob = blobs.get(index);
      Volume remote = known.remoteById().get(blob.volumeId());
      if (remote != null) {
        results.setPlain(index, remoteCopies.findCopy(blob, remote));
      } else if (known.ownIds().contains(blob.volumeId())) {
        AttachedBlob cached = readCache(blob);
        if (cached != null) {
          results.setPlain(index, cached);
          hitCount++;
        } else {
          DiskService service = disks.findService(blob.volumeId());
          if (service != null) {
            missIndexesByService.computeIfAbsent(service, _ -> new ArrayList<>()).add(index);
          }
        }
      }
    }
    cacheCounter.increment(hitCount);
    if (missIndexesByService.isEmpty()) {
      return completedFuture(copyResults(results));
    }
    List<CompletableFuture<?>> waits = new ArrayList<>(1);
    missIndexesByService.forEach((service, indexes) -> {
      DiskReader reader = service.getAttachmentReader();
      // While a read of a disk is overdue, no batch waits for that disk.
      if (!reader.getWaits().hasOverdueRead()
          && reader.getPendingCount() < MAX_PENDING_READ_COUNT) {
        waits.add(
            reader
                .getWaits()
                .awaitRead(
                    reader.submitReads(
                        indexes,
                        0,
                        (store, index) -> results.set(index, readDisk(store, blobs.get(index))))));
      }
    });
    return (waits.size() == 1
            ? waits.getFirst()
            : CompletableFuture.allOf(waits.toArray(CompletableFuture<?>[]::new)))
        .thenApply(_ -> copyResults(results));
  }

  private @Nullable AttachedBlob readCache(BlobRef blob) {
    if (!cache.isProbablyPresent(blob)) {
      return null;
    }
    byte[] encoded = new byte[BlobRange.computeEncodedLength(blob.length())];
    return cache.get(blob, 0, ByteBuffer.wrap(encoded)) ? new AttachedBlob(blob, encoded) : null;
  }

  private @Nullable AttachedBlob readDisk(BlobStore store, BlobRef blob) {
    byte[] encoded = new byte[BlobRange.computeEncodedLength(blob.length())];
    diskCounter.increment();
    if (store.readRange(BlobRange.ofBlob(blob), ByteBuffer.wrap(encoded)) != ReadStatus.FOUND) {
      return null;
    }
    cache.put(blob, ByteBuffer.wrap(encoded));
    return new AttachedBlob(blob, encoded);
  }

  private Volumes getVolumes() {
    ClusterMap map = peers.getMap();
    Volumes current = volumes;
    if (current.mapVersion() != map.version()) {
      current = new Volumes(map.version(), new HashSet<>(), new HashMap<>());
      for (Volume volume : map.volumes()) {
        if (peers.isReplica(volume)) {
          current.ownIds().add(volume.id());
        } else if (!volume.replicas().isEmpty()) {
          current.remoteById().put(volume.id(), volume);
        }
      }
      volumes = current;
    }
    return current;
  }

  private static List<@Nullable AttachedBlob> copyResults(
      AtomicReferenceArray<@Nullable AttachedBlob> results) {
    List<@Nullable AttachedBlob> copy = new ArrayList<>(results.length());
    for (int index = 0; index < results.length(); index++) {
      copy.add(results.get(index));
    }
    return copy;
  }
}
