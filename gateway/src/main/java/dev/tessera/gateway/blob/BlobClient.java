package dev.tessera.gateway.blob;

import dev.tessera.protocol.blob.BlobRef;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Access to blobs from one event loop. Futures complete on that loop. A listener gets exactly one
 * call on it, possibly before its {@code start} method returns. Calls fail with {@link
 * BlobMissingException}, {@link StorageFullException} or {@link RpcException}.
 */
public interface BlobClient {
  /**
   * Stores 1 to {@link BlobRef#MAX_LENGTH} bytes durably on a volume's replicas. Releases {@code
   * data}.
   */
  void startWrite(ByteBuf data, BlobWriteListener listener);

  /** Like {@link #startWrite}. */
  default CompletableFuture<BlobRef> writeBlob(ByteBuf data) {
    CompletableFuture<BlobRef> result = new CompletableFuture<>();
    startWrite(
        data,
        new BlobWriteListener() {
          @Override
          public void onBlobWritten(BlobRef blob) {
            result.complete(blob);
          }

          @Override
          public void onBlobWriteFailed(RuntimeException failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

  /** Reads verified bytes of a blob, from the cache if possible. */
  void startRead(BlobRef blob, int offset, int length, BlobReadListener listener);

  /** Like {@link #startRead}. The caller releases the buffer. */
  default CompletableFuture<ByteBuf> readBlob(BlobRef blob, int offset, int length) {
    CompletableFuture<ByteBuf> result = new CompletableFuture<>();
    startRead(
        blob,
        offset,
        length,
        new BlobReadListener() {
          @Override
          public void onBlobRead(ByteBuf data) {
            result.complete(data);
          }

          @Override
          public void onBlobReadFailed(RuntimeException failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }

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

  /** Returns whether no cache and no other reader shares the result of a read of {@code length}. */
  default boolean returnsExclusiveBuffer(BlobRef blob, int length) {
    return false;
  }
}
