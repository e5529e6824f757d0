package dev.tessera.cli.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.disk.FileSearch;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectLockLegalHoldStatus;

/** Searches the disks of an upgraded cluster for what has been removed from it. */
class ErasureIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final String[] STORAGE_OPTIONS = {"--orphan-interval=2s"};
  private static final String BUCKET = "photos";
  private static final String LOCKED_BUCKET = "locked";
  private static final String DOWN_NODE = "storage-3";
  private static final int[] OBJECT_LENGTHS = {200, 20_000, 600_000};

  @TempDir Path directory;

  private final Random random = new Random(1);

  /** Random texts, which no compression hides, and what each of them is. */
  private final Map<String, String> removedTexts = new HashMap<>();

  private final Map<String, byte[]> keptObjects = new HashMap<>();
  private PortableCluster cluster;
  private S3Client client;

  @Test
  void erasesEveryRemovalFromEveryDisk() throws IOException {
    try (PortableCluster started = new PortableCluster(directory)) {
      cluster = started;
      cluster.extractArchive(StoredFormatIT.ARCHIVE_DIRECTORY.resolve("0.2.0.tar.gz"));
      cluster.setOptions("-Dtessera.test.callRetentionMillis=6000", "--erasure-deadline=64s");
      cluster.startNodes(STORAGE_OPTIONS);
      assertThat(cluster.readStatus()).contains("starts after 'tessera upgrade finalize'");
      await().atMost(TIMEOUT).untilAsserted(() -> cluster.runCommand("upgrade", "finalize"));
      try (S3Client created = cluster.createClient()) {
        client = created;
        runScenario();
      }
      cluster.assertNodesRun();
    }
  }

  private void runScenario() throws IOException {
    SampleBucket keptSample = new SampleBucket(client, SampleBucket.KILLED_NAME);
    keptSample.completeOpenUpload();
    List<Runnable> removals =
        List.of(prepareEarlierRelease(), prepareTenants(), prepareVersions(), prepareBucket());
    assertThat(findRemovedTexts("").keySet())
        .containsExactlyInAnyOrderElementsOf(Set.copyOf(removedTexts.values()));

    cluster.killNode(DOWN_NODE);
    long startMillis = System.currentTimeMillis();
    removals.forEach(Runnable::run);
    long endMillis = System.currentTimeMillis();
    for (String name :
        List.of("coordinator-1", "coordinator-2", "coordinator-3", "storage-1", "storage-2")) {
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofSeconds(5))
          .untilAsserted(() -> assertThat(findRemovedTexts(name)).isEmpty());
    }
    assertThat(findRemovedTexts(DOWN_NODE)).isNotEmpty();
    assertThat(cluster.readErasedMillis()).isLessThan(startMillis);
    assertThat(cluster.readStatus()).contains("waiting for " + DOWN_NODE + " (down)");

    cluster.startNodes(STORAGE_OPTIONS);
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> cluster.readErasedMillis() > endMillis);

    assertThat(findRemovedTexts("")).isEmpty();
    assertThat(cluster.runCommand("task", "list", "--all"))
        .contains("erase-segments", "erase-rows-", "erase-metadata-");
    assertThat(cluster.runCommand("audit")).contains(LOCKED_BUCKET + "/(erased)");
    keptSample.assertContents();
    keptObjects.forEach((key, content) ->
        assertThat(
                client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asByteArray())
            .as(key)
            .isEqualTo(content));
  }

  private Runnable prepareEarlierRelease() {
    SampleBucket sample = new SampleBucket(client, SampleBucket.RESTARTED_NAME);
    List<String> keys = List.of("inline", "small/blob \u00e9", "two-blobs", "multipart");

    for (String key : keys) {
      removedTexts.put(
          new String(sample.createContent(key, 12), ISO_8859_1),
          "the bytes of " + key + " from 0.2.0");
    }
    return () ->
        keys.forEach(key -> client.deleteObject(request -> request.bucket(sample.name()).key(key)));
  }

  /** The removed tenant starts a range, and so is a boundary in two groups. */
  private Runnable prepareTenants() {
    client.createBucket(request -> request.bucket(BUCKET));
    cluster.runClientCommand("bucket", "tenants", BUCKET, "--depth=1", "--wait");
    String tenant = "m" + drawText("a tenant's name") + "/";
    List<String> keys = new ArrayList<>();
    for (int length : OBJECT_LENGTHS) {
      for (String prefix : List.of("a/", tenant, "z/")) {
        keys.add(putRemovedObject(BUCKET, prefix, length));
        if (!prefix.equals(tenant)) {
          keptObjects.put(prefix + length, drawBytes(length));
        }
      }
      keptObjects.put("z/overwritten" + length, drawBytes(length));
      putRemovedContent(BUCKET, "z/overwritten" + length, length);
    }
    keptObjects.keySet().stream()
        .filter(key -> !key.contains("overwritten"))
        .forEach(this::putKeptObject);
    String uploadKey = "z/" + drawText("the key of an aborted upload");
    String uploadId = uploadPart(BUCKET, uploadKey);
    cluster.runCommand("bucket", "split", BUCKET, "--at=" + tenant);
    return () -> {
      keys.forEach(key -> client.deleteObject(request -> request.bucket(BUCKET).key(key)));
      keptObjects.keySet().stream()
          .filter(key -> key.contains("overwritten"))
          .forEach(this::putKeptObject);
      client.abortMultipartUpload(
          request -> request.bucket(BUCKET).key(uploadKey).uploadId(uploadId));
    };
  }

  /** A legal hold puts the key into the audit log. */
  private Runnable prepareVersions() {
    client.createBucket(request -> request.bucket(LOCKED_BUCKET).objectLockEnabledForBucket(true));
    String key = putRemovedObject(LOCKED_BUCKET, "", 20_000);
    for (ObjectLockLegalHoldStatus status :
        List.of(ObjectLockLegalHoldStatus.ON, ObjectLockLegalHoldStatus.OFF)) {
      client.putObjectLegalHold(
          request -> request.bucket(LOCKED_BUCKET).key(key).legalHold(hold -> hold.status(status)));
    }
    String versionId =
        client.headObject(request -> request.bucket(LOCKED_BUCKET).key(key)).versionId();
    return () ->
        client.deleteObject(request -> request.bucket(LOCKED_BUCKET).key(key).versionId(versionId));
  }

  private Runnable prepareBucket() {
    String bucket = "b" + drawText("a bucket's name");
    client.createBucket(request -> request.bucket(bucket));
    cluster.runClientCommand("bucket", "tenants", bucket, "--depth=1", "--wait");
    String tenant = drawText("a tenant with a quota") + "/";
    cluster.runClientCommand("bucket", "quota", bucket, tenant, "1GiB");
    String prefix = drawText("the prefix of a lifecycle rule");
    client.putBucketLifecycleConfiguration(request ->
        request
            .bucket(bucket)
            .lifecycleConfiguration(configuration ->
                configuration.rules(rule ->
                    rule.status("Enabled")
                        .filter(filter -> filter.prefix(prefix))
                        .expiration(expiration -> expiration.days(9)))));
    String key = putRemovedObject(bucket, tenant, 20_000);
    uploadPart(bucket, tenant + drawText("the key of a deleted bucket's upload"));
    return () -> {
      client.deleteObject(request -> request.bucket(bucket).key(key));
      client.deleteBucket(request -> request.bucket(bucket));
    };
  }

  private void putKeptObject(String key) {
    client.putObject(
        request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(keptObjects.get(key)));
  }

  private String putRemovedObject(String bucket, String prefix, int length) {
    String key = prefix + drawText("a key");
    putRemovedContent(bucket, key, length);
    return key;
  }

  private void putRemovedContent(String bucket, String key, int length) {
    Map<String, String> metadata = Map.of("place", drawText("user metadata"));
    client.putObject(
        request -> request.bucket(bucket).key(key).metadata(metadata), drawRemovedBody(length));
  }

  private String uploadPart(String bucket, String key) {
    String uploadId =
        client.createMultipartUpload(request -> request.bucket(bucket).key(key)).uploadId();
    client.uploadPart(
        request -> request.bucket(bucket).key(key).uploadId(uploadId).partNumber(1),
        drawRemovedBody(300_000));
    return uploadId;
  }

  private RequestBody drawRemovedBody(int length) {
    String first = drawText("the first of " + length + " bytes");
    String last = drawText("the last of " + length + " bytes");
    return RequestBody.fromBytes(
        (first + new String(drawBytes(length - first.length() - last.length()), ISO_8859_1) + last)
            .getBytes(ISO_8859_1));
  }

  private byte[] drawBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  /**
   * A table stores only how a key differs from the one before it, so the search omits the start.
   */
  private String drawText(String description) {
    String text = new BigInteger(120, random).setBit(120).toString(36);
    removedTexts.put(text.substring(4), description);
    return text;
  }

  /** Returns the files with each kind of removed text, on one node or with "" on all. */
  private Map<String, Set<Path>> findRemovedTexts(String nodeName) {
    Map<String, Set<Path>> filesByDescription = new TreeMap<>();
    FileSearch.findTexts(cluster.getDataDirectory().resolve(nodeName), removedTexts.keySet())
        .forEach((text, files) ->
            filesByDescription
                .computeIfAbsent(removedTexts.get(text), _ -> new TreeSet<>())
                .addAll(files));
    return filesByDescription;
  }
}
