package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import dev.tessera.protocol.cluster.Action;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.sync.RequestBody;

/** The actions that each request needs. */
class RightsTest extends GatewayFixture {
  private static final String DELETE_KEY = "<Delete><Object><Key>key</Key></Object></Delete>";
  private static final String DELETE_VERSION =
      "<Delete><Object><Key>key</Key><VersionId>null</VersionId></Object></Delete>";
  private static final String NO_TAGS = "<Tagging><TagSet/></Tagging>";

  @ParameterizedTest
  @CsvSource({
    "GetObject, GET, /photos/key, ''",
    "GetObjectVersion, GET, /photos/key?versionId=null, ''",
    "GetObjectTagging, GET, /photos/key?tagging, ''",
    "GetObjectVersionTagging, GET, /photos/key?tagging&versionId=null, ''",
    "GetObject GetObjectAttributes, GET, /photos/key?attributes&x-amz-object-attributes=ETag, ''",
    "ListBucket, GET, /photos?list-type=2, ''",
    "ListBucketVersions, GET, /photos?versions, ''",
    "ListBucketMultipartUploads, GET, /photos?uploads, ''",
    "PutObject, PUT, /photos/new, content",
    "PutObject, POST, /photos/new?uploads, ''",
    "PutObject OverwriteObject, PUT, /photos/key, content",
    "PutObject PutObjectTagging, PUT, /photos/new?x-amz-tagging=a%3Db, content",
    "PutObject GetObject, PUT, /photos/new?x-amz-copy-source=photos%2Fkey, ''",
    "PutObject GetObjectVersion, PUT, /photos/new?x-amz-copy-source=photos%2Fkey%3FversionId%3Dnull, ''",
    "PutObject GetObject GetObjectTagging PutObjectTagging, PUT, /photos/new?x-amz-copy-source=photos%2Ftagged, ''",
    "PutObjectTagging, PUT, /photos/key?tagging, " + NO_TAGS,
    "PutObjectVersionTagging, PUT, /photos/key?tagging&versionId=null, " + NO_TAGS,
    "DeleteObjectTagging, DELETE, /photos/key?tagging, ''",
    "DeleteObject, DELETE, /photos/key, ''",
    "DeleteObjectVersion, DELETE, /photos/key?versionId=null, ''",
    "DeleteObject, POST, /photos?delete, " + DELETE_KEY,
    "DeleteObjectVersion, POST, /photos?delete, " + DELETE_VERSION,
    "PutBucketVersioning, PUT, /photos?versioning, <VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>",
    "PutLifecycleConfiguration, DELETE, /photos?lifecycle, ''",
    "CreateBucket PutBucketVersioning PutBucketObjectLockConfiguration, PUT, /another?x-amz-bucket-object-lock-enabled=true, ''",
    "PutBucketCORS, DELETE, /photos?cors, ''",
    "PutBucketVersioning, PUT, /photos?versioning, <VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>",
    "PutLifecycleConfiguration, DELETE, /photos?lifecycle, ''",
    "GetObjectLegalHold, GET, /locked/key?legal-hold, ''",
    "GetObjectRetention, GET, /locked/key?retention, ''",
    "PutObjectLegalHold, PUT, /locked/key?legal-hold, <LegalHold><Status>OFF</Status></LegalHold>",
    "PutObjectRetention, PUT, /locked/key?retention, <Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>2099-01-01T00:00:00Z</RetainUntilDate></Retention>",
    "PutObject PutObjectLegalHold, PUT, /locked/new?x-amz-object-lock-legal-hold=ON, content",
    "PutObject PutObjectRetention, PUT, /locked/new?x-amz-object-lock-mode=COMPLIANCE&x-amz-object-lock-retain-until-date=2099-01-01T00%3A00%3A00Z, content",
    "PutBucketObjectLockConfiguration, PUT, /locked?object-lock, <ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>",
    "CreateBucket PutBucketVersioning PutBucketObjectLockConfiguration, PUT, /another?x-amz-bucket-object-lock-enabled=true, ''",
    "CreateBucket, PUT, /another, ''"
  })
  void needsExactlyTheseActions(String actionNames, String method, String target, String body)
      throws Exception {
    put("key", "content");
    s3.putObject(
        request -> request.bucket(BUCKET).key("tagged").tagging("a=b"), RequestBody.empty());
    putGovernedObject("ON");
    List<Action> required =
        Stream.of(actionNames.split(" "))
            .map(name -> Action.findByName(name).orElseThrow())
            .toList();
    var expectedObjects = Map.copyOf(metadata.objects);
    for (Action missing : required) {
      setRights(
          Permission.NONE, Stream.of(Action.values()).filter(action -> action != missing).toList());
      assertThat(send(sign(method, target, body)).body())
          .contains("AccessDenied", "action=" + missing.getPolicyName() + " ");
      assertThat(metadata.objects).isEqualTo(expectedObjects);
    }
    setRights(Permission.NONE, required);
    RawConnection.Response response = send(sign(method, target, body));
    assertThat(response.status()).isBetween(200, 204);
    assertThat(response.body()).doesNotContain("AccessDenied");
  }

