package dev.tessera.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.rpc.NodeRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MovePlannerTest {
  private static final int BUSY = MovePlanner.BUSY_WRITES_PER_SECOND;
  private static final KeyRange UPPER = new KeyRange(createKey(500), ObjectKey.MAX);

  @Test
  void splitsRandomNamesNearTheMedian() {
    Random random = new Random(1);
    List<LoadMeter.Window> windows = createWindows(BUSY, (_, _) -> random.nextInt(1_000));

    List<KeyRange> splits = MovePlanner.findLoadSplits(createRecord(KeyRange.ALL), windows);

    assertThat(splits).hasSize(2);
    assertThat(splits.getFirst().end())
        .isEqualTo(splits.getLast().start())
        .isBetween(createKey(400), createKey(600));
  }

  @Test
  void keepsAscendingNamesOneHotKeyAndLightLoadInPlace() {
    EpochRecord record = createRecord(KeyRange.ALL);

    assertThat(
            MovePlanner.findLoadSplits(
                record, createWindows(BUSY, (window, index) -> window * 128 + index)))
        .isEmpty();
    assertThat(MovePlanner.findLoadSplits(record, createWindows(BUSY, (_, _) -> 7))).isEmpty();
    assertThat(MovePlanner.findLoadSplits(record, createWindows(BUSY - 1, (_, index) -> index)))
        .isEmpty();
  }

  @Test
  void movesLoadOnlyToAMuchLessBusyGroup() {
    GroupStatus busy = createStatus(2, UPPER, 0, BUSY / 2);
    GroupStatus idle = createStatus(3, UPPER, 0, 10);

    assertThat(MovePlanner.findLoadDestination(EpochRecord.INITIAL, BUSY, List.of(busy, idle)))
        .contains(idle);
    assertThat(MovePlanner.findLoadDestination(EpochRecord.INITIAL, BUSY, List.of(busy))).isEmpty();
  }

  @Test
  void splitsASaturatedGroupAtALowerRate() {
    List<ObjectKey> keys = createWindows(0, (_, index) -> index).getFirst().writtenKeys();
    int rate = MovePlanner.MIN_SATURATED_WRITES_PER_SECOND;
    long millis = MovePlanner.SATURATED_WRITE_MILLIS;
    Function<LoadMeter.Window, List<KeyRange>> findSplits =
        window -> MovePlanner.findLoadSplits(createRecord(KeyRange.ALL), List.of(window));
    assertThat(findSplits.apply(new LoadMeter.Window(rate, 0, millis, keys))).hasSize(2);
    assertThat(findSplits.apply(new LoadMeter.Window(rate - 1, 0, millis, keys))).isEmpty();
    assertThat(findSplits.apply(new LoadMeter.Window(rate, 0, millis - 1, keys))).isEmpty();
  }

  @Test
  void prefersADestinationOnOtherNodes() {
    List<NodeRef> nodes =
        IntStream.rangeClosed(1, 6).mapToObj(id -> new NodeRef(id, "node-" + id)).toList();
    EpochRecord source = createRecord(KeyRange.ALL, nodes.subList(0, 3));
    GroupStatus overlapping = createStatus(2, createRecord(UPPER, nodes.subList(1, 4)), 0, 0);
    GroupStatus disjoint = createStatus(3, createRecord(UPPER, nodes.subList(3, 6)), 0, 10);
    assertThat(MovePlanner.findLoadDestination(source, BUSY, List.of(overlapping, disjoint)))
        .contains(disjoint);
    int rate = MovePlanner.MIN_COLOCATED_SPLIT_WRITES_PER_SECOND;
    assertThat(MovePlanner.findLoadDestination(source, rate, List.of(overlapping))).isPresent();
    assertThat(MovePlanner.findLoadDestination(source, rate - 1, List.of(overlapping))).isEmpty();
    assertThat(MovePlanner.findLoadDestination(source, rate - 1, List.of(disjoint))).isPresent();
  }

  @Test
  void balancesSizesOnlyAcrossALargeGap() {
    GroupStatus peer = createStatus(2, UPPER, 1L << 30, 0);

    assertThat(MovePlanner.findSizeDestination(3L << 30, List.of(peer))).contains(peer);
    assertThat(MovePlanner.findSizeDestination(3L << 29, List.of(peer))).isEmpty();
  }

  @Test
  void mergesAColdSplitRangeIntoItsPredecessor() {
    GroupStatus predecessor = createStatus(2, new KeyRange(ObjectKey.MIN, UPPER.start()), 0, 0);

    assertThat(MovePlanner.findColdRanges(createRecord(UPPER), createWindows(1, (_, _) -> 499)))
        .containsExactly(UPPER);
    assertThat(MovePlanner.findColdRanges(createRecord(UPPER), createWindows(1, (_, _) -> 500)))
        .isEmpty();
    assertThat(MovePlanner.findColdRanges(createRecord(KeyRange.ALL), List.of())).isEmpty();
    assertThat(
            MovePlanner.findMergeDestination(
                UPPER, List.of(createStatus(3, KeyRange.ALL, 0, 0), predecessor)))
        .contains(predecessor);
  }

  @Test
  void findsATailOfTheRequestedSize() {
    InMemoryKeyValueStore store = new InMemoryKeyValueStore();
    WriteSet rows = new WriteSet();
    for (int number = 0; number < 1_000; number++) {
      byte[] key = createKey(number).bytes();
      rows.put(ByteBuffer.allocate(1 + key.length).put((byte) 'O').put(key).array(), new byte[100]);
    }
    store.write(rows, 1);

    KeyRange tail =
        SizeSplit.findTail(
            store, createRecord(KeyRange.ALL), RangeRows.estimateSize(store, KeyRange.ALL) / 4);

    assertThat(tail.start()).isBetween(createKey(749), createKey(751));
    assertThat(tail.end()).isEqualTo(ObjectKey.MAX);
  }

  private static List<LoadMeter.Window> createWindows(
      int writesPerSecond, BiFunction<Integer, Integer, Integer> keyNumber) {
    return IntStream.range(0, 3)
        .mapToObj(window ->
            new LoadMeter.Window(
                writesPerSecond,
                0,
                0,
                IntStream.range(0, 128)
                    .mapToObj(index -> createKey(keyNumber.apply(window, index)))
                    .sorted()
                    .toList()))
        .toList();
  }

  private static ObjectKey createKey(int number) {
    return ObjectKey.of(9, "album/IMG_%06d.jpg".formatted(number));
  }

  private static EpochRecord createRecord(KeyRange range) {
    return createRecord(range, List.of());
  }

  private static EpochRecord createRecord(KeyRange range, List<NodeRef> replicas) {
    EpochRecord initial = EpochRecord.INITIAL;
    return new EpochRecord(
        1,
        false,
        1,
        initial.leader(),
        List.of(new OwnedRange(range, 0)),
        initial.witness(),
        replicas);
  }

  private static GroupStatus createStatus(
      int groupId, KeyRange range, long sizeBytes, int writesPerSecond) {
    return createStatus(groupId, createRecord(range), sizeBytes, writesPerSecond);
  }

  private static GroupStatus createStatus(
      int groupId, EpochRecord record, long sizeBytes, int writesPerSecond) {
    return new GroupStatus(
        groupId, record, 0, 0, true, true, List.of(), false, sizeBytes, writesPerSecond, 0);
  }
}
