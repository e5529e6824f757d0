package dev.tessera.cache;

import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe cache of byte strings. The bytes are outside the heap, in ring buffers that are
 * allocated as they fill, and the index consists of primitive arrays, so the size of the cache does
 * not affect garbage collection. New entries overwrite the oldest; an entry that is read shortly
 * before that is appended again.
 */
public final class RingCache {
  private static final int MAX_CHUNK_LENGTH = HugePages.PAGE_BYTES;
  private static final int MAX_SHARD_COUNT = 32;
  private static final int MIN_CHUNKS_PER_SHARD = 8;
  private static final int SLOTS_PER_BUCKET = 8;
  private static final int NO_SLOT = -1;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  // An entry is the three fields below, the key, and space for the value.
  private static final int KEY_LENGTH_OFFSET = 0;
  private static final int VALUE_LENGTH_OFFSET = 4;
  private static final int ENTRY_LENGTH_OFFSET = 8;
  private static final int KEY_OFFSET = 12;

  private final Arena arena;
  private final int chunkLength;
  private final Shard[] shards;
  private final AtomicLong allocatedBytes = new AtomicLong();

  /**
   * Creates an empty cache. It does not keep an entry above 2 MiB or an eighth of {@code
   * capacityBytes}.
   *
   * @param bytesPerSlot the mean entry size below which the index, not the capacity, is the limit
   * @param arena accessible from any thread
   */
  public RingCache(long capacityBytes, int bytesPerSlot, Arena arena) {
    this.arena = arena;
    chunkLength = (int) Math.min(MAX_CHUNK_LENGTH, capacityBytes / MIN_CHUNKS_PER_SHARD);
    long chunkCount = capacityBytes / chunkLength;
    shards = new Shard[(int) Math.min(MAX_SHARD_COUNT, chunkCount / MIN_CHUNKS_PER_SHARD)];
    Arrays.setAll(shards, _ -> new Shard((int) (chunkCount / shards.length), bytesPerSlot));
  }

  /** Stores a copy of the remaining bytes of {@code value}. No later read sees an earlier value. */
  public void put(byte[] key, ByteBuffer value) {
    long hash = computeHash(key);
    Shard shard = lockShard(hash);
    try {
      shard.put(key, hash, value);
    } finally {
      shard.lock.unlock();
    }
  }

  /**
   * Returns the result of {@code reader} for the value of {@code key}, or null if there is none.
   * The reader runs under a lock. It may modify the value's bytes, and must not keep the buffer.
   */
  public <T> @Nullable T read(byte[] key, Function<ByteBuffer, @Nullable T> reader) {
    long hash = computeHash(key);
    Shard shard = lockShard(hash);
    try {
      ByteBuffer value = shard.findValue(key, hash);
      return value == null ? null : reader.apply(value);
    } finally {
      shard.lock.unlock();
    }
  }

  /** Returns whether {@code key} probably has a value. It takes no lock, so it is only a hint. */
  public boolean isProbablyPresent(byte[] key) {
    long hash = computeHash(key);
    return getShard(hash).hasHash(hash);
  }

  /** Returns the memory outside the heap, which grows up to the capacity and never shrinks. */
  public long getAllocatedBytes() {
    return allocatedBytes.get();
  }

  /** Waits until no thread allocates from the arena any more, so that it can be closed. */
  public void awaitAllocations() {
    Arrays.stream(shards).forEach(shard -> shard.nextChunk.join());
  }

  private static long computeHash(byte[] key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    return checksum.getValue() * 0x9e3779b97f4a7c15L;
  }

  private Shard getShard(long hash) {
    return shards[((int) (hash >>> 56) * shards.length) >>> 8];
  }

  private Shard lockShard(long hash) {
    Shard shard = getShard(hash);
    shard.lock.lock();
    return shard;
  }

  /** One ring buffer with its set-associative index. A position counts all bytes ever appended. */
  private final class Shard {
    final ReentrantLock lock = new ReentrantLock();

    /** Touching fresh memory can take milliseconds, so another thread prepares the next chunk. */
    volatile CompletableFuture<ByteBuffer> nextChunk = allocateChunk();

    private final List<ByteBuffer> chunks = new ArrayList<>();
    private final long capacity;
    private final int bucketCount;

    /** Pairs of hash and position. Position 0 is older than any entry. */
    private final long[] slots;

    private long nextPosition;

    Shard(int chunkCount, int bytesPerSlot) {
      capacity = (long) chunkCount * chunkLength;
      bucketCount = Math.toIntExact(Math.ceilDiv(capacity, bytesPerSlot * SLOTS_PER_BUCKET));
      slots = new long[2 * SLOTS_PER_BUCKET * bucketCount];
      nextPosition = 2 * capacity;
    }

