package dev.tessera.blob;

import dev.tessera.blob.node.Leases;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.protocol.blob.BlobRpc.DeleteBlobs;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Applies the deletions that metadata groups send. The requests of all groups share one fsync, so
 * its rate does not grow with their number. Thread-safe.
 */
final class DeletionHandler {
  /** The pause between two calls of {@link #syncDeletions}. */
  static final long SYNC_INTERVAL_MILLIS = 200;

  private final Peers peers;
  private final BlobIndex index;
  private final Leases leases;
  private final Counter deletionCounter;
  private final Counter syncCounter;

  /** Completes with the next fsync, or is null while no deletion awaits one. Guarded by this. */
  private @Nullable CompletableFuture<Empty> nextSync;

  DeletionHandler(Peers peers, BlobIndex index, Leases leases, MeterRegistry metrics) {
    this.peers = peers;
    this.index = index;
    this.leases = leases;
    deletionCounter = metrics.counter("tessera.blob.deletes");
    syncCounter = metrics.counter("tessera.blob.delete.syncs");
  }

  /** Blocks while it writes the tombstones. The result completes when they are durable. */
  CompletableFuture<Empty> deleteBlobs(DeleteBlobs request) {
    checkEpoch(request);
    index.deleteBlobs(request.blobs(), leases::isRetained);
    deletionCounter.increment(request.blobs().size());
    synchronized (this) {
      if (nextSync == null) {
        nextSync = new CompletableFuture<>();
      }
      return nextSync;
    }
  }

  /** Makes the deletions so far durable, and acknowledges them. */
  void syncDeletions() {
    CompletableFuture<Empty> sync;
    synchronized (this) {
      sync = nextSync;
      nextSync = null;
    }
    if (sync != null) {
      try {
        index.syncUpdates();
      } catch (RuntimeException failure) {
        sync.completeExceptionally(failure);
        throw failure;
      }
      syncCounter.increment();
      sync.complete(Empty.INSTANCE);
    }
  }

  /**
   * Nodes that a restart has declared lost may still run, and elect a leader among themselves. A
   * leader may also have been paused after its last check, until after an acceptance.
   */
  private void checkEpoch(DeleteBlobs request) {
    for (GroupPlacement group : peers.getMap().groups()) {
      if (request.epoch() == 0 || group.id() != request.groupId()) {
        continue;
      }
      if (group.isRestarting(request.epoch())) {
        throw new RpcException(
            RpcException.Code.UNAVAILABLE,
            "A restart has replaced epoch=%d of groupId=%d"
                .formatted(request.epoch(), request.groupId()));
      }
      if (group.acceptanceNumber() > request.acceptanceNumber()) {
        throw new RpcException(
            RpcException.Code.UNAVAILABLE,
            "An acceptance has replaced acceptanceNumber=%d of groupId=%d"
                .formatted(request.acceptanceNumber(), request.groupId()));
      }
    }
  }
}
