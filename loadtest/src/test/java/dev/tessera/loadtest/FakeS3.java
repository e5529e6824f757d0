package dev.tessera.loadtest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tessera.loadtest.client.Target;
import dev.tessera.loadtest.data.Etag;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A linearizable in-memory S3 bucket behind two loopback ports, with one optional defect. */
final class FakeS3 implements AutoCloseable {
  enum Defect {
    NONE,
    /** Linearizable: writes get 500 or no response, and take effect at once, later or never. */
    UNKNOWN_OUTCOMES,
    /** Like {@link #UNKNOWN_OUTCOMES}, but no write takes effect later. */
    LOST_RESPONSES,
    /** Linearizable: writes are rejected. */
    SLOW_DOWN,
    STALE_GET,
    STALE_HEAD,
    STALE_NOT_MODIFIED,
    STALE_LIST,
    LOST_WRITE,
    RESURRECTION,
    /** A read sees a write that is in progress, and the next read does not. */
    NON_MONOTONIC_READ,
    LIST_OMISSION,
    LIST_DUPLICATE,
    LIST_WRONG_END_TAG,
    LIST_WITHOUT_ROOT_END_TAG,
    /** Permitted by S3, but of no use to a client. */
    EMPTY_TRUNCATED_LIST,
    CORRUPT_BODY,
    /** A read of a missing key returns the preceding object. */
    PRECEDING_OBJECT,
    APPLIED_DESPITE_SLOW_DOWN
  }

  record Stored(byte[] body, String etag) {}

  record Reply(int status, String etag, byte[] body) {
    static Reply of(int status, String xml) {
      return new Reply(status, null, xml.getBytes(UTF_8));
    }
  }

  private static final Reply SLOW_DOWN = Reply.of(503, "<Error><Code>SlowDown</Code></Error>");
  private static final Reply DISCONNECT = Reply.of(0, "");
  private static final int DEFECT_PERCENT = 10;

  private final List<HttpServer> servers = new ArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Random random = new Random(1);
  private final NavigableMap<String, Stored> objects = new TreeMap<>();
  private final Map<String, Stored> previousObjects = new HashMap<>();
  private final Map<String, Stored> writesInProgress = new HashMap<>();
  private final Map<Integer, byte[]> parts = new TreeMap<>();
  private final Deque<Runnable> delayedWrites = new ArrayDeque<>();
  private final Map<String, Stored> withheldPuts = new HashMap<>();
  private final Set<String> overtakenKeys = new HashSet<>();
  private long requestCount;
  private boolean isVersioned;

  /** The requests of each connection, for the keys of the main data set's siblings. */
  final Map<InetSocketAddress, Integer> scenarioRequestCounts = new ConcurrentHashMap<>();

  final FakeVersions versions = new FakeVersions();
  volatile Defect defect = Defect.NONE;

