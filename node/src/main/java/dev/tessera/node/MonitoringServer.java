package dev.tessera.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tessera.rpc.netty.Addresses;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/** Serves Prometheus metrics and the liveness and readiness probes. */
final class MonitoringServer {
  private static final int MAX_CONNECTIONS = 256;
  private static final int REQUEST_TIMEOUT_SECONDS = 10;

  private MonitoringServer() {}

  static void start(String address, PrometheusMeterRegistry meters, BooleanSupplier readiness)
      throws IOException {
    // The JDK's server takes its limits from system properties only.
    System.setProperty("jdk.httpserver.maxConnections", String.valueOf(MAX_CONNECTIONS));
    System.setProperty("sun.net.httpserver.maxReqTime", String.valueOf(REQUEST_TIMEOUT_SECONDS));
    HttpServer server;
    try {
      server = HttpServer.create(Addresses.resolve(address), 0);
    } catch (IOException exception) {
      throw new IOException(
          "Cannot listen on " + address + ": " + exception.getMessage(), exception);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(
        "/",
        exchange -> {
          switch (exchange.getRequestURI().getPath()) {
            case "/metrics" -> sendResponse(exchange, 200, meters.scrape());
            case "/health/live" -> sendResponse(exchange, 200, "live\n");
            case "/health/ready" -> {
              boolean isReady = readiness.getAsBoolean();
              sendResponse(exchange, isReady ? 200 : 503, isReady ? "ready\n" : "not ready\n");
            }
            default -> sendResponse(exchange, 404, "Use /metrics, /health/live or /health/ready\n");
          }
        });
    server.start();
  }

  private static void sendResponse(HttpExchange exchange, int status, String text)
      throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestMethod().equals("HEAD") ? new byte[0] : text.getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
