package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Neither a request nor the data that it stored affects unrelated requests. */
class RequestIsolationTest extends GatewayFixture {
  private static final String INVALID_CORS =
      "<CORSConfiguration><CORSRule><ID>&#1;</ID><AllowedOrigin>*</AllowedOrigin>"
          + "<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>";

  @Test
  void rejectsControlCharactersAfterTwoXmlDeclarations() throws Exception {
    String document = "<?xml version=\"1.1\"?><?xml version=\"1.0\"?>" + INVALID_CORS;
    assertThat(getOutcome(sign("PUT", "/photos?cors", document))).isEqualTo("400 MalformedXML");
  }

  @Test
  void servesABucketWhoseStoredCorsRulesDoNotParse() throws Exception {
    put("key", "content");
    registry.configureBucket(registry.current.get(BUCKET), "cors", INVALID_CORS, 0).join();
    var response = send(sign("GET", "/photos/key", "", "Origin", "https://app.test"));
    assertThat(response.body()).isEqualTo("content");
    assertThat(response.headers()).doesNotContainKey("access-control-allow-origin");
    assertThat(getOutcome(sign("GET", "/photos?cors", ""))).isEqualTo("500 InternalError");
    assertThat(getOutcome(sign("DELETE", "/photos?cors", ""))).isEqualTo("204");
  }

  @Test
  void respondsDespiteAnExceptionWhileRecordingTheResponse() throws Exception {
    // The timer for this response cannot be registered, because a counter has its ID.
    metrics.counter("tessera.s3.requests", "operation", "GetObject", "status", "404");
    assertThat(getOutcome(sign("GET", "/photos/key", ""))).isEqualTo("404 NoSuchKey");
  }

  @Test
  void infersNoBodyFromWebSocketHeaders() throws Exception {
    put("key", "content");
    try (RawConnection connection = new RawConnection(address)) {
      connection.send(
          sign("GET", "/photos/key", null, "Sec-WebSocket-Key1", "1", "Sec-WebSocket-Key2", "2")
              + sign("GET", "/photos/key", ""));
      assertThat(connection.receive().body()).isEqualTo("content");
      assertThat(connection.receive().body()).isEqualTo("content");
    }
  }
}
