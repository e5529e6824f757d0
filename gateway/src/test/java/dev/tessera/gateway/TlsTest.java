package dev.tessera.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsTest extends GatewayFixture {
  @TempDir Path directory;
  private X509Bundle authority;

  @Override
  GatewaySettings configure(GatewaySettings defaults) throws Exception {
    authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    X509Bundle first = issueCertificate("first");
    return defaults.withTls(
        Files.writeString(directory.resolve("certificate.pem"), first.getCertificatePEM()),
        Files.writeString(directory.resolve("key.pem"), first.getPrivateKeyPEM()));
  }

  @Test
  void reloadsTheCertificateOnlyTogetherWithItsKey() throws Exception {
    X509Bundle second = issueCertificate("second");
    Files.writeString(directory.resolve("certificate.pem"), second.getCertificatePEM());
    await()
        .during(Duration.ofMillis(2200))
        .atMost(Duration.ofSeconds(30))
        .until(() -> getServerName().equals("CN=first"));
    Files.writeString(directory.resolve("key.pem"), second.getPrivateKeyPEM());
    await().until(() -> getServerName().equals("CN=second"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsAStaleWriteAfterACloseNotificationWithoutAFin(boolean sendsNotification)
      throws Exception {
    CompletableFuture<Void> clientFinished = new CompletableFuture<>();
    CompletableFuture<Void> requestReceived = new CompletableFuture<>();
    metadata.duringNextDeletion =
        () -> {
          requestReceived.complete(null);
          clientFinished.join();
        };
    try (Socket socket = new Socket(address.getAddress(), address.getPort());
        Socket tls =
            createClientContext()
                .getSocketFactory()
                .createSocket(socket, "127.0.0.1", address.getPort(), /* autoClose= */ false)) {
      socket.setTcpNoDelay(true);
      RawConnection connection = new RawConnection(tls);
      assertThat(connection.send(sign("PUT", "/photos/key", "content")).receive().getOutcome())
          .isEqualTo("200");
      connection.send(sign("DELETE", "/photos/key", ""));
      requestReceived.get(30, SECONDS);
      if (sendsNotification) {
        tls.shutdownOutput();
        Thread.sleep(200); // An alert that is not decrypted yet counts as a hidden disconnect.
      }
      clientFinished.complete(null);

      // The gateway responds, or closes a connection whose notification it has read.
      tls.getInputStream().readNBytes("HTTP/1.1 204".length());
      await()
          .during(Duration.ofMillis(500))
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() -> assertThat(metadata.objects).hasSize(sendsNotification ? 1 : 0));
    }
  }

  @Test
  void completesAHandshakeWhileAllRequestLoopsAreBusy() throws Exception {
    CompletableFuture<Void> handshake = new CompletableFuture<>();
    loops.forEach(loop -> loop.execute(handshake::join));
    try (SSLSocket socket =
        (SSLSocket)
            createClientContext().getSocketFactory().createSocket("127.0.0.1", address.getPort())) {
      RawConnection connection = new RawConnection(socket);
      socket.startHandshake();
      connection.send(sign("PUT", "/photos/key", "content") + sign("GET", "/photos/key", ""));
      handshake.complete(null);

      assertThat(connection.receive().status()).isEqualTo(200);
      assertThat(connection.receive().body()).isEqualTo("content");
    } finally {
      handshake.complete(null);
    }
  }

  /** The JDK's own client no longer offers the suites without forward secrecy. */
  @Test
  void offersOnlyForwardSecrecyWithAnRsaCertificate() throws Exception {
    X509Bundle rsa =
        new CertificateBuilder()
            .rsa2048()
            .subject("CN=rsa")
            .addSanIpAddress("127.0.0.1")
            .buildIssuedBy(authority);
    Files.writeString(directory.resolve("certificate.pem"), rsa.getCertificatePEM());
    Files.writeString(directory.resolve("key.pem"), rsa.getPrivateKeyPEM());
    await().until(() -> getServerName().equals("CN=rsa"));

    assertThat(acceptsCipherSuite("TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256")).isTrue();
    assertThat(acceptsCipherSuite("TLS_RSA_WITH_AES_128_GCM_SHA256")).isFalse();
    assertThat(acceptsCipherSuite("TLS_RSA_WITH_AES_128_CBC_SHA")).isFalse();
    assertThat(acceptsCipherSuite("TLS_RSA_WITH_AES_256_CBC_SHA")).isFalse();
  }

  private boolean acceptsCipherSuite(String suite) throws Exception {
    SslContext context =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.OPENSSL)
            .trustManager(authority.toTrustManager())
            .protocols("TLSv1.2")
            .ciphers(List.of(suite))
            .build();
    SslHandler handler =
        context.newHandler(ByteBufAllocator.DEFAULT, "127.0.0.1", address.getPort());
    Channel channel =
        new Bootstrap()
            .group(loops)
            .channel(EpollSocketChannel.class)
            .handler(handler)
            .connect(address)
            .sync()
            .channel();
    boolean isAccepted = handler.handshakeFuture().await().isSuccess();
    channel.close().sync();
    return isAccepted;
  }

  private SSLContext createClientContext() throws Exception {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {authority.toTrustManager()}, null);
    return context;
  }

  private X509Bundle issueCertificate(String name) throws Exception {
    return new CertificateBuilder()
        .subject("CN=" + name)
        .addSanIpAddress("127.0.0.1")
        .buildIssuedBy(authority);
  }

  private String getServerName() throws Exception {
    try (HttpClient client = HttpClient.newBuilder().sslContext(createClientContext()).build()) {
      var response =
          client.send(
              HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + address.getPort() + "/"))
                  .build(),
              HttpResponse.BodyHandlers.discarding());
      assertThat(response.statusCode()).isEqualTo(403);
      return response.sslSession().orElseThrow().getPeerPrincipal().getName();
    }
  }
}
