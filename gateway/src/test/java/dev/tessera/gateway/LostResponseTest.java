package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import dev.tessera.protocol.cluster.DeletedKey;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;

/** The first attempt of an SDK call succeeds, but its response is lost, and the SDK retries. */
class LostResponseTest extends GatewayFixture {
  private static final String UNKNOWN = "503 ServiceUnavailable";
  private static final String THROTTLED = "503 RequestThrottled";
  private static final String CALL_UUID = "e5ba0094-4166-4fd2-0ba4-2a8fbdbb3b2b";
  private static final String VERSIONING =
      "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>";

  private String invocationId = CALL_UUID;

  @Test
  void doesNotReviveADeletedObject() throws IOException {
    assertThat(sendAttempt(1, "PUT", "/photos/key", "first")).isEqualTo("200");
    s3.deleteObject(request -> request.bucket(BUCKET).key("key"));

    assertThat(sendAttempt(2, "PUT", "/photos/key", "first")).isEqualTo("200");
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void doesNotDeleteALaterObject() throws IOException {
    String batch = "<Delete><Object><Key>key</Key></Object></Delete>";
    assertThat(sendAttempt(1, "DELETE", "/photos/key", "")).isEqualTo("204");
    assertThat(sendAttempt(1, "POST", "/photos?delete", batch)).isEqualTo("200");
    put("key", "later");

    assertThat(sendAttempt(2, "DELETE", "/photos/key", "")).isEqualTo("204");
    assertThat(sendAttempt(2, "POST", "/photos?delete", batch)).isEqualTo("200");
    assertThat(getText("key")).isEqualTo("later");
  }

  @Test
  void doesNotFailItsOwnCondition() throws IOException {
    for (int attemptNumber = 1; attemptNumber <= 3; attemptNumber++) {
      assertThat(sendAttempt(attemptNumber, "PUT", "/photos/key", "first", "If-None-Match", "*"))
          .isEqualTo("200");
    }
  }

  @Test
  void addsOneVersion() throws IOException {
    getOutcome(sign("PUT", "/photos?versioning", VERSIONING.formatted("Enabled")));
    sendAttempt(1, "PUT", "/photos/key", "first");
    sendAttempt(2, "PUT", "/photos/key", "first");
    assertThat(s3.listObjectVersions(request -> request.bucket(BUCKET)).versions()).hasSize(1);
  }

  @Test
  void neitherRepeatsNorDeniesACopyWhoseSourceHasChanged() throws IOException {
    put("source", "first");
    assertThat(sendCopyAttempt(1)).isEqualTo("200");
    put("key", "later");
    assertThat(sendCopyAttempt(2)).isEqualTo("200");
    put("source", "second");
    assertThat(sendCopyAttempt(3)).isEqualTo(UNKNOWN);
    s3.deleteObject(request -> request.bucket(BUCKET).key("source"));
    assertThat(sendCopyAttempt(4)).isEqualTo(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
  }

  @Test
  void doesNotWriteToARecreatedBucket() throws IOException {
    assertThat(sendAttempt(1, "DELETE", "/photos/key", "")).isEqualTo("204");
    s3.deleteBucket(request -> request.bucket(BUCKET));
    assertThat(sendAttempt(2, "DELETE", "/photos/key", "")).isEqualTo(UNKNOWN);
    s3.createBucket(request -> request.bucket(BUCKET));
    put("key", "later");

    assertThat(sendAttempt(3, "DELETE", "/photos/key", "")).isEqualTo(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
  }

  @Test
  void findsACallUnderEachOfManyFormerIds() throws IOException {
    for (int index = 0; index < 130; index++) {
      assertThat(sendAttempt(1, "DELETE", "/photos/key" + index, "")).isEqualTo("204");
      s3.deleteBucket(request -> request.bucket(BUCKET));
      s3.createBucket(request -> request.bucket(BUCKET));
    }
    for (int index = 0; index < 130; index++) {
      assertThat(sendAttempt(2, "DELETE", "/photos/key" + index, "")).isEqualTo(UNKNOWN);
    }
  }

  @Test
  void findsABatchUnderEachOfManyFormerIds() throws IOException {
    String batch = "<Delete><Object><Key>key</Key></Object></Delete>";
    List<String> requests = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      String[] headers = {
        "amz-sdk-invocation-id", new UUID(0, index).toString(), "amz-sdk-request", "attempt=1"
      };
      requests.add(sign("POST", "/photos?delete", batch, headers));
      assertThat(getOutcome(requests.getLast())).isEqualTo("200");
      headers[3] = "attempt=2";
      requests.add(sign("POST", "/photos?delete", batch, headers));
      recreateBucket();
    }
    put("key", "later");

    for (String request : requests) {
      assertThat(getOutcome(request)).isEqualTo(UNKNOWN);
    }
    assertThat(getText("key")).isEqualTo("later");
  }

  @Test
  void checksMostFormerIdsOnceForAllKeysOfABatch() throws IOException {
    int formerIdCount = 100;
    int keyCount = 50;
    for (int index = 0; index < formerIdCount; index++) {
      recreateBucket();
    }
    put("key0", "first");
    String entries =
        IntStream.range(0, keyCount)
            .mapToObj("<Object><Key>key%d</Key></Object>"::formatted)
            .collect(Collectors.joining());
    for (int attemptNumber = 1; attemptNumber <= 2; attemptNumber++) {
      metadata.writeDeadlines.clear();
      assertThat(
              sendAttempt(
                  attemptNumber, "POST", "/photos?delete", "<Delete>" + entries + "</Delete>"))
          .isEqualTo("200");
      assertThat(metadata.writeDeadlines.size()).isLessThan(10 * (formerIdCount + keyCount));
    }
    assertThat(metadata.objects).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void doesNotRejectAnAppliedBatchWhoseBucketWasDeleted(int attemptNumber) throws IOException {
    String batch = "<Delete><Object><Key>key</Key></Object></Delete>";
    String[] headers = {
      "amz-sdk-invocation-id", new UUID(0, 1).toString(), "amz-sdk-request", "attempt=1"
    };
    put("key", "content");
    String first = sign("POST", "/photos?delete", batch, headers);
    assertThat(getOutcome(first)).isEqualTo("200");
    s3.deleteBucket(request -> request.bucket(BUCKET));

    headers[3] = "attempt=" + attemptNumber;
    assertThat(
            getOutcome(attemptNumber == 1 ? first : sign("POST", "/photos?delete", batch, headers)))
        .isEqualTo(UNKNOWN);
    headers[1] = new UUID(0, 2).toString();
    assertThat(getOutcome(sign("POST", "/photos?delete", batch, headers)))
        .as("another call")
        .isEqualTo("404 NoSuchBucket");
  }

  @Test
  void doesNotRejectAnAppliedVersionDeletionWhoseBucketWasDeleted() throws IOException {
    s3.putBucketVersioning(request ->
        request
            .bucket(BUCKET)
            .versioningConfiguration(configuration -> configuration.status("Enabled")));
    put("key", "content");
    String target =
        "/photos/key?versionId="
            + s3.headObject(request -> request.bucket(BUCKET).key("key")).versionId();
    assertThat(sendAttempt(1, "DELETE", target, "")).isEqualTo("204");
    s3.deleteBucket(request -> request.bucket(BUCKET));

    assertThat(sendAttempt(2, "DELETE", target, "")).isIn("204", UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void doesNotRejectAnAppliedBatchOfVersionsWhoseBucketWasDeleted(int attemptNumber)
      throws IOException {
    getOutcome(sign("PUT", "/photos?versioning", VERSIONING.formatted("Enabled")));
    put("key", "content");
    String batch = createBatch(createVersionElement());
    String first = signAttempt(1, "POST", "/photos?delete", batch);
    assertThat(getOutcome(first)).isEqualTo("200");
    s3.deleteBucket(request -> request.bucket(BUCKET));

    assertThat(
            attemptNumber == 1
                ? getOutcome(first)
                : sendAttempt(2, "POST", "/photos?delete", batch))
        .isEqualTo(UNKNOWN);
    invocationId = new UUID(0, 1).toString();
    assertThat(sendAttempt(attemptNumber, "POST", "/photos?delete", batch))
        .as("another call")
        .isEqualTo("404 NoSuchBucket");
  }

  @Test
  void doesNotRejectAnAppliedEntryThatItsRecreatedBucketLacks() throws IOException {
    getOutcome(sign("PUT", "/photos?versioning", VERSIONING.formatted("Enabled")));
    put("key", "content");
    String batch = createBatch(createVersionElement() + createEtagElement());
    assertThat(sendAttempt(1, "POST", "/photos?delete", batch)).isEqualTo("200");
    recreateBucket();

    assertThat(sendAttempt(2, "POST", "/photos?delete", batch)).isEqualTo(UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"false, NoSuchKey", "true, NoSuchVersion"})
  void givesNoEntryTheResultOfAnotherWithTheSameKey(boolean hasVersionId, String expectedCode)
      throws IOException {
    if (hasVersionId) {
      getOutcome(sign("PUT", "/photos?versioning", VERSIONING.formatted("Enabled")));
    }
    put("key", "content");
    String version = hasVersionId ? createVersionElement() : "";
    String batch = createBatch(version + createEtagElement(), version + "<ETag>other</ETag>");

    for (int attemptNumber = 1; attemptNumber <= 2; attemptNumber++) {
      assertThat(send(signAttempt(attemptNumber, "POST", "/photos?delete", batch)).body())
          .containsOnlyOnce("<Deleted>")
          .containsOnlyOnce("<Code>" + expectedCode + "</Code>");
    }
  }

  @Test
  void repeatsTheErrorOfAnEntryThatPrecedesADeletionOfItsKey() throws IOException {
    put("key", "first");
    String batch = createBatch("<ETag>other</ETag>", "");
    for (int attemptNumber = 1; attemptNumber <= 2; attemptNumber++) {
      assertThat(sendAttempt(attemptNumber, "POST", "/photos?delete", batch))
          .isEqualTo("200 PreconditionFailed");
      assertThat(metadata.objects).hasSize(attemptNumber - 1);
      put("key", "later");
    }
  }

  @Test
  void doesNotDenyAnAppliedDeletionAfterItsGrantWasRevoked() throws IOException {
    getOutcome(sign("PUT", "/photos?versioning", VERSIONING.formatted("Enabled")));
    put("key", "content");
    String target =
        "/photos/key?versionId="
            + s3.headObject(request -> request.bucket(BUCKET).key("key")).versionId();
    put("key", "other");
    String batch = createBatch(createVersionElement());
    assertThat(sendAttempt(1, "DELETE", target, "")).isEqualTo("204");
    assertThat(sendAttempt(1, "POST", "/photos?delete", batch)).isEqualTo("200");

    restrictGrant(Permission.WRITE);
    assertThat(sendAttempt(2, "DELETE", target, "")).isEqualTo(UNKNOWN);
    assertThat(sendAttempt(2, "POST", "/photos?delete", batch)).as("one entry").isEqualTo(UNKNOWN);
    restrictGrant(Permission.READ);
    assertThat(sendAttempt(3, "POST", "/photos?delete", batch)).as("all").isEqualTo(UNKNOWN);
    invocationId = new UUID(0, 1).toString();
    assertThat(sendAttempt(1, "POST", "/photos?delete", batch))
        .as("another call")
        .isEqualTo("403 AccessDenied");
  }

  @Test
  void doesNotDenyAnAppliedWriteAfterItsAccessKeyWasDeleted() throws IOException {
    assertThat(sendAttempt(1, "PUT", "/photos/key", "first")).isEqualTo("200");
    accessKeys.clear();

    assertThat(sendAttempt(2, "PUT", "/photos/key", "first")).isEqualTo(UNKNOWN);
    assertThat(sendAttempt(1, "PUT", "/photos/other", "first")).isEqualTo("403 InvalidAccessKeyId");
  }

  @Test
  void doesNotDenyAnEntryOrABatchThatIsSentAgainAfterItsGrantWasRevoked() throws IOException {
    put("key", "content");
    String request = signFirstAttempt(0, "POST", "/photos?delete", createBatch(""));
    assertThat(getOutcome(request)).isEqualTo("200");

    restrictGrant(Permission.WRITE);
    assertThat(getOutcome(request)).as("one entry").isEqualTo(UNKNOWN);
    restrictGrant(Permission.READ);
    assertThat(getOutcome(request)).as("all").isEqualTo(UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deniesOnlyAnUnappliedWriteAfterItsAccessKeyWasDeleted(boolean isRecreated)
      throws IOException {
    put("key", "content");
    List<String> applied =
        List.of(
            signFirstAttempt(0, "POST", "/photos?delete", createBatch("")),
            signFirstAttempt(0, "PUT", "/photos/key", "first"),
            signFirstAttempt(0, "PUT", "/albums", ""));
    for (String request : applied) {
      assertThat(getOutcome(request)).isEqualTo("200");
    }
    AccessKey key = accessKeys.remove("ADMIN");
    deletedKeys.put("ADMIN", new DeletedKey("ADMIN", key.secret(), 1).toAccessKey());
    if (isRecreated) {
      accessKeys.put("ADMIN", new AccessKey("ADMIN", "other-secret", "", key.grants()));
    }

    assertThat(List.of(getOutcome(applied.get(0)), getOutcome(applied.get(1))))
        .containsOnly(UNKNOWN);
    assertThat(getOutcome(applied.get(2))).isIn("200", UNKNOWN);
    invocationId = new UUID(0, 1).toString();
    assertThat(
            List.of(
                sendAttempt(1, "PUT", "/photos/key", "second"),
                sendAttempt(2, "PUT", "/photos/key", "second"),
                sendAttempt(1, "POST", "/photos?delete", createBatch("")),
                sendAttempt(1, "GET", "/photos/key", "")))
        .containsOnly(isRecreated ? "403 SignatureDoesNotMatch" : "403 InvalidAccessKeyId");
    assertThat(metadata.objects.values())
        .singleElement()
        .returns(5L, object -> object.summary().size());
  }

  @Test
  void commitsNothingForAWrongSignatureOfADeletedKey() throws IOException {
    accessKeys.clear();
    deletedKeys.put("ADMIN", new DeletedKey("ADMIN", "other-secret", 1).toAccessKey());
    metadata.writeDeadlines.clear();

    assertThat(sendAttempt(1, "PUT", "/photos/key", "first")).isEqualTo("403 InvalidAccessKeyId");
    assertThat(metadata.writeDeadlines).isEmpty();
  }

  private void restrictGrant(Permission permission) {
    accessKeys.put(
        "ADMIN",
        new AccessKey(
            "ADMIN", ADMIN.secretAccessKey(), "", List.of(new Grant(BUCKET, "own/", permission))));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void deletesNoLaterObjectByAnEntryWhoseKeyTheCallHasDeleted(int attemptNumber)
      throws IOException {
    put("key", "first");
    String batch = createBatch("", "<ETag>*</ETag>");
    String first = signAttempt(1, "POST", "/photos?delete", batch);
    assertThat(getOutcome(first)).isEqualTo("200 NoSuchKey");
    put("key", "later");

    assertThat(
            getOutcome(
                attemptNumber == 1 ? first : signAttempt(2, "POST", "/photos?delete", batch)))
        .isIn("200 PreconditionFailed", UNKNOWN);
    assertThat(metadata.objects).hasSize(1);
  }

  @Test
  void deletesNoLaterObjectByAnEntryWhoseVersionTheCallHasDeleted() throws IOException {
    getOutcome(sign("PUT", "/photos?versioning", VERSIONING.formatted("Enabled")));
    put("key", "first");
    String batch = createBatch(createVersionElement(), "<ETag>*</ETag>");
    assertThat(sendAttempt(1, "POST", "/photos?delete", batch)).isEqualTo("200 NoSuchKey");
    put("key", "later");

    assertThat(sendAttempt(2, "POST", "/photos?delete", batch)).isEqualTo(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
  }

  @Test
  void evaluatesTheConditionsOfARetryWhoseFirstAttemptWasLost() throws IOException {
    put("key", "content");
    String batch = createBatch("<ETag>other</ETag>", createEtagElement());
    assertThat(sendAttempt(2, "POST", "/photos?delete", batch)).isEqualTo("200 PreconditionFailed");
    assertThat(metadata.objects).isEmpty();
  }

  /** Returns a DeleteObjects document with one entry of "key" for each of {@code qualifiers}. */
  private static String createBatch(String... qualifiers) {
    return Stream.of(qualifiers)
        .map("<Object><Key>key</Key>%s</Object>"::formatted)
        .collect(Collectors.joining("", "<Delete>", "</Delete>"));
  }

  private String createVersionElement() {
    return "<VersionId>%s</VersionId>"
        .formatted(s3.headObject(request -> request.bucket(BUCKET).key("key")).versionId());
  }

  private String createEtagElement() {
    return "<ETag>%s</ETag>"
        .formatted(s3.headObject(request -> request.bucket(BUCKET).key("key")).eTag());
  }

  private void recreateBucket() {
    s3.deleteBucket(request -> request.bucket(BUCKET));
    s3.createBucket(request -> request.bucket(BUCKET));
  }

  @Test
  void doesNotRepeatTheCreationOrDeletionOfABucket() throws IOException {
    assertThat(sendAttempt(1, "PUT", "/albums", "")).isEqualTo("200");
    assertThat(sendAttempt(1, "DELETE", "/albums", "")).isEqualTo("204");
    assertThat(sendAttempt(2, "PUT", "/albums", "")).isEqualTo("200");
    assertThat(sendAttempt(2, "DELETE", "/albums", "")).isEqualTo("204");
    assertThat(registry.current).doesNotContainKey("albums");

    s3.createBucket(request -> request.bucket("albums"));
    assertThat(sendAttempt(3, "DELETE", "/albums", "")).isEqualTo("204");
    assertThat(registry.current).containsKey("albums");
  }

  @Test
  void doesNotRepeatASuspensionOfVersioning() throws IOException {
    String target = "/photos?versioning";
    assertThat(sendAttempt(1, "PUT", target, VERSIONING.formatted("Suspended"))).isEqualTo("200");
    assertThat(getOutcome(sign("PUT", target, VERSIONING.formatted("Enabled")))).isEqualTo("200");

    assertThat(sendAttempt(2, "PUT", target, VERSIONING.formatted("Suspended"))).isEqualTo("200");
    assertThat(s3.getBucketVersioning(request -> request.bucket(BUCKET)).statusAsString())
        .isEqualTo("Enabled");
  }

  @Test
  void reportsARejectedVersionBesideOneThatTheFirstAttemptDeleted() throws IOException {
    put("key", "kept");
    getOutcome(sign("PUT", "/photos?versioning", VERSIONING.formatted("Enabled")));
    String versionId = s3.deleteObject(request -> request.bucket(BUCKET).key("key")).versionId();
    String batch =
        "<Delete><Object><Key>key</Key><VersionId>null</VersionId><ETag>other</ETag></Object>"
            + "<Object><Key>key</Key><VersionId>"
            + versionId
            + "</VersionId></Object></Delete>";

    for (int attemptNumber = 1; attemptNumber <= 2; attemptNumber++) {
      assertThat(sendAttempt(attemptNumber, "POST", "/photos?delete", batch))
          .isEqualTo("200 PreconditionFailed");
    }
  }

  @Test
  void doesNotRepeatABucketChangeThatItsGatewayCouldNotRecord() throws IOException {
    registry.beforeCreation = () -> metadata.deadlinesExpired = true;
    sendAttempt(1, "PUT", "/albums", "");
    registry.beforeCreation = () -> {};
    metadata.deadlinesExpired = false;
    s3.deleteBucket(request -> request.bucket("albums"));

    sendAttempt(2, "PUT", "/albums", "");

    assertThat(registry.current).doesNotContainKey("albums");
  }

  @Test
  void repeatsTheSourceVersionOfACopy() throws IOException {
    getOutcome(sign("PUT", "/photos?versioning", VERSIONING.formatted("Enabled")));
    put("key", "first");
    List<String> sourceIds = new ArrayList<>();
    for (int attemptNumber = 1; attemptNumber <= 2; attemptNumber++) {
      String[] headers = {
        "x-amz-copy-source",
        "/photos/key",
        "x-amz-metadata-directive",
        "REPLACE",
        "amz-sdk-invocation-id",
        CALL_UUID,
        "amz-sdk-request",
        "attempt=" + attemptNumber
      };
      sourceIds.add(
          send(sign("PUT", "/photos/key", "", headers))
              .headers()
              .get("x-amz-copy-source-version-id"));
    }
    assertThat(sourceIds.getLast()).isEqualTo(sourceIds.getFirst());
  }

  @Test
  void appliesEachWriteOfAClientWithAConstantInvocationId() throws IOException {
    for (String body : List.of("first", "second", "first")) {
      getOutcome(sign("PUT", "/photos/key", body, "amz-sdk-invocation-id", "id"));
    }
    assertThat(getText("key")).isEqualTo("first");
  }

  @Test
  void repeatsTheTimeOfACopy() throws IOException {
    put("source", "first");
    String uploadId =
        s3.createMultipartUpload(request -> request.bucket(BUCKET).key("key")).uploadId();
    for (String target : List.of("/photos/key", "/photos/key?partNumber=1&uploadId=" + uploadId)) {
      String[] source = {"x-amz-copy-source", "/photos/source"};
      String expectedBody = send(signAttempt(1, "PUT", target, "", source)).body();
      long nextSecond = Instant.now().getEpochSecond() + 1;
      await().until(() -> Instant.now().getEpochSecond() >= nextSecond);

      assertThat(send(signAttempt(2, "PUT", target, "", source)).body())
          .contains("<LastModified>")
          .isEqualTo(expectedBody);
    }
  }

  @Test
  void doesNotRepeatASuspensionThatItsGatewayCouldNotRecord() throws IOException {
    String target = "/photos?versioning";
    // The first write is the attempt check, and the second is the change.
    metadata.afterNextWrite =
        () -> metadata.afterNextWrite = () -> metadata.deadlinesExpired = true;
    sendAttempt(1, "PUT", target, VERSIONING.formatted("Suspended"));
    metadata.deadlinesExpired = false;
    assertThat(getVersioning()).isEqualTo("Suspended");
    getOutcome(sign("PUT", target, VERSIONING.formatted("Enabled")));

    assertThat(sendAttempt(2, "PUT", target, VERSIONING.formatted("Suspended"))).isEqualTo("200");
    assertThat(getVersioning()).isEqualTo("Enabled");
  }

  @ParameterizedTest
  @CsvSource({
    "aws-cli/2.36.47 CRTS3NativeClient/0.1.x, attempt=1",
    "aws-sdk-java/2.59.7 CRTS3NativeClient/1.5.1, attempt=1; max=1",
    "aws-sdk-ruby3/3.200.0, ''"
  })
  void appliesACallOnceIfItsSdkDoesNotCountAttempts(String userAgent, String attempt)
      throws IOException {
    String[] headers = {
      "amz-sdk-invocation-id", CALL_UUID, "amz-sdk-request", attempt, "User-Agent", userAgent
    };
    List<String> requests =
        List.of(
            sign("DELETE", "/photos/key", "", headers),
            sign("PUT", "/photos/key", "first", headers),
            sign("PUT", "/photos?versioning", VERSIONING.formatted("Suspended"), headers));
    for (int attemptCount = 1; attemptCount <= 2; attemptCount++) {
      for (String request : requests) {
        assertThat(getOutcome(request)).startsWith("20");
      }
      if (attemptCount == 1) {
        put("key", "later");
        getOutcome(sign("PUT", "/photos?versioning", VERSIONING.formatted("Enabled")));
      }
    }
    assertThat(getText("key")).isEqualTo("later");
    assertThat(getVersioning()).isEqualTo("Enabled");
  }

  @Test
  void refusesAnUnnumberedRequestThatMayBeARetryOrANewCall() throws IOException {
    String request = sign("DELETE", "/photos/key", "", "amz-sdk-invocation-id", "id");
    assertThat(getOutcome(request)).isEqualTo("204");
    put("key", "later");

    assertThat(getOutcome(request)).isEqualTo(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
  }

  @Test
  void dropsNoCallThatReusesTheIdOfARetriedCall() throws IOException {
    invocationId = "id";
    assertThat(sendAttempt(1, "PUT", "/photos/key", "first")).isEqualTo("200");
    assertThat(sendAttempt(2, "PUT", "/photos/key", "second")).isEqualTo("200");

    assertThat(sendAttempt(1, "PUT", "/photos/key", "first")).isEqualTo(UNKNOWN);
    assertThat(sendAttempt(2, "PUT", "/photos/key", "first")).isEqualTo("200");
    assertThat(getText("key")).isEqualTo("first");
  }

  @Test
  void appliesAnAttemptOnceThatIsSentAgain() throws IOException {
    put("deleted", "first");
    List<String> requests =
        List.of(
            signFirstAttempt(0, "PUT", "/photos/key", "first", "If-None-Match", "*"),
            signFirstAttempt(0, "DELETE", "/photos/deleted", ""),
            signFirstAttempt(0, "PUT", "/albums", ""),
            signFirstAttempt(0, "PUT", "/photos?versioning", VERSIONING.formatted("Suspended")));
    for (String request : requests) {
      assertThat(getOutcome(request)).startsWith("20");
    }
    put("key", "later");
    put("deleted", "later");
    s3.deleteBucket(request -> request.bucket("albums"));
    getOutcome(sign("PUT", "/photos?versioning", VERSIONING.formatted("Enabled")));

    for (String request : requests) {
      assertThat(getOutcome(request)).startsWith("20");
    }
    assertThat(List.of(getText("key"), getText("deleted"))).containsOnly("later");
    assertThat(registry.current).doesNotContainKey("albums");
    assertThat(getVersioning()).isEqualTo("Enabled");
  }

  @Test
  void doesNotRejectAnAppliedAttemptThatIsSentAgain() throws IOException {
    put("source", "first");
    String copy =
        signFirstAttempt(0, "PUT", "/photos/key", "", "x-amz-copy-source", "/photos/source");
    assertThat(getOutcome(copy)).isEqualTo("200");
    s3.deleteObject(request -> request.bucket(BUCKET).key("source"));
    assertThat(getOutcome(copy)).isEqualTo(UNKNOWN);

    assertThat(
            getOutcome(
                signFirstAttempt(
                    0, "PUT", "/photos/other", "", "x-amz-copy-source", "/photos/source")))
        .isEqualTo("404 NoSuchKey");
    assertThat(getOutcome(sign("DELETE", "/albums/key", ""))).isEqualTo("404 NoSuchBucket");
    assertThat(registry.missingBucketCommandCount).as("without an invocation ID").hasValue(0);
    assertThat(getOutcome(signFirstAttempt(0, "DELETE", "/albums/key", "")))
        .isEqualTo("404 NoSuchBucket");
    assertThat(registry.missingBucketCommandCount).hasValue(1);
  }

  @Test
  void refusesAnAppliedAttemptThatIsSignedAgainAndItsRetries() throws IOException {
    assertThat(getOutcome(signFirstAttempt(0, "PUT", "/photos/key", "first"))).isEqualTo("200");
    put("key", "later");

    assertThat(getOutcome(signFirstAttempt(60, "PUT", "/photos/key", "first"))).isEqualTo(UNKNOWN);
    String[] retry = {"amz-sdk-invocation-id", CALL_UUID, "amz-sdk-request", "attempt=2"};
    assertThat(getOutcome(sign("PUT", "/photos/key", "first", retry))).isEqualTo(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
  }

  @ParameterizedTest
  @ValueSource(strings = {"aws-cli/2.36.47 CRTS3NativeClient", "Mozilla/5.0"})
  void doesNotApplyADelayedAttemptWhoseRepetitionFailedItsCondition(String userAgent)
      throws IOException {
    put("key", "old");
    String request =
        signFirstAttempt(
            0, "PUT", "/photos/key", "first", "If-None-Match", "*", "User-Agent", userAgent);
    assertThat(getOutcome(request)).isEqualTo("412 PreconditionFailed");
    s3.deleteObject(deletion -> deletion.bucket(BUCKET).key("key"));

    assertThat(getOutcome(request)).isEqualTo("412 PreconditionFailed");
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void doesNotRejectABucketDeletionThatItsGatewayCouldNotRecord() throws IOException {
    registry.beforeDeletion = () -> metadata.deadlinesExpired = true;
    sendAttempt(1, "DELETE", "/photos", "");
    metadata.deadlinesExpired = false;
    assertThat(sendAttempt(2, "DELETE", "/photos", "")).isEqualTo("204");
    assertThat(sendAttempt(2, "DELETE", "/albums", "")).isEqualTo("404 NoSuchBucket");
  }

  @Test
  void doesNotApplyADelayedAttemptWhoseRepetitionFoundNoSource() throws IOException {
    String copy =
        signFirstAttempt(0, "PUT", "/photos/key", "", "x-amz-copy-source", "/photos/source");
    getOutcome(copy);
    put("source", "first");
    put("key", "later");

    getOutcome(copy);
    assertThat(getText("key")).isEqualTo("later");
  }

  @ParameterizedTest
  @ValueSource(strings = {"aws-cli/2.36.47 CRTS3NativeClient", "Mozilla/5.0"})
  void doesNotApplyADelayedAttemptWhoseRepetitionFoundNoBucket(String userAgent)
      throws IOException {
    String request = signFirstAttempt(0, "PUT", "/albums/key", "first", "User-Agent", userAgent);
    assertThat(getOutcome(request)).isEqualTo("404 NoSuchBucket");
    assertThat(getOutcome(request)).isEqualTo("404 NoSuchBucket");
    s3.createBucket(creation -> creation.bucket("albums"));

    assertThat(getOutcome(request)).isEqualTo(UNKNOWN);
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void doesNotApplyADelayedDeletionWhoseRepetitionFailedItsCondition() throws IOException {
    put("key", "expected");
    String etag = s3.headObject(request -> request.bucket(BUCKET).key("key")).eTag();
    put("key", "other");
    String entry = "<Delete><Object><Key>key</Key><ETag>" + etag + "</ETag></Object></Delete>";
    String deletion = signFirstAttempt(0, "DELETE", "/photos/key", "", "If-Match", etag);
    String batch = signFirstAttempt(0, "POST", "/photos?delete", entry);
    assertThat(getOutcome(deletion)).isEqualTo("412 PreconditionFailed");
    assertThat(getOutcome(batch)).isEqualTo("200 PreconditionFailed");
    put("key", "expected");

    assertThat(List.of(getOutcome(deletion), getOutcome(batch))).containsOnly(UNKNOWN);
    assertThat(getText("key")).isEqualTo("expected");
  }

  @Test
  void appliesOnlyTheNextAttemptOfARejectedBucketDeletion() throws IOException {
    put("key", "first");
    String deletion = signFirstAttempt(0, "DELETE", "/photos", "");
    assertThat(getOutcome(deletion)).isEqualTo("409 BucketNotEmpty");
    s3.deleteObject(request -> request.bucket(BUCKET).key("key"));

    assertThat(getOutcome(deletion)).isEqualTo(UNKNOWN);
    assertThat(registry.current).containsKey(BUCKET);
    String[] retry = {"amz-sdk-invocation-id", CALL_UUID, "amz-sdk-request", "attempt=2"};
    assertThat(getOutcome(sign("DELETE", "/photos", "", retry))).isEqualTo("204");
  }

  @Test
  void appliesAnAttemptThatIsSentAgainAfterItsConnectionClosed() throws IOException {
    String request = signFirstAttempt(0, "PUT", "/photos/key", "first", "Expect", "100-continue");
    int bodyIndex = request.indexOf("\r\n\r\n") + 4;
    metadata.writeDeadlines.clear();
    try (RawConnection closed = new RawConnection(address)) {
      closed.send(request.substring(0, bodyIndex)).receiveHead();
    }
    await().during(Duration.ofMillis(300)).until(metadata.writeDeadlines::isEmpty);

    try (RawConnection connection = new RawConnection(address)) {
      connection.send(request.substring(0, bodyIndex)).receiveHead();
      assertThat(connection.send(request.substring(bodyIndex)).receive().getOutcome())
          .isEqualTo("200");
    }
  }

  @Test
  void appliesAnUnnumberedBatchThatIsRetriedAfterItsConnectionClosed() throws IOException {
    put("key", "content");
    String[] headers = {"amz-sdk-invocation-id", CALL_UUID, "User-Agent", "aws-sdk-java/1.11.1034"};
    String request = sign("POST", "/photos?delete", createBatch(""), headers);
    metadata.writeDeadlines.clear();
    // The gateway finds the request and the end of its connection together.
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    loops.forEach(loop -> loop.execute(closed::join));
    try (RawConnection connection = new RawConnection(address)) {
      connection.send(request);
    } finally {
      closed.complete(true);
    }
    await().until(() -> !metadata.writeDeadlines.isEmpty());
    await().pollDelay(Duration.ofMillis(300)).until(() -> metadata.objects.size() == 1);

    assertThat(getOutcome(request)).isEqualTo("200");
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void createsOneUpload() throws IOException {
    String target = "/photos/key?uploads";
    String expectedBody = send(signFirstAttempt(0, "POST", target, "")).body();
    String[] retry = {"amz-sdk-invocation-id", CALL_UUID, "amz-sdk-request", "attempt=2"};
    assertThat(send(sign("POST", target, "", retry)).body()).isEqualTo(expectedBody);
    assertThat(s3.listMultipartUploads(request -> request.bucket(BUCKET)).uploads()).hasSize(1);
  }

  @Test
  void doesNotClaimThatAShedRetryWasNotApplied() throws IOException {
    assertThat(sendAttempt(1, "PUT", "/photos/key", "first")).isEqualTo("200");
    metadata.admitting = false;
    assertThat(sendAttempt(2, "PUT", "/photos/key", "first")).isEqualTo(THROTTLED);
    assertThat(sendAttempt(1, "PUT", "/photos/other", "first")).isEqualTo(THROTTLED);
    assertThat(getOutcome(sign("PUT", "/photos/other", "first"))).isEqualTo("503 SlowDown");
  }

  @Test
  void doesNotClaimThatAShedAttemptWasNotAppliedIfItIsSentAgain() throws IOException {
    String request = signFirstAttempt(0, "PUT", "/photos/key", "first");
    getOutcome(request);
    metadata.admitting = false;
    assertThat(getOutcome(request)).isNotEqualTo("503 SlowDown");
  }

  @Test
  void doesNotClaimThatARetryWasNotAppliedIfTheRecordOfItsRejectionIsShed() throws IOException {
    String[] source = {"x-amz-copy-source", "/photos/source"};
    put("source", "first");
    assertThat(sendAttempt(1, "PUT", "/photos/key", "", source)).isEqualTo("200");
    metadata.failure = new RpcException(RpcException.Code.OVERLOADED, "The write queue is full");

    assertThat(sendAttempt(2, "PUT", "/photos/key", "", "x-amz-copy-source", "/missing/source"))
        .isEqualTo(THROTTLED);
  }

  @Test
  void shedsAWriteWithAnErrorThatItsSdkTakesForThrottling() {
    metadata.admitting = false;
    assertThatThrownBy(() -> put("key", "content"))
        .isInstanceOfSatisfying(
            AwsServiceException.class, error -> assertThat(error.isThrottlingException()).isTrue());
  }

  @Test
  void namesTheCallOfEachBucketCommand() throws IOException {
    assertThat(sendAttempt(1, "PUT", "/albums", "")).isEqualTo("200");
    assertThat(sendAttempt(1, "DELETE", "/albums?cors", "")).isEqualTo("204");
    assertThat(sendAttempt(1, "DELETE", "/albums", "")).isEqualTo("204");
    assertThat(registry.calls).hasSize(3).doesNotHaveDuplicates();
  }

  private String signFirstAttempt(
      int delaySeconds, String method, String target, String body, String... headers) {
    Clock clock = Clock.offset(Clock.systemUTC(), Duration.ofSeconds(delaySeconds));
    Stream<String> attemptHeaders =
        Stream.of("amz-sdk-invocation-id", CALL_UUID, "amz-sdk-request", "attempt=1; max=3");
    return sign(
        options -> options.putProperty(HttpSigner.SIGNING_CLOCK, clock),
        method,
        target,
        body,
        Stream.concat(attemptHeaders, Stream.of(headers)).toArray(String[]::new));
  }

  private String getVersioning() {
    return s3.getBucketVersioning(request -> request.bucket(BUCKET)).statusAsString();
  }

  private String sendCopyAttempt(int attemptNumber) throws IOException {
    return sendAttempt(
        attemptNumber, "PUT", "/photos/key", "", "x-amz-copy-source", "/photos/source");
  }

  private String sendAttempt(
      int attemptNumber, String method, String target, String body, String... headers)
      throws IOException {
    return getOutcome(signAttempt(attemptNumber, method, target, body, headers));
  }

  private String signAttempt(
      int attemptNumber, String method, String target, String body, String... headers) {
    Stream<String> attemptHeaders =
        Stream.of(
            "amz-sdk-invocation-id", invocationId, "amz-sdk-request", "attempt=" + attemptNumber);
    return sign(
        method,
        target,
        body,
        Stream.concat(attemptHeaders, Stream.of(headers)).toArray(String[]::new));
  }
}
