package dev.tessera.cache;

import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;

/** A thread-safe cache of blobs. Blobs are immutable, so nothing is ever invalidated. */
public final class BlobCache implements AutoCloseable {
  private static final long MIN_CAPACITY_BYTES = 8 << 20;
  private static final int BYTES_PER_INDEX_SLOT = 2048;
  private static final int KEY_LENGTH = Long.BYTES + 2 * Integer.BYTES + 2;

  private final Arena arena;
  private final RingCache entries;

  /** Creates a cache of {@code capacityBytes}, or of 8 MiB if that is more. */
  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the cache.
  public BlobCache(long capacityBytes) {
    this(Math.max(MIN_CAPACITY_BYTES, capacityBytes), Arena.ofShared());
  }

  /** Creates a cache in {@code arena}. It skips blobs above an eighth of {@code capacityBytes}. */
  public BlobCache(long capacityBytes, Arena arena) {
    this.arena = arena;
    entries = new RingCache(capacityBytes, BYTES_PER_INDEX_SLOT, arena);
  }

  /** Stores a copy of the remaining bytes of {@code value}. An empty one is a mere marker. */
  public void put(BlobRef blob, ByteBuffer value) {
    put(BlobRange.ofBlob(blob), value);
  }

  /** The same for some blocks of a blob. Each range has an entry of its own. */
  public void put(BlobRange range, ByteBuffer value) {
    entries.put(createKey(range), value);
  }

  /**
   * Fills the remaining bytes of {@code output} from {@code offset} of the cached value, without
   * changing its position. Returns false if the cache does not have these bytes.
   */
  public boolean get(BlobRef blob, int offset, ByteBuffer output) {
    return get(BlobRange.ofBlob(blob), offset, output);
  }

  /** The same for the value of {@code range}, from whose start {@code offset} counts. */
  public boolean get(BlobRange range, int offset, ByteBuffer output) {
    return entries.read(
            createKey(range),
            value ->
                value.remaining() < offset + output.remaining()
                    ? null
                    : output.put(output.position(), value, offset, output.remaining()))
        != null;
  }

  /** Returns whether {@code blob} probably has a value, which may be empty. */
  public boolean isProbablyPresent(BlobRef blob) {
    return isProbablyPresent(BlobRange.ofBlob(blob));
  }

  public boolean isProbablyPresent(BlobRange range) {
    return entries.isProbablyPresent(createKey(range));
  }

  /** See {@link RingCache#getAllocatedBytes}. */
  public long getAllocatedBytes() {
    return entries.getAllocatedBytes();
  }

  /** Frees the memory. The cache must not be used afterwards. */
  @Override
  public void close() {
    entries.awaitAllocations();
    arena.close();
  }

  private static byte[] createKey(BlobRange range) {
    BlobRef blob = range.blob();
    boolean isWhole = range.isWholeBlob();
    return ByteBuffer.allocate(KEY_LENGTH)
        .putLong(blob.id())
        .putInt(blob.volumeId())
        .putInt(blob.generation())
        .put((byte) (isWhole ? 0 : range.firstBlock()))
        .put((byte) (isWhole ? 0 : range.blockCount()))
        .array();
  }
}
