package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.cli.tenant.TenantClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * The only writer of one tenant in a bucket with versioning, and an exact model of that tenant. Its
 * clients retry until they have a result.
 */
final class TenantModel {
  static final long QUOTA_BYTES = 60_000;
  private static final int KEY_COUNT = 10;
  private static final int MAX_SIZE = 4_000;

  /** A delete marker has no ETag. */
  private record Version(String id, String etag, long size) {}

  private record Upload(String key, String id, String partEtag, long partSize) {}

  private final String bucket;
  private final String tenant;
  private final Random random;
  private final List<S3Client> clients;
  private final Map<String, List<Version>> versionsByKey = new TreeMap<>();
  private final Map<String, String> syncedEtags = new TreeMap<>();
  private String token = "";
  private Upload upload;
  private boolean hasQuota;
  int refusalCount;

  TenantModel(String bucket, String tenant, List<S3Client> clients) {
    this.bucket = bucket;
    this.tenant = tenant;
    this.clients = clients;
    random = new Random(tenant.hashCode());
  }

  /** Makes one random write. Until {@link #checkState} has passed, the quota may not apply. */
  void writeOnce() {
    S3Client s3 = clients.get(random.nextInt(clients.size()));
    String key = tenant + random.nextInt(KEY_COUNT);
    List<Version> versions = versionsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
    byte[] content = new byte[random.nextInt(MAX_SIZE)];
    random.nextBytes(content);
    int choice = random.nextInt(10);
    if (choice == 0) {
      versions.add(
          new Version(
              s3.deleteObject(request -> request.bucket(bucket).key(key)).versionId(), null, 0));
    } else if (choice <= 3 && !versions.isEmpty()) {
      Version removed = versions.remove(random.nextInt(versions.size()));
      s3.deleteObject(request -> request.bucket(bucket).key(key).versionId(removed.id));
    } else if (choice == 4) {
      continueUpload(s3, key, content);
    } else {
      writeWithinQuota(
          content.length,
          () -> {
            var response =
                s3.putObject(
                    request -> request.bucket(bucket).key(key), RequestBody.fromBytes(content));
            versions.add(new Version(response.versionId(), response.eTag(), content.length));
          });
    }
  }

  private void continueUpload(S3Client s3, String key, byte[] content) {
    Upload open = upload;
    if (open == null) {
      upload =
          new Upload(
              key,
              s3.createMultipartUpload(request -> request.bucket(bucket).key(key)).uploadId(),
              null,
              0);
    } else if (open.partEtag == null || random.nextInt(3) == 0) {
      writeWithinQuota(
          content.length - open.partSize,
          () ->
              upload =
                  new Upload(
                      open.key,
                      open.id,
                      s3.uploadPart(
                              request ->
                                  request
                                      .bucket(bucket)
                                      .key(open.key)
                                      .uploadId(open.id)
                                      .partNumber(1),
                              RequestBody.fromBytes(content))
                          .eTag(),
                      content.length));
    } else if (random.nextBoolean()) {
      s3.abortMultipartUpload(request -> request.bucket(bucket).key(open.key).uploadId(open.id));
      upload = null;
    } else {
      CompletedPart part = CompletedPart.builder().partNumber(1).eTag(open.partEtag).build();
      var response =
          s3.completeMultipartUpload(request ->
              request
                  .bucket(bucket)
                  .key(open.key)
                  .uploadId(open.id)
                  .multipartUpload(parts -> parts.parts(part)));
      versionsByKey
          .get(open.key)
          .add(new Version(response.versionId(), response.eTag(), open.partSize));
      upload = null;
    }
  }

  private void writeWithinQuota(long growthBytes, Runnable write) {
    TenantClient.Usage usage = computeUsage();
    boolean exceeds =
        growthBytes > 0
            && usage.currentBytes() + usage.noncurrentBytes() + usage.uploadBytes() + growthBytes
                > QUOTA_BYTES;
    try {
      write.run();
      assertThat(exceeds && hasQuota)
          .as("growthBytes=%d applied at %s", growthBytes, usage)
          .isFalse();
    } catch (S3Exception failure) {
      assertThat(failure.awsErrorDetails().errorCode()).isEqualTo("QuotaExceeded");
      assertThat(exceeds).as("growthBytes=%d was refused at %s", growthBytes, usage).isTrue();
      refusalCount++;
    }
  }

  /** Compares the usage, and a device that applies the changes, with the model. */
  void checkState(TenantClient client) {
    assertThat(client.getUsage(tenant)).isEqualTo(computeUsage());
    hasQuota = true;
    TenantClient.Page<TenantClient.Change> page;
    do {
      page = client.listChanges(tenant, token, 0);
      page.entries().forEach(change -> syncedEtags.compute(change.key(), (_, _) -> change.etag()));
      token = page.nextToken();
    } while (page.isTruncated());
    Map<String, String> expected = new TreeMap<>();
    versionsByKey.forEach((key, versions) ->
        expected.compute(key, (_, _) -> versions.isEmpty() ? null : versions.getLast().etag));
    assertThat(syncedEtags).isEqualTo(expected);
  }

  TenantClient.Usage computeUsage() {
    List<Version> current =
        versionsByKey.values().stream()
            .filter(versions -> !versions.isEmpty())
            .map(List::getLast)
            .filter(version -> version.etag != null)
            .toList();
    long currentBytes = current.stream().mapToLong(Version::size).sum();
    long versionBytes =
        versionsByKey.values().stream().flatMap(List::stream).mapToLong(Version::size).sum();
    return new TenantClient.Usage(
        tenant,
        current.size(),
        currentBytes,
        versionBytes - currentBytes,
        upload == null ? 0 : upload.partSize,
        QUOTA_BYTES);
  }
}
