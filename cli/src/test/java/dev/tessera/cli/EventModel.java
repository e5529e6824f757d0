package dev.tessera.cli;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.MetadataDirective;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.Tag;

/**
 * The only writer of one prefix, and the exact events of its writes, in the form of {@link
 * TestReceiver#describeEvents}. Its clients retry until they have a result.
 */
final class EventModel {
  private static final int KEY_COUNT = 6;

  /** A delete marker has no ETag, and an object has no ID without versioning. */
  private record Version(String id, String etag) {}

  final Map<String, List<String>> eventsByKey = new TreeMap<>();

  private final String bucket;
  private final String prefix;
  private final boolean isVersioned;
  private final List<S3Client> clients;
  private final Random random;
  private final Map<String, List<Version>> versionsByKey = new TreeMap<>();

  EventModel(String bucket, String prefix, boolean isVersioned, List<S3Client> clients) {
    this.bucket = bucket;
    this.prefix = prefix;
    this.isVersioned = isVersioned;
    this.clients = clients;
    random = new Random(prefix.hashCode());
  }

  void writeOnce() {
    S3Client s3 = clients.get(random.nextInt(clients.size()));
    String key = drawKey();
    byte[] content = new byte[random.nextInt(4_000)];
    random.nextBytes(content);
    List<Version> versions = getVersions(key);
    boolean exists = !versions.isEmpty() && versions.getLast().etag != null;
    int choice = random.nextInt(10);
    if (choice == 0) {
      recordDeletion(key, s3.deleteObject(request -> request.bucket(bucket).key(key)).versionId());
    } else if (choice == 1) {
      List<ObjectIdentifier> keys =
          Stream.of(key, drawKey())
              .distinct()
              .map(name -> ObjectIdentifier.builder().key(name).build())
              .toList();
      deleteObjects(s3, keys);
    } else if (choice == 2) {
      uploadInParts(s3, key, content);
    } else if (choice == 3 && exists) {
      var response =
          s3.copyObject(request ->
              request
                  .sourceBucket(bucket)
                  .sourceKey(key)
                  .destinationBucket(bucket)
                  .destinationKey(key)
                  .metadataDirective(MetadataDirective.REPLACE));
      recordCreation(key, "Copy", response.versionId(), response.copyObjectResult().eTag());
    } else if (choice == 4 && exists) {
      List<Tag> tags =
          random.nextBoolean() ? List.of() : List.of(Tag.builder().key("a").value("b").build());
      s3.putObjectTagging(
          request -> request.bucket(bucket).key(key).tagging(tagging -> tagging.tagSet(tags)));
      recordEvent(key, "ObjectTagging:Put", versions.getLast());
      s3.deleteObjectTagging(request -> request.bucket(bucket).key(key));
      recordEvent(key, "ObjectTagging:Delete", versions.getLast());
    } else if (choice == 5 && exists) {
      assertThatThrownBy(() ->
              s3.putObject(
                  request -> request.bucket(bucket).key(key).ifNoneMatch("*"),
                  RequestBody.fromBytes(content)))
          .isInstanceOfSatisfying(
              S3Exception.class, failure -> assertThat(failure.statusCode()).isEqualTo(412));
    } else if (choice == 6 && isVersioned && !versions.isEmpty()) {
      Version removed = versions.remove(random.nextInt(versions.size()));
      s3.deleteObject(request -> request.bucket(bucket).key(key).versionId(removed.id));
      recordEvent(key, "ObjectRemoved:Delete", new Version(removed.id, null));
    } else {
      var response =
          s3.putObject(request -> request.bucket(bucket).key(key), RequestBody.fromBytes(content));
      recordCreation(key, "Put", response.versionId(), response.eTag());
    }
  }

  private void deleteObjects(S3Client s3, List<ObjectIdentifier> keys) {
    var response =
        s3.deleteObjects(request -> request.bucket(bucket).delete(delete -> delete.objects(keys)));
    assertThat(response.errors()).isEmpty();
    response
        .deleted()
        .forEach(deleted -> recordDeletion(deleted.key(), deleted.deleteMarkerVersionId()));
  }

  private void uploadInParts(S3Client s3, String key, byte[] content) {
    String id = s3.createMultipartUpload(request -> request.bucket(bucket).key(key)).uploadId();
    String etag =
        s3.uploadPart(
                request -> request.bucket(bucket).key(key).uploadId(id).partNumber(1),
                RequestBody.fromBytes(content))
            .eTag();
    CompletedPart part = CompletedPart.builder().partNumber(1).eTag(etag).build();
    var response =
        s3.completeMultipartUpload(request ->
            request
                .bucket(bucket)
                .key(key)
                .uploadId(id)
                .multipartUpload(parts -> parts.parts(part)));
    recordCreation(key, "CompleteMultipartUpload", response.versionId(), response.eTag());
  }

  private String drawKey() {
    return prefix + "a b+\u00e9%" + random.nextInt(KEY_COUNT);
  }

  private List<Version> getVersions(String key) {
    return versionsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
  }

  private void recordCreation(String key, String method, String versionId, String etag) {
    if (!isVersioned) {
      getVersions(key).clear();
    }
    getVersions(key).add(new Version(versionId, etag.replace("\"", "")));
    recordEvent(key, "ObjectCreated:" + method, getVersions(key).getLast());
  }

  private void recordDeletion(String key, String markerId) {
    Version marker = new Version(markerId, null);
    if (isVersioned) {
      getVersions(key).add(marker);
      recordEvent(key, "ObjectRemoved:DeleteMarkerCreated", marker);
    } else if (!getVersions(key).isEmpty()) {
      getVersions(key).clear();
      recordEvent(key, "ObjectRemoved:Delete", marker);
    }
  }

  private void recordEvent(String key, String eventName, Version version) {
    eventsByKey
        .computeIfAbsent(key, _ -> new ArrayList<>())
        .add(
            String.join(
                " ",
                eventName,
                requireNonNullElse(version.etag, "-"),
                requireNonNullElse(version.id, "-")));
  }
}
