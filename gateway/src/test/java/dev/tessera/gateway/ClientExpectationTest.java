package dev.tessera.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tessera.protocol.cluster.AccessKey;
import java.security.MessageDigest;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.Grant;
import software.amazon.awssdk.services.s3.model.Permission;

/** Responses about features that Tessera lacks, on which common clients rely. */
class ClientExpectationTest extends GatewayFixture {
  @ParameterizedTest
  @CsvSource({
    "/photos/key, x-amz-acl, public-read, 400 AccessControlListNotSupported",
    "/photos/key, x-amz-grant-read, id=other, 400 AccessControlListNotSupported",
    "/photos/key?acl, x-amz-acl, public-read, 400 AccessControlListNotSupported",
    "/photos?acl, x-amz-acl, public-read, 400 AccessControlListNotSupported",
    "/albums, x-amz-acl, public-read, 400 InvalidBucketAclWithObjectOwnership",
    "/photos/key?acl, x-amz-acl, private, 200",
    "/photos?acl, x-amz-acl, private, 200",
    "/photos/missing?acl, x-amz-acl, private, 404 NoSuchKey",
    "/photos/key, x-amz-storage-class, UNKNOWN, 400 InvalidStorageClass",
  })
  void changesNothingForAnAclOrUnknownClass(
      String target, String name, String value, String expected) throws Exception {
    put("key", "content");
    assertThat(getOutcome(sign("PUT", target, "", name, value))).isEqualTo(expected);
    assertThat(getText("key")).isEqualTo("content");
    assertThat(registry.current).containsOnlyKeys(BUCKET);
  }

  @Test
  void reportsAndAcceptsOnlyTheOwnersFullControl() {
    put("key", "content");
    var acl = s3.getObjectAcl(request -> request.bucket(BUCKET).key("key"));
    assertThat(acl.grants())
        .isEqualTo(s3.getBucketAcl(request -> request.bucket(BUCKET)).grants())
        .extracting(grant -> grant.grantee().id(), Grant::permission)
        .containsExactly(tuple(acl.owner().id(), Permission.FULL_CONTROL));
    s3.putObjectAcl(request ->
        request
            .bucket(BUCKET)
            .key("key")
            .accessControlPolicy(policy -> policy.grants(acl.grants())));
    Grant owner = acl.grants().getFirst();
    Grant other =
        owner.copy(grant -> grant.grantee(owner.grantee().copy(grantee -> grantee.id("other"))));
    assertError(
        400,
        "AccessControlListNotSupported",
        () ->
            s3.putObjectAcl(request ->
                request
                    .bucket(BUCKET)
                    .key("key")
                    .accessControlPolicy(policy -> policy.grants(owner, other))));
    assertError(
        404, "NoSuchKey", () -> s3.getObjectAcl(request -> request.bucket(BUCKET).key("missing")));
  }

  @ParameterizedTest
  @CsvSource({
    "tagging, 404, NoSuchTagSet",
    "replication, 404, ReplicationConfigurationNotFoundError",
    "website, 404, NoSuchWebsiteConfiguration",
    "policyStatus, 200, <IsPublic>false<",
    "ownershipControls, 200, BucketOwnerEnforced",
    "requestPayment, 200, <Payer>BucketOwner<",
    "notification, 200, NotificationConfiguration",
    "logging, 200, BucketLoggingStatus",
    "accelerate, 200, AccelerateConfiguration",
  })
  void reportsAFixedSetting(String subresource, int status, String text) throws Exception {
    var response = send(sign("GET", "/photos?" + subresource, ""));
    assertThat(response.status()).isEqualTo(status);
    assertThat(response.body()).contains(text);
    assertThat(getOutcome(sign("GET", "/missing?" + subresource, "")))
        .isEqualTo("404 NoSuchBucket");
    assertThat(getOutcome(sign("DELETE", "/photos?" + subresource, "")))
        .isEqualTo("501 NotImplemented");
  }

  @Test
  void rejectsAnEventWatchInsteadOfListing() throws Exception {
    var response = send(sign("GET", "/photos?events=b&events=a&ping=10", ""));
    assertThat(response.getOutcome()).isEqualTo("501 NotImplemented");
    assertThat(response.body()).contains("'events'");
  }

