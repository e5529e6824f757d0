package dev.tessera.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.s3.auth.PayloadSigning;
import dev.tessera.s3.payload.AwsChunkedDecoder;
import dev.tessera.s3.xml.XmlElement;
import dev.tessera.s3.xml.XmlWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.URLDecoder;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;

class ParserPropertyTest {
  @Property(seed = "1")
  void percentEncodingRoundTrips(@ForAll String text) {
    String encoded = PercentEncoding.encodePath(text);
    assertThat(PercentEncoding.decodePath(encoded)).isEqualTo(text);
    assertThat(URLDecoder.decode(encoded, UTF_8)).isEqualTo(text);
  }

  @Property(seed = "2")
  void timestampsMatchTheJdk(@ForAll @LongRange(max = 250_000_000_000_000L) long millis) {
    byte[] iso = new byte[Timestamps.ISO_LENGTH];
    Timestamps.writeIso(iso, 0, millis);
    assertThat(new String(iso, UTF_8)).isEqualTo(format("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", millis));
    assertThat(Timestamps.formatHttp(millis).toString())
        .isEqualTo(format("EEE, dd MMM uuuu HH:mm:ss 'GMT'", millis));
    assertThat(Timestamps.parseSigningSeconds(format("uuuuMMdd'T'HHmmss'Z'", millis)))
        .isEqualTo(millis / 1000);
  }

  @Property(seed = "3")
  void rangeSelectsTheRequestedOffsets(
      @ForAll @IntRange(max = 20) int first,
      @ForAll @IntRange(max = 20) int extra,
      @ForAll @IntRange(max = 20) int size) {
    checkRange(
        "bytes=" + first + "-" + (first + extra),
        size,
        offset -> offset >= first && offset <= first + extra);
    checkRange("bytes=" + first + "-", size, offset -> offset >= first);
    checkRange("bytes=-" + extra, size, offset -> offset >= size - extra);
  }

  @Property(seed = "4", tries = 300)
  void chunkFramingIsRemovedAtAnySplitAndNoTruncationLosesData(
      @ForAll @Size(max = 5) List<@Size(min = 1, max = 40) byte[]> chunks,
      @ForAll @IntRange(min = 1, max = 50) int splitBytes) {
    List<String> texts = chunks.stream().map(chunk -> new String(chunk, ISO_8859_1)).toList();
    String data =
        texts.stream()
            .map(text -> Integer.toHexString(text.length()) + "\r\n" + text + "\r\n")
            .collect(Collectors.joining());
    assertThat(decodeChunks(data + "0\r\nName:value\r\n\r\n", splitBytes))
        .isEqualTo(String.join("", texts) + "{name=value}");
    for (int length = 0; length <= data.length(); length++) {
      String truncated = data.substring(0, length);
      assertThatThrownBy(() -> decodeChunks(truncated, splitBytes)).isInstanceOf(S3Exception.class);
    }
  }

  @Property(seed = "5")
  void xmlTextRoundTrips(@ForAll String anyText) {
    String text =
        anyText.replaceAll("[\\x00-\\x08\\x0b\\x0c\\x0e-\\x1f\\ufffe\\uffff]", "\r") + "]]><&";
    byte[] document =
        ByteBufUtil.getBytes(new XmlWriter("Root", 1).writeElement("Key", text).finishDocument());
    assertThat(XmlElement.parse(document, "Root").getText("Key")).isEqualTo(text);
  }

  @Example
  void xmlLimitsAdmitTheLargestCompletionAndNoMore() {
    String part =
        "<Part><PartNumber>1</PartNumber><ETag>&quot;a&quot;</ETag><ChecksumCRC32>b</ChecksumCRC32></Part>";
    assertThat(
            XmlElement.parse(("<a>" + part.repeat(10_000) + "</a>").getBytes(UTF_8), "a")
                .children())
        .hasSize(10_000);
    for (String document :
        List.of(
            "<!DOCTYPE a [<!ENTITY e 'text'>]><a>&e;</a>",
            "<a>".repeat(9) + "</a>".repeat(9),
            "<a>" + "<b/>".repeat(60_000) + "</a>",
            "<b/>",
            "")) {
      assertMalformedXml(document);
    }
  }

  @Example
  void xmlRejectsManyNamespaceDeclarations() {
    // A parser that accepts them compares each with all earlier ones.
    assertMalformedXml(
        IntStream.range(0, 1000)
            .mapToObj(index -> " xmlns:p" + index + "='u'")
            .collect(Collectors.joining("", "<a", "/>")));
  }

  @Example
  void xmlRejectsTextThatVersionOnePointZeroCannotRepresent() {
    assertMalformedXml("<?xml version='1.1'?><a>&#1;</a>");
  }

  @Example
  void xmlRejectsDoctypeWithControlCharacter() {
    assertMalformedXml("<!DOCTYPE a [\u0001]><a/>");
  }

  @Example
  void xmlIgnoresNamespaces() {
    byte[] document = "<s3:a xmlns:s3='u'><b xmlns='v'>1</b><s3:b>2</s3:b></s3:a>".getBytes(UTF_8);
    assertThat(XmlElement.parse(document, "a").getTexts("b")).containsExactly("1", "2");
  }

  private static void assertMalformedXml(String document) {
    assertThatThrownBy(() -> XmlElement.parse(document.getBytes(UTF_8), "a"))
        .hasMessageStartingWith("MalformedXML");
  }

  private static String decodeChunks(String body, int splitBytes) {
    AwsChunkedDecoder decoder = new AwsChunkedDecoder(new PayloadSigning(null, true, true, null));
    ByteBuf input = Unpooled.copiedBuffer(body, ISO_8859_1);
    StringBuilder output = new StringBuilder();
    while (input.isReadable()) {
      for (ByteBuf piece = input.readSlice(Math.min(splitBytes, input.readableBytes()));
          piece.isReadable(); ) {
        output.append(decoder.decode(piece, 7).toString(ISO_8859_1));
      }
    }
    return output.toString() + decoder.validateEnd();
  }

  private static void checkRange(String header, int size, IntPredicate selected) {
    int[] offsets = IntStream.range(0, size).filter(selected).toArray();
    if (offsets.length == 0) {
      assertThatThrownBy(() -> ByteRange.parse(header, size))
          .hasMessageStartingWith("InvalidRange");
    } else {
      assertThat(ByteRange.parse(header, size))
          .isEqualTo(new ByteRange(offsets[0], offsets.length));
    }
  }

  private static String format(String pattern, long millis) {
    return DateTimeFormatter.ofPattern(pattern, Locale.US)
        .withZone(ZoneOffset.UTC)
        .format(Instant.ofEpochMilli(millis));
  }
}
