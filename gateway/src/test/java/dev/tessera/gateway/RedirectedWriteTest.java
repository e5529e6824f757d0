package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.ExpectedFailure;
import java.io.IOException;
import java.net.URI;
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
    assertThat(sendBatchDeletion()).isIn("200", "503 ServiceUnavailable");
  }

  @Test
  @ExpectedFailure("A batch can be neither probed nor redirected")
  void deletesABatchWithAStaleStamp() throws IOException {
    assertThat(sendBatchDeletion()).isEqualTo("200");
  }

  private String sendBatchDeletion() throws IOException {
    metadata.allowsFailedProbes = true;
    String body = "<Delete><Object><Key>key</Key></Object></Delete>";
    return getOutcome(signAsPage("POST", ORIGIN + "/photos?delete", body));
  }

  private String signAsPage(String method, String target, String body) {
    return sign(method, target, body, "Origin", ORIGIN)
        .replaceFirst("\r\n\r\n", "\r\nConnection: keep-alive\r\n\r\n");
  }
}
