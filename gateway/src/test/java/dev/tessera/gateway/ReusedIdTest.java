package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;

/**
 * Forked processes of the SDK for C++ draw the same IDs. So the first attempt of one equals a
 * request that libcurl has sent again, except for its connection, and its second attempt equals the
 * retry of another.
 */
class ReusedIdTest extends EncryptionFixture {
  private static final String UNKNOWN = "503 ServiceUnavailable";
  private static final String VERSIONING =
      "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>";

  /** The number of calls with one ID and key that share a row. */
  private static final int RETAINED_CALL_COUNT = 64;

  private Instant signingTime = Instant.now();
  private String userAgent = "aws-sdk-cpp/1.11";

  /** libcurl sends a request of a reused connection again, as the first of a new connection. */
  private boolean reusesConnection = true;

  @ParameterizedTest
  @ValueSource(strings = {"aws-sdk-cpp/1.11", "aws-sdk-cpp/1.11 CRTS3NativeClient"})
  void appliesEachCallThatIsSignedInAnotherSecond(String agent) throws IOException {
    userAgent = agent;
    sendPut(1, "first");
    put("key", "later");
    advanceSigningTime();

    assertThat(sendPut(1, "first")).isEqualTo("200");
    assertThat(getText("key")).isEqualTo("first");
  }

