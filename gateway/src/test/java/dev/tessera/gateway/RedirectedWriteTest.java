package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.ExpectedFailure;
import java.io.IOException;
import java.net.URI;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A write of a page on the gateway's port 80 has a stale stamp, and no probe is safe for it. */
class RedirectedWriteTest extends GatewayFixture {
  private static final String ORIGIN = "http://localhost";

  @BeforeEach
  void makeNextDeletionStale() {
    put("key", "content");
    metadata.duringNextDeletion = () -> {};
  }

  @Test
  void redirectsTheWriteToItsOwnTarget() throws IOException {
    String target = ORIGIN + "/photos/key?x-id=DeleteObject";
    try (RawConnection connection = new RawConnection(address)) {
      String request = signAsPage("DELETE", target, "");
      RawConnection.Response redirect = connection.send(request).receive();

      assertThat(redirect.getOutcome()).isEqualTo("307 TemporaryRedirect");
      assertThat(URI.create(target).resolve(redirect.headers().get("location")).normalize())
          .hasToString(target);
      assertThat(getText("key")).isEqualTo("content");
      assertThat(connection.send(request).receive().getOutcome()).isEqualTo("204");
      assertThat(metadata.objects).isEmpty();
    }
  }

  @Test
  void doesNotRedirectABatchOfWhichOtherKeysMayBeDeleted() throws IOException {
    put("other", "content");
    assertThat(getOutcome(signBatch("key", "other"))).isEqualTo("503 ServiceUnavailable");
    assertThat(metadata.objects).hasSize(1);
    assertThat(getText("key")).isEqualTo("content");
  }

  @Test
  void deletesABatchWithAStaleStamp() throws IOException {
    assertThat(sendAndFollowRedirect(signBatch("key"))).isEqualTo("200");
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void deletesEachKeyOfARedirectedSdkBatchOnce() throws IOException {
    put("other", "content");
    String request =
        signAsPage(
            "POST",
            ORIGIN + "/photos?delete",
            createBatchBody("key", "other"),
            "amz-sdk-invocation-id",
            UUID.randomUUID().toString(),
            "amz-sdk-request",
            "attempt=1; max=3");
    assertThat(getOutcome(request)).isEqualTo("307 TemporaryRedirect");
    assertThat(metadata.objects).hasSize(1);
    put("other", "later");

    assertThat(getOutcome(request)).isEqualTo("200");
    assertThat(metadata.objects).hasSize(1);
    assertThat(getText("other")).isEqualTo("later");
  }

  @Test
  @ExpectedFailure("Without an invocation ID, a repetition would delete the other keys twice")
  void deletesABatchOfWhichOnlySomeStampsAreStale() throws IOException {
    assertThat(sendAndFollowRedirect(signBatch("key", "other"))).isEqualTo("200");
  }

  private String sendAndFollowRedirect(String request) throws IOException {
    String outcome = getOutcome(request);
    return outcome.startsWith("307") ? getOutcome(request) : outcome;
  }

  private String signBatch(String... keys) {
    return signAsPage("POST", ORIGIN + "/photos?delete", createBatchBody(keys));
  }

  private static String createBatchBody(String... keys) {
    return Stream.of(keys)
        .map(key -> "<Object><Key>" + key + "</Key></Object>")
        .collect(Collectors.joining("", "<Delete>", "</Delete>"));
  }

  private String signAsPage(String method, String target, String body, String... headers) {
    String[] pageHeaders =
        Stream.concat(Stream.of("Origin", ORIGIN), Stream.of(headers)).toArray(String[]::new);
    return sign(method, target, body, pageHeaders)
        .replaceFirst("\r\n\r\n", "\r\nConnection: keep-alive\r\n\r\n");
  }
}
