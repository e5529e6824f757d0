package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MovedRangeCacheTest {
  private static final KeyRange OWNED = new KeyRange(ObjectKey.MIN, createKey("m"));
  private static final KeyRange IMPORTED =
      new KeyRange(createKey("m"), createKey("").getPrefixEnd());
  private static final MoveState.MoveId MOVE_ID = new MoveState.MoveId(2, 1);

  private final TestGroup group = new TestGroup(OWNED);
  private final TestGroup source = new TestGroup(IMPORTED);

  @BeforeEach
  void cacheARowAndBeginAnImport() {
    group.write(createPut("a", "etag"));
    group.apply(new GroupCommand.BeginImport(MOVE_ID, IMPORTED));
  }

  @Test
  void keepsOwnedRowsThroughAnImportAndAHandoff() {
    source.write(createPut("x", "etag"));
    group.apply(new GroupCommand.ImportChunk(MOVE_ID, 0, source.exportRows(IMPORTED)));
    KeyRange outgoing = new KeyRange(createKey("c"), OWNED.end());
    group.apply(new GroupCommand.StartMove(2, outgoing));
    group.changeEpoch(new RangeChange.HandOff(group.getState().moves().outgoing().number()));

    assertThat(group.getState().record().overlaps(outgoing)).isFalse();
    assertThat(group.isCached(createKey("a"))).isTrue();
  }

  @Test
  void keepsOwnedRowsAndPatchesTheirPagesThroughAnAdoptionThatBringsABucketFence() {
    Query query =
        new Query.ListObjects(createKey("a/"), KeyRange.ofPrefix(createKey("a/")), "/", 10);
    group.evaluate(query);
    source.write(new Mutation.ReopenBucket(IMPORTED.start(), IMPORTED.end(), 1));
    group.apply(new GroupCommand.ImportChunk(MOVE_ID, 0, source.exportRows(IMPORTED)));
    group.changeEpoch(new RangeChange.Adopt(MOVE_ID, 0, List.of()));
    group.write(createPut("a/1", "etag"));

    assertThat(group.getState().record().ownsRange(IMPORTED)).isTrue();
    assertThat(group.isCached(createKey("a"))).isTrue();
    assertThat(((QueryResult.ObjectSegment) group.evaluateFromCache(query)).decodePage().entries())
        .hasSize(1);
  }

  @Test
  void returnsNoCachedRowOfARangeThatHasLeftAndReturned() {
    TestGroup replica = createGroupWithMovedRow();
    TestGroup other = new TestGroup(OWNED);
    other.write(new Mutation.ReopenBucket(createKey(""), OWNED.end(), 1), createPut("a", "new"));
    replica.apply(new GroupCommand.BeginImport(MOVE_ID, OWNED));
    replica.apply(new GroupCommand.ImportChunk(MOVE_ID, 0, other.exportRows(OWNED)));
    replica.changeEpoch(new RangeChange.Adopt(MOVE_ID, 0, List.of()));

    assertThat(replica.findEtag("a")).isEqualTo("new");
  }

  /**
   * The cache keeps the rows of a range after its handoff, whereas a restarted replica has none.
   */
  @Test
  void stopsABatchAtTheSameMutationWithAndWithoutCachedRowsOfAMovedRange() {
    assertThat(deleteAfterHandoff(/* restarts= */ false))
        .contains(MutationStatus.BATCH_FULL)
        .isEqualTo(deleteAfterHandoff(/* restarts= */ true));
  }

  /** Deletes a moved key, and objects of which ten are a little below the limit of a prefetch. */
  private static List<MutationStatus> deleteAfterHandoff(boolean restarts) {
    TestGroup replica = new TestGroup();
    List<Mutation> deletions = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      replica.write(createPut("n" + index, "e".repeat(104_800)));
      deletions.add(new Mutation.DeleteObject(createKey("n" + index), Condition.NONE));
    }
    replica.write(createPut("a", "e".repeat(1_500)));
    deletions.add(new Mutation.DeleteObject(createKey("a"), Condition.NONE));
    replica.apply(new GroupCommand.StartMove(2, OWNED));
    replica.changeEpoch(new RangeChange.HandOff(replica.getState().moves().outgoing().number()));
    if (restarts) {
      replica.restart();
    }
    replica.maxReadBytes = 150_000;
    deletions.sort(Comparator.comparing(Mutation::key));
    return replica.write(deletions.toArray(Mutation[]::new));
  }

  @Test
  void stopsABatchThatOrdersTimesAtTheSameMutationWithAndWithoutCachedRowsOfAMovedRange() {
    assertThat(overwriteAfterHandoff(/* restarts= */ false))
        .containsExactly(MutationStatus.WRONG_RANGE, MutationStatus.OK)
        .isEqualTo(overwriteAfterHandoff(/* restarts= */ true));
  }

  /** Writes a moved key whose cached row exceeds the read limit, and then an owned key. */
  private static List<MutationStatus> overwriteAfterHandoff(boolean restarts) {
    TestGroup replica = createGroupWithMovedRow();
    if (restarts) {
      replica.restart();
    }
    replica.ordersTimes = true;
    replica.maxReadBytes = 1_000;
    return replica.write(createPut("a", "etag"), createPut("n", "etag"));
  }

  private static TestGroup createGroupWithMovedRow() {
    TestGroup replica = new TestGroup();
    replica.write(createPut("a", "e".repeat(1_500)));
    replica.apply(new GroupCommand.StartMove(2, OWNED));
    replica.changeEpoch(new RangeChange.HandOff(replica.getState().moves().outgoing().number()));
    return replica;
  }

  /** The rows that a mutation reads are part of the log format. */
  @Test
  void countsNoImportedRowTowardTheReadLimit() {
    source.write(createPut("x", "e".repeat(1_500)));
    group.apply(new GroupCommand.ImportChunk(MOVE_ID, 0, source.exportRows(IMPORTED)));
    group.ordersTimes = true;
    group.maxReadBytes = 1_000;

    assertThat(group.write(createPut("x", "etag"), createPut("b", "etag")))
        .containsExactly(MutationStatus.WRONG_RANGE, MutationStatus.OK);
  }

  @Test
  void returnsNoCachedRowOfAMovedKey() {
    TestGroup replica = createGroupWithMovedRow();
    byte[] row = RowKeys.getObjectRow(createKey("a"));

    assertThat(replica.getMachine().<byte[]>readSnapshot((view, _) -> view.get(row))).isNull();
    assertThat(replica.isCached(createKey("a"))).isFalse();
  }

  @Test
  void dropsACachedBucketFenceThatAnImportRemoves() {
    group.write(new Mutation.ReopenBucket(createKey("a"), createKey("b"), 1));
    byte[] row = BucketFence.getRow(TestGroup.BUCKET_ID);
    group.apply(
        new GroupCommand.ImportChunk(
            MOVE_ID, 0, new RangeRows.Chunk(List.of(), List.of(), List.of(row), List.of())));

    assertThat(group.getMachine().<byte[]>readSnapshot((view, _) -> view.get(row))).isNull();
  }

  /** Otherwise a replica with a cached fence and one without would apply the write differently. */
  @Test
  void obeysAnImportedBucketFenceBeforeTheRangeArrives() {
    source.write(new Mutation.CloseBucket(IMPORTED.start(), IMPORTED.end(), 1));
    group.apply(new GroupCommand.ImportChunk(MOVE_ID, 0, source.exportRows(IMPORTED)));

    assertThat(group.write(createPut("b", "etag"))).containsExactly(MutationStatus.BUCKET_CLOSED);
  }
}
