package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.s3.server.ServerSettings;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Transfers over TLS that progress in much smaller steps than the gateway's buffers. */
class SlowClientTest extends GatewayFixture {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration STEP_DURATION = Duration.ofMillis(50);

  @TempDir Path directory;
  private final SSLContext clientContext = SSLContext.getInstance("TLS");

  SlowClientTest() throws Exception {}

  @Override
  GatewaySettings configure(GatewaySettings defaults) throws Exception {
    X509Bundle bundle =
        new CertificateBuilder()
            .subject("CN=gateway")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    clientContext.init(null, new TrustManager[] {bundle.toTrustManager()}, null);
    return new GatewaySettings(
            new ServerSettings(defaults.server().listenAddress(), null, 8, IDLE_TIMEOUT.toMillis()),
            defaults.operations(),
            false)
        .withTls(
            Files.writeString(directory.resolve("certificate.pem"), bundle.getCertificatePEM()),
            Files.writeString(directory.resolve("key.pem"), bundle.getPrivateKeyPEM()));
  }

  @Test
  void completesASlowDownloadAndEndsAStalledOne() throws Exception {
    String content = "x".repeat(4 * MIB);
    String upload = sign("PUT", "/photos/key", content);
    String download = sign("GET", "/photos/key", "");
    try (RawConnection uploading = connect(new SlowSocket(1024))) {
      assertThat(uploading.send(upload).receive().status()).isEqualTo(200);
    }
    SlowSocket socket = new SlowSocket(1024);
    try (RawConnection slow = connect(socket);
        RawConnection stalled = connect(new SlowSocket(1024))) {
      slow.send(download);
      stalled.send(download);

      // At 20 KB/s, this is less than one buffer, and longer than a response may stall.
      socket.slowDown(IDLE_TIMEOUT.multipliedBy(13));

      assertThat(slow.receive().body().length()).isEqualTo(content.length());
      await().until(() -> blobs.holdCount.get() == 0);
      assertThat(stalled.countRemainingBytes()).isLessThan(content.length());
    }
  }

  @Test
  void keepsAConnectionWhileTheKernelStillHoldsItsResponse() throws Exception {
    String content = "x".repeat(40_000);
    String upload = sign("PUT", "/photos/key", content);
    String download = sign("GET", "/photos/key", "");
    try (RawConnection connection = connect(new SlowSocket(1024))) {
      assertThat(connection.send(upload).receive().status()).isEqualTo(200);
      connection.send(download);

      Thread.sleep(IDLE_TIMEOUT.multipliedBy(3));

      assertThat(connection.receive().body()).isEqualTo(content);
      assertThat(connection.send(download).receive().body()).isEqualTo(content);
    }
  }

  @Test
  void completesAnUploadWhoseRecordTakesLongerThanTheTimeout() throws Exception {
    String body = "x".repeat(8_000);
    String request = sign("PUT", "/photos/key", body);
    SlowSocket socket = new SlowSocket(100);
    try (RawConnection connection = connect(socket)) {
      connection.send(request.substring(0, request.length() - body.length()));

      socket.slowDown(IDLE_TIMEOUT.multipliedBy(3));

      assertThat(connection.send(body).receive().getOutcome()).isEqualTo("200");
    }
  }

  private RawConnection connect(SlowSocket socket) throws IOException {
    socket.setReceiveBufferSize(4096);
    socket.setTcpNoDelay(true);
    socket.connect(address);
    return new RawConnection(
        clientContext
            .getSocketFactory()
            .createSocket(socket, "127.0.0.1", address.getPort(), true));
  }

  /** While it is slow, it transfers at most {@code stepBytes} in each step. */
  private static final class SlowSocket extends Socket {
    private final int stepBytes;
    private long slowEndNanos = System.nanoTime();

    SlowSocket(int stepBytes) {
      this.stepBytes = stepBytes;
    }

    void slowDown(Duration duration) {
      slowEndNanos = System.nanoTime() + duration.toNanos();
    }

    private int awaitStep(int length) {
      if (System.nanoTime() - slowEndNanos >= 0) {
        return length;
      }
      LockSupport.parkNanos(STEP_DURATION.toNanos());
      return Math.min(length, stepBytes);
    }

    @Override
    public InputStream getInputStream() throws IOException {
      return new FilterInputStream(super.getInputStream()) {
        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          return in.read(bytes, offset, awaitStep(length));
        }
      };
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(super.getOutputStream()) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          for (int end = offset + length, count; offset < end; offset += count) {
            count = awaitStep(end - offset);
            out.write(bytes, offset, count);
          }
        }
      };
    }
  }
}
