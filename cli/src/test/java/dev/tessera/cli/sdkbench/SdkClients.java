package dev.tessera.cli.sdkbench;

import dev.tessera.loadtest.client.CallSender;
import dev.tessera.loadtest.client.RetryPolicy;
import dev.tessera.loadtest.client.Target;
import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * One synchronous SDK client for each endpoint, which all event loops share. Signing, checksums,
 * timeouts and retries are the SDK's defaults; only the connection limit is raised.
 */
public final class SdkClients implements CallSender.Factory, AutoCloseable {
  /** The default of 50 would queue requests that {@code --connections} has admitted. */
  private static final int MAX_CONNECTION_COUNT = 16_384;

  private final Supplier<Path> caFile;
  private List<S3Client> clients = List.of();

  /** {@code caFile} supplies null for plain HTTP. */
  public SdkClients(Supplier<Path> caFile) {
    this.caFile = caFile;
  }

  @Override
  public CallSender createSender(
      EventLoop eventLoop, Target target, RetryPolicy retryPolicy, RandomGenerator random) {
    if (clients.isEmpty()) {
      clients = target.endpoints().stream().map(address -> createClient(target, address)).toList();
    }
    return new SdkSender(eventLoop, clients, target.bucket(), random);
  }

  private S3Client createClient(Target target, InetSocketAddress address) {
    Path file = caFile.get();
    Apache5HttpClient.Builder http =
        Apache5HttpClient.builder().maxConnections(MAX_CONNECTION_COUNT);
    if (file != null) {
      http.tlsTrustManagersProvider(() -> createTrustManagers(file));
    }
    String host = NetUtil.toSocketAddressString(address.getHostString(), address.getPort());
    return S3Client.builder()
        .endpointOverride(URI.create((file == null ? "http://" : "https://") + host))
        .forcePathStyle(true)
        .region(Region.of(target.region()))
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(target.accessKeyId(), target.secretAccessKey())))
        .httpClientBuilder(http)
        .overrideConfiguration(
            configuration -> configuration.addExecutionInterceptor(new SdkCall.AttemptCounter()))
        .build();
  }

  private static TrustManager[] createTrustManagers(Path caFile) {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("ca-" + store.size(), certificate);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return factory.getTrustManagers();
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException("caFile=" + caFile + " has no valid certificates", e);
    }
  }

  @Override
  public void close() {
    clients.forEach(S3Client::close);
  }
}
