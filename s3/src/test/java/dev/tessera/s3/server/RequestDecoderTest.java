package dev.tessera.s3.server;

import static dev.tessera.s3.server.RequestDecoder.MAX_HEADER_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the decoder with Netty's. It may reject more, but each request that it accepts must be
 * the one that Netty sees, wherever the input is split. To fuzz with coverage guidance: {@code
 * JAZZER_FUZZ=1 ./mvnw -pl s3 test -Dtest=RequestDecoderTest#acceptsOnlyWhatNettyAccepts}.
 */
class RequestDecoderTest {
  private static final int SEED_COUNT = 3_000;
  private static final int MUTATIONS_PER_SEED = 10;
  private static final String CHUNKED = "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  private static final List<String> INSERTIONS =
      List.of(
          "\r",
          "\n",
          "\r\n",
          " ",
          "\t",
          "\0",
          "\013",
          "\177",
          "\377",
          ":",
          ";",
          ",",
          "\"",
          "0",
          "-",
          "+",
          "Content-Length: 3\r\n",
          "Transfer-Encoding: chunked\r\n");

  @Test
  void decodesValidRequestsAsNettyDoes() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] input = createRequests(random).getBytes(ISO_8859_1);

      DecodedStream decoded = DecodedStream.decode(input, () -> 1 + random.nextInt(100));

      assertThat(decoded.rejection).as("seed=%d", seed).isEmpty();
      assertThat(decoded.requests)
          .as("seed=%d", seed)
          .hasSize(3)
          .isEqualTo(DecodedStream.decodeWithNetty(input).requests);
    }
  }

  @Test
  void acceptsOnlyTheMutationsThatNettyAccepts() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      String valid = createRequests(random);
      for (int count = 0; count < MUTATIONS_PER_SEED; count++) {
        int start = random.nextInt(valid.length() - 2);
        String mutated =
            valid.substring(0, start)
                + (random.nextInt(4) == 0 ? "" : select(random, INSERTIONS))
                + valid.substring(start + random.nextInt(3));
        acceptsOnlyWhatNettyAccepts(mutated.getBytes(ISO_8859_1));
      }
    }
  }

  static Stream<byte[]> createExamples() {
    return IntStream.range(0, 20)
        .mapToObj(seed -> createRequests(new SplittableRandom(seed)).getBytes(ISO_8859_1));
  }

  @MethodSource("createExamples")
  @FuzzTest(maxDuration = "1m")
  void acceptsOnlyWhatNettyAccepts(byte[] input) {
    SplittableRandom random = new SplittableRandom(Arrays.hashCode(input));
    DecodedStream whole = DecodedStream.decode(input, () -> input.length);
    DecodedStream split = DecodedStream.decode(input, () -> 1 + random.nextInt(20));
    List<String> expected = DecodedStream.decodeWithNetty(input).requests;

    String description = new String(input, ISO_8859_1);
    assertThat(split.requests).as("%s", description).isEqualTo(whole.requests);
    assertThat(whole.requests)
        .as("%s", description)
        .isEqualTo(expected.stream().limit(whole.requests.size()).toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: 1\r\nContent-Length: 1",
        "Content-Length: 1, 1",
        "Content-Length: +1",
        "Content-Length: -1",
        "Content-Length: 0x1",
        "Content-Length:",
        "Content-Length: 1\r\n 0",
        "Content-Length: 1\r\n ",
        "Content-Length: 18446744073709551617",
        "Content-Length : 1",
        " Content-Length: 1",
        "Content-Length: 1\r\nTransfer-Encoding: chunked",
        "Transfer-Encoding: chunked\r\nTransfer-Encoding: identity",
        "Transfer-Encoding: \013chunked",
        "Transfer-Encoding:",
        "A: b\nContent-Length: 1",
        "A: b\rContent-Length: 1",
        "A: b\0",
        ": b",
        "A"
      })
  void rejectsAmbiguousHeadersAndAllInputAfterThem(String lines) {
    DecodedStream decoded = decode("PUT / HTTP/1.1\r\n" + lines + "\r\n\r\nGET / HTTP/1.1\r\n\r\n");
    assertThat(decoded.rejection).isEqualTo("BadRequest");
    assertThat(decoded.requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\026\003\001",
        "GET /\r\n",
        "GET / HTTP/1.1\n",
        "GET /a b HTTP/1.1\r\n",
        "GET /\177 HTTP/1.1\r\n",
        "PRI * HTTP/2.0\r\n",
        "PUT / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n"
      })
  void rejectsOtherProtocolsWithoutWaitingForMore(String input) {
    assertThat(decode(input).rejection).isEqualTo("BadRequest");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\r\n",
        "1\nx",
        "1 \r\n",
        "-1\r\n",
        "80000000\r\n",
        "1;a\nb\r\n",
        "1;a=b ;c\r\n",
        "1;a=\"\r\n",
        "1\r\nxy\r\n",
        "1\r\nx\n",
        "0\r\nGET / HTTP/1.1\r\n\r\n"
      })
  void rejectsMalformedChunks(String body) {
    assertThat(decode(CHUNKED + body).rejection).isEqualTo("IncompleteBody");
  }

  @Test
  void rejectsOtherTransferCodings() {
    assertThat(decode(CHUNKED.replace("chunked", "gzip, chunked")).rejection)
        .isEqualTo("NotImplemented");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void enforcesEachLimitExactly(int excess) {
    int length = MAX_HEADER_BYTES + excess;
    for (String head :
        List.of(
            "GET /" + "x".repeat(length - "GET / HTTP/1.1".length()) + " HTTP/1.1\r\n",
            "GET / HTTP/1.1\r\na:\r\nb:" + "x".repeat(length - 4) + "\r\n",
            "GET / HTTP/1.1\r\n" + "a:\r\n".repeat(256 + excess))) {
      DecodedStream decoded = decode(head + "\r\n");
      assertThat(decoded.rejection).isEqualTo(excess == 0 ? "" : "RequestHeaderSectionTooLarge");
      assertThat(decoded.requests).hasSize(1 - excess);
    }
    for (String body :
        List.of(
            "0" + ";a".repeat(length / 2 - 1) + "a".repeat(1 + excess),
            "0;a=\"" + "x".repeat(length - 6) + "\"",
            "0\r\na:" + "x".repeat(length - 2))) {
      assertThat(decode(CHUNKED + body + "\r\n\r\n").requests).hasSize(1 - excess);
    }
  }

  private static DecodedStream decode(String input) {
    return DecodedStream.decode(input.getBytes(ISO_8859_1), () -> 1_000);
  }

  private static String createRequests(SplittableRandom random) {
    StringBuilder text = new StringBuilder();
    for (int count = 0; count < 3; count++) {
      boolean isHttp11 = random.nextInt(5) > 0;
      text.append(select(random, List.of("", "", "\r\n")))
          .append(select(random, List.of("GET", "HEAD", "PUT", "OPTIONS", "get", "GETS")))
          .append(" /" + createText(random, "az09/%?&=+\200\377"))
          .append(isHttp11 ? " HTTP/1.1\r\n" : " HTTP/1.0\r\n");
      for (int index = random.nextInt(5); index > 0; index--) {
        text.append(
            select(
                random,
                List.of(
                    "X"
                        + createText(random, "aZ-_!~")
                        + ":"
                        + createText(random, "az \t:,~\200\377"),
                    "folded: a\r\n\tz" + createText(random, "az ") + "\r\n b",
                    "Connection: " + select(random, List.of("close", "TE, Close", "keep-alive")))));
        text.append("\r\n");
      }
      String content = createText(random, "az0\r\n\0");
      switch (random.nextInt(isHttp11 ? 3 : 2)) {
        case 0 -> text.append("\r\n");
        case 1 -> text.append("content-LENGTH:0" + content.length() + " \r\n\r\n" + content);
        default ->
            text.append("Transfer-Encoding: Chunked\r\n\r\n")
                .append(Integer.toHexString(content.length() + 1))
                .append(select(random, List.of("", ";a", " ;a=b;c=\"d\\\";\"")))
                .append("\r\nx" + content + "\r\n00\r\n")
                .append(select(random, List.of("\r\n", "Trailer-Name: value\r\n\r\n")));
      }
    }
    return text.toString();
  }

  private static String createText(SplittableRandom random, String alphabet) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(24), 0, alphabet.length())
        .forEach(index -> text.append(alphabet.charAt(index)));
    return text.toString();
  }

  private static String select(SplittableRandom random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
