package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createBlobs;
import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.row.ValueBuffer;
import dev.tessera.metadata.state.row.VersionRows;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.BucketSettings.Versioning;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.VersionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecordChangeTest {
  private static final ObjectKey KEY = createKey("key");

  private final TestGroup group = new TestGroup();
  private final ValueBuffer buffer = ValueBuffer.createWithoutSpilling();
  private final List<RecordChange> changes = new ArrayList<>();

  @Test
  void reportsTheBlobsOfAVersionOnceWhileItsRankChanges() {
    Mutation put = createPut("key", "unused");
    GroupCommand.Batch batch =
        (GroupCommand.Batch) group.createBatch(1, new int[0], group.createRequest(put));
    VersionChanges versions =
        new VersionChanges(
            new ObjectChanges(group.store, buffer, batch.requests(), group.getState().record()),
            new VersionRows(group.store, buffer),
            changes::add,
            batch);
    BucketSettings suspended = BucketSettings.INITIAL.withVersioning(Versioning.SUSPENDED);

    versions.addVersion(put, createObject("null", 1), false, suspended);
    versions.addVersion(
        put, createObject("kept", 2), false, suspended.withVersioning(Versioning.ENABLED));
    versions.addVersion(put, createObject("last", 3), false, suspended);
    versions.deleteVersion(new Mutation.DeleteVersion(KEY, VersionId.NULL, Condition.NONE, false));

    assertThat(changes)
        .map(change -> describeVersion((RecordChange.Version) change) + describeBlobs(change))
        .containsExactly(
            "none > latest null +[1] -[]",
            "latest null > noncurrent null +[] -[]",
            "none > latest kept +[2] -[]",
            "noncurrent null > none +[] -[1]",
            "latest kept > noncurrent kept +[] -[]",
            "none > latest last +[3] -[]",
            "latest last > none +[] -[3]",
            "noncurrent kept > latest kept +[] -[]");
  }

  @Test
  void releasesReplacedAndUnusedPartsOnly() {
    UploadChanges uploads = new UploadChanges(group.store, buffer, changes::add);
    uploads.createUpload(
        KEY, ((Mutation.CreateUpload) TestGroup.createUpload("key", "u")).upload());
    uploads.putPart(KEY, "u", createPart(1, 10));
    uploads.putPart(KEY, "u", createPart(1, 11));
    uploads.putPart(KEY, "u", createPart(2, 20));
    uploads.removeUpload(KEY, "u", Set.of(1));

    assertThat(changes).startsWith(new RecordChange.Upload(KEY, "u", true));
    assertThat(changes).endsWith(new RecordChange.Upload(KEY, "u", false));
    assertThat(changes.subList(1, changes.size() - 1))
        .map(RecordChangeTest::describeBlobs)
        .containsExactly(" +[10] -[]", " +[11] -[10]", " +[20] -[]", " +[] -[]", " +[] -[20]");
  }

  private static PartRecord createPart(int number, long blobId) {
    return new PartRecord(number, new ObjectSummary(1, 0, "part"), createBlobs(blobId), null);
  }

  private static String describeVersion(RecordChange.Version change) {
    return describeObject(change.before()) + " > " + describeObject(change.after());
  }

  private static String describeObject(ObjectRecord object) {
    return object == null
        ? "none"
        : (object.getVersion().isLatest() ? "latest " : "noncurrent ") + object.summary().etag();
  }

  private static String describeBlobs(RecordChange change) {
    return " +%s -%s"
        .formatted(
            change.getAddedBlobs().stream().map(BlobRef::id).toList(),
            change.getReleasedBlobs().stream().map(BlobRef::id).toList());
  }
}
