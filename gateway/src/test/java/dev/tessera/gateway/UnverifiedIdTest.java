package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two calls have one lower-case UUID, as in forked processes of the SDK for Rust. Each request may
 * also be the first call's repetition or retry, so it must neither be dropped nor undo a write.
 */
@ParameterizedClass
@ValueSource(strings = {"aws-sdk-rust/1.3.8 os/linux", "my-app/1.0", "my-app CRTS3NativeClient"})
class UnverifiedIdTest extends GatewayFixture {
  private static final String UNKNOWN = "503 ServiceUnavailable";

  @Parameter String userAgent;

  @Test
  void dropsNoCallWithTheUuidAndSignatureOfAnother() throws IOException {
    String request = signAttempt(1, "PUT", "/photos/key", "first");
    assertThat(getOutcome(request)).isEqualTo("200");
    put("key", "later");

    assertThat(List.of(getOutcome(request), sendPut(2, "first"), sendPut(3, "first")))
        .containsOnly(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
  }

  @Test
  void dropsNoDeletionWhoseFirstAttemptWasLost() throws IOException {
    assertThat(getOutcome(signAttempt(1, "DELETE", "/photos/key", ""))).isEqualTo("204");
    put("key", "later");

    assertThat(getOutcome(signAttempt(2, "DELETE", "/photos/key", ""))).isEqualTo(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
  }

  @Test
  void acceptsEachAttemptWhileTheKeyHasItsContent() throws IOException {
    assertThat(List.of(sendPut(1, "first"), sendPut(1, "first"), sendPut(2, "first")))
        .containsOnly("200");
    assertThat(sendPut(1, "second")).isEqualTo("200");
    assertThat(getText("key")).isEqualTo("second");
  }

  @Test
  void neitherGrantsNorDeniesAConditionTwice() throws IOException {
    String request = signAttempt(1, "PUT", "/photos/key", "first", "If-None-Match", "*");
    assertThat(List.of(getOutcome(request), getOutcome(request))).containsExactly("200", UNKNOWN);
  }

  @Test
  void neitherDropsNorRepeatsAVersion() throws IOException {
    s3.putBucketVersioning(request ->
        request.bucket(BUCKET).versioningConfiguration(settings -> settings.status("Enabled")));

    assertThat(List.of(sendPut(1, "first"), sendPut(1, "first"), sendPut(2, "first")))
        .containsExactly("200", UNKNOWN, UNKNOWN);
    assertThat(s3.listObjectVersions(request -> request.bucket(BUCKET)).versions()).hasSize(1);
  }

  @Test
  void appliesNoDelayedAttemptAfterItsRetry() throws IOException {
    assertThat(sendPut(2, "first")).isEqualTo("200");
    assertThat(getOutcome(signAttempt(2, "PUT", "/albums/key", "first")))
        .isEqualTo("404 NoSuchBucket");
    put("key", "later");
    s3.createBucket(request -> request.bucket("albums"));

    assertThat(sendPut(1, "first")).isEqualTo(UNKNOWN);
    assertThat(getOutcome(signAttempt(1, "PUT", "/albums/key", "first"))).isEqualTo(UNKNOWN);
    assertThat(getText("key")).isEqualTo("later");
    assertThat(metadata.objects).hasSize(1);
  }

  @Test
  void confirmsABucketCreationOnlyWhileItIsInEffect() throws IOException {
    String request = signAttempt(1, "PUT", "/albums", "");
    assertThat(List.of(getOutcome(request), getOutcome(request))).containsOnly("200");
    s3.deleteBucket(deletion -> deletion.bucket("albums"));

    assertThat(getOutcome(request)).isEqualTo(UNKNOWN);
    assertThat(registry.current).doesNotContainKey("albums");
  }

  private String sendPut(int attemptNumber, String body) throws IOException {
    return getOutcome(signAttempt(attemptNumber, "PUT", "/photos/key", body));
  }

  private String signAttempt(
      int attemptNumber, String method, String target, String body, String... headers) {
    Stream<String> attemptHeaders =
        Stream.of(
            "amz-sdk-invocation-id",
            "e5ba0094-4166-4fd2-8ba4-2a8fbdbb3b2b",
            "amz-sdk-request",
            "attempt=" + attemptNumber,
            "User-Agent",
            userAgent);
    return sign(
        method,
        target,
        body,
        Stream.concat(attemptHeaders, Stream.of(headers)).toArray(String[]::new));
  }
}
