package dev.tessera.gateway.operation.retry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.operation.retry.ClientProfile.IdKind;
import dev.tessera.s3.RequestHeaders;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientProfileTest {
  private static final String LOWER_CASE_ID = "e5ba0094-4166-4fd2-8ba4-2a8fbdbb3b2b";

  @ParameterizedTest
  @CsvSource({
    "Boto3/1.42.0 Botocore/1.42.0, attempt=1, RANDOM, RANDOM",
    "aws-cli/2.36.47 md/awscrt#0.31.2, attempt=2; max=3, RANDOM, RANDOM",
    "aws-sdk-go-v2/1.36.3, attempt=1; max=3, RANDOM, RANDOM",
    "Mozilla/5.0 (X11), attempt=1; max=3, RANDOM, RANDOM",
    "aws-sdk-java/2.59.7 CRTS3NativeClient/1.5.1, attempt=1, UNIQUE, UNIQUE",
    "aws-sdk-ruby3/3.200.0, '', UNIQUE, UNIQUE",
    "aws-sdk-rust/1.3.8, attempt=1; max=3, UNVERIFIED, RANDOM",
    "my-app CRTS3NativeClient/1.5.1, attempt=1, UNVERIFIED, UNIQUE",
    "my-app, attempt=1, UNVERIFIED, RANDOM",
    "my-app, '', UNNUMBERED, UNNUMBERED",
    "aws-sdk-cpp/1.11, attempt=1, REUSED, REUSED"
  })
  void classifiesALowerCaseUuid(
      String userAgent, String attempt, IdKind expected, IdKind expectedBeforeUpgrade) {
    RequestHeaders headers = createHeaders(LOWER_CASE_ID, attempt).add("user-agent", userAgent);
    assertThat(ClientProfile.parse(headers, true).idKind()).isEqualTo(expected);
    assertThat(ClientProfile.parse(headers, false).idKind()).isEqualTo(expectedBeforeUpgrade);
  }

  @Test
  void agreesWithThePatternsOfAnIdAndAnAttemptNumber() {
    Pattern uuidForm = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    Pattern attemptForm = Pattern.compile("attempt=([0-9]{1,6})");
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 20_000; count++) {
      String id = mutateText(LOWER_CASE_ID, random);
      String attempt =
          mutateText("ttl=1; attempt=" + random.nextInt(2_000_000) + "; max=3", random);
      Matcher number = attemptForm.matcher(attempt);
      int expectedNumber = number.find() ? Integer.parseInt(number.group(1)) : 0;

      ClientProfile client = ClientProfile.parse(createHeaders(id, attempt), false);

      assertThat(client.attemptNumber()).as(attempt).isEqualTo(expectedNumber);
      assertThat(client.idKind() == IdKind.RANDOM)
          .as(id)
          .isEqualTo(expectedNumber > 0 && uuidForm.matcher(id).matches());
    }
  }

  /** Replaces up to two characters by up to two others. */
  private static String mutateText(String text, SplittableRandom random) {
    String alphabet = "09afAFg-=;/`:";
    int start = random.nextInt(text.length() - 1);
    int replacementStart = random.nextInt(alphabet.length() - 1);
    return text.substring(0, start)
        + alphabet.substring(replacementStart, replacementStart + random.nextInt(3))
        + text.substring(start + random.nextInt(3));
  }

  private static RequestHeaders createHeaders(String id, String attempt) {
    return new RequestHeaders().add("amz-sdk-invocation-id", id).add("amz-sdk-request", attempt);
  }
}
