package dev.tessera.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tessera.s3.auth.LegacySignature;
import dev.tessera.s3.auth.PayloadSigning;
import dev.tessera.s3.auth.SignatureVerifier;
import dev.tessera.s3.browser.CorsConfiguration;
import dev.tessera.s3.browser.MultipartForm;
import dev.tessera.s3.browser.PostPolicy;
import dev.tessera.s3.payload.AwsChunkedDecoder;
import dev.tessera.s3.payload.ByteSource;
import dev.tessera.s3.payload.DeclaredChecksum;
import dev.tessera.s3.xml.XmlElement;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any input must give a valid result or an {@link S3Exception}. A normal build runs seeded
 * mutations of the examples. To fuzz with coverage guidance: {@code JAZZER_FUZZ=1 ./mvnw -pl s3
 * test -Dtest=ParserFuzzTest#parsesRequestHead}.
 */
class ParserFuzzTest {
  private static final long NOW_SECONDS = Instant.parse("2030-01-01T00:00:00Z").getEpochSecond();
  private static final int MUTATIONS_PER_EXAMPLE = 100;

  static Stream<byte[]> createRequestHeads() {
    return mutate(
        "PUT\n/photos/a?AWSAccessKeyId=A&Expires=4000000000&Signature=AA&x-amz-meta-a=b&content-type=a%2Fb",
        "PUT\n/photos/a%20b?partNumber=1&uploadId=2\nhost:photos.s3.test\nx-amz-date:20300101T000000Z\nx-amz-trailer:x-amz-checksum-crc32\n"
            + "authorization:AWS4-HMAC-SHA256 Credential=A/20300101/r/s3/aws4_request, SignedHeaders=host;x-amz-date, Signature=00",
        "GET\n/photos/a?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=A%2F20300101%2Fr%2Fs3%2Faws4_request&X-Amz-Date=20300101T000000Z"
            + "&X-Amz-Expires=60&X-Amz-SignedHeaders=host&X-Amz-Signature=00\nhost:a\nif-modified-since:Sat, 01 Jan 2000 00:00:00 GMT");
  }

  @MethodSource("createRequestHeads")
  @FuzzTest(maxDuration = "1m")
  void parsesRequestHead(byte[] input) {
    String[] lines = (new String(input, ISO_8859_1) + "\n").split("\n", -1);
    HttpMethod method =
        HttpMethod.valueOf(
            List.of("PUT", "POST", "DELETE", "HEAD").contains(lines[0]) ? lines[0] : "GET");
    RequestHead http = new RequestHead(method, lines[1], true, new RequestHeaders());
    Stream.of(lines)
        .skip(2)
        .map(line -> line.split(":", 2))
        .filter(pair -> pair.length == 2)
        .forEach(pair -> http.headers().add(pair[0], pair[1]));
    allowRejection(() -> {
      S3Request request = S3Request.parse(http, "s3.test");
      allowRejection(
          () -> UnsupportedHeaders.checkRequest(request, Router.selectOperation(request)));
      allowRejection(() -> DeclaredChecksum.findChecksum(request));
      allowRejection(() -> Preconditions.ofRead(request).checkModified("tag", 0, _ -> false));
      allowRejection(() -> {
        LegacySignature.verifyUrl(request, UUID.randomUUID().toString(), NOW_SECONDS);
        fail("A Version 2 URL was accepted without knowledge of the secret");
      });
      SignatureVerifier verifier = new SignatureVerifier();
      verifier.verifyClaim(
          request, verifier.parseClaim(request, NOW_SECONDS), UUID.randomUUID().toString());
      fail("A request was accepted without knowledge of the secret");
    });
  }

  static Stream<byte[]> createRanges() {
    return mutate("bytes=10-99999999999999999999", "bytes=-5");
  }

  @MethodSource("createRanges")
  @FuzzTest(maxDuration = "1m")
  void parsesRange(byte[] input) {
    String header = new String(input, ISO_8859_1);
    Consumer<ByteRange> check =
        range ->
            assertThat(
                    range == null
                        || (range.offset() >= 0
                            && range.length() > 0
                            && range.length() <= 100 - range.offset()))
                .isTrue();
    allowRejection(() -> check.accept(ByteRange.parse(header, 100)));
    allowRejection(() -> check.accept(ByteRange.parseCopyRange(header, 100)));
  }

  static Stream<byte[]> createChunkedBodies() {
    return mutate(
        "3;chunk-signature=00\r\nabc\r\n1\r\nd\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n");
  }

  @MethodSource("createChunkedBodies")
  @FuzzTest(maxDuration = "1m")
  void decodesChunks(byte[] input) {
    AwsChunkedDecoder decoder = new AwsChunkedDecoder(new PayloadSigning(null, true, true, null));
    ByteBuf buffer = Unpooled.wrappedBuffer(input);
    allowRejection(() -> {
      while (buffer.isReadable()) {
        int start = buffer.readerIndex();
        assertThat(decoder.decode(buffer, 5).readableBytes()).isLessThanOrEqualTo(5);
        assertThat(buffer.readerIndex()).isGreaterThan(start);
      }
      decoder.validateEnd();
    });
  }

  static Stream<byte[]> createDocuments() {
    return mutate(
        "<?xml version='1.0'?><CORSConfiguration><CORSRule><AllowedOrigin>a&amp;*</AllowedOrigin><AllowedMethod>GET</AllowedMethod>"
            + "<MaxAgeSeconds><![CDATA[5]]></MaxAgeSeconds></CORSRule></CORSConfiguration>");
  }

  @MethodSource("createDocuments")
  @FuzzTest(maxDuration = "1m")
  void parsesXml(byte[] input) {
    CorsConfiguration configuration;
    try {
      configuration = CorsConfiguration.parse(XmlElement.parse(input, CorsConfiguration.ROOT));
    } catch (S3Exception rejection) {
      return;
    }
    byte[] stored = configuration.toXml().finishDocument().toString(UTF_8).getBytes(UTF_8);
    assertThat(CorsConfiguration.parse(XmlElement.parse(stored, CorsConfiguration.ROOT)))
        .isEqualTo(configuration);
  }

  static Stream<byte[]> createForms() {
    return mutate(
        "--b\r\nContent-Disposition: form-data; name=\"key\"\r\n\r\nk\r\n--b\r\nContent-Disposition: form-data; name=file; filename=\"f\"\r\n\r\ncontent\r\n--b--\r\n");
  }

  @MethodSource("createForms")
  @FuzzTest(maxDuration = "1m")
  void parsesForm(byte[] input) {
    allowRejection(() -> {
      MultipartForm form =
          MultipartForm.open(
                  "multipart/form-data; boundary=b",
                  new BufferSource(Unpooled.wrappedBuffer(input)))
              .join();
      StringBuilder file = new StringBuilder();
      while (!form.isFinished()) {
        file.append(form.read(3).join().toString(ISO_8859_1));
      }
      assertThat(new String(input, ISO_8859_1)).contains("\r\n\r\n" + file + "\r\n--b");
    });
  }

  static Stream<byte[]> createPolicies() {
    return mutate(
        """
        {"expiration":"2031-01-01T00:00:00.000Z","conditions":[{"bucket":"photos"},\
        ["starts-with","$key","user/"],["content-length-range",1,"1000"]]}\
        """,
        """
        {"conditions":[["eq","$Key","user/a"],{"bucket":"photos"},["content-length-range",1e3,[null]]],\
        "expiration":"+1000000000-12-31T23:59:59Z"}\
        """);
  }

  /** A policy that is accepted has a valid range, expires, and rejects a field that it omits. */
  @MethodSource("createPolicies")
  @FuzzTest(maxDuration = "1m")
  void parsesPostPolicy(byte[] input) throws GeneralSecurityException {
    String encoded = Base64.getEncoder().encodeToString(input);
    Mac mac = Mac.getInstance("HmacSHA1");
    mac.init(new SecretKeySpec("secret".getBytes(UTF_8), "HmacSHA1"));
    Map<String, String> fields = new HashMap<>(Map.of("bucket", "photos", "key", "user/a"));
    fields.put("awsaccesskeyid", "A");
    fields.put("policy", encoded);
    fields.put(
        "signature", Base64.getEncoder().encodeToString(mac.doFinal(encoded.getBytes(UTF_8))));
    Instant now = Instant.ofEpochSecond(NOW_SECONDS);
    allowRejection(() -> {
      PostPolicy policy = PostPolicy.verifyForm(fields, "secret", now);
      assertThat(Math.min(policy.minFileBytes(), policy.maxFileBytes())).isNotNegative();
      assertThatThrownBy(() -> PostPolicy.verifyForm(fields, "secret", Instant.MAX))
          .isInstanceOf(S3Exception.class);
      fields.put("x-amz-meta-" + UUID.randomUUID(), "");
      assertThatThrownBy(() -> PostPolicy.verifyForm(fields, "secret", now))
          .isInstanceOf(S3Exception.class);
    });
  }

  private record BufferSource(ByteBuf buffer) implements ByteSource {
    @Override
    public long getLength() {
      return buffer.writerIndex();
    }

    @Override
    public CompletableFuture<ByteBuf> read(int maxBytes) {
      return completedFuture(buffer.readRetainedSlice(Math.min(maxBytes, buffer.readableBytes())));
    }

    @Override
    public boolean isFinished() {
      return !buffer.isReadable();
    }
  }

  private static void allowRejection(Runnable parser) {
    try {
      parser.run();
    } catch (CompletionException failure) {
      assertThat(failure).isInstanceOf(S3Exception.class);
    }
  }

  /** Returns the examples, and copies with one byte replaced or one run of bytes removed. */
  private static Stream<byte[]> mutate(String... examples) {
    SplittableRandom random = new SplittableRandom(1);
    List<String> inputs = new ArrayList<>(List.of(examples));
    for (String example : examples) {
      for (int count = 0; count < MUTATIONS_PER_EXAMPLE; count++) {
        int start = random.nextInt(example.length());
        inputs.add(
            example.substring(0, start)
                + (random.nextBoolean()
                    ? (char) random.nextInt(256) + example.substring(start + 1)
                    : example.substring(random.nextInt(start, example.length()) + 1)));
      }
    }
    return inputs.stream().map(input -> input.getBytes(ISO_8859_1));
  }
}
