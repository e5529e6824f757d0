package dev.tessera.gateway.blob;

import dev.tessera.protocol.blob.BlobRef;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Access to blobs from one event loop. Futures complete on that loop. They fail with {@link
 * BlobMissingException}, {@link StorageFullException} or {@link RpcException}.
 */
public interface BlobClient {
  /**
   * Stores 1 to {@link BlobRef#MAX_LENGTH} bytes durably on a volume's replicas. Releases {@code
   * data}.
   */
  CompletableFuture<BlobRef> writeBlob(ByteBuf data);

  /** Reads verified bytes of a blob, from the cache if possible. The caller releases the buffer. */
  CompletableFuture<ByteBuf> readBlob(BlobRef blob, int offset, int length);

  /**
   * Keeps {@code blobs} readable, even if their object is deleted, until the returned action runs.
   * A download that reads more than one blob holds this.
   */
  Runnable retainBlobs(List<BlobRef> blobs);

  /**
   * Keeps the blobs written from now on from being collected as orphans, until the returned action
   * runs. An upload holds this from before its first write until its metadata write has a result.
   */
  Runnable beginUpload();
}
