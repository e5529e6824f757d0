package dev.tessera.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RangeRowsChunkTest {
  @Test
  void splitsALargeChunkAndRemovesKeysOnlyInTheFirstPart() {
    List<ObjectKey> keys = List.of(ObjectKey.of(1, "video"));
    List<RangeRows.Row> rows =
        IntStream.range(0, 100)
            .mapToObj(index -> new RangeRows.Row(new byte[] {(byte) index}, new byte[100_000]))
            .toList();

    List<RangeRows.Chunk> parts = new RangeRows.Chunk(keys, rows).splitBySize();

    assertThat(parts).hasSize(10).flatExtracting(RangeRows.Chunk::rows).isEqualTo(rows);
    assertThat(parts.getFirst().replacedKeys()).isEqualTo(keys);
    assertThat(parts.subList(1, 10)).flatExtracting(RangeRows.Chunk::replacedKeys).isEmpty();
  }
}
