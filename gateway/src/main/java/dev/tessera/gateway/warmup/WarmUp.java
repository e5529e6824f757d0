package dev.tessera.gateway.warmup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tessera.gateway.operation.Backends;
import dev.tessera.gateway.warmup.WarmUpRequests.EncodedRequest;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.rpc.netty.NettyScheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The client, the access key and the bucket of a temporary S3 server on loopback. */
public final class WarmUp implements AutoCloseable {
  private static final String NAME = "warm-up";
  private static final String CONTENT_LENGTH = "content-length:";
  private static final int CONNECTION_COUNT = 128;
  private static final int REQUESTS_PER_CONNECTION = 16;
  private static final int RESPONSE_TIMEOUT_MILLIS = 5_000;

  private final AccessKey accessKey =
      new AccessKey(
          "WARMUP",
          UUID.randomUUID().toString(),
          NAME,
          List.of(new AccessKey.Grant("*", "", AccessKey.Permission.ADMIN)));
  private final Bucket bucket =
      new Bucket(NAME, new SecureRandom().nextLong(1, Long.MAX_VALUE), 0, 0, false, List.of(), 0);
  private final List<EncodedRequest> requests = new WarmUpRequests(accessKey).createRequests(NAME);

  private final List<WarmUpBackends> backends = new CopyOnWriteArrayList<>();

  public @Nullable AccessKey findAccessKey(String id) {
    return id.equals(accessKey.id()) ? accessKey : null;
  }

  /** Returns backends that neither change {@code cluster} nor return any of its data. */
  public Backends isolateBackends(
      NettyScheduler scheduler, Backends cluster, MeterRegistry metrics) {
    WarmUpBackends isolated = new WarmUpBackends(scheduler, cluster.metadata());
    backends.add(isolated);
    return isolated.createBackends(bucket, metrics);
  }

  /** Stops the timers of the backends. */
  @Override
  public void close() {
    backends.forEach(WarmUpBackends::close);
  }

  /**
   * Sends one round of requests on new connections while {@code shouldContinue}, and returns their
   * number. It blocks.
   *
   * @throws IOException also if a request is rejected
   */
  public int sendRequests(InetSocketAddress address, BooleanSupplier shouldContinue)
      throws IOException {
    List<Socket> sockets = new ArrayList<>();
    List<BufferedReader> readers = new ArrayList<>();
    try {
      while (sockets.size() < CONNECTION_COUNT) {
        sockets.add(new Socket(address.getAddress(), address.getPort()));
        sockets.getLast().setSoTimeout(RESPONSE_TIMEOUT_MILLIS);
        sockets.getLast().setSoLinger(true, 0); // TIME_WAIT would use up the ephemeral ports.
        readers.add(
            new BufferedReader(
                new InputStreamReader(sockets.getLast().getInputStream(), ISO_8859_1)));
      }
      int count = 0;
      do {
        List<EncodedRequest> sent = new ArrayList<>();
        for (Socket socket : sockets) {
          sent.add(requests.get(ThreadLocalRandom.current().nextInt(requests.size())));
          socket.getOutputStream().write(sent.getLast().bytes());
        }
        for (int index = 0; index < CONNECTION_COUNT; index++) {
          readResponse(readers.get(index), sent.get(index).isHead());
        }
      } while (++count < REQUESTS_PER_CONNECTION && shouldContinue.getAsBoolean());
      return CONNECTION_COUNT * count;
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** An HTTP library would compete for the compiler, and Netty's would also skew the profiles. */
  private static void readResponse(BufferedReader reader, boolean isHead) throws IOException {
    String statusLine = readLine(reader);
    int status = Integer.parseInt(statusLine, 9, 12, 10);
    if (status >= 400 && status != 404) {
      throw new IOException("A warm-up request got statusLine=" + statusLine);
    }
    long contentLength = 0;
    for (String line = readLine(reader); !line.isEmpty(); line = readLine(reader)) {
      if (line.regionMatches(true, 0, CONTENT_LENGTH, 0, CONTENT_LENGTH.length())) {
        contentLength = Long.parseLong(line.substring(CONTENT_LENGTH.length()).strip());
      }
    }
    if (!isHead && reader.skip(contentLength) < contentLength) {
      throw new EOFException("A response ended before contentLength=" + contentLength);
    }
  }

  private static String readLine(BufferedReader reader) throws IOException {
    String line = reader.readLine();
    if (line == null) {
      throw new EOFException("The server closed a warm-up connection");
    }
    return line;
  }
}
