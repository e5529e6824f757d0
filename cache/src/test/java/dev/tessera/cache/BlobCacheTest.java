package dev.tessera.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.blob.BlobRef;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlobCacheTest {
  private static byte[] createContent(BlobRef blob) {
    byte[] content = new byte[blob.length()];
    new SplittableRandom(blob.hashCode()).nextBytes(content);
    return content;
  }

  private static boolean isCached(BlobCache cache, BlobRef blob) {
    ByteBuffer output = ByteBuffer.allocate(blob.length());
    boolean found = cache.get(blob, 0, output);
    assertThat(!found || Arrays.equals(output.array(), createContent(blob)))
        .as("%s", blob)
        .isTrue();
    return found;
  }

  @Test
  void returnsOnlyBytesOfRequestedBlob() {
    try (BlobCache cache = new BlobCache(0)) {
      BlobRef blob = new BlobRef(1, 2, 0, 4);
      assertThat(isCached(cache, blob)).isFalse();
      cache.put(blob, ByteBuffer.wrap(new byte[] {1, 2, 3, 4}));
      ByteBuffer output = ByteBuffer.allocate(2);
      assertThat(cache.get(blob, 2, output)).isTrue();
      assertThat(output.array()).containsExactly(3, 4);
      assertThat(cache.get(blob, 3, output)).isFalse();
      for (int other = 3; other < 10_000; other++) {
        assertThat(cache.get(new BlobRef(other, 2, 0, 4), 0, output)).isFalse();
        assertThat(cache.get(new BlobRef(1, other, 0, 4), 0, output)).isFalse();
      }
    }
  }

  @Test
  void evictsUnreadEntriesAndKeepsReadOnes() {
    try (BlobCache cache = new BlobCache(8 << 20)) {
      for (int id = 0; id < 4_000; id++) {
        BlobRef blob = new BlobRef(1, 0, id, 10_000);
        cache.put(blob, ByteBuffer.wrap(createContent(blob)));
        assertThat(isCached(cache, new BlobRef(1, 0, 0, 10_000))).isTrue();
      }
      assertThat(isCached(cache, new BlobRef(1, 0, 1, 10_000))).isFalse();
    }
  }

  @Test
  void neverReturnsOverwrittenBytesUnderConcurrentUse() {
    try (BlobCache cache = new BlobCache(16 << 20)) {
      long hitCount =
          IntStream.range(0, 20_000)
              .parallel()
              .filter(step -> {
                int id = new SplittableRandom(step).nextInt(1_000);
                BlobRef blob =
                    new BlobRef(1, 0, id, id % 10 == 0 ? BlobRef.MAX_SMALL_LENGTH : 1 + id * 13);
                boolean cached = isCached(cache, blob);
                if (!cached) {
                  cache.put(blob, ByteBuffer.wrap(createContent(blob)));
                }
                return cached;
              })
              .count();
      assertThat(hitCount).isBetween(2_000L, 18_000L);
    }
  }
}
