package dev.tessera.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RingCacheTest {
  private static final int CAPACITY_BYTES = 8 << 10;

  private final RingCache cache = new RingCache(CAPACITY_BYTES, 64, Arena.ofAuto());

  private byte[] getValue(byte[] key) {
    return cache.read(
        key,
        value -> {
          byte[] bytes = new byte[value.remaining()];
          value.get(bytes);
          return bytes;
        });
  }

  @Test
  void returnsTheLatestValueOrNothing() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Integer, byte[]> expectedValues = new HashMap<>();
    int hitCount = 0;
    for (int step = 0; step < 200_000; step++) {
      int id = random.nextInt(80);
      byte[] key = ("key" + id).getBytes(UTF_8);
      if (random.nextInt(3) == 0) {
        byte[] value = new byte[random.nextInt(random.nextBoolean() ? 50 : 900)];
        random.nextBytes(value);
        cache.put(key, ByteBuffer.wrap(value));
        expectedValues.put(id, value);
        assertThat(getValue(key)).isEqualTo(value);
      } else if (cache.isProbablyPresent(key)) {
        hitCount++;
        assertThat(getValue(key)).isEqualTo(expectedValues.get(id));
      } else {
        assertThat(getValue(key)).isNull();
      }
    }
    assertThat(hitCount).isBetween(10_000, 100_000);
  }

  @Test
  void separatesKeysWithEqualChecksums() {
    // A CRC of zero bytes does not change once its register is zero.
    byte[] first = {-1, -1, -1, -1};
    byte[] second = {-1, -1, -1, -1, 0};
    cache.put(first, ByteBuffer.wrap(new byte[] {1}));
    assertThat(cache.isProbablyPresent(second)).isTrue();
    assertThat(getValue(second)).isNull();

    cache.put(second, ByteBuffer.wrap(new byte[] {2}));
    assertThat(getValue(first)).containsExactly(1);
    assertThat(getValue(second)).containsExactly(2);
  }

  @Test
  void keepsNoValueAfterOneAboveTheLimit() {
    byte[] key = {1};
    cache.put(key, ByteBuffer.allocate(1));
    cache.put(key, ByteBuffer.allocate(CAPACITY_BYTES / 8));
    assertThat(getValue(key)).isNull();
  }
}
