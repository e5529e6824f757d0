package dev.tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tessera.command.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** A webhook on the loopback address. */
public final class TestReceiver implements AutoCloseable {
  public enum Mode {
    WORKING,
    /** It rejects some requests, and processes others without acknowledging them. */
    UNRELIABLE,
    /** It holds each request until the mode changes, and then rejects it. */
    HANGING
  }

  volatile Mode mode;

  private final HttpServer server;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Random random = new Random(1);
  private final List<JsonNode> messages = new CopyOnWriteArrayList<>();

  public TestReceiver(Mode mode) throws IOException {
    this.mode = mode;
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setExecutor(threads);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
  }

  /** Returns each key's distinct events in the order of their sequencers. */
  public Map<String, List<String>> describeEvents() {
    Map<String, TreeSet<String>> eventsByKey = new TreeMap<>();
    for (JsonNode message : messages) {
      for (JsonNode record : message.get("Records")) {
        JsonNode object = record.at("/s3/object");
        eventsByKey
            .computeIfAbsent(
                URLDecoder.decode(object.get("key").asString(), UTF_8), _ -> new TreeSet<>())
            .add(
                String.join(
                    " ",
                    object.get("sequencer").asString(),
                    record.get("eventName").asString(),
                    object.path("eTag").asString("-"),
                    object.path("versionId").asString("-")));
      }
    }
    Map<String, List<String>> descriptions = new TreeMap<>();
    eventsByKey.forEach((key, events) ->
        descriptions.put(key, events.stream().map(event -> event.split(" ", 2)[1]).toList()));
    return descriptions;
  }

  public long countReportedDrops() {
    return messages.stream()
        .filter(message -> message.has("Dropped"))
        .map(message -> message.get("Dropped"))
        .collect(
            Collectors.toMap(
                report -> report.get("id"), report -> report.get("count").asLong(), Math::max))
        .values()
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  @Override
  public void close() {
    mode = Mode.WORKING;
    server.stop(0);
    threads.close();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode message = Json.MAPPER.readTree(exchange.getRequestBody().readAllBytes());
      if (mode == Mode.HANGING) {
        await().forever().until(() -> mode != Mode.HANGING);
        exchange.sendResponseHeaders(503, -1);
        return;
      }
      int choice = mode == Mode.UNRELIABLE ? random.nextInt(10) : -1;
      if (choice != 0) {
        messages.add(message);
      }
      exchange.sendResponseHeaders(choice == 0 || choice == 1 ? 500 : 200, -1);
    }
  }
}
