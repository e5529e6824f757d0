package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.BUCKET_ID;
import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.BucketSettings.Versioning;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.Retention;
import dev.tessera.protocol.object.VersionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionChangesTest {
  private static final ObjectKey KEY = createKey("key");
  private static final Mutation DELETE = new Mutation.DeleteObject(KEY, Condition.NONE);

  private final TestGroup group = new TestGroup();

  @Test
  void replacesOnlyTheNullVersionWhileSuspended() {
    group.write(createPut("key", "legacy", 1));
    setVersioning(Versioning.ENABLED);
    group.write(createPut("key", "first", 2), DELETE, createPut("key", "second", 3));
    assertThat(group.listVersions()).containsExactly("second", "marker", "first", "legacy");
    assertThat(group.getGarbageIds()).isEmpty();

    setVersioning(Versioning.SUSPENDED);
    group.write(createPut("key", "null1", 4), createPut("key", "null2", 5));
    assertThat(group.listVersions()).containsExactly("null2", "second", "marker", "first");
    setVersioning(Versioning.ENABLED);
    group.write(createPut("key", "third", 6));
    setVersioning(Versioning.SUSPENDED);
    group.write(DELETE);

    assertThat(group.listVersions())
        .containsExactly("marker", "third", "second", "marker", "first");
    assertThat(group.getGarbageIds()).containsExactly(1L, 4L, 5L);
  }

  @Test
  void deletesObjectsOnAFullDiskButAddsNoOtherMarker() {
    group.write(createPut("key", "legacy", 1));
    setVersioning(Versioning.ENABLED);
    group.diskFull = true;
    group.deletesWhenFull = false;
    assertThat(group.write(DELETE)).containsExactly(MutationStatus.STORAGE_FULL);

    group.deletesWhenFull = true;
    Mutation missing = new Mutation.DeleteObject(createKey("missing"), Condition.NONE);
    assertThat(
            ((WriteResult.Applied) group.applyRequest(group.createRequest(DELETE, DELETE, missing)))
                .results())
        .extracting(MutationResult::status, result -> result.version() != null)
        .containsExactly(
            tuple(MutationStatus.OK, true),
            tuple(MutationStatus.OK, false),
            tuple(MutationStatus.OK, false));
    assertThat(group.listVersions()).containsExactly("marker", "legacy");

    setVersioning(Versioning.SUSPENDED);
    assertThat(group.write(DELETE, DELETE)).containsOnly(MutationStatus.OK);
    assertThat(group.listVersions()).containsExactly("marker", "marker");
    assertThat(group.getGarbageIds()).containsExactly(1L);
  }

  @Test
  void promotesPredecessorsWithinOneBatchAndKeepsTheBucketUntilTheLastRowIsGone() {
    group.write(createPut("key", "legacy", 1));
    setVersioning(Versioning.ENABLED);
    VersionId first = group.writeVersion(createPut("key", "first", 2));
    VersionId marker = group.writeVersion(DELETE);
    VersionId second = group.writeVersion(createPut("key", "second", 3));
    KeyRange bucket = KeyRange.ofBucket(BUCKET_ID);
    Mutation close = new Mutation.CloseBucket(bucket.start(), bucket.end(), 1);

    assertThat(group.write(createDeletion(second))).containsExactly(MutationStatus.OK);
    assertThat(group.write(close)).containsExactly(MutationStatus.BUCKET_NOT_EMPTY);
    group.write(createDeletion(marker), createDeletion(first));
    assertThat(group.findEtag("key")).isEqualTo("legacy");
    group.write(createDeletion(VersionId.NULL));

    assertThat(group.countRows((byte) 'V')).isZero();
    assertThat(group.getGarbageIds()).containsExactly(3L, 2L, 1L);
    assertThat(group.write(close)).containsExactly(MutationStatus.OK);
  }

  /** A range move can give a key's next write the batch version that its last one had elsewhere. */
  @Test
  void twoGroupsIssueDifferentVersionIdsAtOneBatchVersion() {
    assertThat(issueVersionId(2, /* ordersTimes= */ true))
        .isNotIn(issueVersionId(1, true), issueVersionId(1, false));
  }

  @Test
  void replaysTheVersionIdOfAnEarlierWireVersion() {
    long batchVersion = Versions.getOpenVersion(1) + 2;
    long hash = batchVersion * 0x9e3779b97f4a7c15L + KeyHashes.hashKey(createKey("key"));

    assertThat(issueVersionId(2, /* ordersTimes= */ false))
        .isEqualTo(new VersionId(1, hash << 1 | 1));
  }

  private static VersionId issueVersionId(int groupId, boolean ordersTimes) {
    TestGroup owner = new TestGroup();
    owner.groupId = groupId;
    owner.ordersTimes = ordersTimes;
    owner.changeSettings(settings -> settings.withVersioning(Versioning.ENABLED));
    return owner.writeVersion(createPut("key", "etag"));
  }

  @Test
  void neverReusesAVersionIdAndRepeatsItForARetry() {
    setVersioning(Versioning.ENABLED);
    VersionId removed = group.writeVersion(createPut("key", "first"));
    group.write(createDeletion(removed));
    WriteRequest request = group.createRequest(createPut("key", "second"));
    var results = ((WriteResult.Applied) group.applyRequest(request)).results();
    group.restart();

    assertThat(((WriteResult.Applied) group.applyRequest(request)).results()).isEqualTo(results);
    group.write(createDeletion(removed));
    assertThat(group.listVersions()).containsExactly("second");
  }

  @Test
  void keepsANoncurrentNullVersionFromAWriteThatMayNotDestroy() {
    Mutation guarded =
        new Mutation.PutObject(KEY, createObject("new"), new Condition(null, false, true));
    group.write(createPut("key", "legacy"));
    assertThat(group.write(guarded)).containsExactly(MutationStatus.OVERWRITE_DENIED);
    setVersioning(Versioning.ENABLED);
    assertThat(group.write(guarded, DELETE)).containsOnly(MutationStatus.OK);
    setVersioning(Versioning.SUSPENDED);
    assertThat(group.write(guarded)).containsExactly(MutationStatus.OVERWRITE_DENIED);
  }

  @Test
  void rejectsOutdatedSettings() {
    BucketSettings outdated = group.getSettings().withVersioning(Versioning.SUSPENDED);
    group.changeSettings(settings -> settings.withLock(null));
    KeyRange bucket = KeyRange.ofBucket(BUCKET_ID);

    assertThat(group.write(new Mutation.ChangeSettings(bucket.start(), outdated)))
        .containsExactly(MutationStatus.PRECONDITION_FAILED);
    group.write(new Mutation.CopySettings(bucket.start(), bucket.end(), BucketSettings.INITIAL));
    assertThat(group.getSettings().lockEnabled()).isTrue();
  }

  @Test
  void removesARetainedVersionOnlyOnceAMajorityOfClocksHasPassedItsDate() {
    long dayMillis = Duration.ofDays(1).toMillis();
    group.changeSettings(settings ->
        settings.withLock(new BucketSettings.DefaultRetention(Retention.Mode.COMPLIANCE, 1, 0)));
    // The object's own timestamp, 0, is a wrong clock's.
    group.minWallClockMillis = 10 * dayMillis;
    Mutation deletion =
        new Mutation.DeleteVersion(
            KEY, group.writeVersion(createPut("key", "locked", 1)), Condition.NONE, true);

    group.minWallClockMillis = 0;
    assertThat(group.write(deletion)).containsExactly(MutationStatus.CLOCK_UNKNOWN);
    group.minWallClockMillis = 11 * dayMillis - 1;
    assertThat(group.write(deletion)).containsExactly(MutationStatus.OBJECT_LOCKED);
    assertThat(group.getGarbageIds()).isEmpty();
    group.minWallClockMillis++;
    assertThat(group.write(deletion)).containsExactly(MutationStatus.OK);
  }

  @Test
  void scansTheVersionsOfOneKeyInBoundedPagesWhileAnOlderOneIsPromoted() {
    setVersioning(Versioning.ENABLED);
    List<VersionId> ids = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      ids.add(group.writeVersion(createPut("key", "e".repeat(4_000), index)));
    }
    List<MetadataRpc.ScanPage> pages = new ArrayList<>(List.of(scanPage(ObjectKey.MIN, 0)));
    ids.subList(100, 200).forEach(id -> group.write(createDeletion(id)));
    while (pages.getLast().end().isBefore(ObjectKey.MAX)) {
      pages.add(scanPage(pages.getLast().end(), pages.getLast().sequenceLimit()));
    }

    assertThat(pages).allSatisfy(page -> assertThat(page.blobs()).hasSizeLessThan(70));
    assertThat(pages.stream().flatMap(page -> page.blobs().stream()).map(BlobRef::id))
        .doesNotHaveDuplicates()
        .containsAll(LongStream.range(0, 100).boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void scansTheBlobOfAnUploadThatCompletesBetweenThePagesOfItsKey(int earlierPageCount) {
    setVersioning(Versioning.ENABLED);
    for (int index = 0; index < 200; index++) {
      group.write(createPut("key", "e".repeat(4_000), index));
    }
    group.write(TestGroup.createUpload("key", "u"), TestGroup.createPart("key", "u", 1, 999));

    List<MetadataRpc.ScanPage> pages = new ArrayList<>(List.of(scanPage(ObjectKey.MIN, 0)));
    while (pages.getLast().end().isBefore(ObjectKey.MAX)) {
      if (pages.size() == earlierPageCount) {
        assertThat(group.write(MutationTest.createCompletion(List.of(1), 999)))
            .containsExactly(MutationStatus.OK);
      }
      pages.add(scanPage(pages.getLast().end(), pages.getLast().sequenceLimit()));
    }

    assertThat(pages.stream().flatMap(page -> page.blobs().stream()).map(BlobRef::id))
        .containsOnlyOnce(999L);
  }

  @Test
  void startsTheNoncurrentPeriodAtTheMajorityClockIfTheGatewayIsBehind() {
    setVersioning(Versioning.ENABLED);
    VersionId first = group.writeVersion(createPut("key", "first", 1));
    group.minWallClockMillis = 1_000_000;
    group.write(createPut("key", "second", 2));

    ObjectRecord version =
        group.evaluate(new Query.GetVersion(KEY, first)).findObject().orElseThrow();
    assertThat(version.getVersion().noncurrentSinceMillis()).isEqualTo(1_000_000);
  }

  @Test
  void ordersTheVersionsOfKeysThatContainZeroBytes() {
    setVersioning(Versioning.ENABLED);
    for (String name : List.of("a\0b", "a", "a\0", "a\1")) {
      group.write(createPut(name, name + "1"), createPut(name, name + "2"));
    }
    assertThat(group.listVersions())
        .containsExactly("a2", "a1", "a\0" + 2, "a\0" + 1, "a\0b2", "a\0b1", "a\1" + 2, "a\1" + 1);
  }

  private MetadataRpc.ScanPage scanPage(ObjectKey start, long sequenceLimit) {
    return RangeRows.scanPage(
        group.store,
        new MetadataRpc.ScanRequest(1, new KeyRange(start, ObjectKey.MAX), true, sequenceLimit),
        0);
  }

  private void setVersioning(Versioning versioning) {
    group.changeSettings(settings -> settings.withVersioning(versioning));
  }

  private static Mutation createDeletion(VersionId id) {
    return new Mutation.DeleteVersion(KEY, id, Condition.NONE, false);
  }
}
