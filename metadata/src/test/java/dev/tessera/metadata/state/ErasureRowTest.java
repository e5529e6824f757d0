package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.BUCKET_ID;
import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static dev.tessera.metadata.state.TestGroup.createUpload;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.protocol.tenant.Quota;
import dev.tessera.protocol.tenant.TenantSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErasureRowTest {
  private static final KeyRange BUCKET = KeyRange.ofBucket(BUCKET_ID);
  private static final MoveState.MoveId MOVE = new MoveState.MoveId(2, 1);

  private final TestGroup group = new TestGroup(BUCKET);

  private boolean startPass(long cutoffMillis) {
    return group
        .apply(
            new GroupCommand.StartErasure(
                cutoffMillis, 2 * cutoffMillis, group.getState().moves().lastImports()))
        .accepted();
  }

  private boolean finishPass(long cutoffMillis, List<MoveState.MoveId> imports) {
    return group
        .apply(new GroupCommand.FinishErasure(cutoffMillis, cutoffMillis, imports))
        .accepted();
  }

  private boolean hasEarlierRows() {
    return ErasureRow.readFrom(group.store).pass().hasEarlierRows(group.store, group.getState());
  }

  private void beginImport(ErasureRow.Origin origin) {
    group.apply(new GroupCommand.BeginImport(MOVE, KeyRange.ofBucket(BUCKET_ID + 1), origin));
  }

  @Test
  void keepsItsTimeThroughARestartAndLowersItForAnImport() {
    assertThat(startPass(100)).isTrue();
    assertThat(startPass(200)).isFalse();
    assertThat(group.getMachine().getCleanedBeforeMillis()).isZero();
    assertThat(finishPass(100, List.of())).isTrue();
    group.restart();
    assertThat(group.getMachine().getCleanedBeforeMillis()).isEqualTo(100);

    beginImport(new ErasureRow.Origin(40, 50));

    assertThat(group.getMachine().getCleanedBeforeMillis()).isEqualTo(40);
    assertThat(ErasureRow.readFrom(group.store)).isEqualTo(new ErasureRow(40, 50, true, null, 100));
  }

  @Test
  void addsNoRowToTheImportOfAnEarlierRelease() {
    beginImport(null);

    assertThat(group.countRows(RowKeys.ERASURE)).isZero();
  }

  @Test
  void endsNoPassWhoseScansHaveMissedAnImport() {
    startPass(100);
    beginImport(new ErasureRow.Origin(40, 50));
    assertThat(finishPass(100, List.of(MOVE))).isFalse();
    group.changeEpoch(new RangeChange.Adopt(MOVE, 0, List.of()));

    assertThat(finishPass(100, List.of())).isFalse();
    assertThat(finishPass(100, List.of(MOVE))).isTrue();
  }

  @Test
  void waitsOnlyForTheBlobsThatWereQueuedAtItsStart() {
    group.write(createPut("key", "first", 1), createPut("key", "second", 2));
    long endIndex = group.getState().garbage().endIndex();
    startPass(100);
    group.write(createPut("key", "third", 3));
    assertThat(hasEarlierRows()).isTrue();

    group.apply(new GroupCommand.TrimGarbage(endIndex));

    assertThat(hasEarlierRows()).isFalse();
  }

  @Test
  void repeatsAPassAfterAnImportWithoutWaiting() {
    startPass(100);
    finishPass(100, List.of());
    beginImport(new ErasureRow.Origin(40, 50));
    group.changeEpoch(new RangeChange.Adopt(MOVE, 0, List.of()));
    group.write(createPut("key", "first", 1), createPut("key", "second", 2));

    startPass(100);
    assertThat(hasEarlierRows()).isFalse();
    finishPass(100, List.of(MOVE));

    startPass(200);
    assertThat(hasEarlierRows()).isTrue();
    assertThat(ErasureRow.readFrom(group.store).pass().verifiesReferences()).isTrue();
  }

  @Test
  void dropsTheHashesResultsAndCursorsOfAnIdleGroup() {
    group.apply(
        group.createBatch(
            group.getState().version() + 1,
            new int[] {7},
            group.createRequest(createPut("key", "tag"))));
    group.apply(
        new GroupCommand.SaveLifecycleCursors(
            List.of(
                new LifecycleCursors.Change(
                    BUCKET_ID, new LifecycleCursors.Cursor(1, 99, createKey("old"))),
                new LifecycleCursors.Change(
                    BUCKET_ID + 1, new LifecycleCursors.Cursor(1, 100, createKey("recent"))))));
    startPass(100);
    long endIndex = group.getState().changeLog().endIndex();
    assertThat(group.getState().changeLog().keepsHashes(endIndex, group.store)).isTrue();
    group.changeEpoch(new RangeChange.Keep());
    group.apply(new GroupCommand.Tick(60_000));

    finishPass(100, List.of());

    assertThat(group.getState().changeLog().readPage(group.store, 0, Long.MAX_VALUE).records())
        .singleElement()
        .satisfies(record -> assertThat(record.hashes()).isEmpty());
    assertThat(group.countRows(RowKeys.CHANGE_LOG)).isOne();
    assertThat(group.countRows(RowKeys.REQUEST_HISTORY)).isZero();
    assertThat(LifecycleCursors.readCursors(group.store)).containsOnlyKeys(BUCKET_ID + 1);
  }

  @Test
  void widensLostDatesToTheirBucket() {
    LostDates dates =
        new LostDates(new KeyRange(createKey("u/alice/"), createKey("u/bob/")), 10, 20);
    group.changeEpoch(new RangeChange.Replace(List.of(BUCKET), false, 1, List.of(dates)));
    startPass(100);

    finishPass(100, List.of());

    assertThat(group.getState().getDates().lostDates())
        .containsExactly(new LostDates(BUCKET, 10, 20));
  }

  @Test
  void erasesTheQuotasOfABucketOnlyOnceItIsClosedAndHasNoUpload() {
    group.changeSettings(settings -> settings.withTenants(new TenantSettings(2, null, 60)));
    group.write(
        new Mutation.SetQuota(createKey("u/alice/"), new Quota(5)),
        createUpload("u/alice/a", "id"));
    GroupCommand erase = new GroupCommand.EraseBucket(BUCKET_ID);
    assertThat(DeletedBuckets.listCandidateIds(group.store, group.getState(), true)).isEmpty();
    assertThat(group.apply(erase).accepted()).isFalse();
    group.write(new Mutation.CloseBucket(BUCKET.start(), BUCKET.end(), 1));
    assertThat(DeletedBuckets.listCandidateIds(group.store, group.getState(), false))
        .containsExactly(BUCKET_ID);
    assertThat(group.apply(erase).accepted()).isFalse();
    group.write(new Mutation.AbortUpload(createKey("u/alice/a"), "id"));

    assertThat(group.apply(erase).accepted()).isTrue();

    assertThat(group.listRows(BUCKET))
        .noneMatch(row -> UTF_8.decode(row).toString().contains("alice"));
    assertThat(DeletedBuckets.listCandidateIds(group.store, group.getState(), true)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "u/bob/, u/bob/a, ",
    "u/bob/a, u/bob/a, ",
    "u/bob/, u/carol/a, u/c",
    "u/bob/secret, u/bob/t, u/bob/t",
    "u/bob0, u/bobby/a, u/bobb"
  })
  void movesABoundaryToAPrefixOfTheFirstKey(
      String boundary, String firstKey, String expectedBoundary) {
    TestGroup owner = new TestGroup(new KeyRange(createKey(boundary), BUCKET.end()));
    owner.write(createPut(firstKey, "tag"), createPut("z", "tag"));

    assertThat(RangeBoundaries.listExposedParts(owner.store, owner.getState().record()))
        .isEqualTo(
            expectedBoundary == null
                ? List.of()
                : List.of(new KeyRange(createKey(boundary), createKey(expectedBoundary))));
  }

  @Test
  void movesABoundaryWithoutLaterKeysToTheEndOfItsBucket() {
    TestGroup owner = new TestGroup(new KeyRange(createKey("u/bob/"), ObjectKey.MAX));

    assertThat(RangeBoundaries.listExposedParts(owner.store, owner.getState().record()))
        .containsExactly(new KeyRange(createKey("u/bob/"), BUCKET.end()));
  }
}