  @ParameterizedTest
  @ValueSource(strings = {"aws-sdk-cpp/1.11", "my-app/1.0"})
  void appliesAnAttemptOnceThatTheSdkForCppSendsAgain(String agent) throws IOException {
    userAgent = agent;
    sendPut(1, "first");
    put("key", "later");
    reusesConnection = false;

    assertThat(List.of(sendPut(1, "first"), sendPut(2, "first"), sendPut(3, "first")))
        .containsOnly(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
    advanceSigningTime();
    assertThat(sendPut(1, "first")).as("the next call").isEqualTo("200");
  }

  @Test
  void refusesADelayedAttemptWhoseRepetitionHasApplied() throws IOException {
    reusesConnection = false;
    sendPut(1, "first");
    put("key", "later");
    reusesConnection = true;

    assertThat(sendPut(1, "first")).isEqualTo(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void appliesEachCallOfForkedProcessesThatSignInOneSecond(boolean isReused) throws IOException {
    reusesConnection = isReused;
    for (int jobCount = 1; jobCount <= 3; jobCount++) {
      assertThat(sendPut(1, "first")).isEqualTo("200");
      assertThat(getText("key")).isEqualTo("first");
      assertThat(sendAttempt(1, "DELETE", "/photos/key", "")).isEqualTo("204");
      assertThat(metadata.objects).isEmpty();
    }
  }

  /**
   * An assumption of docs/guarantees.md. On the proxy's connections, the repetition equals the call
   * of a forked process.
   */
  @Test
  void appliesAnAttemptAgainThatIsRepeatedThroughAProxy() throws IOException {
    sendPut(1, "first");
    put("key", "later");
    sendPut(1, "first");
    assertThat(getText("key")).isEqualTo("first");
  }

  /**
   * An assumption of docs/guarantees.md. The second call and its retries equal an attempt that
   * libcurl has sent again.
   */
  @Test
  void refusesAnEqualCallOnANewConnectionAfterItsKeyHasChanged() throws IOException {
    sendPut(1, "first");
    reusesConnection = false;
    put("key", "later");
    assertThat(List.of(sendPut(1, "first"), sendPut(2, "first"))).containsOnly(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
  }

  @Test
  void doesNotDeleteALaterObject() throws IOException {
    String batch = "<Delete><Object><Key>key</Key></Object></Delete>";
    for (int requestCount = 1; requestCount <= 2; requestCount++) {
      assertThat(sendAttempt(1, "DELETE", "/photos/key", "")).isEqualTo("204");
      assertThat(sendAttempt(1, "POST", "/photos?delete", batch)).isEqualTo("200");
    }
    put("key", "later");
    reusesConnection = false;

    assertThat(sendAttempt(1, "DELETE", "/photos/key", "")).isEqualTo(UNKNOWN);
    assertThat(sendAttempt(1, "POST", "/photos?delete", batch)).isEqualTo(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
  }

  @Test
  void doesNotUndoTheCallOfAnotherProcessWithTheSameId() throws IOException {
    sendPut(1, "first");
    assertThat(sendPut(1, "later")).isEqualTo("200");
    reusesConnection = false;

    assertThat(List.of(sendPut(1, "first"), sendPut(2, "first"))).containsOnly(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
  }

  @ParameterizedTest
  @ValueSource(strings = {"aws-sdk-cpp/1.11", "script"})
  void dropsNoCallOfAForkedProcessWhoseFirstAttemptWasLost(String agent) throws IOException {
    userAgent = agent;
    sendPut(1, "first");
    put("key", "later");
    advanceSigningTime();

    assertThat(sendPut(2, "first")).isEqualTo(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
  }

  @Test
  void acceptsEachAttemptWhileTheKeyHasItsContent() throws IOException {
    assertThat(List.of(sendPut(1, "first"), sendPut(1, "first"), sendPut(2, "first")))
        .containsOnly("200");
    assertThat(sendPut(3, "first", "x-amz-meta-owner", "other")).isEqualTo(UNKNOWN);
  }

  @Test
  void appliesTheRetryOfACallThatAnEarlierCallHasOvertaken() throws IOException {
    sendPut(1, "first");
    sendPut(2, "first");
    for (int callCount = 1; callCount <= 3; callCount++) {
      put("key", "later");
      advanceSigningTime();
      assertThat(List.of(sendPut(1, "first"), sendPut(2, "first"))).containsExactly(UNKNOWN, "200");
      assertThat(getText("key")).isEqualTo("first");
    }
  }

  /**
   * An assumption of docs/guarantees.md. The retry equals that of the overtaken call, which must
   * apply.
   */
  @Test
  void appliesARetryAfterAnEqualCallWasOvertaken() throws IOException {
    sendPut(1, "first"); // The response is lost.
    sendPut(1, "later"); // A second process, which loses a response too.
    sendPut(2, "later");
    advanceSigningTime();
    sendPut(1, "first"); // A third process, which gets 503.
    advanceSigningTime();

    sendPut(2, "first");

    assertThat(getText("key")).isEqualTo("first");
  }

  /**
   * An assumption of docs/guarantees.md. The delayed attempt and the retry equal the two attempts
   * of a new call.
   */
  @Test
  void appliesARetryAfterTheDelayedAttemptOfAnEqualCall() throws IOException {
    sendPut(1, "first"); // The response is lost.
    sendPut(2, "first"); // A second process, whose first attempt is delayed.
    put("key", "later");
    sendPut(1, "first"); // That first attempt.

    sendPut(2, "first");

    assertThat(getText("key")).isEqualTo("first");
  }

  @Test
  void neitherGrantsNorDeniesAConditionTwice() throws IOException {
    assertThat(sendPut(1, "first", "If-None-Match", "*")).isEqualTo("200");
    reusesConnection = false;
    assertThat(sendPut(1, "first", "If-None-Match", "*")).isEqualTo(UNKNOWN);
    assertThat(sendPut(2, "first", "If-None-Match", "*")).isEqualTo(UNKNOWN);
  }

  @Test
  void givesNoCallTheRejectionOfAnother() throws IOException {
    put("key", "old");
    assertThat(sendPut(1, "first", "If-None-Match", "*")).isEqualTo("412 PreconditionFailed");
    s3.deleteObject(request -> request.bucket(BUCKET).key("key"));
    reusesConnection = false;

    assertThat(sendPut(1, "first", "If-None-Match", "*")).isEqualTo(UNKNOWN);
    assertThat(metadata.objects).isEmpty();
    assertThat(sendPut(2, "first", "If-None-Match", "*")).isEqualTo("200");
  }

  @Test
  void addsAVersionForEachFirstAttemptAndNoneForARetry() throws IOException {
    getOutcome(sign("PUT", "/photos?versioning", VERSIONING.formatted("Enabled")));
    assertThat(List.of(sendPut(1, "first"), sendPut(1, "first"), sendPut(2, "first")))
        .containsExactly("200", "200", UNKNOWN);
    assertThat(s3.listObjectVersions(request -> request.bucket(BUCKET)).versions()).hasSize(2);
  }

  /**
   * An assumption of docs/guarantees.md. A refusal would fail forked processes that write a
   * directory marker together.
   */
  @Test
  void addsASecondVersionForAnAttemptThatIsSentAgain() throws IOException {
    getOutcome(sign("PUT", "/photos?versioning", VERSIONING.formatted("Enabled")));
    sendPut(1, "first");
    reusesConnection = false;
    sendPut(1, "first");
    assertThat(s3.listObjectVersions(request -> request.bucket(BUCKET)).versions()).hasSize(2);
  }

  @Test
  void repeatsAPartOrTagsOnlyWhileTheyAreStored() throws IOException {
    put("key", "first");
    String part =
        "/photos/key?partNumber=1&uploadId="
            + s3.createMultipartUpload(request -> request.bucket(BUCKET).key("key")).uploadId();
    String tags = "<Tagging><TagSet><Tag><Key>a</Key><Value>%s</Value></Tag></TagSet></Tagging>";
    for (String target : List.of(part, "/photos/key?tagging")) {
      assertThat(sendAttempt(1, "PUT", target, tags.formatted("first"))).isEqualTo("200");
      assertThat(sendAttempt(2, "PUT", target, tags.formatted("first"))).isEqualTo("200");
      getOutcome(sign("PUT", target, tags.formatted("later")));
      assertThat(sendAttempt(3, "PUT", target, tags.formatted("first"))).isEqualTo(UNKNOWN);
    }
  }

  @Test
  void repeatsTheResultOfAnAbortedUpload() throws IOException {
    String target =
        "/photos/key?uploadId="
            + s3.createMultipartUpload(request -> request.bucket(BUCKET).key("key")).uploadId();
    for (int attemptNumber : new int[] {1, 1, 2}) {
      assertThat(sendAttempt(attemptNumber, "DELETE", target, "")).isEqualTo("204");
      reusesConnection = false;
    }
  }

  @Test
  void confirmsABucketChangeOnlyWhileItIsInEffect() throws IOException {
    for (int attemptNumber : new int[] {1, 1, 2}) {
      assertThat(sendAttempt(attemptNumber, "PUT", "/albums", "")).isEqualTo("200");
      reusesConnection = false;
    }
    reusesConnection = true;
    assertThat(sendAttempt(1, "DELETE", "/albums", "")).isEqualTo("204");
    reusesConnection = false;
    assertThat(sendAttempt(1, "DELETE", "/albums", "")).isEqualTo("204");
    assertThat(sendAttempt(3, "PUT", "/albums", "")).isEqualTo(UNKNOWN);

    s3.createBucket(request -> request.bucket("albums"));
    assertThat(sendAttempt(1, "DELETE", "/albums", "")).isEqualTo(UNKNOWN);
    assertThat(sendAttempt(2, "DELETE", "/albums", "")).isEqualTo(UNKNOWN);
    assertThat(registry.current).containsKey("albums");
  }

  @Test
  void neitherDropsNorRepeatsASuspensionOfVersioning() throws IOException {
    String target = "/photos?versioning";
    assertThat(sendAttempt(1, "PUT", target, VERSIONING.formatted("Suspended"))).isEqualTo("200");
    getOutcome(sign("PUT", target, VERSIONING.formatted("Enabled")));
    reusesConnection = false;

    for (int attemptNumber = 1; attemptNumber <= 2; attemptNumber++) {
      assertThat(sendAttempt(attemptNumber, "PUT", target, VERSIONING.formatted("Suspended")))
          .isEqualTo(UNKNOWN);
    }
  }

  @Test
  void refusesTheRetryOfTheOldestRetainedCall() throws IOException {
    sendPut(1, "first");
    sendOtherCalls(RETAINED_CALL_COUNT - 1);

    assertThat(sendPut(2, "first")).isEqualTo(UNKNOWN);
    assertThat(getText("key")).isNotEqualTo("first");
  }

  @ParameterizedTest(name = "attemptNumber={0}")
  @ValueSource(ints = {1, 2})
  void appliesACallOnceAfterManyOthersWithItsId(int attemptNumber) throws IOException {
    sendPut(1, "first");
    sendOtherCalls(RETAINED_CALL_COUNT);
    reusesConnection = false;

    sendPut(attemptNumber, "first");

    assertThat(getText("key")).isNotEqualTo("first");
  }

  @Test
  void refusesTheRepetitionOfTheOldestOfManyEqualCalls() throws IOException {
    Instant firstTime = signingTime;
    for (int index = 0; index < 3 * RETAINED_CALL_COUNT; index++) {
      assertThat(sendPut(1, "first")).isEqualTo("200");
      advanceSigningTime();
    }
    put("key", "later");
    signingTime = firstTime;
    reusesConnection = false;

    assertThat(sendPut(1, "first")).isEqualTo(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
  }

  /** Once a retry has had a result, each new call with its ID can apply only as a retry. */
  @Test
  void appliesConcurrentNewCallsAfterManyOthersWithTheirId() throws IOException {
    sendOtherCalls(RETAINED_CALL_COUNT - 1);
    assertThat(sendPut(2, "retried")).isEqualTo("200");

    assertThat(List.of(sendPut(1, "first"), sendPut(1, "second"))).containsOnly(UNKNOWN);
    assertThat(sendPut(2, "first")).isEqualTo("200");
    assertThat(List.of(sendPut(2, "second"), sendPut(3, "second"))).contains("200");
    assertThat(getText("key")).isEqualTo("second");
  }

  /** Both have the same ETag, so only their encryption shows that the second call has an effect. */
  @Test
  void doesNotTakeAPlaintextObjectForTheResultOfAnEncryptingCall() throws IOException {
    sendPut(1, "first");
    advanceSigningTime();

    assertThat(sendPut(2, "first", MASTER_KEY)).isEqualTo(UNKNOWN);
    advanceSigningTime();
    assertThat(sendPut(1, "first", MASTER_KEY)).isEqualTo("200");
    assertThat(sendPut(2, "first", MASTER_KEY)).isEqualTo("200");
    assertThat(getStoredMode("key")).isEqualTo(Mode.SSE_S3);
  }

  private void sendOtherCalls(int callCount) throws IOException {
    for (int index = 0; index < callCount; index++) {
      assertThat(sendPut(1, "other-" + index)).isEqualTo("200");
    }
  }

  private void advanceSigningTime() {
    signingTime = signingTime.plusSeconds(1);
  }

  private String sendPut(int attemptNumber, String body, String... headers) throws IOException {
    return sendAttempt(attemptNumber, "PUT", "/photos/key", body, headers);
  }

  private String sendAttempt(
      int attemptNumber, String method, String target, String body, String... headers)
      throws IOException {
    Stream<String> attemptHeaders =
        Stream.of(
            "amz-sdk-invocation-id",
            "E5BA0094-4166-4FD2-0BA4-2A8FBDBB3B2B",
            "amz-sdk-request",
            "attempt=" + attemptNumber,
            "User-Agent",
            userAgent);
    Clock clock = Clock.fixed(signingTime, ZoneOffset.UTC);
    String request =
        sign(
            options -> options.putProperty(HttpSigner.SIGNING_CLOCK, clock),
            method,
            target,
            body,
            Stream.concat(attemptHeaders, Stream.of(headers)).toArray(String[]::new));
    try (RawConnection connection = new RawConnection(address)) {
      if (reusesConnection) {
        connection.send(sign("GET", "/", "")).receive();
      }
      return connection.send(request).receive().getOutcome();
    }
  }
}
