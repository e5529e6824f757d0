package dev.tessera.loadtest.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import dev.tessera.loadtest.workload.PlainRequest;
import io.netty.channel.ChannelException;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class S3ClientTest {
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());

  @AfterEach
  void stopLoop() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /**
   * On another thread, it would race for the connection pool, and two calls could share a socket.
   */
  @Test
  void handlesAFailureToCreateASocketOnItsEventLoop() {
    EventLoop loop = loops.next();
    S3Client client =
        new S3Client(
            loop,
            new Target(
                List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1)),
                "region",
                "id",
                "secret",
                "bucket"),
            new RetryPolicy(1, Duration.ofMinutes(5)),
            new SplittableRandom(1),
            Link.FAST,
            () -> {
              throw new ChannelException("Too many open files");
            });

    assertThat(sendCall(loop, client)).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);
  }

  @Test
  void repeatsTheInvocationIdAndCountsTheAttemptsOfEachCall() throws IOException {
    List<Headers> attempts = sendTwoCalls(true);

    assertThat(attempts)
        .extracting(headers -> headers.getFirst("amz-sdk-request"))
        .containsExactly(
            "attempt=1; max=3", "attempt=2; max=3", "attempt=1; max=3", "attempt=2; max=3");
    List<UUID> ids =
        attempts.stream()
            .map(headers -> UUID.fromString(headers.getFirst("amz-sdk-invocation-id")))
            .toList();
    assertThat(ids).allMatch(id -> id.version() == 4 && id.variant() == 2);
    assertThat(ids.get(0)).isEqualTo(ids.get(1)).isNotEqualTo(ids.get(2));
    assertThat(ids.get(2)).isEqualTo(ids.get(3));
  }

  @Test
  void omitsTheSdkHeadersOnRequest() throws IOException {
    assertThat(sendTwoCalls(false))
        .hasSize(4)
        .allSatisfy(headers ->
            assertThat(headers.toString().toLowerCase(Locale.ROOT))
                .contains("x-amz-date")
                .doesNotContain("amz-sdk"));
  }

  /** Each call has a client with the same seed, and succeeds at its second attempt. */
  private List<Headers> sendTwoCalls(boolean sendsSdkHeaders) throws IOException {
    List<Headers> attempts = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              attempts.add(exchange.getRequestHeaders());
              exchange.sendResponseHeaders(attempts.size() % 2 == 1 ? 500 : 200, -1);
              exchange.close();
            });
    server.start();
    try {
      Target target =
          new Target(List.of(server.getAddress()), "region", "id", "secret", "bucket")
              .withSdkHeaders(sendsSdkHeaders);
      for (int index = 0; index < 2; index++) {
        EventLoop loop = loops.next();
        S3Client client =
            new S3Client(
                loop, target, new RetryPolicy(3, Duration.ofMinutes(5)), new SplittableRandom(1));
        assertThat(sendCall(loop, client)).succeedsWithin(Duration.ofMinutes(1));
      }
    } finally {
      server.stop(0);
    }
    return attempts;
  }

  /** Returns whether the call ended on {@code loop}. */
  private static CompletableFuture<Boolean> sendCall(EventLoop loop, S3Client client) {
    CompletableFuture<Boolean> endedOnLoop = new CompletableFuture<>();
    CallListener listener =
        new CallListener() {
          @Override
          public void onAttemptEnd(
              int endpointIndex, long startNanos, String result, boolean isSuccess) {}

          @Override
          public void onCallEnd(int endpointIndex, boolean isSuccess) {
            endedOnLoop.complete(loop.inEventLoop());
          }
        };

    loop.execute(() ->
        client.sendCall(
            new PlainRequest(HttpRequest.of("GET", "key", ""), _ -> true),
            S3Client.NO_ENDPOINT,
            listener));
    return endedOnLoop;
  }
}
