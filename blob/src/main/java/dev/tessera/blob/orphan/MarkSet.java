package dev.tessera.blob.orphan;

/**
 * A Bloom filter of blob hashes. A false positive keeps an orphan until the next round, which has
 * another seed.
 */
final class MarkSet {
  private static final int BLOBS_PER_WORD = 4;
  private static final int MIN_WORD_COUNT = 1 << 14;

  private final long[] words;

  MarkSet(long blobCount) {
    int maxWordCount = (int) Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8 / Long.BYTES);
    words = new long[Math.clamp(blobCount / BLOBS_PER_WORD, MIN_WORD_COUNT, maxWordCount)];
  }

  void addHash(long hash) {
    words[getWordIndex(hash)] |= getBits(hash);
  }

  boolean mayContain(long hash) {
    return (~words[getWordIndex(hash)] & getBits(hash)) == 0;
  }

  private int getWordIndex(long hash) {
    return (int) ((hash >>> Integer.SIZE) % words.length);
  }

  /** Sets four bits of one word; a shift uses only the lowest six bits of its distance. */
  private static long getBits(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
