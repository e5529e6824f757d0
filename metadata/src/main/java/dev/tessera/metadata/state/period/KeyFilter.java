package dev.tessera.metadata.state.period;

import java.lang.ref.Cleaner;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A Bloom filter of 64-bit hashes that grows by segments. All bits of a hash are in one word, so a
 * segment costs one cache miss. Once the filters of the process have used their share of the heap,
 * they stop growing and give more false positives. Used by one thread at a time.
 */
final class KeyFilter {
  /** With {@link #BITS_PER_HASH}, a full segment has about 0.4% false positives. */
  private static final int HASHES_PER_WORD = 4;

  private static final int BITS_PER_HASH = 5;
  private static final int MIN_SEGMENT_WORDS = 1 << 10;
  private static final int MAX_SEGMENT_WORDS = 1 << 22;
  private static final int GROWTH_FACTOR = 8;

  private static final AtomicLong FREE_WORDS =
      new AtomicLong(Runtime.getRuntime().maxMemory() / 6 / Long.BYTES);

  /** Returns the share of a replica that has closed. */
  private static final Cleaner CLEANER = Cleaner.create();

  private final List<long[]> segments = new ArrayList<>();
  private final List<Cleaner.Cleanable> reservations = new ArrayList<>();
  private long hashCount;
  private long capacity;

  KeyFilter(long expectedCount) {
    addSegment(expectedCount / HASHES_PER_WORD);
  }

  long getHashCount() {
    return hashCount;
  }

  void addHash(long hash) {
    if (hashCount++ == capacity) {
      addSegment((long) GROWTH_FACTOR * segments.getLast().length);
    }
    long[] words = segments.getLast();
    words[selectWord(hash, words)] |= selectBits(hash);
  }

  boolean mayContain(long hash) {
    long bits = selectBits(hash);
    boolean isFound = false;
    for (long[] words : segments) {
      isFound |= (words[selectWord(hash, words)] & bits) == bits;
    }
    return isFound;
  }

  /** Returns this filter's share of the heap before the garbage collector would. */
  void releaseMemory() {
    reservations.forEach(Cleaner.Cleanable::clean);
  }

  /** Without free words, the last segment takes another load instead. */
  private void addSegment(long requestedWords) {
    long availableWords = FREE_WORDS.get() / 2;
    if (availableWords >= (segments.isEmpty() ? Long.MIN_VALUE : segments.getLast().length)) {
      int wordCount =
          Math.clamp(
              Math.min(requestedWords, availableWords), MIN_SEGMENT_WORDS, MAX_SEGMENT_WORDS);
      FREE_WORDS.addAndGet(-wordCount);
      segments.add(new long[wordCount]);
      reservations.add(CLEANER.register(this, () -> FREE_WORDS.addAndGet(wordCount)));
    }
    capacity += (long) HASHES_PER_WORD * segments.getLast().length;
  }

  private static int selectWord(long hash, long[] words) {
    return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
  }

  private static long selectBits(long hash) {
    long bits = 0;
    for (int index = 0; index < BITS_PER_HASH; index++) {
      bits |= 1L << (hash >>> (6 * index));
    }
    return bits;
  }
}
