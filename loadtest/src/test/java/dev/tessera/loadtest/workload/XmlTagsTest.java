package dev.tessera.loadtest.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.loadtest.client.ByteText;
import java.io.StringReader;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.junit.jupiter.api.Test;

class XmlTagsTest {
  /** They share prefixes, and end before, at and after the borders of 8-byte words. */
  private static final List<String> NAMES =
      List.of(
          "K",
          "Key",
          "Kez",
          "Content",
          "Contents",
          "ContentsA",
          "ContentsB",
          "NextContinuationToken",
          "NextContinuationTokem");

  private final XMLInputFactory parsers = XMLInputFactory.newDefaultFactory();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void agreesWithAnXmlParserAndFindsEveryTag() {
    int balancedCount = 0;
    for (int index = 0; index < 20_000; index++) {
      String xml =
          (random.nextBoolean() ? "<?xml version=\"1.0\"?>\n" : "")
              + createElement(0)
              + (random.nextInt(20) == 0 ? createElement(2) : "");
      String text = random.nextInt(10) == 0 ? xml.substring(0, random.nextInt(xml.length())) : xml;

      XmlTags tags = XmlTags.findTags(ByteText.of(text));

      assertThat(tags.isBalanced()).as(text).isEqualTo(isWellFormed(text));
      assertThat(IntStream.range(0, tags.getTagCount()).map(tags::getTagStart).toArray())
          .isEqualTo(
              IntStream.range(0, text.length())
                  .filter(start -> text.charAt(start) == '<')
                  .toArray());
      balancedCount += tags.isBalanced() ? 1 : 0;
    }
    assertThat(balancedCount).isBetween(5_000, 18_000);
  }

  @Test
  void acceptsAPageWithThousandsOfTags() {
    XmlTags tags = XmlTags.findTags(ByteText.of("<R>" + "<Key>a</Key>".repeat(6000) + "</R>"));

    assertThat(tags.isBalanced()).isTrue();
    assertThat(tags.getTagCount()).isEqualTo(12_002);
  }

  private String createElement(int depth) {
    String name = NAMES.get(random.nextInt(NAMES.size()));
    String start = "<" + name + (random.nextInt(4) == 0 ? " a=\"b\"" : "");
    if (random.nextInt(8) == 0) {
      return start + "/>";
    }
    StringBuilder xml = new StringBuilder(start + ">").repeat("x", random.nextInt(20));
    for (int count = depth < 3 ? random.nextInt(3) : 0; count > 0; count--) {
      xml.append(createElement(depth + 1));
    }
    String endName = random.nextInt(10) == 0 ? NAMES.get(random.nextInt(NAMES.size())) : name;
    return xml + "</" + endName + (random.nextInt(8) == 0 ? " >" : ">");
  }

  private boolean isWellFormed(String xml) {
    try {
      XMLStreamReader reader = parsers.createXMLStreamReader(new StringReader(xml));
      while (reader.hasNext()) {
        reader.next();
      }
      return true;
    } catch (XMLStreamException _) {
      return false;
    }
  }
}
