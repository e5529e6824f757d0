package dev.tessera.gateway.operation.notification;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.notification.EventType;
import dev.tessera.protocol.notification.NotificationRule;
import dev.tessera.s3.S3Exception;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

class NotificationDocumentsTest {
  private static final String EXAMPLE =
      """
      <NotificationConfiguration><TopicConfiguration><Id>a</Id><Topic>arn:tessera:webhook:::w</Topic>
      <Event>s3:ObjectCreated:*</Event><Event>s3:ObjectTagging:Put</Event><Filter><S3Key>
      <FilterRule><Name>prefix</Name><Value>u/&amp;&#13;</Value></FilterRule>
      <FilterRule><Name>Suffix</Name><Value>.jpg</Value></FilterRule></S3Key></Filter></TopicConfiguration>
      <QueueConfiguration><Queue>arn:tessera:webhook:::w</Queue><Event>s3:ObjectRemoved:Delete</Event>
      </QueueConfiguration></NotificationConfiguration>
      """;

  static Stream<byte[]> createDocuments() {
    Random random = new Random(1);
    return IntStream.range(0, 300)
        .mapToObj(_ -> {
          byte[] document = EXAMPLE.getBytes(UTF_8);
          document[random.nextInt(document.length)] = document[random.nextInt(document.length)];
          return document;
        });
  }

  /** To fuzz with coverage guidance, set {@code JAZZER_FUZZ=1}. */
  @MethodSource("createDocuments")
  @FuzzTest(maxDuration = "1m")
  void rejectsADocumentOrWritesAnEqualOne(byte[] document) {
    List<NotificationRule> rules;
    try {
      rules = NotificationDocuments.parseRules(document);
    } catch (S3Exception _) {
      return;
    }
    byte[] written = ByteBufUtil.getBytes(NotificationDocuments.writeRules(rules).finishDocument());
    assertThat(NotificationDocuments.parseRules(written))
        .usingRecursiveComparison()
        .isEqualTo(rules);
  }

  @Test
  void decodesAFilterAsAmazonDoes() {
    NotificationRule rule =
        NotificationDocuments.parseRules(
                EXAMPLE.replace("u/&amp;&#13;", "day%3D1/a+b%2B\u00e9").getBytes(UTF_8))
            .getLast();

    assertThat(rule.matches(EventType.CREATED_BY_PUT, ObjectKey.of(1, "day=1/a b+\u00e9.jpg")))
        .isTrue();
    assertThatThrownBy(
            () -> NotificationDocuments.parseRules(EXAMPLE.replace(".jpg", "100%").getBytes(UTF_8)))
        .hasMessageContaining("%25");
  }

  @Test
  void acceptsAByteOrderMarkAndCrlf() {
    assertThat(
            NotificationDocuments.parseRules(
                ("\ufeff" + EXAMPLE.replace("\n", "\r\n")).getBytes(UTF_8)))
        .hasSize(2);
  }

  @Test
  void findsAnOverlapExactlyIfSomeKeyMatchesBothRules() {
    List<String> texts = List.of("", "a", "b", "aa", "ab", "ba", "bb");
    List<NotificationRule> rules =
        texts.stream()
            .flatMap(prefix ->
                texts.stream()
                    .map(suffix ->
                        new NotificationRule(
                            "",
                            "w",
                            NotificationRule.Element.QUEUE,
                            List.of(),
                            -1,
                            NotificationRule.Affix.decode(prefix),
                            NotificationRule.Affix.decode(suffix))))
            .toList();
    List<ObjectKey> keys =
        texts.stream()
            .flatMap(start -> texts.stream().map(end -> ObjectKey.of(1, start + end)))
            .toList();
    for (NotificationRule first : rules) {
      for (NotificationRule second : rules) {
        assertThat(first.overlaps(second))
            .as("%s and %s", first, second)
            .isEqualTo(
                keys.stream()
                    .anyMatch(key ->
                        first.matches(EventType.REMOVED, key)
                            && second.matches(EventType.REMOVED, key)));
      }
    }
  }
}