    void put(byte[] key, long hash, ByteBuffer value) {
      int slot = findSlot(key, hash);
      int length = KEY_OFFSET + key.length + value.remaining();
      if (length > chunkLength) {
        if (slot != NO_SLOT) {
          slots[slot + 1] = 0;
        }
        return;
      }
      boolean fitsInPlace =
          slot != NO_SLOT
              && !isNearEviction(slots[slot + 1])
              && length <= getField(slots[slot + 1], ENTRY_LENGTH_OFFSET);
      if (!fitsInPlace) {
        slot = slot == NO_SLOT ? findOldestSlot(hash) : slot;
        slots[slot] = hash;
        slots[slot + 1] = reserveBytes(length);
      }
      ByteBuffer chunk = getChunk(slots[slot + 1]);
      int offset = getOffset(slots[slot + 1]);
      if (!fitsInPlace) {
        chunk
            .putInt(offset + KEY_LENGTH_OFFSET, key.length)
            .putInt(offset + ENTRY_LENGTH_OFFSET, length)
            .put(offset + KEY_OFFSET, key);
      }
      chunk
          .putInt(offset + VALUE_LENGTH_OFFSET, value.remaining())
          .put(offset + KEY_OFFSET + key.length, value, value.position(), value.remaining());
    }

    @Nullable ByteBuffer findValue(byte[] key, long hash) {
      int slot = findSlot(key, hash);
      if (slot == NO_SLOT) {
        return null;
      }
      long position = slots[slot + 1];
      if (isNearEviction(position)) {
        int length = getField(position, ENTRY_LENGTH_OFFSET);
        long copyPosition = reserveBytes(length);
        getChunk(copyPosition)
            .put(getOffset(copyPosition), getChunk(position), getOffset(position), length);
        position = copyPosition;
        slots[slot + 1] = position;
      }
      return getChunk(position)
          .slice(
              getOffset(position) + KEY_OFFSET + key.length,
              getField(position, VALUE_LENGTH_OFFSET));
    }

    boolean hasHash(long hash) {
      int start = getBucketStart(hash);
      for (int slot = start; slot < start + 2 * SLOTS_PER_BUCKET; slot += 2) {
        if (isLiveWithHash(slot, hash)) {
          return true;
        }
      }
      return false;
    }

    private int findSlot(byte[] key, long hash) {
      int start = getBucketStart(hash);
      for (int slot = start; slot < start + 2 * SLOTS_PER_BUCKET; slot += 2) {
        if (isLiveWithHash(slot, hash) && hasKey(slots[slot + 1], key)) {
          return slot;
        }
      }
      return NO_SLOT;
    }

    private int findOldestSlot(long hash) {
      int start = getBucketStart(hash);
      int oldest = start;
      for (int slot = start; slot < start + 2 * SLOTS_PER_BUCKET; slot += 2) {
        if (slots[slot + 1] < slots[oldest + 1]) {
          oldest = slot;
        }
      }
      return oldest;
    }

    private boolean isLiveWithHash(int slot, long hash) {
      return slots[slot] == hash && nextPosition - slots[slot + 1] <= capacity;
    }

    private boolean isNearEviction(long position) {
      return nextPosition - position > capacity / 4 * 3;
    }

    private int getBucketStart(long hash) {
      return (int) ((((hash >>> 24) & 0xffffffffL) * bucketCount) >>> 32) * 2 * SLOTS_PER_BUCKET;
    }

    /** Returns the position of {@code length} bytes within one chunk. */
    private long reserveBytes(int length) {
      int chunkRemainder = chunkLength - getOffset(nextPosition);
      long position = length > chunkRemainder ? nextPosition + chunkRemainder : nextPosition;
      nextPosition = position + length;
      if (position % capacity / chunkLength == chunks.size()) {
        chunks.add(nextChunk.join());
        if ((long) chunks.size() * chunkLength < capacity) {
          nextChunk = allocateChunk();
        }
      }
      return position;
    }

    private CompletableFuture<ByteBuffer> allocateChunk() {
      allocatedBytes.addAndGet(chunkLength);
      return CompletableFuture.supplyAsync(
          () ->
              (chunkLength == MAX_CHUNK_LENGTH
                      ? HugePages.allocatePage(arena)
                      : arena.allocate(chunkLength))
                  .asByteBuffer(),
          Thread::startVirtualThread);
    }

    /** Compares in place, because two buffers for each lookup would be 4% of all allocation. */
    private boolean hasKey(long position, byte[] key) {
      ByteBuffer chunk = getChunk(position);
      int offset = getOffset(position);
      if (chunk.getInt(offset + KEY_LENGTH_OFFSET) != key.length) {
        return false;
      }
      long difference = 0;
      int index = 0;
      for (; index + Long.BYTES <= key.length; index += Long.BYTES) {
        difference |= chunk.getLong(offset + KEY_OFFSET + index) ^ (long) WORDS.get(key, index);
      }
      for (; index < key.length; index++) {
        difference |= chunk.get(offset + KEY_OFFSET + index) ^ key[index];
      }
      return difference == 0;
    }

    private int getField(long position, int fieldOffset) {
      return getChunk(position).getInt(getOffset(position) + fieldOffset);
    }

    private ByteBuffer getChunk(long position) {
      return chunks.get((int) (position % capacity / chunkLength));
    }

    private int getOffset(long position) {
      return (int) (position % chunkLength);
    }
  }
}
