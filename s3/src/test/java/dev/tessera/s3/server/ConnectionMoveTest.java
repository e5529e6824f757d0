package dev.tessera.s3.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection that selects a random event loop after every response. */
class ConnectionMoveTest {
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(3, EpollIoHandler.newFactory());
  private final List<LoopState> states = new ArrayList<>();
  private final Set<Thread> servingThreads = ConcurrentHashMap.newKeySet();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Channel> accepted = new CompletableFuture<>();
  private Socket socket;
  private BufferedReader input;

  @BeforeEach
  void connect() throws IOException {
    ArrivalQueue.Totals totals = new ArrivalQueue.Totals(1 << 20);
    for (var executor : loops) {
      EventLoop loop = (EventLoop) executor;
      states.add(
          loop.submit(() -> new LoopState(new Handler(loop), loop, states.size(), () -> 0, totals))
              .syncUninterruptibly()
              .getNow());
    }
    Channel listener =
        new ServerBootstrap()
            .group(loops, states.getFirst().eventLoop)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    Connection connection =
                        new Connection(
                            channel,
                            states.getFirst(),
                            _ -> states.get(ThreadLocalRandom.current().nextInt(states.size())),
                            new ListenerState(),
                            60_000,
                            new ConnectionLimiter(1, 1, () -> 0).tryAcquireSlot(channel::close));
                    channel.pipeline().addLast(connection);
                    accepted.complete(channel);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    socket = new Socket();
    socket.connect((InetSocketAddress) listener.localAddress());
    socket.setSoTimeout(30_000);
    socket.setTcpNoDelay(true);
    input = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
  }

  @AfterEach
  void stop() throws IOException {
    socket.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void servesEveryRequestInOrder(int pipelineDepth) throws IOException {
    for (int number = 0; number < 1_000; number += pipelineDepth) {
      exchangeRequests(number, pipelineDepth);
    }
    assertThat(servingThreads).hasSize(3);
  }

  @Test
  void noticesADisconnectAfterItHasMoved() throws IOException {
    for (int number = 0; number < 100; number++) {
      exchangeRequests(number, 1);
    }
    socket.close();
    assertThat(accepted.join().closeFuture().awaitUninterruptibly(30_000)).isTrue();
  }

  private void exchangeRequests(int firstNumber, int count) throws IOException {
    for (int number = firstNumber; number < firstNumber + count; number++) {
      socket.getOutputStream().write(("GET /" + number + " HTTP/1.1\r\n\r\n").getBytes(US_ASCII));
    }
    for (int number = firstNumber; number < firstNumber + count; number++) {
      assertThat(input.lines().takeWhile(line -> !line.isEmpty()).toList())
          .contains("X-Target: /" + number);
    }
  }

  /** Responds in a later task of its own loop, as the gateway does. */
  private final class Handler implements RequestHandler {
    private final EventLoop loop;

    Handler(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public void handleRequest(Exchange exchange) {
      servingThreads.add(Thread.currentThread());
      if (!loop.inEventLoop()) {
        failures.add(new AssertionError("A request reached the handler of another loop"));
      }
      loop.execute(() ->
          exchange.sendResponse(
              new S3Response(200).setHeader("x-target", exchange.getRequest().uri())));
    }

    @Override
    public void reportFailure(String requestId, Throwable failure) {
      failures.add(failure);
    }
  }
}