  @Test
  void uploadPermissionCannotDestroyAnObject() throws Exception {
    setRights(Permission.UPLOAD, List.of());
    String etag = put("key", "original");
    put("other", "replacement");
    String uploadId =
        s3.createMultipartUpload(request -> request.bucket(BUCKET).key("key")).uploadId();
    String partEtag =
        s3.uploadPart(
                request -> request.bucket(BUCKET).key("key").uploadId(uploadId).partNumber(1),
                RequestBody.fromString("replacement"))
            .eTag();
    String completion =
        "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>"
            .formatted(partEtag);
    var expectedObjects = Map.copyOf(metadata.objects);
    for (String request :
        List.of(
            sign("PUT", "/photos/key", "replacement"),
            sign("PUT", "/photos/key", "replacement", "If-Match", etag),
            sign("PUT", "/photos/key", "", "x-amz-copy-source", "photos/other"),
            sign(
                "PUT",
                "/photos/key",
                "",
                "x-amz-copy-source",
                "photos/key",
                "x-amz-metadata-directive",
                "REPLACE"),
            sign("POST", "/photos/key?uploadId=" + uploadId, completion),
            sign("PUT", "/photos/key?tagging", NO_TAGS),
            sign("DELETE", "/photos/key", ""),
            sign("DELETE", "/photos/key?versionId=null", ""),
            sign("POST", "/photos?delete", DELETE_KEY),
            sign("DELETE", "/photos", ""))) {
      assertThat(getOutcome(request)).as(request).isEqualTo("403 AccessDenied");
    }
    assertThat(getOutcome(sign("PUT", "/photos/key", "replacement", "If-None-Match", "*")))
        .isEqualTo("412 PreconditionFailed");
    assertThat(metadata.objects).isEqualTo(expectedObjects);
    assertThat(getText("key")).isEqualTo("original");
  }

  @Test
  void uploadPermissionAddsVersionsAndDestroysNone() throws Exception {
    put("key", "original");
    setVersioning("Enabled");
    setRights(Permission.UPLOAD, List.of());
    put("key", "second");
    String secondId = s3.headObject(request -> request.bucket(BUCKET).key("key")).versionId();
    assertThat(getOutcome(sign("DELETE", "/photos/key?versionId=" + secondId, "")))
        .isEqualTo("403 AccessDenied");
    assertError(403, "AccessDenied", () -> setVersioning("Suspended"));
    setRights(Permission.ADMIN, List.of());
    setVersioning("Suspended");
    setRights(Permission.UPLOAD, List.of());
    // This write would replace the null version, which is no longer the current one.
    assertError(403, "AccessDenied", () -> put("key", "third"));
    assertThat(s3.listObjectVersions(request -> request.bucket(BUCKET)).versions())
        .extracting(version -> version.versionId())
        .containsExactly(secondId, "null");
    assertThat(send(sign("GET", "/photos/key?versionId=null", "")).body()).isEqualTo("original");
  }

  @Test
  void bypassHeaderHasNoEffectWithoutItsAction() throws Exception {
    put("key", "content");
    String version = "/locked/key?versionId=" + putGovernedObject("OFF");
    String[] bypass = {"x-amz-bypass-governance-retention", "true"};
    setRights(Permission.WRITE, List.of(Action.PUT_OBJECT_RETENTION));
    assertThat(getOutcome(sign("DELETE", "/photos/key?versionId=null", "", bypass)))
        .isEqualTo("204");
    assertThat(getOutcome(sign("DELETE", version, "", bypass))).isEqualTo("403 AccessDenied");
    assertThat(getOutcome(sign("PUT", version + "&retention", "<Retention/>", bypass)))
        .isEqualTo("403 AccessDenied");
    setRights(Permission.WRITE, List.of(Action.BYPASS_GOVERNANCE_RETENTION));
    assertThat(getOutcome(sign("DELETE", version, "", bypass))).isEqualTo("204");
  }

  private void setVersioning(String status) {
    s3.putBucketVersioning(request ->
        request
            .bucket(BUCKET)
            .versioningConfiguration(configuration -> configuration.status(status)));
  }

  /** Returns the version ID of {@code locked/key}. */
  private String putGovernedObject(String legalHold) {
    s3.createBucket(request -> request.bucket("locked").objectLockEnabledForBucket(true));
    return s3.putObject(
            request ->
                request
                    .bucket("locked")
                    .key("key")
                    .objectLockMode("GOVERNANCE")
                    .objectLockRetainUntilDate(Instant.now().plusSeconds(3_600))
                    .objectLockLegalHoldStatus(legalHold),
            RequestBody.empty())
        .versionId();
  }

  private void setRights(Permission permission, List<Action> actions) {
    accessKeys.put(
        "ADMIN",
        new AccessKey(
            "ADMIN",
            ADMIN.secretAccessKey(),
            "",
            List.of(new Grant("*", "", permission, actions))));
  }
}