  static {
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  FakeS3() throws IOException {
    for (int index = 0; index < 2; index++) {
      HttpServer server =
          HttpServer.create(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              1024,
              "/",
              this::handleExchange);
      server.setExecutor(executor);
      server.start();
      servers.add(server);
    }
  }

  Target getTarget() {
    return new Target(
        servers.stream().map(HttpServer::getAddress).toList(),
        "us-east-1",
        "id",
        "secret",
        "bench");
  }

  void stopEndpoint(int index) {
    servers.get(index).stop(0);
  }

  synchronized NavigableMap<String, ?> getObjects() {
    return new TreeMap<>(objects);
  }

  synchronized void loseObject(String key) {
    objects.remove(key);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      String key = exchange.getRequestURI().getPath().replaceFirst("^/bench/?", "");
      if (key.startsWith("run.")) {
        scenarioRequestCounts.merge(exchange.getRemoteAddress(), 1, Integer::sum);
      }
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (defect == Defect.NON_MONOTONIC_READ && exchange.getRequestMethod().equals("PUT")) {
        exposeWriteInProgress(key, body);
      }
      Reply reply = executeRequest(exchange, key, body);
      if (reply.equals(DISCONNECT)) {
        throw new IOException("planted disconnect");
      }
      if (reply.etag != null) {
        exchange.getResponseHeaders().set("ETag", reply.etag);
      }
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.getResponseHeaders().set("Content-Length", Integer.toString(reply.body.length));
        exchange.sendResponseHeaders(reply.status, -1);
      } else if (reply.body.length == 0) {
        exchange.sendResponseHeaders(reply.status, -1);
      } else {
        exchange.sendResponseHeaders(
            reply.status, key.isEmpty() ? 0 : reply.body.length); // 0 is chunked.
        exchange.getResponseBody().write(reply.body);
      }
    }
  }

  private synchronized void exposeWriteInProgress(String key, byte[] body) {
    writesInProgress.put(key, createObject(body));
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(100);
    try {
      while (System.nanoTime() - endNanos < 0) {
        wait(10);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    writesInProgress.remove(key);
  }

  private synchronized Reply executeRequest(HttpExchange exchange, String key, byte[] body) {
    Map<String, String> query = parseQuery(exchange.getRequestURI().getRawQuery());
    requestCount++;
    if (!delayedWrites.isEmpty() && random.nextInt(100) == 0) {
      delayedWrites.poll().run();
    }
    if (query.containsKey("versioning")) {
      isVersioned = true;
      return Reply.of(200, "");
    } else if (query.containsKey("versions")) {
      return versions.listVersions(query);
    } else if (query.containsKey("versionId")) {
      if (shouldInject(Defect.SLOW_DOWN)) {
        return SLOW_DOWN;
      }
      Reply reply = versions.executeOnVersion(exchange, key, query.get("versionId"));
      return shouldInject(Defect.LOST_RESPONSES) ? DISCONNECT : reply;
    }
    Reply reply = executeOnLatest(exchange, key, query, body);
    versions.setLatestHeaders(exchange, key);
    return reply;
  }

  private Reply executeOnLatest(
      HttpExchange exchange, String key, Map<String, String> query, byte[] body) {
    return switch (exchange.getRequestMethod()) {
      case "PUT" -> {
        if (query.containsKey("partNumber")) {
          parts.put(Integer.valueOf(query.get("partNumber")), body);
          yield new Reply(200, createObject(body).etag, new byte[0]);
        }
        yield writeObject(key, createObject(body));
      }
      case "DELETE" -> writeObject(key, null);
      case "POST" -> executePost(key, query, new String(body, UTF_8));
      default -> key.isEmpty() ? listObjects(query) : readObject(exchange, key);
    };
  }

  private Reply writeObject(String key, Stored value) {
    if (shouldInject(Defect.SLOW_DOWN)) {
      return SLOW_DOWN;
    }
    if (shouldInject(Defect.LOST_RESPONSES)) {
      if (random.nextBoolean()) {
        applyWrite(key, value);
      }
      return DISCONNECT;
    }
    if (shouldInject(Defect.UNKNOWN_OUTCOMES)) {
      switch (random.nextInt(3)) {
        case 0 -> applyWrite(key, value);
        case 1 -> delayedWrites.add(() -> applyWrite(key, value));
        default -> withholdWrite(key, value);
      }
      return random.nextBoolean()
          ? DISCONNECT
          : Reply.of(500, "<Error><Code>InternalError</Code></Error>");
    }
    if (!(value != null && !objects.containsKey(key) && shouldInject(Defect.LOST_WRITE))) {
      applyWrite(key, value);
    }
    if (shouldInject(Defect.APPLIED_DESPITE_SLOW_DOWN)) {
      return SLOW_DOWN;
    }
    if (withheldPuts.containsKey(key)) {
      overtakenKeys.add(key);
    }
    return value == null ? Reply.of(204, "") : new Reply(200, value.etag, new byte[0]);
  }

  private void withholdWrite(String key, Stored value) {
    if (value != null) {
      withheldPuts.putIfAbsent(key, value);
    }
  }

  /**
   * Applies one failed PUT of each key for which a later write was acknowledged, and returns their
   * number. No request may be in flight.
   */
  synchronized int applyOvertakenPuts() {
    overtakenKeys.forEach(key -> applyWrite(key, withheldPuts.get(key)));
    return overtakenKeys.size();
  }

  private void applyWrite(String key, Stored value) {
    if (isVersioned) {
      versions.addVersion(key, value);
    }
    previousObjects.put(key, value == null ? objects.remove(key) : objects.put(key, value));
  }

  private Reply readObject(HttpExchange exchange, String key) {
    Stored value = objects.get(key);
    Stored previous = previousObjects.get(key);
    String condition = exchange.getRequestHeaders().getFirst("If-None-Match");
    Defect staleDefect =
        exchange.getRequestMethod().equals("HEAD") ? Defect.STALE_HEAD : Defect.STALE_GET;
    if (previous != null && shouldInject(value == null ? Defect.RESURRECTION : staleDefect)) {
      value = previous;
    } else if (value != null
        && previous != null
        && previous.etag.equals(condition)
        && shouldInject(Defect.STALE_NOT_MODIFIED)) {
      value = previous;
    } else if (writesInProgress.containsKey(key) && random.nextBoolean()) {
      value = writesInProgress.get(key);
    }
    if (key.endsWith(".xmp") && shouldInject(Defect.PRECEDING_OBJECT)) {
      value = objects.get(key.replace(".xmp", ""));
    }
    if (value == null) {
      return Reply.of(404, "<Error><Code>NoSuchKey</Code></Error>");
    }
    if (value.etag.equals(condition)) {
      return new Reply(304, value.etag, new byte[0]);
    }
    byte[] body = value.body.clone();
    if (shouldInject(Defect.CORRUPT_BODY)) {
      body[random.nextInt(body.length)] ^= 1;
    }
    String range = exchange.getRequestHeaders().getFirst("Range");
    if (range != null) {
      String[] bounds = range.split("[=-]", -1);
      return new Reply(
          206,
          value.etag,
          Arrays.copyOfRange(body, Integer.parseInt(bounds[1]), Integer.parseInt(bounds[2]) + 1));
    }
    return new Reply(200, value.etag, body);
  }

  private Reply listObjects(Map<String, String> query) {
    if (query.containsKey("delimiter") && shouldInject(Defect.EMPTY_TRUNCATED_LIST)) {
      return Reply.of(200, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>");
    }
    String prefix = query.getOrDefault("prefix", "");
    String after =
        query.getOrDefault("continuation-token", query.getOrDefault("start-after", prefix));
    int maxKeys = Integer.parseInt(query.getOrDefault("max-keys", "100"));
    List<String> keys =
        objects.tailMap(after, false).keySet().stream()
            .takeWhile(key -> key.startsWith(prefix))
            .limit(maxKeys + 1)
            .toList();
    StringBuilder xml =
        new StringBuilder(
            "<ListBucketResult><IsTruncated>" + (keys.size() > maxKeys) + "</IsTruncated>");
    if (keys.size() > maxKeys) {
      keys = keys.subList(0, maxKeys);
      xml.append("<NextContinuationToken>")
          .append(keys.getLast())
          .append("</NextContinuationToken>");
    }
    for (String key : keys) {
      Stored value =
          previousObjects.get(key) != null && shouldInject(Defect.STALE_LIST)
              ? previousObjects.get(key)
              : objects.get(key);
      String entry =
          "<Contents><Key>%s</Key><ETag>%s</ETag><Size>%d</Size></Contents>"
              .formatted(key, value.etag.replace("\"", "&quot;"), value.body.length);
      xml.repeat(
          entry,
          shouldInject(Defect.LIST_OMISSION) ? 0 : shouldInject(Defect.LIST_DUPLICATE) ? 2 : 1);
    }
    String body =
        xml + (shouldInject(Defect.LIST_WITHOUT_ROOT_END_TAG) ? "" : "</ListBucketResult>");
    return Reply.of(
        200, shouldInject(Defect.LIST_WRONG_END_TAG) ? body.replace("</Key>", "</Kez>") : body);
  }

  private Reply executePost(String key, Map<String, String> query, String xml) {
    if (query.containsKey("delete")) {
      Pattern.compile("<Key>(.*?)</Key>")
          .matcher(xml)
          .results()
          .forEach(match -> applyWrite(match.group(1), null));
    } else if (query.containsKey("uploadId")) {
      ByteBuffer body =
          ByteBuffer.allocate(parts.values().stream().mapToInt(part -> part.length).sum());
      parts.values().forEach(body::put);
      applyWrite(key, createObject(body.array()));
    }
    return Reply.of(200, "<Result><UploadId>1</UploadId></Result>");
  }

  /** Returns whether {@code candidate} is the planted defect and affects this request. */
  private boolean shouldInject(Defect candidate) {
    return defect == candidate && random.nextInt(100) < DEFECT_PERCENT;
  }

  private static Stored createObject(byte[] body) {
    return new Stored(body, Etag.compute(body).toString());
  }

  private static Map<String, String> parseQuery(String rawQuery) {
    return Stream.ofNullable(rawQuery)
        .flatMap(Pattern.compile("&")::splitAsStream)
        .map(pair -> pair.split("=", -1))
        .collect(Collectors.toMap(pair -> pair[0], pair -> URLDecoder.decode(pair[1], UTF_8)));
  }

  synchronized long getRequestCount() {
    return requestCount;
  }

  @Override
  public void close() {
    servers.forEach(server -> server.stop(0));
    executor.shutdownNow();
  }
}
