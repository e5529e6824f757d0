package dev.tessera.cli.load;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tessera.cli.admin.WebhookCommand;
import dev.tessera.cli.endpoint.DocumentClient;
import dev.tessera.cli.notification.NotificationClient;
import dev.tessera.command.CommandException;
import dev.tessera.command.Json;
import dev.tessera.launcher.ClusterDirectory;
import dev.tessera.launcher.ClusterProbe;
import dev.tessera.loadtest.client.Target;
import dev.tessera.loadtest.driver.PhaseReport;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.Webhook;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The webhook of {@code bench --notifications}, on this machine's loopback address. An event's
 * delay starts at its {@code eventTime}, which precedes the commit and the acknowledgement.
 */
final class EventReceiver implements AutoCloseable {
  private static final List<String> EVENTS = List.of("s3:ObjectCreated:*", "s3:ObjectRemoved:*");
  private static final String HOST = "127.0.0.1";
  private static final int THREAD_COUNT = 4;
  private static final int SIGNIFICANT_DIGITS = 2;
  private static final long QUIET_MILLIS = 2_000;

  /** The events whose time is in the whole seconds of one phase. Duplicates count too. */
  record PhaseEvents(
      String phase,
      long eventCount,
      double eventsPerSecond,
      long p50Millis,
      long p99Millis,
      long maxMillis) {}

  private final ClusterProbe probe;
  private final NotificationClient client;
  private final HttpServer server;
  private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
  private final Webhook webhook;
  private final NavigableMap<Long, Histogram> delaysBySecond = new TreeMap<>();
  private volatile long lastRequestMillis;
  private boolean isConfigured;

  /** Starts the server, and registers it in the local cluster of {@code dataDirectory}. */
  EventReceiver(Path dataDirectory, Target target) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(dataDirectory);
    probe = new ClusterProbe(directory.readLayout(), directory.readCredentials());
    WebhookCommand.fetchFinalizedState(probe.getAdmin());
    client = new NotificationClient(target);
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), 0);
    server.setExecutor(threads);
    server.createContext("/", this::receiveEvents);
    server.start();
    int port = server.getAddress().getPort();
    webhook =
        new Webhook(
            "bench-" + port,
            "http://" + HOST + ":" + port + "/",
            List.of(Webhook.generateSecret()),
            Webhook.Limits.DEFAULT);
    probe
        .getAdmin()
        .executeCommand(new Command.ChangeWebhook(webhook.name(), null, webhook))
        .join();
  }

  /** Adds a rule to the bucket, which must exist by now. */
  void enableNotifications() {
    try {
      List<NotificationClient.Rule> rules = new ArrayList<>(client.getRules());
      rules.add(new NotificationClient.Rule(webhook.name(), webhook.name(), EVENTS, "", ""));
      isConfigured = true;
      client.putRules(rules);
    } catch (DocumentClient.RequestFailedException failure) {
      throw new CommandException("PutBucketNotificationConfiguration: " + failure.getMessage());
    }
  }

  /** Waits until no more events arrive, and returns those of each phase that has any. */
  List<PhaseEvents> collectEvents(List<PhaseReport> phases) {
    while (System.currentTimeMillis() < lastRequestMillis + QUIET_MILLIS) {
      LockSupport.parkNanos(Duration.ofMillis(QUIET_MILLIS / 10).toNanos());
    }
    return phases.stream()
        .map(this::summarizePhase)
        .filter(events -> events.eventCount > 0)
        .toList();
  }

  static void printEvents(List<PhaseEvents> phases, PrintWriter output) {
    for (PhaseEvents events : phases) {
      output.printf(
          Locale.ROOT,
          "Events of %s: %,d (%,.0f/s); from eventTime to the webhook p50 %d ms, p99 %d ms, max %d ms%n",
          events.phase,
          events.eventCount,
          events.eventsPerSecond,
          events.p50Millis,
          events.p99Millis,
          events.maxMillis);
    }
    output.flush();
  }

  @Override
  public void close() {
    try (probe;
        client;
        threads) {
      server.stop(0);
      if (isConfigured) {
        client.putRules(
            client.getRules().stream()
                .filter(rule -> !rule.webhook().equals(webhook.name()))
                .toList());
      }
      probe
          .getAdmin()
          .executeCommand(new Command.ChangeWebhook(webhook.name(), webhook, null))
          .join();
    }
  }

  private synchronized PhaseEvents summarizePhase(PhaseReport phase) {
    long startSecond = Math.ceilDiv(phase.startEpochMillis(), 1_000);
    long endSecond = Math.max(startSecond, phase.computeEndEpochMillis() / 1_000);
    Histogram delays = new Histogram(SIGNIFICANT_DIGITS);
    delaysBySecond.subMap(startSecond, endSecond).values().forEach(delays::add);
    return new PhaseEvents(
        phase.name(),
        delays.getTotalCount(),
        (double) delays.getTotalCount() / Math.max(1, endSecond - startSecond),
        delays.getValueAtPercentile(50),
        delays.getValueAtPercentile(99),
        delays.getMaxValue());
  }

  private void receiveEvents(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      long nowMillis = System.currentTimeMillis();
      lastRequestMillis = nowMillis;
      Map<String, Integer> countsByTime = new HashMap<>();
      try (JsonParser json = Json.MAPPER.createParser(body)) {
        for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
          if (token == JsonToken.PROPERTY_NAME && json.currentName().equals("eventTime")) {
            countsByTime.merge(json.nextStringValue(), 1, Integer::sum);
          }
        }
      }
      countsByTime.forEach((time, count) -> recordDelay(Instant.parse(time), nowMillis, count));
      exchange.sendResponseHeaders(204, -1);
    }
  }

  private synchronized void recordDelay(Instant eventTime, long nowMillis, int count) {
    delaysBySecond
        .computeIfAbsent(eventTime.getEpochSecond(), _ -> new Histogram(SIGNIFICANT_DIGITS))
        .recordValueWithCount(Math.max(0, nowMillis - eventTime.toEpochMilli()), count);
  }
}