  @Test
  void acceptsASignatureThatDoesNotSortRepeatedValues() throws Exception {
    String time =
        DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'")
            .format(ZonedDateTime.now(ZoneOffset.UTC));
    String scope = time.substring(0, 8) + "/us-east-1/s3/aws4_request";
    String canonical =
        "GET\n/photos\nv=b&v=a\nhost:test\nx-amz-date:"
            + time
            + "\n\nhost;x-amz-date\nUNSIGNED-PAYLOAD";
    String digest =
        HexFormat.of()
            .formatHex(MessageDigest.getInstance("SHA-256").digest(canonical.getBytes(UTF_8)));
    List<String> inputs = new ArrayList<>(List.of(scope.split("/", -1)));
    inputs.add(String.join("\n", "AWS4-HMAC-SHA256", time, scope, digest));
    byte[] signature = ("AWS4" + ADMIN.secretAccessKey()).getBytes(UTF_8);
    for (String input : inputs) {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(signature, "HmacSHA256"));
      signature = mac.doFinal(input.getBytes(UTF_8));
    }
    String request =
        ("GET /photos?v=b&v=a HTTP/1.1\r\nHost: test\r\nx-amz-date: %s\r\n"
                + "x-amz-content-sha256: UNSIGNED-PAYLOAD\r\nAuthorization: AWS4-HMAC-SHA256 "
                + "Credential=ADMIN/%s, SignedHeaders=host;x-amz-date, Signature=%s\r\n\r\n")
            .formatted(time, scope, HexFormat.of().formatHex(signature));
    assertThat(getOutcome(request)).isEqualTo("200");
    assertThat(getOutcome(request.replace("v=b&v=a", "v=a&v=b")))
        .isEqualTo("403 SignatureDoesNotMatch");
  }

  @ParameterizedTest
  @CsvSource({"Enabled, *", "Suspended, etag", ", *", ", etag"})
  void reportsTheMissingKeyOfAConditionalDelete(String versioning, String etag) throws Exception {
    if (versioning != null) {
      s3.putBucketVersioning(request ->
          request.bucket(BUCKET).versioningConfiguration(settings -> settings.status(versioning)));
    }
    assertThat(getOutcome(sign("DELETE", "/photos/key", "", "If-Match", etag)))
        .isEqualTo("404 NoSuchKey");
    assertThat(getOutcome(sign("DELETE", "/photos/key?versionId=null", "", "If-Match", etag)))
        .isEqualTo("404 NoSuchVersion");
    String batch = "<Delete><Object><Key>key</Key><ETag>" + etag + "</ETag></Object></Delete>";
    assertThat(getOutcome(sign("POST", "/photos?delete", batch))).isEqualTo("200 NoSuchKey");
    assertThat(s3.listObjectVersions(request -> request.bucket(BUCKET)).deleteMarkers()).isEmpty();
    assertThat(getOutcome(sign("DELETE", "/photos/key", ""))).isEqualTo("204");
  }

  @Test
  void storesAnotherClassAsStandard() throws Exception {
    assertThat(
            getOutcome(sign("PUT", "/photos/key", "", "x-amz-storage-class", "REDUCED_REDUNDANCY")))
        .isEqualTo("200");
    assertThat(
            s3.listObjectsV2(request -> request.bucket(BUCKET))
                .contents()
                .getFirst()
                .storageClassAsString())
        .isEqualTo("STANDARD");
  }

  @Test
  void listsTheTimeThatHeadReports() {
    put("key", "content");
    var stored = metadata.objects.firstEntry();
    metadata.putObject(stored.getKey(), stored.getValue().withLastModified(4_000_000_000_999L));
    assertThat(s3.headObject(request -> request.bucket(BUCKET).key("key")).lastModified())
        .isEqualTo(
            s3.listObjectsV2(request -> request.bucket(BUCKET))
                .contents()
                .getFirst()
                .lastModified())
        .isEqualTo(
            s3.listObjectVersions(request -> request.bucket(BUCKET))
                .versions()
                .getFirst()
                .lastModified()
                .minusMillis(999));
  }

  @Test
  void tellsAKeyWithAPrefixOnlyAboutItsOwnBuckets() {
    s3.createBucket(request -> request.bucket("hidden"));
    accessKeys.put(
        "USER",
        new AccessKey("USER", "secret", "", List.of(grantPrefix(BUCKET), grantPrefix("missing"))));
    try (S3Client user = createClient(AwsBasicCredentials.create("USER", "secret")).build()) {
      assertError(
          409,
          "BucketAlreadyOwnedByYou",
          () -> user.createBucket(request -> request.bucket(BUCKET)));
      for (String name : List.of("hidden", "missing")) {
        assertError(403, "AccessDenied", () -> user.createBucket(request -> request.bucket(name)));
      }
      assertError(
          403, "AccessDenied", () -> user.getBucketPolicy(request -> request.bucket("hidden")));
      assertError(
          403,
          "AccessDenied",
          () -> user.getObjectAcl(request -> request.bucket(BUCKET).key("other")));
    }
    assertThat(registry.current).containsOnlyKeys(BUCKET, "hidden");
  }

  private static AccessKey.Grant grantPrefix(String bucket) {
    return new AccessKey.Grant(bucket, "user/", AccessKey.Permission.WRITE);
  }
}
