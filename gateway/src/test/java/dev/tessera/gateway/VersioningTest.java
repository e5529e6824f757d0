package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.Tag;

class VersioningTest extends GatewayFixture {
  @Test
  void hidesAndRestoresAnObjectWithADeleteMarker() throws IOException {
    put("key", "legacy");
    enableVersioning();
    String second = putVersion("key", "second");
    var deletion = s3.deleteObject(request -> request.bucket(BUCKET).key("key"));

    assertThat(deletion.deleteMarker()).isTrue();
    assertError(404, "NoSuchKey", () -> get("key"));
    assertError(405, "MethodNotAllowed", () -> getVersion("key", deletion.versionId()));
    assertThat(send(sign("GET", "/photos/key", null)).headers())
        .containsEntry("x-amz-delete-marker", "true");
    assertThat(s3.listObjectsV2(request -> request.bucket(BUCKET)).contents()).isEmpty();
    assertError(409, "BucketNotEmpty", () -> s3.deleteBucket(request -> request.bucket(BUCKET)));
    assertThat(getVersion("key", second)).isEqualTo("second");
    assertThat(getVersion("key", "null")).isEqualTo("legacy");

    s3.deleteObject(request -> request.bucket(BUCKET).key("key").versionId(deletion.versionId()));
    assertThat(s3.headObject(request -> request.bucket(BUCKET).key("key")).versionId())
        .isEqualTo(second);
    assertError(404, "NoSuchVersion", () -> getVersion("key", deletion.versionId()));
    assertError(400, "InvalidArgument", () -> getVersion("key", "1"));
  }

  @Test
  void copiesAndTagsAnOldVersion() {
    enableVersioning();
    String first = putVersion("key", "first");
    putVersion("key", "second");
    Tag tag = Tag.builder().key("state").value("good").build();
    s3.putObjectTagging(request ->
        request.bucket(BUCKET).key("key").versionId(first).tagging(tagging -> tagging.tagSet(tag)));
    assertThat(s3.getObjectTagging(request -> request.bucket(BUCKET).key("key")).tagSet())
        .isEmpty();

    var copy =
        s3.copyObject(request ->
            request
                .sourceBucket(BUCKET)
                .sourceKey("key")
                .sourceVersionId(first)
                .destinationBucket(BUCKET)
                .destinationKey("key"));

    assertThat(copy.copySourceVersionId()).isEqualTo(first);
    assertThat(getVersion("key", copy.versionId())).isEqualTo("first");
    assertThat(s3.getObjectTagging(request -> request.bucket(BUCKET).key("key")).tagSet())
        .containsExactly(tag);
  }

  @Test
  void continuesAListingAfterItsMarkerWasDeleted() {
    put("a", "legacy");
    enableVersioning();
    List<String> expectedIds = new ArrayList<>(List.of("null"));
    for (int count = 0; count < 4; count++) {
      expectedIds.addFirst(putVersion("a", "content"));
    }
    putVersion("b/1", "content");
    putVersion("b/2", "content");
    expectedIds.add(putVersion("c", "content"));

    List<String> deletedIds = new ArrayList<>();
    List<String> prefixes = new ArrayList<>();
    for (var page :
        s3.listObjectVersionsPaginator(
            request -> request.bucket(BUCKET).delimiter("/").maxKeys(2))) {
      page.commonPrefixes().stream().map(CommonPrefix::prefix).forEach(prefixes::add);
      List<ObjectIdentifier> objects =
          page.versions().stream().map(VersioningTest::toIdentifier).toList();
      s3
          .deleteObjects(
              request -> request.bucket(BUCKET).delete(delete -> delete.objects(objects)))
          .deleted()
          .stream()
          .map(DeletedObject::versionId)
          .forEach(deletedIds::add);
    }

    assertThat(deletedIds).isEqualTo(expectedIds);
    assertThat(prefixes).containsExactly("b/");
    assertThat(s3.listObjectVersions(request -> request.bucket(BUCKET)).versions())
        .extracting(ObjectVersion::key)
        .containsExactly("b/1", "b/2");
  }

  @Test
  void deletesSeveralVersionsOfAKeyInACallWithoutAttemptNumbers() throws IOException {
    enableVersioning();
    String entry = "<Object><Key>key</Key><VersionId>%s</VersionId></Object>";
    String body =
        "<Delete>"
            + entry.formatted(putVersion("key", "1"))
            + entry.formatted(putVersion("key", "2"))
            + "</Delete>";

    assertThat(getOutcome(sign("POST", "/photos?delete", body, "amz-sdk-invocation-id", "id")))
        .isEqualTo("200");
    assertThat(s3.listObjectVersions(request -> request.bucket(BUCKET)).versions()).isEmpty();
  }

  /** The caller may have meant another version, so the current object must stay. */
  @Test
  void deletesNothingForAnEntryWithAnEmptyVersionId() {
    put("key", "1");

    var result =
        s3.deleteObjects(request ->
            request
                .bucket(BUCKET)
                .delete(delete -> delete.objects(object -> object.key("key").versionId(""))));

    assertThat(result.errors())
        .extracting(error -> error.code())
        .containsExactly("InvalidArgument");
    assertThat(s3.listObjectsV2(request -> request.bucket(BUCKET)).contents()).hasSize(1);
  }

  private void enableVersioning() {
    s3.putBucketVersioning(request ->
        request
            .bucket(BUCKET)
            .versioningConfiguration(
                configuration -> configuration.status(BucketVersioningStatus.ENABLED)));
    assertThat(s3.getBucketVersioning(request -> request.bucket(BUCKET)).status())
        .isEqualTo(BucketVersioningStatus.ENABLED);
  }

  private String putVersion(String key, String content) {
    return s3.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromString(content))
        .versionId();
  }

  private String getVersion(String key, String versionId) {
    return s3.getObjectAsBytes(request -> request.bucket(BUCKET).key(key).versionId(versionId))
        .asUtf8String();
  }

  private static ObjectIdentifier toIdentifier(ObjectVersion version) {
    return ObjectIdentifier.builder().key(version.key()).versionId(version.versionId()).build();
  }
}
