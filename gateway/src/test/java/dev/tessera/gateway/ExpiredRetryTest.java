package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.gateway.policy.SessionPolicy;
import dev.tessera.gateway.session.Session;
import dev.tessera.gateway.session.SessionTokens;
import java.io.IOException;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/** Temporary credentials expire between the attempts of an SDK call. */
class ExpiredRetryTest extends GatewayFixture {
  private static final String UNKNOWN = "503 ServiceUnavailable";
  private static final String EXPIRED = "400 ExpiredToken";
  private static final String RUBY_AGENT = "aws-sdk-ruby3/3.200.0";

  private String userAgent = "Boto3";
  private String sessionName = "alice";

  @ParameterizedTest
  @CsvSource({
    "Boto3, attempt=1, attempt=2",
    "aws-cli/2.36.47 CRTS3NativeClient, attempt=1, attempt=1",
    RUBY_AGENT + ", '', ''"
  })
  void rejectsOnlyACallThatHasNotApplied(String agent, String firstAttempt, String secondAttempt)
      throws IOException {
    userAgent = agent;
    assertThat(sendPut(900, firstAttempt, "/photos/key")).isEqualTo("200");

    assertThat(sendPut(-1, secondAttempt, "/photos/key")).isEqualTo(UNKNOWN);
    assertThat(sendPut(-1, secondAttempt, "/photos/other")).isEqualTo(EXPIRED);
    assertThat(metadata.objects).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"aws-cli/2.36.47 CRTS3NativeClient, attempt=1", RUBY_AGENT + ", ''"})
  void rejectsOnlyARepeatedBatchThatHasNotApplied(String agent, String attempt) throws IOException {
    userAgent = agent;
    put("key", "content");
    put("other", "content");
    assertThat(sendBatch(900, attempt, "key")).isEqualTo("200");

    assertThat(sendBatch(-1, attempt, "key")).isEqualTo(UNKNOWN);
    assertThat(sendBatch(-1, attempt, "other")).isEqualTo(EXPIRED);
    assertThat(sendBatch(-1, attempt, "<")).as("a malformed document").isEqualTo(EXPIRED);
    assertThat(getText("other")).isEqualTo("content");
  }

  @Test
  void reportsAnExpirationWhileAnotherSessionIsRejectedBeyondTheBudget() throws IOException {
    sessionName = "mallory";
    String target = "/photos/" + "k".repeat(1_000);
    String flood = signPut(-1, "attempt=2", target);
    sessionName = "alice";
    String request = signPut(-1, "attempt=2", target);
    // One connection stays on one event loop, and so uses one budget.
    try (RawConnection connection = new RawConnection(address)) {
      int rejectedCount = 0;
      while (connection.send(flood).receive().getOutcome().equals(EXPIRED)) {
        assertThat(++rejectedCount).isLessThan(10_000);
      }
      assertThat(rejectedCount).isGreaterThan(900);

      assertThat(connection.send(request).receive().getOutcome()).isEqualTo(EXPIRED);
    }
  }

  @Test
  void abortsTheAttemptsBeforeAnExpiredRetry() throws IOException {
    assertThat(sendPut(-1, "attempt=2", "/photos/key")).isEqualTo(EXPIRED);
    assertThat(sendPut(900, "attempt=1", "/photos/key")).isEqualTo(UNKNOWN);
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void commitsNothingForASessionThatExpiredBeforeTheRetentionOfCalls() throws IOException {
    metadata.writeDeadlines.clear();
    assertThat(sendPut(-36 * 60, "attempt=2", "/photos/key")).isEqualTo(EXPIRED);
    assertThat(metadata.writeDeadlines).isEmpty();
  }

  @Test
  void reportsTheExpirationOfAnUnsupportedRequest() throws IOException {
    assertThat(sendPut(-1, "attempt=2", "/photos?replication")).isEqualTo(EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesAnUnnumberedRetryWithNewCredentials(boolean expiresDuringUpload) throws IOException {
    userAgent = RUBY_AGENT;
    if (expiresDuringUpload) {
      String request = signPut(4, "", "/photos/key", "Expect", "100-continue");
      Instant expiration = Instant.ofEpochSecond(Instant.now().getEpochSecond() + 4);
      int bodyIndex = request.indexOf("\r\n\r\n") + 4;
      try (RawConnection connection = new RawConnection(address)) {
        assertThat(connection.send(request.substring(0, bodyIndex)).receive().status())
            .isEqualTo(100);
        await().until(() -> Instant.now().isAfter(expiration));
        assertThat(connection.send(request.substring(bodyIndex)).receive().getOutcome())
            .isIn(EXPIRED, UNKNOWN);
      }
    } else {
      assertThat(sendPut(-1, "", "/photos/key")).isEqualTo(EXPIRED);
    }
    assertThat(metadata.objects).isEmpty();

    assertThat(sendPut(900, "", "/photos/key")).isEqualTo("200");
    assertThat(getText("key")).isEqualTo("content");
  }

  private String sendPut(long remainingSeconds, String attempt, String target) throws IOException {
    return getOutcome(signPut(remainingSeconds, attempt, target));
  }

  private String sendBatch(long remainingSeconds, String attempt, String name) throws IOException {
    String body = "<Delete><Object><Key>%s</Key></Object></Delete>".formatted(name);
    return getOutcome(signAttempt(remainingSeconds, attempt, "POST", "/photos?delete", body));
  }

  private String signPut(long remainingSeconds, String attempt, String target, String... headers) {
    return signAttempt(remainingSeconds, attempt, "PUT", target, "content", headers);
  }

  /** Signs an attempt of one call, with a session that expires in {@code remainingSeconds}. */
  private String signAttempt(
      long remainingSeconds,
      String attempt,
      String method,
      String target,
      String body,
      String... headers) {
    Session session =
        new Session(
            sessionName,
            Instant.now().getEpochSecond() + remainingSeconds,
            SessionPolicy.UNRESTRICTED);
    SessionTokens.Credentials issued =
        new SessionTokens().issueCredentials(accessKeys.get("ADMIN"), session);
    Stream<String> attemptHeaders =
        Stream.of(
            "amz-sdk-invocation-id",
            "e5ba0094-4166-4fd2-0ba4-2a8fbdbb3b2b",
            "amz-sdk-request",
            attempt,
            "User-Agent",
            userAgent);
    return signAs(
        AwsSessionCredentials.create(issued.accessKeyId(), issued.secret(), issued.token()),
        _ -> {},
        method,
        target,
        body,
        Stream.concat(attemptHeaders, Stream.of(headers)).toArray(String[]::new));
  }
}
