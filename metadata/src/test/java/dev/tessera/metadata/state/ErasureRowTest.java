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
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.ReferenceRpc;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.protocol.object.LostDates;
import dev.tessera.protocol.tenant.Quota;
import dev.tessera.protocol.tenant.TenantSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErasureRowTest {
  private static final KeyRange BUCKET = KeyRange.ofBucket(BUCKET_ID);
  private static final MoveState.MoveId MOVE = new MoveState.MoveId(2, 1);

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final ErasureState CLUSTER = ErasureState.INITIAL;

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
    assertThat(ErasureRow.readFrom(group.store))
        .isEqualTo(new ErasureRow(40, 50, true, null, 100, 0));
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

  private static void moveBucket(TestGroup source, int sourceId, TestGroup destination) {
    MoveState.MoveId id = new MoveState.MoveId(sourceId, 1);
    ErasureRow.Origin origin = ErasureRow.readFrom(source.store).toOrigin(CLUSTER);
    destination.apply(new GroupCommand.BeginImport(id, BUCKET, origin));
    destination.apply(new GroupCommand.ImportChunk(id, 0, source.exportRows(BUCKET)));
    destination.changeEpoch(new RangeChange.Adopt(id, 0, List.of()));
  }

  /**
   * Returns the time that a pass for {@code cutoffDay} reaches if {@code action} runs during it.
   */
  private static long runPass(TestGroup owner, long cutoffDay, Runnable action) {
    long cutoffMillis = cutoffDay * DAY_MILLIS;
    owner.apply(
        new GroupCommand.StartErasure(
            cutoffMillis, Long.MAX_VALUE, owner.getState().moves().lastImports()));
    action.run();
    ErasureRow row = ErasureRow.readFrom(owner.store);
    long cleanedMillis = row.computeCleanedMillis(row.pass(), owner.getState(), CLUSTER);
    owner.apply(
        new GroupCommand.FinishErasure(
            cutoffMillis, cleanedMillis, owner.getState().moves().lastImports()));
    return cleanedMillis / DAY_MILLIS;
  }

  /** The call is from day 128, when its group finished the pass for day 100 and then stopped. */
  @ParameterizedTest
  @CsvSource({"0, 128", "3600000, 150"})
  void claimsNoTimeAfterACallThatHasMovedTwiceUntilThatExpires(long pauseMillis, long expectedDay) {
    runPass(group, 100, () -> {});
    Invocation call = new Invocation(7, 1, 8, Invocation.Kind.WRITE, false, null, 0, false);
    group.writeCalls(
        List.of(new Mutation.DeleteObject(createKey("secret"), Condition.NONE)),
        List.of(new WriteRequest.Origin(0, call, 0)));
    TestGroup middle = new TestGroup(new KeyRange[0]);
    TestGroup last = new TestGroup(new KeyRange[0]);
    runPass(middle, 149, () -> {});
    runPass(last, 149, () -> {});

    assertThat(runPass(middle, 150, () -> moveBucket(group, 1, middle))).isEqualTo(128);
    middle.apply(new GroupCommand.Tick(middle.getState().clockMillis() + pauseMillis));
    assertThat(runPass(last, 150, () -> moveBucket(middle, 2, last))).isEqualTo(expectedDay);

    assertThat(runPass(last, 151, () -> {})).isEqualTo(151);
    assertThat(ErasureRow.readFrom(last.store).importedCallsMillis()).isZero();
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

  @Test
  void marksTheReferencesOfAClosedBucket() {
    group.apply(new GroupCommand.BuildReferences());
    group.write(createUpload("key", "id"), TestGroup.createPart("key", "id", 1, 1));
    assertThat(listReferences()).singleElement().matches(found -> !found.isInClosedUpload());

    group.write(new Mutation.CloseBucket(BUCKET.start(), BUCKET.end(), 1));

    assertThat(listReferences()).singleElement().matches(ReferenceRpc.Reference::isInClosedUpload);
  }

  /** No abort removes an object, so an audit that waited for it would never end. */
  @Test
  void doesNotMarkAnObjectThatARecoveryHasRevivedInADeletedBucket() {
    KeyRange emptyRange = new KeyRange(createKey("m"), BUCKET.end());
    TestGroup neighbor = new TestGroup(emptyRange);
    neighbor.write(new Mutation.CloseBucket(emptyRange.start(), emptyRange.end(), 1));
    TestGroup restarted = new TestGroup(new KeyRange(BUCKET.start(), emptyRange.start()));
    restarted.apply(new GroupCommand.BuildReferences());
    restarted.write(createPut("a", "revived", 1));

    MoveState.MoveId id = new MoveState.MoveId(2, 1);
    restarted.apply(new GroupCommand.BeginImport(id, emptyRange, null));
    restarted.apply(new GroupCommand.ImportChunk(id, 0, neighbor.exportRows(emptyRange)));
    restarted.changeEpoch(new RangeChange.Adopt(id, 0, List.of()));

    assertThat(
            new ReferenceQueries(restarted.store, restarted.getState())
                .listVerifiedReferences(List.of(BlobSpan.ALL), 10)
                .page()
                .references())
        .singleElement()
        .matches(found -> !found.isInClosedUpload());
  }

  private List<ReferenceRpc.Reference> listReferences() {
    return new ReferenceQueries(group.store, group.getState())
        .listVerifiedReferences(List.of(BlobSpan.ALL), 10)
        .page()
        .references();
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
