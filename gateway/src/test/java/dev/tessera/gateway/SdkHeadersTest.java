package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.http.auth.spi.signer.HttpSigner;

/** The SDKs for PHP and Android label their attempts in their own ways. */
class SdkHeadersTest extends GatewayFixture {
  /** {@code idFormat} has one placeholder for a hexadecimal digit. */
  record Sdk(
      String userAgent,
      String idHeader,
      String idFormat,
      String attemptHeader,
      List<String> attempts) {}

  private static final String PHP_ID_FORMAT = "5d41402abc4b2a76b9719d911017c59%x";
  private static final List<String> RETRY_COUNTS = List.of("0/0", "1/75");

  static Stream<Sdk> generateSdks() {
    return Stream.of(
        new Sdk(
            "aws-sdk-php/3.416.2",
            "amz-sdk-invocation-id",
            PHP_ID_FORMAT,
            "amz-sdk-request",
            List.of("attempt=1", "attempt=2; max=4")),
        new Sdk(
            "aws-sdk-php/3.369.38",
            "aws-sdk-invocation-id",
            PHP_ID_FORMAT,
            "aws-sdk-retry",
            RETRY_COUNTS),
        new Sdk(
            "aws-sdk-android/2.81.1",
            "aws-sdk-invocation-id",
            "e5ba0094-4166-4fd2-8ba4-2a8fbdbb3b2%x",
            "aws-sdk-retry",
            RETRY_COUNTS));
  }

  @ParameterizedTest
  @MethodSource("generateSdks")
  void appliesACallOnceAndTheNextCallToo(Sdk sdk) throws IOException {
    String first = signPut(sdk, 0, 0);
    assertThat(getOutcome(first)).isEqualTo("200");
    put("key", "later");

    assertThat(List.of(getOutcome(first), getOutcome(signPut(sdk, 0, 1)))).containsOnly("200");
    assertThat(getText("key")).isEqualTo("later");
    assertThat(getOutcome(signPut(sdk, 1, 0))).isEqualTo("200");
    assertThat(getText("key")).isEqualTo("first");
  }

  @ParameterizedTest
  @MethodSource("generateSdks")
  void abortsAFirstAttemptThatArrivesAfterItsRetry(Sdk sdk) throws IOException {
    assertThat(getOutcome(signPut(sdk, 0, 1))).isEqualTo("200");
    put("key", "later");

    assertThat(getOutcome(signPut(sdk, 0, 0))).isEqualTo("503 ServiceUnavailable");
    assertThat(getText("key")).isEqualTo("later");
  }

  @Test
  void dropsNoCallOfAnotherClientWithAConstantHexadecimalId() throws IOException {
    String request =
        signPut(
            new Sdk(
                "script", "aws-sdk-invocation-id", PHP_ID_FORMAT, "aws-sdk-retry", RETRY_COUNTS),
            0,
            0);
    getOutcome(request);
    put("key", "later");

    assertThat(getOutcome(request)).isEqualTo("200");
    assertThat(getText("key")).isEqualTo("first");
  }

  private String signPut(Sdk sdk, int callIndex, int attemptIndex) {
    Clock clock = Clock.offset(Clock.systemUTC(), Duration.ofSeconds(60L * attemptIndex));
    return sign(
        options -> options.putProperty(HttpSigner.SIGNING_CLOCK, clock),
        "PUT",
        "/photos/key",
        "first",
        "User-Agent",
        sdk.userAgent(),
        sdk.idHeader(),
        sdk.idFormat().formatted(callIndex),
        sdk.attemptHeader(),
        sdk.attempts().get(attemptIndex));
  }
}
