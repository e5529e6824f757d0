package dev.tessera.loadtest.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.loadtest.workload.PlainRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class ResponseParserTest {
  private static final String BODY = "<IsTruncated>true</IsTruncated>";
  private static final byte[] RESPONSE =
      ("HTTP/1.1 200 OK\r\nContent-Length: " + BODY.length() + "\r\n\r\n" + BODY).getBytes(UTF_8);

  @Test
  void returnsTheBodyWhereverTheInputIsSplit() {
    for (int splitIndex = 0; splitIndex < RESPONSE.length; splitIndex++) {
      ResponseParser parser = createParser();
      ByteBuf input = Unpooled.wrappedBuffer(RESPONSE).writerIndex(splitIndex);
      assertThat(parser.parse(input)).isNull();

      HttpResponse response = parser.parse(input.writerIndex(RESPONSE.length));
      assertThat(response.getBody()).as("splitIndex=%d", splitIndex).isEqualTo(BODY);
    }
  }

  @Test
  void keepsPartialBodyWhileAnotherResponseIsParsed() {
    ResponseParser parser = createParser();
    ByteBuf input = Unpooled.wrappedBuffer(RESPONSE).writerIndex(RESPONSE.length - 1);
    assertThat(parser.parse(input)).isNull();

    String other = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nother";
    assertThat(createParser().parse(Unpooled.copiedBuffer(other, UTF_8)).getBody())
        .isEqualTo("other");

    assertThat(parser.parse(input.writerIndex(RESPONSE.length)).getBody()).isEqualTo(BODY);
  }

  private static ResponseParser createParser() {
    return new ResponseParser(new PlainRequest(HttpRequest.of("GET", "", ""), _ -> true), false);
  }
}
