package dev.tessera.s3.server;

import static dev.tessera.s3.server.ProbeMethod.STATUS_LINE_PREFIX;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.rpc.ExpectedFailure;
import dev.tessera.s3.RequestHead;
import dev.tessera.s3.RequestHeaders;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientProbeTest {
  /** With the value 255, the kernel silently drops the client's packets. */
  private static final IntegerUnixChannelOption IP_MINTTL =
      new IntegerUnixChannelOption("IP_MINTTL", 0, 21);

  private static final String RESPONSE = "HTTP/1.1 204 No Content\r\n\r\n";

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final Socket client = new Socket();
  private long connectedNanos;
  private Channel channel;
  private ClientProbe probe;

  @BeforeEach
  void connect() throws IOException {
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel child) {
                    accepted.complete(child);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    client.connect(listener.localAddress());
    connectedNanos = System.nanoTime();
    client.setSoTimeout(30_000);
    channel = accepted.join();
    probe = new ClientProbe(channel);
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void datesTheHandshakeOfAConnectionThatIsAcceptedLate() throws InterruptedException {
    Thread.sleep(1_000);
    probe = new ClientProbe(channel);
    assertThat(callOnLoop(probe::pollProofNanos))
        .isGreaterThan(Exchange.NO_PROOF)
        .isLessThan(connectedNanos + 500_000_000);
  }

  @Test
  void takesAProofFromAnAcknowledgedProbe() {
    long startNanos = System.nanoTime();
    assertThat(sendProbe(STATUS_LINE_PREFIX).join()).isTrue();
    assertThat(callOnLoop(probe::pollProofNanos)).isBetween(startNanos, System.nanoTime());
  }

  @Test
  void takesNoProofFromAnUnacknowledgedResponse() {
    channel.config().setOption(IP_MINTTL, 255);
    long startNanos = System.nanoTime();
    sendResponse();
    assertThat(callOnLoop(probe::pollProofNanos)).isLessThan(startNanos);
  }

  @Test
  void failsTheProbeOfAClientWhoseFinWasLost() throws IOException {
    channel.config().setOption(IP_MINTTL, 255);
    client.close();
    assertThat(callOnLoop(probe::pollProofNanos)).isNotEqualTo(Exchange.DISCONNECTED);
    CompletableFuture<Boolean> result = sendProbe(STATUS_LINE_PREFIX);
    channel.config().setOption(IP_MINTTL, 0);
    assertThat(result.join()).isFalse();
  }

  @Test
  void leavesEachResponseIntactAfterItsProbes() throws IOException {
    for (int probeCount : new int[] {6, 0, 1, 5}) {
      for (int index = 0; index < probeCount; index++) {
        assertThat(sendProbe(STATUS_LINE_PREFIX).join()).isEqualTo(index < 5);
      }
      sendResponse();
      assertThat(client.getInputStream().readNBytes(RESPONSE.length()))
          .asString(US_ASCII)
          .isEqualTo(RESPONSE);
    }
    channel.close();
    assertThat(client.getInputStream().read()).as("an orderly close").isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void resetsAConnectionThatEndsInAPartialStatusLine(int probeCount) {
    for (int index = 0; index < probeCount; index++) {
      sendProbe(STATUS_LINE_PREFIX).join();
    }
    // Like the kernel when the process is killed, this bypasses the pipeline.
    loop.execute(() -> channel.unsafe().closeForcibly());
    assertThatThrownBy(() -> client.getInputStream().readAllBytes())
        .isInstanceOf(SocketException.class);
  }

  @Test
  void sendsNoCloseNotificationAfterAPartialStatusLine() {
    CompletableFuture<Boolean> notified = new CompletableFuture<>();
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void close(ChannelHandlerContext context, ChannelPromise promise) {
                notified.complete(true);
                context.close(promise);
              }
            });
    sendProbe(STATUS_LINE_PREFIX).join();
    channel.close().syncUninterruptibly();
    assertThat(notified).as("the handler in the position of TLS").isNotDone();
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, host:9000, User-Agent, libwww-perl/6.68, INTERIM_RESPONSE",
    "PUT, host:9000, TE, 'deflate,gzip;q=0.3', INTERIM_RESPONSE",
    "POST, host:9000, Origin, http://host:9000, SHORT_PREFIX",
    "PUT, host:9000, Origin, https://host:9000, SHORT_PREFIX",
    "POST, host, Origin, https://host, SHORT_PREFIX",
    "PUT, host, Origin, http://host, SHORT_PREFIX",
    "POST, host, Origin, http://host, NONE",
    "DELETE, [::1], Origin, http://[::1], NONE",
    "POST, host:80, Origin, null, NONE",
    "PUT, host:9000, Via, 1.1 proxy (squid/5.7), LONG_PREFIX",
    "PUT, host:9000, Via, '1.1 cdn, 1.1 proxy (squid)', LONG_PREFIX",
    "PUT, host:9000, Via, 1.1 varnish, STATUS_LINE_PREFIX",
    "PUT, host:9000, Origin, http://other, STATUS_LINE_PREFIX",
    "PUT, host:9000, User-Agent, Boto3/1.43, STATUS_LINE_PREFIX"
  })
  void sendsNoPartialStatusLineThatTheClientWouldAccept(
      String httpMethod, String host, String name, String value, ProbeMethod expectedMethod)
      throws IOException {
    ProbeMethod method =
        ProbeMethod.selectMethod(
            HttpMethod.valueOf(httpMethod),
            new RequestHeaders().add("Host", host).add("Connection", "keep-alive").add(name, value),
            false);
    assertThat(method).isEqualTo(expectedMethod);
    int probeCount = 0;
    while (sendProbe(method).join()) {
      probeCount++;
    }
    InputStream input = client.getInputStream();
    assertThat(probeCount + ":" + new String(input.readNBytes(input.available()), US_ASCII))
        .isEqualTo(
            switch (method) {
              case STATUS_LINE_PREFIX -> "5:HTTP/1.1 ";
              case SHORT_PREFIX -> "2:HT";
              case LONG_PREFIX -> "3:HTTP/1.1 ";
              case INTERIM_RESPONSE -> "1:HTTP/1.1 100 Continue\r\n\r\n";
              case NONE -> "0:";
            });
  }

  @Test
  void sendsSquidTheProtocolNameAtOnce() throws IOException {
    sendProbe(receiveRequest("Host Via:(squid/5.7) X-Forwarded-For")).join();
    byte[] bytes = new byte[RESPONSE.length()];
    int byteCount = client.getInputStream().read(bytes);
    assertThat(new String(bytes, 0, byteCount, US_ASCII)).isEqualTo("HTTP/1.");

    sendResponse();
    assertThat(
            "HTTP/1."
                + new String(
                    client.getInputStream().readNBytes(RESPONSE.length() - byteCount), US_ASCII))
        .isEqualTo(RESPONSE);
  }

  @Test
  @ExpectedFailure("Its request equals that of other proxies, whose clients need five probes")
  void sendsNoShortPrefixToSquidWithoutVia() {
    assertThat(receiveRequest("Host X-Forwarded-For")).isNotEqualTo(STATUS_LINE_PREFIX);
  }

  @Test
  void sendsNoPartialStatusLineToLwpWithoutItsUsualHeaders() {
    assertThat(
            ProbeMethod.selectMethod(
                HttpMethod.PUT,
                new RequestHeaders()
                    .add("Connection", "close")
                    .add("Host", "host")
                    .add("User-Agent", "uploader"),
                false))
        .isNotEqualTo(STATUS_LINE_PREFIX);
  }

  @ParameterizedTest
  @CsvSource({
    "Connection:close Host Content-Length, INTERIM_RESPONSE",
    "Connection:close Accept-Encoding Authorization Host User-Agent X-Amz-Date Content-Length, INTERIM_RESPONSE",
    "Keep-Alive:300 Connection Date Host If-Match Content-Type Amz-Sdk-Request Origin, INTERIM_RESPONSE",
    "Authorization Host User-Agent X-Amz-Date Content-Length, STATUS_LINE_PREFIX",
    "Host User-Agent Content-Length, STATUS_LINE_PREFIX",
    "Host Content-Length User-Agent, STATUS_LINE_PREFIX",
    "Host Transfer-Encoding User-Agent, STATUS_LINE_PREFIX",
    "Host Content-Length, STATUS_LINE_PREFIX",
    "Host, STATUS_LINE_PREFIX",
    "host content-length, STATUS_LINE_PREFIX",
    "Host User-Agent Accept Content-Length, STATUS_LINE_PREFIX",
    "Host User-Agent Content-Length Authorization X-Amz-Date, STATUS_LINE_PREFIX",
    "Host Connection:close Keep-Alive:300 Content-Length, STATUS_LINE_PREFIX",
    "Content-Length Host User-Agent, STATUS_LINE_PREFIX",
    "X-Amz-Date Host, STATUS_LINE_PREFIX"
  })
  void sendsAnInterimResponseOnlyToLwp(String headers, ProbeMethod expectedMethod) {
    assertThat(receiveRequest(headers)).isEqualTo(expectedMethod);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Host Content-Length", "Host User-Agent Content-Length"})
  void recognizesLwpByTheFirstRequestOfItsConnection(String headers) {
    receiveRequest("Keep-Alive:300 Connection:Keep-Alive Host");
    assertThat(receiveRequest(headers)).isEqualTo(ProbeMethod.INTERIM_RESPONSE);
  }

  @Test
  @ExpectedFailure("Its request equals that of a client for which only a partial line works")
  void sendsNoPartialStatusLineToLwpWithoutAnyOfItsTraits() {
    assertThat(receiveRequest("Host User-Agent Content-Length")).isNotEqualTo(STATUS_LINE_PREFIX);
  }

  /** Takes headers of the form {@code NAME} or {@code NAME:VALUE}, separated by spaces. */
  private ProbeMethod receiveRequest(String headers) {
    RequestHead request = new RequestHead(HttpMethod.PUT, "/", true, new RequestHeaders());
    Arrays.stream(headers.split(" "))
        .map(header -> (header + ":value").split(":", 3))
        .forEach(parts -> request.headers().add(parts[0], parts[1]));
    probe.recordRequest(request);
    return probe.selectMethod(request);
  }

  private CompletableFuture<Boolean> sendProbe(ProbeMethod method) {
    return callOnLoop(() -> probe.sendProbe(method));
  }

  private void sendResponse() {
    callOnLoop(() ->
            channel.writeAndFlush(probe.beginResponse(Unpooled.copiedBuffer(RESPONSE, US_ASCII))))
        .syncUninterruptibly();
    loop.submit(probe::finishResponse).syncUninterruptibly();
  }

  private <T> T callOnLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).join();
  }
}
