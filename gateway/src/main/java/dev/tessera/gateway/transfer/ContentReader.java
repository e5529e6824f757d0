package dev.tessera.gateway.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.blob.BlobReadListener;
import dev.tessera.gateway.encryption.DataKey;
import dev.tessera.gateway.encryption.Segments;
import dev.tessera.gateway.trace.RequestTrace;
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

/** Reads and decrypts a range of an object in order, one slice of one blob at a time. */
public final class ContentReader implements ByteSource {
  private final BlobClient blobs;
  private final Content content;
  private final boolean isEncrypted;
  private final @Nullable SliceDecrypter decrypter;
  private final long length;
  private long remainingBytes;

  /** The current blob, or -1 for the inline bytes. */
  private int blobIndex = -1;

  private long offsetInBlob;

  /** Bytes of one blob, or inline bytes if {@code blobIndex} is -1. */
  record Slice(int blobIndex, int offset, int length) {}

  /** {@code key} is the data key of {@code content}, or null if that is plaintext. */
  public ContentReader(BlobClient blobs, Content content, @Nullable DataKey key, ByteRange range) {
    if ((key == null) != (content.encryption() == null)) {
      throw new IllegalArgumentException("Exactly encrypted content needs a key");
    }
    isEncrypted = key != null;
    this.blobs = blobs;
    this.length = range.length();
    this.remainingBytes = range.length();
    // The largest object has 10 MB of references, and its clients read many ranges at once.
    List<BlobRef> all = content.blobs();
    int start = 0;
    long offset = range.offset();
    int inlineLength = toPlaintextLength(content.inlineBytes().length);
    while (start < all.size()
        && offset - inlineLength >= toPlaintextLength(all.get(start).length())) {
      offset -= toPlaintextLength(all.get(start++).length());
    }
    int end = start;
    for (long bytes = offset + length; bytes > 0 && end < all.size(); end++) {
      bytes -= toPlaintextLength(all.get(end).length());
    }
    this.decrypter = key == null ? null : new SliceDecrypter(key, content, start, end);
    this.content = new Content(content.inlineBytes(), new ArrayList<>(all.subList(start, end)));
    this.offsetInBlob = offset;
  }

  /** Returns the size on the heap of the blob references that this reader holds. */
  int estimateBytes() {
    return Math.toIntExact(
        (BlobRef.HEAP_BYTES + (isEncrypted ? SliceDecrypter.HEAP_BYTES : 0))
            * content.blobs().size());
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
    return readSlice(takeSlice(maxBytes, /* mayShorten= */ false));
  }

  /** Keeps the unread blobs readable until the returned action runs. */
  public Runnable retainBlobs() {
    List<BlobRef> all = content.blobs();
    int start = Math.max(0, blobIndex);
    int end = start;
    for (long bytes = offsetInBlob + remainingBytes; bytes > 0 && end < all.size(); end++) {
      bytes -= toPlaintextLength(all.get(end).length());
    }
    return blobs.retainBlobs(all.subList(start, end));
  }

  /** The slice may be shorter than its blob allows, so that no stored byte is read twice. */
  Slice takeNextSlice(int maxBytes) {
    return takeSlice(maxBytes, isEncrypted);
  }

  private Slice takeSlice(int maxBytes, boolean mayShorten) {
    while (remainingBytes > 0 && offsetInBlob >= getBlobLength()) {
      offsetInBlob -= getBlobLength();
      blobIndex++;
    }
    if (remainingBytes == 0) {
      return new Slice(-1, 0, 0);
    }
    int availableBytes = (int) Math.min(remainingBytes, getBlobLength() - offsetInBlob);
    int sliceLength =
        mayShorten && maxBytes < availableBytes
            ? SliceDecrypter.alignLength((int) offsetInBlob, maxBytes)
            : Math.min(maxBytes, availableBytes);
    Slice slice = new Slice(blobIndex, (int) offsetInBlob, sliceLength);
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
    return decrypter == null || slice.length == 0
        ? readStoredBytes(slice)
        : readStoredBytes(selectSegments(slice)).thenApply(data -> decryptSlice(slice, data));
  }

  /** Like {@link #readSlice}, without a future. */
  void startRead(Slice slice, BlobReadListener listener) {
    if (decrypter == null || slice.length == 0) {
      startStoredRead(slice, listener);
    } else {
      startStoredRead(selectSegments(slice), new DecryptingListener(this, slice, listener));
    }
  }

  private ByteBuf decryptSlice(Slice slice, ByteBuf segments) {
    boolean isExclusive =
        slice.blobIndex >= 0
            && blobs.returnsExclusiveBuffer(
                content.blobs().get(slice.blobIndex), segments.readableBytes());
    return requireNonNull(decrypter).decryptSlice(slice, segments, isExclusive);
  }

  private record DecryptingListener(ContentReader reader, Slice slice, BlobReadListener listener)
      implements BlobReadListener {
    @Override
    public @Nullable RequestTrace getTrace() {
      return listener.getTrace();
    }

    @Override
    public void onBlobRead(ByteBuf segments) {
      ByteBuf plaintext;
      try {
        plaintext = reader.decryptSlice(slice, segments);
      } catch (RuntimeException failure) {
        listener.onBlobReadFailed(failure);
        return;
      }
      listener.onBlobRead(plaintext);
    }

    @Override
    public void onBlobReadFailed(RuntimeException failure) {
      listener.onBlobReadFailed(failure);
    }
  }

  private Slice selectSegments(Slice slice) {
    return SliceDecrypter.selectSegments(slice, getStoredLength(slice.blobIndex));
  }

  private CompletableFuture<ByteBuf> readStoredBytes(Slice slice) {
    return slice.blobIndex < 0
        ? completedFuture(Unpooled.wrappedBuffer(content.inlineBytes(), slice.offset, slice.length))
        : blobs.readBlob(content.blobs().get(slice.blobIndex), slice.offset, slice.length);
  }

  private void startStoredRead(Slice slice, BlobReadListener listener) {
    if (slice.blobIndex < 0) {
      listener.onBlobRead(
          Unpooled.wrappedBuffer(content.inlineBytes(), slice.offset, slice.length));
    } else {
      blobs.startRead(content.blobs().get(slice.blobIndex), slice.offset, slice.length, listener);
    }
  }

  private int getBlobLength() {
    return toPlaintextLength(getStoredLength(blobIndex));
  }

  private int getStoredLength(int index) {
    return index < 0 ? content.inlineBytes().length : content.blobs().get(index).length();
  }

  private int toPlaintextLength(int storedLength) {
    return isEncrypted ? Segments.computePlaintextLength(storedLength) : storedLength;
  }
}
