package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.admission.Admission;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Admission delays every request, as it does those of a heavy user on a saturated event loop. */
class DeferredRequestTest extends GatewayFixture {
  @Test
  void servesEachKindOfRequestLater() {
    metadata.deferredAction = Admission.Deferred::start;
    for (int size : new int[] {0, 5_000, 5 * MIB}) {
      put("key", createRandomBytes(size));
      assertThat(get("key")).isEqualTo(createRandomBytes(size));
    }
    s3.deleteObject(request -> request.bucket(BUCKET).key("key"));
    assertThat(s3.listObjectsV2(request -> request.bucket(BUCKET)).contents()).isEmpty();
  }

  @Test
  void reportsAnInvalidRequestLater() throws IOException {
    metadata.deferredAction = Admission.Deferred::start;
    assertThat(getOutcome(sign("DELETE", "/photos/key?versionId=x", "")))
        .isEqualTo("400 InvalidArgument");
  }

  @Test
  void appliesNoWriteThatHasWaitedTooLong() throws IOException {
    metadata.deferredAction = Admission.Deferred::shed;
    assertThat(getOutcome(sign("PUT", "/photos/key", "content"))).isEqualTo("503 SlowDown");
    assertError(503, "RequestThrottled", () -> put("key", "content"));
    assertThat(metadata.objects).isEmpty();
  }
}
