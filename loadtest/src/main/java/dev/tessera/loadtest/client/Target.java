package dev.tessera.loadtest.client;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The bucket under test, the gateways that serve it, and the credentials.
 *
 * @param tlsContext null for plain HTTP
 * @param prefersLeastBusy whether a request goes to an endpoint with the fewest attempts in flight
 * @param sendsSdkHeaders whether each attempt has an invocation ID and an attempt number
 */
public record Target(
    List<InetSocketAddress> endpoints,
    String region,
    String accessKeyId,
    String secretAccessKey,
    String bucket,
    @Nullable SslContext tlsContext,
    boolean prefersLeastBusy,
    boolean sendsSdkHeaders) {
  public Target(
      List<InetSocketAddress> endpoints,
      String region,
      String accessKeyId,
      String secretAccessKey,
      String bucket) {
    this(endpoints, region, accessKeyId, secretAccessKey, bucket, null, false, false);
  }

  public Target {
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("endpoints is empty");
    }
  }

  /**
   * Returns this target over HTTPS, trusting only {@code caFile}, or the system's if that is null.
   */
  public Target withHttps(@Nullable Path caFile) throws SSLException {
    SslContext context =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.OPENSSL)
            .trustManager(caFile == null ? null : caFile.toFile())
            .endpointIdentificationAlgorithm("HTTPS")
            .build();
    return new Target(
        endpoints,
        region,
        accessKeyId,
        secretAccessKey,
        bucket,
        context,
        prefersLeastBusy,
        sendsSdkHeaders);
  }

  public Target withLeastBusyPreference(boolean enabled) {
    return new Target(
        endpoints,
        region,
        accessKeyId,
        secretAccessKey,
        bucket,
        tlsContext,
        enabled,
        sendsSdkHeaders);
  }

  public Target withSdkHeaders(boolean enabled) {
    return new Target(
        endpoints,
        region,
        accessKeyId,
        secretAccessKey,
        bucket,
        tlsContext,
        prefersLeastBusy,
        enabled);
  }

  @Override
  public String toString() {
    return "bucket " + bucket + " at " + endpoints;
  }
}
