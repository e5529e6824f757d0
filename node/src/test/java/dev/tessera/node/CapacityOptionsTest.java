package dev.tessera.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CapacityOptionsTest {
  private static final long GIB = 1L << 30;

  @Test
  void rejectsACacheWhoseIndexDoesNotFitTheHeap() {
    assertThat(CapacityOptions.findCacheError(64 * GIB, GIB / 2, 128 * GIB)).contains("-Xmx");
    assertThat(CapacityOptions.findCacheError(8 * GIB, GIB / 2, 128 * GIB)).isNull();
  }

  @Test
  void rejectsACacheThatDoesNotFitBesideTheHeap() {
    assertThat(CapacityOptions.findCacheError(13 * GIB, 4 * GIB, 16 * GIB)).contains("memory");
    assertThat(CapacityOptions.findCacheError(12 * GIB, 4 * GIB, 16 * GIB)).isNull();
  }

  @Test
  void acceptsTheDefaultWithAnyHeap() {
    assertThat(CapacityOptions.findCacheError(7 * GIB, 14 * GIB, 16 * GIB)).isNull();
  }
}
