package dev.tessera.s3.server;

import dev.tessera.s3.server.ServerSettings.TlsFiles;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.OpenSslSessionTicketKey;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a TLS context in step with its PEM files. New connections use the latest valid pair. */
final class CertificateLoader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CertificateLoader.class);
  private static final long POLL_PERIOD_MILLIS = 1000;
  private static final Duration SESSION_LIFETIME = Duration.ofHours(6);
  private static final int TICKET_KEY_PART_BYTES = 16;

  /** Each has forward secrecy and authenticated encryption. The first three are for TLS 1.3. */
  private static final List<String> CIPHER_SUITES =
      List.of(
          "TLS_AES_128_GCM_SHA256",
          "TLS_AES_256_GCM_SHA384",
          "TLS_CHACHA20_POLY1305_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
          "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384",
          "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256",
          "TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256");

  private final TlsFiles files;
  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tls-reload").daemon().factory());
  private byte[] certificate = new byte[0];
  private byte[] privateKey = new byte[0];
  private volatile SslContext context;
  private List<byte[]> ticketSecrets = List.of();

  CertificateLoader(TlsFiles files) {
    this.files = files;
    try {
      readFiles();
      context = createContext();
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new IllegalArgumentException("Cannot load " + files + ": " + e, e);
    }
    poller.scheduleWithFixedDelay(
        this::reloadFiles, POLL_PERIOD_MILLIS, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  SslContext getContext() {
    return context;
  }

  synchronized void setTicketKeys(List<byte[]> secrets) {
    ticketSecrets = secrets;
    installContext(context);
  }

  private synchronized void installContext(SslContext next) {
    // The JDK's provider, which serves platforms without BoringSSL, takes no keys.
    if (!ticketSecrets.isEmpty()
        && next.sessionContext() instanceof OpenSslSessionContext sessions) {
      sessions.setTicketKeys(
          ticketSecrets.stream()
              .map(CertificateLoader::toTicketKey)
              .toArray(OpenSslSessionTicketKey[]::new));
    }
    context = next;
  }

  private static OpenSslSessionTicketKey toTicketKey(byte[] secret) {
    return new OpenSslSessionTicketKey(
        Arrays.copyOfRange(secret, 0, TICKET_KEY_PART_BYTES),
        Arrays.copyOfRange(secret, TICKET_KEY_PART_BYTES, 2 * TICKET_KEY_PART_BYTES),
        Arrays.copyOfRange(secret, 2 * TICKET_KEY_PART_BYTES, secret.length));
  }

  @Override
  public void close() {
    poller.shutdownNow();
  }

  private void reloadFiles() {
    try {
      if (readFiles()) {
        installContext(createContext());
        LOGGER.info("Reloaded the TLS certificate {}", files.certificate());
      }
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      LOGGER.warn("Keeping the previous TLS certificate; cannot load {}: {}", files, e.toString());
    }
  }

  /** Returns whether either file has changed. */
  private boolean readFiles() throws IOException {
    byte[] newCertificate = Files.readAllBytes(files.certificate());
    byte[] newPrivateKey = Files.readAllBytes(files.privateKey());
    boolean changed =
        !Arrays.equals(certificate, newCertificate) || !Arrays.equals(privateKey, newPrivateKey);
    certificate = newCertificate;
    privateKey = newPrivateKey;
    return changed;
  }

  private SslContext createContext() throws IOException, GeneralSecurityException {
    SslContext created =
        SslContextBuilder.forServer(
                new ByteArrayInputStream(certificate),
                new ByteArrayInputStream(PrivateKeys.toPkcs8(privateKey, certificate)))
            .protocols("TLSv1.3", "TLSv1.2")
            .ciphers(CIPHER_SUITES, SupportedCipherSuiteFilter.INSTANCE)
            .sessionTimeout(SESSION_LIFETIME.toSeconds())
            .build();
    checkKeyPair(created);
    return created;
  }

  /**
   * Completes a handshake in memory. A renewal replaces the two files one after the other, and a
   * certificate with the wrong key would otherwise be accepted and fail every client.
   */
  private static void checkKeyPair(SslContext candidate)
      throws IOException, GeneralSecurityException {
    SslHandler clientHandler =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK) // BoringSSL offers no signature algorithm for P-521.
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel server = new EmbeddedChannel(candidate.newHandler(ByteBufAllocator.DEFAULT));
    EmbeddedChannel client = new EmbeddedChannel(clientHandler);
    try {
      while (!client.outboundMessages().isEmpty()) {
        server.pipeline().fireChannelRead(client.readOutbound()).fireChannelReadComplete();
        while (!server.outboundMessages().isEmpty()) {
          client.pipeline().fireChannelRead(server.readOutbound()).fireChannelReadComplete();
        }
      }
      if (!clientHandler.handshakeFuture().isSuccess()) {
        throw new GeneralSecurityException(
            "The private key does not match the certificate",
            clientHandler.handshakeFuture().cause());
      }
    } finally {
      for (EmbeddedChannel channel : List.of(client, server)) {
        channel.pipeline().close();
        channel.releaseInbound();
        channel.releaseOutbound();
      }
    }
  }
}
