package dev.tessera.s3.server;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of an {@link S3Server}.
 *
 * @param tls null for plain HTTP
 * @param idleTimeoutMillis the longest wait for a request head, or for the next body byte. A
 *     response may stall ten times as long.
 */
public record ServerSettings(
    InetSocketAddress listenAddress,
    @Nullable TlsFiles tls,
    int maxConnections,
    long idleTimeoutMillis) {
  /** PEM files with the certificate chain and the private key. */
  public record TlsFiles(Path certificate, Path privateKey) {}
}
