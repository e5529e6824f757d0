package dev.tessera.loadtest.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.loadtest.workload.PlainRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void readsHeadersInAnyCaseAndSkipsSimilarOnes() {
    String head =
        """
        HTTP/1.1 200 OK
        Content-Language: 7
        CONTENT-LENGTH:\t 0\s
        eTaG:"a"
        Expires: b
        X-Amz-Version-Id: v
        x-amz-request-id: w
        X-Amz-Delete-Marker: true
        Connection: Close

        """
            .replace("\n", "\r\n");

    HttpResponse response = createParser().parse(Unpooled.copiedBuffer(head, UTF_8));

    assertThat(response.getContentLength()).isZero();
    assertThat(response.getEtag()).isEqualTo("\"a\"");
    assertThat(response.getVersionId()).isEqualTo("v");
    assertThat(response.isDeleteMarker()).isTrue();
    assertThat(response.closesConnection).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ", "-1", "1 2", "1x", "9223372036854775808"})
  void rejectsAMalformedLength(String length) {
    ByteBuf input =
        Unpooled.copiedBuffer("HTTP/1.1 200 OK\r\nContent-Length:" + length + "\r\n\r\n", UTF_8);

    assertThatThrownBy(() -> createParser().parse(input))
        .isInstanceOf(DecoderException.class)
        .hasMessageContaining("malformed number");
  }

  private static ResponseParser createParser() {
    return new ResponseParser(new PlainRequest(HttpRequest.of("GET", "", ""), _ -> true), false);
  }
}
