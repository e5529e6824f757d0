package dev.tessera.cli.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.cli.LocalCluster;
import dev.tessera.command.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.QueueConfiguration;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;
import tools.jackson.databind.JsonNode;

/**
 * Like {@link SampleBucket}, for what wire version 4 adds to a bucket: tenants, encryption, a
 * policy, a notification rule and a split.
 */
record TenantSampleBucket(S3Client client, String name, PortableCluster cluster) {
  /** The events of {@link #write} and {@link #completeOpenUpload}. */
  static final int EVENT_COUNT = 6;

  private static final String ALICE = "u/alice/";
  private static final String BOB = "u/bob/";
  private static final String PLAINTEXT_KEY = ALICE + "plaintext";
  private static final String DELETED_KEY = ALICE + "deleted";
  private static final String TWO_SEGMENT_KEY = ALICE + "two-segments";
  private static final String OPEN_UPLOAD_KEY = ALICE + "open-upload";
  private static final String CUSTOMER_OBJECT_KEY = BOB + "customer";
  private static final String PUBLIC_KEY = BOB + "shared/photo";
  private static final Map<String, Integer> OBJECT_LENGTHS =
      Map.of(
          PLAINTEXT_KEY, 300,
          DELETED_KEY, 200,
          TWO_SEGMENT_KEY, 17_000,
          OPEN_UPLOAD_KEY, 2_000,
          CUSTOMER_OBJECT_KEY, 1_500,
          PUBLIC_KEY, 100);
  private static final int ALICE_QUOTA_BYTES = 20 << 10;
  private static final int DEFAULT_QUOTA_BYTES = 1 << 20;

  /** The customer's key is 32 zero bytes. */
  private static final AwsRequestOverrideConfiguration CUSTOMER_HEADERS =
      AwsRequestOverrideConfiguration.builder()
          .putHeader("X-Forwarded-Proto", "https")
          .putHeader("x-amz-server-side-encryption-customer-algorithm", "AES256")
          .putHeader("x-amz-server-side-encryption-customer-key", "A".repeat(43) + "=")
          .putHeader("x-amz-server-side-encryption-customer-key-MD5", "cLyPS3KoaSFGi/joRB3OUQ==")
          .build();

  private static final QueueConfiguration NOTIFICATION_RULE =
      QueueConfiguration.builder()
          .id("all")
          .queueArn("arn:tessera:webhook:::" + SampleClusterState.WEBHOOK_NAME)
          .eventsWithStrings("s3:ObjectCreated:*", "s3:ObjectRemoved:*")
          .build();

  static TenantSampleBucket createBeside(SampleBucket bucket, PortableCluster cluster) {
    return new TenantSampleBucket(bucket.client(), bucket.name() + "-tenants", cluster);
  }

  void write() throws IOException {
    client.createBucket(request -> request.bucket(name));
    putObject(PLAINTEXT_KEY);
    configureBucket();
    putObject(DELETED_KEY);
    client.deleteObject(request -> request.bucket(name).key(DELETED_KEY));
    // A token from before the deletion would expire with the deletion's retention.
    Files.writeString(
        getTokenFile(), readJsonLines("changes", ALICE).getLast().get("nextToken").asString());
    putObject(TWO_SEGMENT_KEY);
    putObject(PUBLIC_KEY);
    cluster.runCommand("bucket", "split", name, "--at=" + BOB);
    client.putObject(
        request ->
            request.bucket(name).key(CUSTOMER_OBJECT_KEY).overrideConfiguration(CUSTOMER_HEADERS),
        RequestBody.fromString(createContent(CUSTOMER_OBJECT_KEY)));
    String uploadId =
        client
            .createMultipartUpload(request -> request.bucket(name).key(OPEN_UPLOAD_KEY))
            .uploadId();
    client.uploadPart(
        request -> request.bucket(name).key(OPEN_UPLOAD_KEY).uploadId(uploadId).partNumber(1),
        RequestBody.fromString(createContent(OPEN_UPLOAD_KEY)));
  }

  private void configureBucket() {
    cluster.runClientCommand(
        "bucket",
        "tenants",
        name,
        "--depth=2",
        "--default-quota=" + DEFAULT_QUOTA_BYTES + "B",
        "--wait");
    cluster.runClientCommand("bucket", "quota", name, ALICE, ALICE_QUOTA_BYTES + "B");
    client.putBucketEncryption(request ->
        request
            .bucket(name)
            .serverSideEncryptionConfiguration(configuration ->
                configuration.rules(rule ->
                    rule.applyServerSideEncryptionByDefault(
                        method -> method.sseAlgorithm(ServerSideEncryption.AES256)))));
    client.putPublicAccessBlock(request ->
        request.bucket(name).publicAccessBlockConfiguration(block -> block.blockPublicAcls(true)));
    client.putBucketPolicy(request -> request.bucket(name).policy(formatPolicy()));
    client.putBucketNotificationConfiguration(request ->
        request
            .bucket(name)
            .notificationConfiguration(rules -> rules.queueConfigurations(NOTIFICATION_RULE)));
  }

