package dev.tessera.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsResumptionIT {
  @TempDir Path directory;

  @Test
  void resumesASessionAtAnotherGateway() throws Exception {
    X509Bundle bundle =
        new CertificateBuilder()
            .subject("CN=gateway")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"))) {
      LocalCluster.stopNodes(
          "TERM", List.of(cluster.getNode("gateway-1"), cluster.getNode("gateway-2")));
      cluster.startMissingNodes(
          "--node-flag=gateway:--tls-cert="
              + Files.writeString(directory.resolve("cert.pem"), bundle.getCertificatePEM()),
          "--node-flag=gateway:--tls-key="
              + Files.writeString(directory.resolve("key.pem"), bundle.getPrivateKeyPEM()));
      List<URI> endpoints =
          Stream.of(cluster.readEnvironment().get("ENDPOINTS").split(",", -1))
              .map(endpoint -> URI.create(endpoint.contains("://") ? endpoint : "//" + endpoint))
              .toList();

      for (String protocol : List.of("TLSv1.3", "TLSv1.2")) {
        // A gateway fetches the keys just after it has started to listen.
        await()
            .atMost(Duration.ofSeconds(20))
            .untilAsserted(() -> {
              SSLContext context = SSLContext.getInstance(protocol);
              context.init(null, new TrustManager[] {bundle.toTrustManager()}, null);
              long creationMillis = fetchSessionCreationMillis(context, endpoints.getFirst());
              Thread.sleep(2);
              assertThat(fetchSessionCreationMillis(context, endpoints.getLast()))
                  .as(protocol)
                  .isEqualTo(creationMillis);
            });
      }
    }
  }

  /** The client sees one host and port, as it does behind a load balancer. */
  private static long fetchSessionCreationMillis(SSLContext context, URI endpoint)
      throws Exception {
    try (Socket plain =
            new Socket(endpoint.getHost(), endpoint.getPort()) {
              @Override
              public int getPort() {
                return 443;
              }
            };
        SSLSocket socket =
            (SSLSocket) context.getSocketFactory().createSocket(plain, "127.0.0.1", 443, true)) {
      socket.setSoTimeout(30_000);
      socket
          .getOutputStream()
          .write("GET / HTTP/1.1\r\nConnection: close\r\n\r\n".getBytes(US_ASCII));
      assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
          .startsWith("HTTP/1.1 403");
      return socket.getSession().getCreationTime();
    }
  }
}
