package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Pins the functions that stored digests, and those of other releases, depend on. */
class DigestTest {
  @Test
  void hashesAndBoundariesStayTheSame() {
    assertThat(Digest.ofSlots(new BatchKey(1, 2, 3), 0b101))
        .isEqualTo(new Digest(0x769118e70016dcfcL, 0xfaec7fed020a80dfL));
    assertThat(
            LongStream.range(0, 1_000).filter(id -> DigestTable.isBoundary(new BatchKey(1, 2, id))))
        .containsExactly(285L, 908L);
  }
}
