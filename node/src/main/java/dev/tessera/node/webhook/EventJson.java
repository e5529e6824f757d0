package dev.tessera.node.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.notification.DroppedEvents;
import dev.tessera.protocol.notification.EventBatch;
import dev.tessera.protocol.notification.EventMessage;
import dev.tessera.protocol.notification.ObjectEvent;
import dev.tessera.protocol.object.VersionId;
import java.io.ByteArrayOutputStream;
import java.net.URLEncoder;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;

/** Writes the body of a request to a webhook, in the structure of Amazon's event messages. */
final class EventJson {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final int EXPECTED_EVENT_BYTES = 768;
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  // Parsers require these fields. A group does not know the client of a write.
  private static final SerializedString IDENTITY =
      new SerializedString("{\"principalId\":\"tessera\"}");
  private static final SerializedString REQUEST_PARAMETERS =
      new SerializedString("{\"sourceIPAddress\":\"0.0.0.0\"}");
  private static final SerializedString RESPONSE_ELEMENTS =
      new SerializedString("{\"x-amz-request-id\":\"\",\"x-amz-id-2\":\"\"}");

  private EventJson() {}

  static byte[] encodeMessage(EventMessage message) {
    int eventCount = message.batches().stream().mapToInt(batch -> batch.events().size()).sum();
    ByteArrayOutputStream body = new ByteArrayOutputStream(EXPECTED_EVENT_BYTES * eventCount);
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), body)) {
      json.writeStartObject().writeArrayPropertyStart("Records");
      for (EventBatch batch : message.batches()) {
        String time = formatTime(batch.timeMillis());
        batch.events().forEach(event -> writeRecord(json, batch, time, event));
      }
      json.writeEndArray();
      EventMessage.DropReport report = message.dropped();
      if (report != null) {
        DroppedEvents dropped = report.events();
        json.writeObjectPropertyStart("Dropped")
            .writeStringProperty("id", report.formatId())
            .writeNumberProperty("count", dropped.count())
            .writeStringProperty("firstEventTime", formatTime(dropped.firstMillis()))
            .writeStringProperty("lastEventTime", formatTime(dropped.lastMillis()))
            .writeEndObject();
      }
      json.writeEndObject();
    }
    return body.toByteArray();
  }

  private static void writeRecord(
      JsonGenerator json, EventBatch batch, String time, ObjectEvent event) {
    json.writeStartObject()
        .writeStringProperty("eventVersion", "2.1")
        .writeStringProperty("eventSource", "aws:s3")
        .writeStringProperty("awsRegion", batch.region())
        .writeStringProperty("eventTime", time)
        .writeStringProperty("eventName", event.type().getEventName());
    json.writeName("userIdentity").writeRawValue(IDENTITY);
    json.writeName("requestParameters").writeRawValue(REQUEST_PARAMETERS);
    json.writeName("responseElements").writeRawValue(RESPONSE_ELEMENTS);
    json.writeObjectPropertyStart("s3")
        .writeStringProperty("s3SchemaVersion", "1.0")
        .writeStringProperty("configurationId", batch.ruleId());
    json.writeObjectPropertyStart("bucket").writeStringProperty("name", batch.bucketName());
    json.writeName("ownerIdentity").writeRawValue(IDENTITY);
    json.writeStringProperty("arn", "arn:aws:s3:::" + batch.bucketName()).writeEndObject();
    writeObject(json, event);
    json.writeEndObject().writeEndObject();
  }

  private static void writeObject(JsonGenerator json, ObjectEvent event) {
    json.writeObjectPropertyStart("object").writeStringProperty("key", encodeName(event.name()));
    if (!event.type().isRemoval()) {
      json.writeNumberProperty("size", event.size()).writeStringProperty("eTag", event.etag());
    }
    VersionId versionId = event.versionId();
    if (versionId != null) {
      json.writeStringProperty("versionId", versionId.format());
    }
    json.writeStringProperty("sequencer", event.sequencer().format()).writeEndObject();
  }

  /** Amazon encodes a key as a form value, except for its slashes. */
  private static String encodeName(byte[] name) {
    return URLEncoder.encode(new String(name, UTF_8), UTF_8).replace("%2F", "/");
  }

  private static String formatTime(long timeMillis) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(timeMillis));
  }
}
