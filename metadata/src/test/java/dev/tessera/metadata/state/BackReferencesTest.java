package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createBlobs;
import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createPart;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static dev.tessera.metadata.state.TestGroup.createUpload;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.ReferenceRpc.ReferencePage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackReferencesTest {
  private static final KeyRange MOVED_RANGE = new KeyRange(createKey("m"), createKey("n"));

  private final TestGroup group = new TestGroup();

  @Test
  void buildsTheRowsOfObjectsVersionsAndPartsPageByPage() {
    group.changeSettings(settings -> settings.withVersioning(BucketSettings.Versioning.ENABLED));
    int objectCount = 600;
    for (int index = 0; index < objectCount; index++) {
      group.write(createPut("key" + index % 7, "e".repeat(1_000), index));
    }
    group.write(createUpload("key3", "u"), createPart("key3", "u", 1, objectCount));
    assertThat(group.countRows(RowKeys.BACK_REFERENCES)).isZero();

    group.apply(new GroupCommand.BuildReferences());
    assertThat(listPage(BlobSpan.ALL, 1).isComplete()).isFalse();
    assertThat(findIds(0)).isEmpty();
    // This key is behind the position of the build.
    group.write(createPut("key0", "etag", objectCount + 1));
    completeBuild();

    long[] ids = LongStream.range(0, objectCount + 2).toArray();
    assertThat(findIds(ids)).hasSize(ids.length);
    assertThat(listIds()).hasSize(ids.length);
  }

  @Test
  void readsAllVersionsOfTheNextKeyWhenTheKeyOfTheBuildMovesAway() {
    group.changeSettings(settings -> settings.withVersioning(BucketSettings.Versioning.ENABLED));
    for (int index = 0; index < 4; index++) {
      group.write(
          createPut("m", "e".repeat(200_000), 10 + index), createPut("n", "etag", 20 + index));
    }
    group.apply(new GroupCommand.BuildReferences());
    assertThat(group.getState().references().buildPosition().sequenceLimit()).isPositive();

    KeyRange range = new KeyRange(createKey(""), createKey("n"));
    group.apply(new GroupCommand.StartMove(2, range));
    group.changeEpoch(new RangeChange.HandOff(group.getState().moves().outgoing().number()));
    completeBuild();

    assertThat(listIds()).containsExactly(20L, 21L, 22L, 23L);
  }

  @Test
  void listsOnlyTheRequestedSpanInPages() {
    completeBuild();
    group.write(createPut("key", "etag", 1, 2, 3, 4, 5));
    List<BlobRef> blobs = createBlobs(2, 4, 5);

    ReferencePage page = listPage(new BlobSpan(blobs.getFirst(), blobs.getLast()), 2);

    assertThat(getIds(page)).containsExactly(2L, 3L);
    assertThat(page.references().getFirst().bucketId()).isEqualTo(TestGroup.BUCKET_ID);
    assertThat(page.next()).isEqualTo(blobs.get(1));
  }

  @Test
  void aReleasedBlobIsUnreferencedAtOnceAndLosesItsRowWithTheTrim() {
    completeBuild();
    group.write(createPut("key", "etag", 1));
    group.write(createPut("key", "etag", 2));
    assertThat(findIds(1, 2)).containsExactly(2L);
    assertThat(listIds()).containsExactly(1L, 2L);

    group.apply(new GroupCommand.TrimGarbage(group.getState().garbage().endIndex()));

    assertThat(listIds()).containsExactly(2L);
  }

  @Test
  void prunesOnlyStaleRowsWhateverTheCommandNames() {
    completeBuild();
    group.write(createPut("a", "etag", 1), createPut("m", "etag", 2), createPut("z", "etag", 3));
    group.write(createPut("z", "etag", 4));
    group.apply(new GroupCommand.StartMove(2, MOVED_RANGE));
    group.changeEpoch(new RangeChange.HandOff(group.getState().moves().outgoing().number()));
    assertThat(group.getState().references().releaseCount()).isOne();
    assertThat(listIds()).containsExactly(1L, 3L, 4L);
    assertThat(createQueries().listReleasedBlobs(BlobSpan.ALL.start(), 100).blobs())
        .isEqualTo(createBlobs(2));

    group.apply(new GroupCommand.PruneReferences(createBlobs(1, 2, 3, 4), 1));

    assertThat(group.countRows(RowKeys.BACK_REFERENCES)).isEqualTo(2);
    assertThat(findIds(1, 2, 3, 4)).containsExactly(1L, 4L);
    assertThat(group.getState().references().prunedReleaseCount()).isOne();
  }

  @Test
  void aVerifiedListingOmitsStaleRowsAndKeepsItsPosition() {
    completeBuild();
    group.write(createPut("a", "etag", 1), createPut("b", "etag", 2), createPut("c", "etag", 3));
    group.write(createPut("a", "etag", 4));

    ReferenceQueries.Lookup lookup =
        createQueries().listVerifiedReferences(List.of(BlobSpan.ALL), 2);

    assertThat(getIds(lookup.page())).containsExactly(2L);
    assertThat(lookup.staleBlobs()).isEqualTo(createBlobs(1));
    assertThat(lookup.page().next()).isEqualTo(createBlobs(3).getFirst());
  }

  @Test
  void spillsTheRowsOfALargeObjectWithALongKey() {
    List<BlobRef> blobs = createBlobs(LongStream.range(0, 20_000).toArray());
    WriteSet changes = new WriteSet();

    BackReferences.addRows(createKey("key"), blobs, changes);
    assertThat(changes.hasSpilledValues()).isFalse();
    BackReferences.addRows(createKey("k".repeat(1_024)), blobs, changes);
    assertThat(changes.hasSpilledValues()).isTrue();
  }

  @Test
  void doesNotStartDuringAnImport() {
    TestGroup destination = new TestGroup(new KeyRange[0]);
    destination.apply(new GroupCommand.BeginImport(new MoveState.MoveId(2, 1), MOVED_RANGE));

    destination.apply(new GroupCommand.BuildReferences());

    assertThat(destination.getState().references()).isNull();
  }

  private void completeBuild() {
    while (!ReferenceState.isComplete(group.getState().references())) {
      group.apply(new GroupCommand.BuildReferences());
    }
  }

  private ReferenceQueries createQueries() {
    return new ReferenceQueries(group.store, group.getState());
  }

  private ReferencePage listPage(BlobSpan span, int maxRowCount) {
    return createQueries().listReferences(List.of(span), maxRowCount);
  }

  private List<Long> listIds() {
    return getIds(listPage(BlobSpan.ALL, Integer.MAX_VALUE));
  }

  private List<Long> findIds(long... ids) {
    return getIds(createQueries().findReferences(createBlobs(ids)).page());
  }

  private static List<Long> getIds(ReferencePage page) {
    return page.references().stream().map(reference -> reference.blob().id()).toList();
  }
}
