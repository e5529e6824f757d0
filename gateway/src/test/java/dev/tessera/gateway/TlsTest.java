package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  private X509Bundle issueCertificate(String name) throws Exception {
    return new CertificateBuilder()
        .subject("CN=" + name)
        .addSanIpAddress("127.0.0.1")
        .buildIssuedBy(authority);
  }

  private String getServerName() throws Exception {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {authority.toTrustManager()}, null);
    try (HttpClient client = HttpClient.newBuilder().sslContext(context).build()) {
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