  void completeOpenUpload() {
    new SampleBucket(client, name).completeOnlyUpload(OPEN_UPLOAD_KEY);
  }

  /** Asserts that the bucket holds what {@link #write} and {@link #completeOpenUpload} stored. */
  void assertContents() throws IOException {
    assertEncryption();
    assertTenants();
    assertThat(client.getBucketPolicy(request -> request.bucket(name)).policy())
        .isEqualTo(formatPolicy());
    assertThat(
            client
                .getPublicAccessBlock(request -> request.bucket(name))
                .publicAccessBlockConfiguration()
                .blockPublicAcls())
        .isTrue();
    assertThat(readAnonymously(PUBLIC_KEY)).isEqualTo(createContent(PUBLIC_KEY));
    assertThatThrownBy(() -> readAnonymously(PLAINTEXT_KEY)).hasMessageContaining("403");
    assertThat(
            client
                .getBucketNotificationConfiguration(request -> request.bucket(name))
                .queueConfigurations())
        .containsExactly(NOTIFICATION_RULE);
  }

  private void assertEncryption() {
    for (String key : List.of(PLAINTEXT_KEY, TWO_SEGMENT_KEY, OPEN_UPLOAD_KEY, PUBLIC_KEY)) {
      ResponseBytes<GetObjectResponse> object =
          client.getObjectAsBytes(request -> request.bucket(name).key(key));
      assertThat(object.asUtf8String()).as(key).isEqualTo(createContent(key));
      assertThat(object.response().serverSideEncryption())
          .as(key)
          .isEqualTo(key.equals(PLAINTEXT_KEY) ? null : ServerSideEncryption.AES256);
    }
    assertThat(
            client
                .getObjectAsBytes(request ->
                    request
                        .bucket(name)
                        .key(CUSTOMER_OBJECT_KEY)
                        .overrideConfiguration(CUSTOMER_HEADERS))
                .asUtf8String())
        .isEqualTo(createContent(CUSTOMER_OBJECT_KEY));
    assertThat(
            client
                .getBucketEncryption(request -> request.bucket(name))
                .serverSideEncryptionConfiguration()
                .rules())
        .extracting(rule -> rule.applyServerSideEncryptionByDefault().sseAlgorithm())
        .containsExactly(ServerSideEncryption.AES256);
  }

  private void assertTenants() throws IOException {
    assertThat(readJsonLines("usage", "--json"))
        .extracting(usage ->
            List.of(
                usage.get("objectCount").asInt(),
                usage.get("currentBytes").asInt(),
                usage.get("uploadBytes").asInt(),
                usage.get("quotaBytes").asInt()))
        .containsExactly(
            List.of(
                3,
                sumLengths(PLAINTEXT_KEY, TWO_SEGMENT_KEY, OPEN_UPLOAD_KEY),
                0,
                ALICE_QUOTA_BYTES),
            List.of(2, sumLengths(CUSTOMER_OBJECT_KEY, PUBLIC_KEY), 0, DEFAULT_QUOTA_BYTES));
    assertThat(readJsonLines("changes", ALICE, "--token=" + Files.readString(getTokenFile())))
        .filteredOn(line -> line.has("key"))
        .extracting(change -> change.get("key").asString())
        .containsExactly(TWO_SEGMENT_KEY, OPEN_UPLOAD_KEY);
    assertThatThrownBy(() ->
            client.putObject(
                request -> request.bucket(name).key(ALICE + "excess"),
                RequestBody.fromString(createContent(TWO_SEGMENT_KEY))))
        .hasMessageContaining("Status Code: 403");
  }

  private List<JsonNode> readJsonLines(String subcommand, String... arguments) {
    return cluster
        .runClientCommand(
            Stream.concat(Stream.of("bucket", subcommand, name), Stream.of(arguments))
                .toArray(String[]::new))
        .lines()
        .map(Json.MAPPER::readTree)
        .toList();
  }

  private String readAnonymously(String key) {
    return LocalCluster.fetchText(cluster.formatEndpoint() + "/" + name + "/" + key);
  }

  private String formatPolicy() {
    return """
    {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*",
     "Action": "s3:GetObject", "Resource": "arn:aws:s3:::%s/%sshared/*"}]}\
    """
        .formatted(name, BOB);
  }

  private void putObject(String key) {
    client.putObject(
        request -> request.bucket(name).key(key), RequestBody.fromString(createContent(key)));
  }

  private static String createContent(String key) {
    int length = sumLengths(key);
    return key.repeat(length).substring(0, length);
  }

  private static int sumLengths(String... keys) {
    return Stream.of(keys).mapToInt(key -> Objects.requireNonNull(OBJECT_LENGTHS.get(key))).sum();
  }

  private Path getTokenFile() {
    return cluster.getDataDirectory().resolve(name + ".token");
  }
}
