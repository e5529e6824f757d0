package dev.tessera.cli.statuspage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tessera.command.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Serves the page on loopback. The static files are public; the cluster's data needs a random token
 * that lasts as long as the server.
 */
final class StatusPageServer implements AutoCloseable {
  private static final int TOKEN_BYTES = 16;
  private static final String JAVASCRIPT = "text/javascript";
  private static final Map<String, String> FILE_TYPES =
      Map.of(
          "index.html",
          "text/html",
          "style.css",
          "text/css",
          "page.js",
          JAVASCRIPT,
          "chart.js",
          JAVASCRIPT,
          "format.js",
          JAVASCRIPT,
          "traffic.js",
          JAVASCRIPT);

  private final Supplier<SnapshotCollector.Snapshot> snapshots;
  private final String token;
  private final HttpServer server;

  /** Starts serving. {@code snapshots} is called by one thread at a time. */
  StatusPageServer(int port, Supplier<SnapshotCollector.Snapshot> snapshots) throws IOException {
    this.snapshots = snapshots;
    byte[] tokenBytes = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(tokenBytes);
    token = HexFormat.of().formatHex(tokenBytes);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/#" + token;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      String name = path.equals("/") ? "index.html" : path.substring(1);
      String fileType = FILE_TYPES.get(name);
      if (!exchange.getRequestMethod().equals("GET")) {
        exchange.sendResponseHeaders(405, -1);
      } else if (fileType != null) {
        try (InputStream file = requireNonNull(StatusPageServer.class.getResourceAsStream(name))) {
          sendContent(exchange, fileType, file.readAllBytes());
        }
      } else if (!name.equals("snapshot")) {
        exchange.sendResponseHeaders(404, -1);
      } else if (isAuthorized(exchange)) {
        sendContent(exchange, "application/json", Json.MAPPER.writeValueAsBytes(snapshots.get()));
      } else {
        exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
        exchange.sendResponseHeaders(401, -1);
      }
    }
  }

  private boolean isAuthorized(HttpExchange exchange) {
    String header =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
    return MessageDigest.isEqual(("Bearer " + token).getBytes(UTF_8), header.getBytes(UTF_8));
  }

  private static void sendContent(HttpExchange exchange, String type, byte[] content)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", type + "; charset=utf-8");
    exchange
        .getResponseHeaders()
        .set(
            "Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'");
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    exchange.sendResponseHeaders(200, content.length);
    exchange.getResponseBody().write(content);
  }
}
