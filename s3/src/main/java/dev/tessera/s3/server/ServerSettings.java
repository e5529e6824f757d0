package dev.tessera.s3.server;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of an {@link S3Server}.
 *
 * @param tls null for plain HTTP
 * @param maxActiveConnections the limit of connections that may hold buffers: all but those that
 *     have sent a valid signature and wait for the next request
 * @param idleTimeoutMillis the longest wait for a request head, or for the next body byte. A
 *     response may stall ten times as long.
 */
public record ServerSettings(
    InetSocketAddress listenAddress,
    @Nullable TlsFiles tls,
    int maxConnections,
    int maxActiveConnections,
    long idleTimeoutMillis) {
  /** Lets all connections be active at once. */
  public ServerSettings(
      InetSocketAddress listenAddress,
      @Nullable TlsFiles tls,
      int maxConnections,
      long idleTimeoutMillis) {
    this(listenAddress, tls, maxConnections, maxConnections, idleTimeoutMillis);
  }

  /** PEM files with the certificate chain and the private key. */
  public record TlsFiles(Path certificate, Path privateKey) {}
}
