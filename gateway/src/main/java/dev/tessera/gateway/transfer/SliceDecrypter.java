package dev.tessera.gateway.transfer;

import static java.util.Objects.requireNonNull;

import dev.tessera.gateway.encryption.DataKey;
import dev.tessera.gateway.encryption.Segments;
import dev.tessera.gateway.transfer.ContentReader.Slice;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.Encryption;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** Maps the plaintext slices of a {@link ContentReader} to segments, and decrypts those. */
final class SliceDecrypter {
  /** The size on the heap for each blob. */
  static final int HEAP_BYTES = 16;

  /** The plaintext of one checksum block, the unit in which storage nodes read. */
  private static final int BLOCK_BYTES = Segments.computePlaintextLength(BlobRange.BLOCK_LENGTH);

  private final DataKey key;

  /** For each of the reader's blobs, the offset of its plaintext within its object or part. */
  private final long[] offsets;

  /** For each of them, the salt of its part. Empty for an object without parts. */
  private final byte[][] salts;

  /** Serves the inline bytes of {@code content}, and its blobs from index {@code start}. */
  SliceDecrypter(DataKey key, Content content, int start, int end) {
    this.key = key;
    List<Encryption.Part> parts = requireNonNull(content.encryption()).parts();
    offsets = new long[end - start];
    salts = new byte[parts.isEmpty() ? 0 : end - start][];
    long offset = Segments.computePlaintextLength(content.inlineBytes().length);
    int partIndex = -1;
    int partEnd = parts.isEmpty() ? end : 0;
    for (int index = 0; index < end; index++) {
      while (index == partEnd) {
        partEnd += parts.get(++partIndex).blobCount();
        offset = 0;
      }
      if (index >= start) {
        offsets[index - start] = offset;
        if (partIndex >= 0) {
          salts[index - start] = parts.get(partIndex).salt();
        }
      }
      offset += Segments.computePlaintextLength(content.blobs().get(index).length());
    }
  }

  /** Shortens a slice, so that the next one shares no block, or else no segment, with it. */
  static int alignLength(int offset, int length) {
    int unitBytes = length >= BLOCK_BYTES ? BLOCK_BYTES : Segments.PLAINTEXT_BYTES;
    return length < unitBytes ? length : length - (offset + length) % unitBytes;
  }

  /** Returns the segments of {@code slice}, whose blob has {@code storedLength} bytes. */
  static Slice selectSegments(Slice slice, int storedLength) {
    int start = slice.offset() / Segments.PLAINTEXT_BYTES * Segments.STORED_BYTES;
    int end =
        Math.ceilDiv(slice.offset() + slice.length(), Segments.PLAINTEXT_BYTES)
            * Segments.STORED_BYTES;
    return new Slice(slice.blobIndex(), start, Math.min(end, storedLength) - start);
  }

  /** Returns the plaintext of {@code slice} from its {@code segments}, which it releases. */
  ByteBuf decryptSlice(Slice slice, ByteBuf segments, boolean isInPlace) {
    int index = slice.blobIndex();
    int skippedBytes = slice.offset() % Segments.PLAINTEXT_BYTES;
    DataKey blobKey = index < 0 || salts.length == 0 ? key : key.derivePartKey(salts[index]);
    return blobKey.decryptSegments(
        segments,
        (index < 0 ? 0 : offsets[index]) + slice.offset() - skippedBytes,
        skippedBytes,
        slice.length(),
        isInPlace);
  }
}
