package dev.tessera.node.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.tessera.command.Json;
import dev.tessera.protocol.cluster.Webhook;
import dev.tessera.protocol.notification.DroppedEvents;
import dev.tessera.protocol.notification.EventBatch;
import dev.tessera.protocol.notification.EventMessage;
import dev.tessera.protocol.notification.EventType;
import dev.tessera.protocol.notification.ObjectEvent;
import dev.tessera.protocol.notification.Sequencer;
import dev.tessera.protocol.object.VersionId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class HttpWebhookClientTest {
  private static final EventMessage DROP_REPORT =
      new EventMessage(
          List.of(), new EventMessage.DropReport(3, new DroppedEvents(1, 9, 7, 1_000, 2_000)));

  private record ReceivedRequest(String target, Headers headers, String body) {}

  private final List<ReceivedRequest> requests = new CopyOnWriteArrayList<>();
  private final List<String> secrets = List.of(Webhook.generateSecret(), Webhook.generateSecret());
  private final CountDownLatch testEnd = new CountDownLatch(1);
  private HttpServer server;
  private volatile HttpHandler responder = exchange -> exchange.sendResponseHeaders(204, -1);

  @BeforeEach
  void startReceiver() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            requests.add(
                new ReceivedRequest(
                    exchange.getRequestURI().toString(), exchange.getRequestHeaders(), body));
            responder.handle(exchange);
          }
        });
    server.start();
  }

  @AfterEach
  void stopReceiver() {
    testEnd.countDown();
    server.stop(0);
  }

  private void sendMessage(EventMessage message, Duration timeout) {
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/events?token=1";
    new HttpWebhookClient(_ -> null, timeout)
        .sendMessage(new Webhook("name", url, secrets, Webhook.Limits.DEFAULT), message)
        .join();
  }

  private void sendMessage(EventMessage message) {
    sendMessage(message, Duration.ofMinutes(1));
  }

  @Test
  void writesAmazonsStructure() {
    byte[] name = "u/a b+\"\u00e9%2F\n.jpg".getBytes(UTF_8);
    List<ObjectEvent> events =
        List.of(
            new ObjectEvent(EventType.CREATED_BY_PUT, name, new Sequencer(10, 10), 0, "etag", null),
            new ObjectEvent(
                EventType.MARKER_CREATED, name, new Sequencer(11, 11), 0, "", VersionId.NULL));
    sendMessage(
        new EventMessage(List.of(new EventBatch(1_000, "photos", "eu", "a\"b", events)), null));

    JsonNode records = Json.MAPPER.readTree(requests.getFirst().body).get("Records");
    assertThat(records.get(0))
        .isEqualTo(
            Json.MAPPER.readTree(
                """
                {"eventVersion": "2.1", "eventSource": "aws:s3", "awsRegion": "eu",
                 "eventTime": "1970-01-01T00:00:01.000Z", "eventName": "ObjectCreated:Put",
                 "userIdentity": {"principalId": "tessera"},
                 "requestParameters": {"sourceIPAddress": "0.0.0.0"},
                 "responseElements": {"x-amz-request-id": "", "x-amz-id-2": ""},
                 "s3": {"s3SchemaVersion": "1.0", "configurationId": "a\\"b",
                  "bucket": {"name": "photos", "ownerIdentity": {"principalId": "tessera"},
                   "arn": "arn:aws:s3:::photos"},
                  "object": {"key": "u/a+b%2B%22%C3%A9%252F%0A.jpg", "size": 0, "eTag": "etag",
                   "sequencer": "000000000000000A000000000000000A"}}}
                """));
    assertThat(records.get(1).at("/s3/object").propertyNames())
        .containsExactly("key", "versionId", "sequencer");
  }

  @Test
  void signsWithEachSecretAndKeepsTheIdOfARepetition() throws GeneralSecurityException {
    sendMessage(DROP_REPORT);
    sendMessage(DROP_REPORT);

    ReceivedRequest request = requests.getFirst();
    String id = request.headers.getFirst("webhook-id");
    String signed = id + "." + request.headers.getFirst("webhook-timestamp") + "." + request.body;
    List<String> expected = new ArrayList<>();
    for (String secret : secrets) {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(Base64.getDecoder().decode(secret.substring(6)), "HmacSHA256"));
      expected.add("v1," + Base64.getEncoder().encodeToString(mac.doFinal(signed.getBytes(UTF_8))));
    }
    assertThat(request.headers.getFirst("webhook-signature")).isEqualTo(String.join(" ", expected));
    assertThat(requests.getLast().headers.getFirst("webhook-id")).isEqualTo(id);
    assertThat(request.target).isEqualTo("/events?token=1");
    assertThat(request.body).startsWith("{\"Records\":[],\"Dropped\":{\"id\":\"3-1\",\"count\":7,");
  }

  @Test
  void explainsARefusedConnection() {
    server.stop(0);

    assertThatThrownBy(() -> sendMessage(DROP_REPORT)).hasMessageContaining("was refused");
  }

  @Test
  void followsNoRedirect() {
    responder =
        exchange -> {
          exchange.getResponseHeaders().add("Location", "/other");
          exchange.sendResponseHeaders(307, -1);
        };

    assertThatThrownBy(() -> sendMessage(DROP_REPORT)).hasMessageContaining("status=307");
    assertThat(requests).hasSize(1);
  }

  @Test
  void timesOutOnAResponseThatNeverEnds() {
    responder =
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().flush();
          await().forever().until(() -> testEnd.getCount() == 0);
        };

    assertThatThrownBy(() -> sendMessage(DROP_REPORT, Duration.ofSeconds(1)))
        .hasMessageContaining("time");
  }
}
