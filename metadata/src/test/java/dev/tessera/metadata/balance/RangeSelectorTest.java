package dev.tessera.metadata.balance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.tenant.TenantBoundaries;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.tenant.TenantSettings;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RangeSelectorTest {
  /** The source and the destination each have the mean load, all of it from reads. */
  private static final MoveEffect BALANCED =
      new MoveEffect(
          List.of(
              MoveEffect.Change.of(1, new Load(-1, 0)), MoveEffect.Change.of(1, new Load(1, 0))));

  private final InMemoryKeyValueStore store = new InMemoryKeyValueStore();

  @BeforeEach
  void storeTenObjectsForEachUser() {
    WriteSet rows = new WriteSet();
    for (int number = 0; number < 1_000; number++) {
      rows.put(createRowKey("%02d/%d.jpg".formatted(number / 10, number % 10)), new byte[100]);
    }
    store.write(rows, 1);
  }

  @Test
  void selectsATailOfTheRequestedSizeThatStartsWithAPrefix() {
    assertThat(createSizeSelector(List.of()).selectRange(List.of(KeyRange.ALL)))
        .contains(new KeyRange(createKey("66/"), ObjectKey.MAX));
  }

  @Test
  void selectsTheHeadIfTheTailWouldOverloadTheDestination() {
    RangeSelector selector = createSizeSelector(Collections.nCopies(300, createKey("99/1.jpg")));

    assertThat(selector.selectRange(List.of(KeyRange.ALL)))
        .contains(new KeyRange(ObjectKey.MIN, createKey("33/")));
  }

  @Test
  void splitsKeysThatShareALongPrefix() {
    String prefix = "zz/" + "a".repeat(1_000);
    WriteSet rows = new WriteSet();
    for (int number = 100; number < 400; number++) {
      rows.put(createRowKey(prefix + number), new byte[10_000]);
    }
    store.write(rows, 2);

    KeyRange selected =
        createSizeSelector(List.of()).selectRange(List.of(KeyRange.ALL)).orElseThrow();

    assertThat(RangeRows.estimateSize(store, selected))
        .isCloseTo(RangeRows.estimateSize(store, KeyRange.ALL) / 3, withinPercentage(25));
  }

  @Test
  void movesNoKeyThatWouldReverseTheSizeGap() {
    WriteSet rows = new WriteSet();
    rows.put(createRowKey("zz"), new byte[4 << 20]);
    store.write(rows, 2);

    assertThat(createSizeSelector(List.of()).selectRange(List.of(KeyRange.ALL))).isEmpty();
  }

  @Test
  void dividesNoTenantByLoadOrBySize() {
    List<ObjectKey> readKeys =
        IntStream.range(0, 3_000)
            .mapToObj(index -> createKey((index % 10 < 7 ? "zy/" : "zz/") + index * 7 % 1_000))
            .toList();
    MoveEffect overloaded =
        new MoveEffect(
            List.of(
                MoveEffect.Change.of(2, new Load(-2, 0)), MoveEffect.Change.of(0, new Load(2, 0))));
    RangeSelector byLoad =
        new RangeSelector(
            new PlannedMove(1, 2, List.of(), PlannedMove.Reason.LOAD, overloaded, 0),
            new KeyDistribution(readKeys, List.of()),
            store,
            0);
    WriteSet rows = new WriteSet();
    IntStream.range(100, 400)
        .forEach(number ->
            rows.put(createRowKey((number < 340 ? "zy/" : "zz/") + number), new byte[10_000]));
    rows.put(
        BucketFence.getRow(9),
        BucketFence.CODEC.encode(
            new BucketFence(
                0, false, BucketSettings.INITIAL.withTenants(new TenantSettings(1, null, 1)))));
    store.write(rows, 2);

    for (RangeSelector selector : List.of(byLoad, createSizeSelector(List.of()))) {
      assertThat(selector.selectRange(List.of(KeyRange.ALL)).orElseThrow())
          .satisfies(range ->
              assertThat(TenantBoundaries.alignRange(store, range, List.of(KeyRange.ALL)))
                  .isEqualTo(range));
    }
  }

  private static byte[] createRowKey(String name) {
    byte[] key = createKey(name).bytes();
    return ByteBuffer.allocate(1 + key.length).put((byte) 'O').put(key).array();
  }

  private RangeSelector createSizeSelector(List<ObjectKey> readKeys) {
    long sizeBytes = RangeRows.estimateSize(store, KeyRange.ALL) / 3;
    return new RangeSelector(
        new PlannedMove(1, 2, List.of(), PlannedMove.Reason.SIZE, BALANCED, sizeBytes),
        new KeyDistribution(readKeys, List.of()),
        store,
        0);
  }

  private static ObjectKey createKey(String name) {
    return ObjectKey.of(9, name);
  }
}
