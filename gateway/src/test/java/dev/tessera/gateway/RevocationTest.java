package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.http.ContentStreamProvider;

/** A request that loses its rights after authentication has no effect. */
class RevocationTest extends GatewayFixture {
  @ParameterizedTest
  @CsvSource({
    "PUT, /photos/key, replaced",
    "PUT, /photos/copy?x-amz-copy-source=photos%2Fkey, ''",
    "DELETE, /photos/key, ''",
    "POST, /photos?delete, <Delete><Object><Key>key</Key></Object></Delete>",
    "POST, /photos/key?uploads, ''",
    "PUT, /photos/key?tagging, <Tagging><TagSet/></Tagging>",
    "DELETE, /photos?cors, ''",
    "PUT, /another, ''"
  })
  void rejectsARequestThatEndsAfterTheRevocation(String method, String target, String body)
      throws Exception {
    put("key", "content");
    var expectedObjects = Map.copyOf(metadata.objects);
    String request =
        sign(
            signing -> signing.payload(ContentStreamProvider.fromUtf8String(body)),
            method,
            target,
            null,
            "Expect",
            "100-continue",
            "Transfer-Encoding",
            "chunked");
    try (RawConnection connection = new RawConnection(address)) {
      connection.send(request.substring(0, request.length() - body.length()));
      assertThat(connection.receive().status()).isEqualTo(100);
      accessKeys.clear();
      String chunk = body.isEmpty() ? "" : "%x\r\n%s\r\n".formatted(body.length(), body);
      assertThat(connection.send(chunk + "0\r\n\r\n").receive().getOutcome())
          .isEqualTo("403 InvalidAccessKeyId");
    }
    assertThat(metadata.objects).isEqualTo(expectedObjects);
    assertThat(registry.current).containsOnlyKeys(BUCKET);
  }

  @Test
  void rejectsACopyThatLosesTheGrantOnItsSource() throws Exception {
    put("source", "content");
    AccessKey restricted =
        new AccessKey(
            "ADMIN",
            ADMIN.secretAccessKey(),
            "",
            List.of(new Grant(BUCKET, "own/", Permission.WRITE)));
    metadata.afterNextRead = () -> accessKeys.put("ADMIN", restricted);
    assertThat(getOutcome(sign("PUT", "/photos/own/a", "", "x-amz-copy-source", "photos/source")))
        .isEqualTo("403 AccessDenied");
    assertThat(metadata.objects).hasSize(1);
  }
}
