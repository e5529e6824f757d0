package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.metadata.state.event.EventRows;
import dev.tessera.metadata.state.event.Outbox;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import dev.tessera.protocol.notification.EventBatch;
import dev.tessera.protocol.notification.EventType;
import dev.tessera.protocol.notification.ObjectEvent;
import dev.tessera.rpc.WireVersions;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.Event;
import software.amazon.awssdk.services.s3.model.FilterRule;
import software.amazon.awssdk.services.s3.model.NotificationConfiguration;
import software.amazon.awssdk.services.s3.model.QueueConfiguration;
import software.amazon.awssdk.services.s3.model.TopicConfiguration;

/** The notification configuration, from HTTP to the real state machine. */
class NotificationTest extends GatewayFixture {
  private static final String ARN = "arn:tessera:webhook:::registered";
  private static final String DESTINATION = "<Queue>" + ARN + "</Queue>";
  private static final String CREATED = DESTINATION + "<Event>s3:ObjectCreated:*</Event>";

  private String putRules(String... rules) throws IOException {
    String document =
        Stream.of(rules)
            .map(rule -> "<QueueConfiguration>" + rule + "</QueueConfiguration>")
            .collect(
                Collectors.joining(
                    "", "<NotificationConfiguration>", "</NotificationConfiguration>"));
    return send(sign("PUT", "/" + BUCKET + "?notification", document)).getOutcome();
  }

  private static String formatFilter(String name, String value) {
    return "<Filter><S3Key><FilterRule><Name>%s</Name><Value>%s</Value></FilterRule></S3Key></Filter>"
        .formatted(name, value);
  }

  @Test
  void returnsWhatAnSdkHasStored() {
    QueueConfiguration queue =
        QueueConfiguration.builder()
            .id("<thumbnails>")
            .queueArn(ARN)
            .events(Event.S3_OBJECT_CREATED, Event.S3_OBJECT_TAGGING_PUT)
            .filter(filter ->
                filter.key(key ->
                    key.filterRules(
                        FilterRule.builder().name("Prefix").value("u/ \u00e9&").build(),
                        FilterRule.builder().name("Suffix").value(".jpg").build())))
            .build();
    TopicConfiguration topic =
        TopicConfiguration.builder()
            .id("removals")
            .topicArn(ARN)
            .events(Event.S3_OBJECT_REMOVED)
            .build();

    s3.putBucketNotificationConfiguration(request ->
        request
            .bucket(BUCKET)
            .notificationConfiguration(
                rules -> rules.queueConfigurations(queue).topicConfigurations(topic)));
    var stored = s3.getBucketNotificationConfiguration(request -> request.bucket(BUCKET));
    s3.putBucketNotificationConfiguration(request ->
        request
            .bucket(BUCKET)
            .notificationConfiguration(NotificationConfiguration.builder().build()));

    assertThat(stored.queueConfigurations()).containsExactly(queue);
    assertThat(stored.topicConfigurations()).containsExactly(topic);
    assertThat(
            s3.getBucketNotificationConfiguration(request -> request.bucket(BUCKET))
                .queueConfigurations())
        .isEmpty();
  }

  @Test
  void rejectsRulesThatWouldHaveNoEffectOrADoubleOne() throws IOException {
    String invalid = "400 InvalidArgument";
    assertThat(putRules(CREATED.replace("registered", "unknown"))).isEqualTo(invalid);
    assertThat(putRules(CREATED.replace(ARN, "http://127.0.0.1/"))).isEqualTo(invalid);
    assertThat(putRules(DESTINATION + "<Event>s3:ObjectRestore:*</Event>")).isEqualTo(invalid);
    assertThat(putRules(CREATED + formatFilter("regex", "a"))).isEqualTo(invalid);
    assertThat(
            putRules(CREATED + formatFilter("prefix", "a"), CREATED + formatFilter("suffix", "b")))
        .isEqualTo(invalid);
    assertThat(putRules(DESTINATION)).isEqualTo("400 MalformedXML");
    assertThat(putRules(CREATED + "<Other/>")).isEqualTo("400 MalformedXML");

    assertThat(
            putRules(
                CREATED + formatFilter("suffix", ".jpg"), CREATED + formatFilter("suffix", ".png")))
        .isEqualTo("200");
    assertThat(putRules(CREATED, CREATED.replace("registered", "registered-too"))).isEqualTo("200");
  }

  @Test
  void showsRulesOnlyToAnAdministrator() throws IOException {
    accessKeys.put(
        "WRITER",
        new AccessKey("WRITER", "secret", "", List.of(new Grant(BUCKET, "", Permission.WRITE))));
    try (S3Client writer = createClient(AwsBasicCredentials.create("WRITER", "secret")).build()) {
      assertThat(
              writer
                  .getBucketNotificationConfiguration(request -> request.bucket(BUCKET))
                  .queueConfigurations())
          .isEmpty();
      assertThat(putRules(CREATED)).isEqualTo("200");

      assertThatThrownBy(
              () -> writer.getBucketNotificationConfiguration(request -> request.bucket(BUCKET)))
          .hasMessageContaining("action=GetBucketNotification");
      assertThatThrownBy(() ->
              writer.putBucketNotificationConfiguration(
                  request -> request.bucket(BUCKET).notificationConfiguration(_ -> {})))
          .hasMessageContaining("action=PutBucketNotification");
    }
  }

  @Test
  void namesTheOperationOfEachNewObject() throws Exception {
    assertThat(putRules(CREATED)).isEqualTo("200");

    put("put", "content");
    s3.copyObject(request ->
        request
            .sourceBucket(BUCKET)
            .sourceKey("put")
            .destinationBucket(BUCKET)
            .destinationKey("copy"));
    assertThat(send(BrowserRequestTest.createFileForm("filename=a", "12345")).status())
        .isEqualTo(204);

    Outbox.Backlog backlog = metadata.machine.getState().getOutbox().findBacklog("registered");
    assertThat(
            EventRows.readPage(
                    metadata.machine.getStore(), backlog, backlog.startIndex(), backlog.endIndex())
                .batches())
        .flatMap(EventBatch::events)
        .map(ObjectEvent::type)
        .containsExactly(
            EventType.CREATED_BY_PUT, EventType.CREATED_BY_COPY, EventType.CREATED_BY_POST);
  }

  @Test
  void namesTheMissingFinalization() throws IOException {
    metadata.wireVersion = WireVersions.VERSION_4 - 1;

    assertThat(putRules(CREATED)).isEqualTo("501 NotImplemented");
    assertThat(send(sign("GET", "/" + BUCKET + "?notification", null)).getOutcome())
        .isEqualTo("200");
  }
}
