package dev.tessera.witness;

import static dev.tessera.witness.MarkerTables.getUpperBound;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.ChangeRecord;
import dev.tessera.protocol.metadata.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MarkerTableTest {
  private static final int SLOT_COUNT = 16;
  private static final int BUCKET_HASH = KeyHashes.hashBucketState(1);

  private final MarkerTable table = new MarkerTable(SLOT_COUNT, 100);

  @Test
  void returnsTheLowerOfTheKeyAndPrefixSlotsButAtLeastTheFloor() {
    table.raiseMarkers(new int[] {1, 2}, 110);
    table.raiseMarkers(new int[] {2}, 120);

    assertThat(getUpperBound(table, 1, 2, BUCKET_HASH)).isEqualTo(110);
    assertThat(getUpperBound(table, 2, 2, BUCKET_HASH)).isEqualTo(120);
    assertThat(getUpperBound(table, 3, 2, BUCKET_HASH)).isEqualTo(100);
  }

  @Test
  void keepsNewerMarkersWhenAReplayedRecordCollides() {
    table.raiseMarkers(new int[] {1}, 110);

    table.lowerFloor(ChangeRecord.of(100, 40, new int[] {1 + SLOT_COUNT, 2}));

    assertThat(getUpperBound(table, 1, 1, BUCKET_HASH)).isEqualTo(110);
    assertThat(getUpperBound(table, 2, 2, BUCKET_HASH)).isEqualTo(100);
    assertThat(getUpperBound(table, 3, 3, BUCKET_HASH)).isEqualTo(40);
  }

  @Test
  void replaysEachBatchOfAMergedRecordWithItsOwnVersion() {
    table.lowerFloor(
        ChangeRecord.of(98, 97, 1, 2).appendBatch(new int[] {2}).appendBatch(new int[] {3}));

    assertThat(
            IntStream.rangeClosed(1, 4)
                .mapToLong(hash -> getUpperBound(table, hash, hash, BUCKET_HASH)))
        .containsExactly(98L, 99L, 100L, 97L);
  }

  @Test
  void separatesBucketStatesFromKeys() {
    table.raiseMarkers(new int[] {BUCKET_HASH & Integer.MAX_VALUE}, 110);
    int otherHash = (BUCKET_HASH + 1) & Integer.MAX_VALUE;
    assertThat(getUpperBound(table, otherHash, otherHash, BUCKET_HASH)).isEqualTo(100);

    table.raiseMarkers(new int[] {BUCKET_HASH}, 120);

    assertThat(getUpperBound(table, otherHash, otherHash, BUCKET_HASH)).isEqualTo(120);
    assertThat(getUpperBound(table, otherHash, otherHash, KeyHashes.hashBucketState(2)))
        .isEqualTo(100);
  }

  @Test
  void boundsTheLastWriteOfEveryKeyAndListingPrefix() {
    Random random = new Random(1);
    MarkerTable large = new MarkerTable(1 << 16, 0);
    for (long version = 1; version <= 2_000; version++) {
      String name =
          random
              .ints(random.nextInt(1, 8), 0, 4)
              .mapToObj(index -> "/abé".substring(index, index + 1))
              .collect(Collectors.joining());
      IntStream.Builder hashes = IntStream.builder();
      KeyHashes.hashWrite(ObjectKey.of(1, name), hashes);
      large.raiseMarkers(hashes.build().toArray(), version);

      List<Query> affected = new ArrayList<>(List.of(new Query.GetObject(ObjectKey.of(1, name))));
      for (int length = 0; length <= name.length(); length++) {
        ObjectKey prefix = ObjectKey.of(1, name.substring(0, length));
        affected.add(new Query.ListObjects(prefix, KeyRange.ofPrefix(prefix), "", 1));
      }
      for (Query query : affected) {
        assertThat(
                getUpperBound(large, query.getPrimaryHash(), query.getSecondaryHash(), BUCKET_HASH))
            .as("%s", query)
            .isEqualTo(version);
      }
    }
  }
}
