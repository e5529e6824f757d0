package dev.tessera.gateway.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.blob.BlobReadListener;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.object.Content;
import dev.tessera.s3.ByteRange;
import dev.tessera.s3.payload.ByteSource;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads a range of an object in order, one slice of one blob at a time. */
public final class ContentReader implements ByteSource {
  private final BlobClient blobs;
  private final Content content;
  private final long length;
  private long remainingBytes;

  /** The current blob, or -1 for the inline bytes. */
  private int blobIndex = -1;

  private long offsetInBlob;

  /** Bytes of {@code blob}, or inline bytes if it is null. */
  record Slice(@Nullable BlobRef blob, int offset, int length) {}

  public ContentReader(BlobClient blobs, Content content, ByteRange range) {
    this.blobs = blobs;
    this.length = range.length();
    this.remainingBytes = range.length();
    // The largest object has 10 MB of references, and its clients read many ranges at once.
    List<BlobRef> all = content.blobs();
    int start = 0;
    long offset = range.offset();
    while (start < all.size() && offset - content.inlineBytes().length >= all.get(start).length()) {
      offset -= all.get(start++).length();
    }
    int end = start;
    for (long bytes = offset + length; bytes > 0 && end < all.size(); end++) {
      bytes -= all.get(end).length();
    }
    this.content = new Content(content.inlineBytes(), new ArrayList<>(all.subList(start, end)));
    this.offsetInBlob = offset;
  }

  /** Returns the size on the heap of the blob references that this reader holds. */
  int estimateBytes() {
    return Math.toIntExact(BlobRef.HEAP_BYTES * content.blobs().size());
  }

  @Override
  public long getLength() {
    return length;
  }

  @Override
  public boolean isFinished() {
    return remainingBytes == 0;
  }

  @Override
  public CompletableFuture<ByteBuf> read(int maxBytes) {
    return readSlice(takeNextSlice(maxBytes));
  }

  /** Keeps the unread blobs readable until the returned action runs. */
  public Runnable retainBlobs() {
    List<BlobRef> all = content.blobs();
    int start = Math.max(0, blobIndex);
    int end = start;
    for (long bytes = offsetInBlob + remainingBytes; bytes > 0 && end < all.size(); end++) {
      bytes -= all.get(end).length();
    }
    return blobs.retainBlobs(all.subList(start, end));
  }

  Slice takeNextSlice(int maxBytes) {
    while (remainingBytes > 0 && offsetInBlob >= getBlobLength()) {
      offsetInBlob -= getBlobLength();
      blobIndex++;
    }
    if (remainingBytes == 0) {
      return new Slice(null, 0, 0);
    }
    int sliceLength =
        (int) Math.min(Math.min(maxBytes, remainingBytes), getBlobLength() - offsetInBlob);
    Slice slice =
        new Slice(
            blobIndex < 0 ? null : content.blobs().get(blobIndex), (int) offsetInBlob, sliceLength);
    offsetInBlob += sliceLength;
    remainingBytes -= sliceLength;
    return slice;
  }

  /** Moves back by {@code byteCount}, so that those bytes are read again. */
  void rewindBytes(long byteCount) {
    remainingBytes += byteCount;
    offsetInBlob -= byteCount;
    while (offsetInBlob < 0) {
      blobIndex--;
      offsetInBlob += getBlobLength();
    }
  }

  CompletableFuture<ByteBuf> readSlice(Slice slice) {
    return slice.blob == null
        ? completedFuture(Unpooled.wrappedBuffer(content.inlineBytes(), slice.offset, slice.length))
        : blobs.readBlob(slice.blob, slice.offset, slice.length);
  }

  /** Like {@link #readSlice}, without a future. */
  void startRead(Slice slice, BlobReadListener listener) {
    if (slice.blob == null) {
      listener.onBlobRead(
          Unpooled.wrappedBuffer(content.inlineBytes(), slice.offset, slice.length));
    } else {
      blobs.startRead(slice.blob, slice.offset, slice.length, listener);
    }
  }

  private int getBlobLength() {
    return blobIndex < 0 ? content.inlineBytes().length : content.blobs().get(blobIndex).length();
  }
}
