package dev.tessera.protocol.blob;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A thread-safe cache of small blobs. The bytes are outside the heap, in ring buffers that are
 * allocated as they fill, and the index consists of primitive arrays, so the size of the cache does
 * not affect garbage collection. New entries overwrite the oldest; an entry that is read shortly
 * before that is appended again. Blobs are immutable, so nothing is ever invalidated.
 */
public final class BlobCache implements AutoCloseable {
  private static final int CHUNK_LENGTH = 1 << 20;
  private static final int MAX_SHARD_COUNT = 32;
  private static final int MIN_CHUNKS_PER_SHARD = 8;
  private static final int BYTES_PER_INDEX_SLOT = 2048;
  private static final int SLOTS_PER_BUCKET = 8;

  /** An entry is the volume ID, the generation and the value's length, then the value. */
  private static final int ENTRY_HEADER_LENGTH = 3 * Integer.BYTES;

  private final Arena arena = Arena.ofShared();
  private final Shard[] shards;

  /** Creates a cache of {@code capacityBytes}, or of 8 MiB if that is more. */
  public BlobCache(long capacityBytes) {
    long chunkCount = Math.max(MIN_CHUNKS_PER_SHARD, capacityBytes / CHUNK_LENGTH);
    shards = new Shard[(int) Math.min(MAX_SHARD_COUNT, chunkCount / MIN_CHUNKS_PER_SHARD)];
    Arrays.setAll(shards, _ -> new Shard((int) (chunkCount / shards.length)));
  }

  /** Stores a copy of the remaining bytes of {@code value} for a small blob. */
  public void put(BlobRef blob, ByteBuffer value) {
    long hash = blob.computeHash(0);
    getShard(hash).put(blob, hash, MemorySegment.ofBuffer(value));
  }

  /**
   * Fills the remaining bytes of {@code output} from {@code offset} of the cached value, without
   * changing its position. Returns false if the cache does not have these bytes.
   */
  public boolean get(BlobRef blob, int offset, ByteBuffer output) {
    long hash = blob.computeHash(0);
    return getShard(hash).get(blob, hash, offset, MemorySegment.ofBuffer(output));
  }

  /** Frees the memory. The cache must not be used afterwards. */
  @Override
  public void close() {
    Arrays.stream(shards).forEach(Shard::awaitAllocation);
    arena.close();
  }

  private Shard getShard(long hash) {
    return shards[Math.floorMod((int) (hash >>> Integer.SIZE), shards.length)];
  }

  /** One ring buffer with its set-associative index. A position counts all bytes ever appended. */
  private final class Shard {
    private final List<MemorySegment> chunks = new ArrayList<>();
    private final long capacity;

    /** Pairs of blob ID and position. Position 0 marks an unused slot. */
    private final long[] slots;

    private long nextPosition;

    /** Touching fresh memory can take milliseconds, so another thread prepares the next chunk. */
    private CompletableFuture<MemorySegment> nextChunk = allocateChunk();

    Shard(int chunkCount) {
      capacity = (long) chunkCount * CHUNK_LENGTH;
      slots = new long[2 * (int) (capacity / BYTES_PER_INDEX_SLOT)];
      nextPosition = 2 * capacity;
    }

    synchronized void put(BlobRef blob, long hash, MemorySegment value) {
      int slot = findSlot(blob, hash);
      long length = ENTRY_HEADER_LENGTH + value.byteSize();
      long chunkRemainder = CHUNK_LENGTH - nextPosition % CHUNK_LENGTH;
      if (length > chunkRemainder) {
        nextPosition += chunkRemainder;
      }
      if (nextPosition % capacity / CHUNK_LENGTH == chunks.size()) {
        chunks.add(nextChunk.join());
        if ((long) chunks.size() * CHUNK_LENGTH < capacity) {
          nextChunk = allocateChunk();
        }
      }
      MemorySegment entry = getEntry(nextPosition);
      MemorySegment.copy(value, 0, entry, ENTRY_HEADER_LENGTH, value.byteSize());
      entry.setAtIndex(ValueLayout.JAVA_INT_UNALIGNED, 0, blob.volumeId());
      entry.setAtIndex(ValueLayout.JAVA_INT_UNALIGNED, 1, blob.generation());
      entry.setAtIndex(ValueLayout.JAVA_INT_UNALIGNED, 2, (int) value.byteSize());
      slots[slot] = blob.id();
      slots[slot + 1] = nextPosition;
      nextPosition += length;
    }

    synchronized boolean get(BlobRef blob, long hash, int offset, MemorySegment output) {
      int slot = findSlot(blob, hash);
      long age = nextPosition - slots[slot + 1];
      if (slots[slot] != blob.id() || age > capacity) {
        return false;
      }
      MemorySegment entry = getEntry(slots[slot + 1]);
      int valueLength = entry.getAtIndex(ValueLayout.JAVA_INT_UNALIGNED, 2);
      if (entry.getAtIndex(ValueLayout.JAVA_INT_UNALIGNED, 0) != blob.volumeId()
          || entry.getAtIndex(ValueLayout.JAVA_INT_UNALIGNED, 1) != blob.generation()
          || valueLength < offset + output.byteSize()) {
        return false;
      }
      MemorySegment.copy(entry, ENTRY_HEADER_LENGTH + offset, output, 0, output.byteSize());
      if (age > capacity / 4 * 3) {
        put(blob, hash, entry.asSlice(ENTRY_HEADER_LENGTH, valueLength));
      }
      return true;
    }

    /** Returns the index of the slot that has the ID of {@code blob}, or else of the oldest. */
    private int findSlot(BlobRef blob, long hash) {
      int bucketLength = 2 * SLOTS_PER_BUCKET;
      int start = Math.floorMod((int) hash, slots.length / bucketLength) * bucketLength;
      int oldest = start;
      for (int slot = start; slot < start + bucketLength; slot += 2) {
        if (slots[slot] == blob.id()) {
          return slot;
        }
        if (slots[slot + 1] < slots[oldest + 1]) {
          oldest = slot;
        }
      }
      return oldest;
    }

    private CompletableFuture<MemorySegment> allocateChunk() {
      return CompletableFuture.supplyAsync(
          () -> arena.allocate(CHUNK_LENGTH), Thread::startVirtualThread);
    }

    synchronized void awaitAllocation() {
      nextChunk.join();
    }

    private MemorySegment getEntry(long position) {
      return chunks
          .get((int) (position % capacity / CHUNK_LENGTH))
          .asSlice(position % CHUNK_LENGTH);
    }
  }
}
