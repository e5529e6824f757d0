package dev.tessera.gateway;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.tessera.gateway.encryption.EncryptionSettings;
import dev.tessera.gateway.operation.Dispatcher;
import dev.tessera.s3.server.ServerSettings;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/** The settings of a {@link Gateway}. Start with {@link #of}. */
public record GatewaySettings(
    ServerSettings server, Dispatcher.Settings operations, boolean accessLog) {

  private static final long DEFAULT_IDLE_TIMEOUT_MILLIS = 60_000;

  /** Outside the transfer budgets, an active connection buffers at most about half of this. */
  private static final int HEAP_BYTES_PER_ACTIVE_CONNECTION = 256 << 10;

  /** An idle TLS connection takes about 3 KiB of heap, and 11 KiB of native memory. */
  private static final int HEAP_BYTES_PER_CONNECTION = 16 << 10;

  /** Returns the defaults: plain HTTP, path-style addressing, and as many connections as fit. */
  public static GatewaySettings of(InetSocketAddress listenAddress, String region) {
    // A quarter of the descriptors is for connections to other nodes, and for those being rejected.
    long descriptorLimit =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount()
            / 4
            * 3;
    return new GatewaySettings(
        new ServerSettings(
            listenAddress,
            null,
            computeLimit(HEAP_BYTES_PER_CONNECTION, descriptorLimit),
            computeLimit(HEAP_BYTES_PER_ACTIVE_CONNECTION, descriptorLimit),
            DEFAULT_IDLE_TIMEOUT_MILLIS),
        new Dispatcher.Settings(region, null),
        false);
  }

  private static int computeLimit(int heapBytesPerConnection, long descriptorLimit) {
    return Math.clamp(
        Math.min(Runtime.getRuntime().maxMemory() / heapBytesPerConnection, descriptorLimit),
        1,
        Integer.MAX_VALUE);
  }

  /** Also accepts {@code <bucket>.<domain>} as the host. */
  public GatewaySettings withDomain(String domain) {
    return new GatewaySettings(
        server,
        new Dispatcher.Settings(
            operations.region(), domain, operations.callRenewalMillis(), operations.encryption()),
        accessLog);
  }

  public GatewaySettings withEncryption(EncryptionSettings encryption) {
    return new GatewaySettings(
        server,
        new Dispatcher.Settings(
            operations.region(), operations.domain(), operations.callRenewalMillis(), encryption),
        accessLog);
  }

  /** Serves HTTPS from PEM files, which are reloaded when they change. */
  public GatewaySettings withTls(Path certificate, Path privateKey) {
    return new GatewaySettings(
        new ServerSettings(
            server.listenAddress(),
            new ServerSettings.TlsFiles(certificate, privateKey),
            server.maxConnections(),
            server.maxActiveConnections(),
            server.idleTimeoutMillis()),
        operations,
        accessLog);
  }

  /**
   * Logs one line per request. It is off by default, because a line costs about as much as a read.
   */
  public GatewaySettings withAccessLog(boolean enabled) {
    return new GatewaySettings(server, operations, enabled);
  }
}
