package dev.tessera.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.gateway.operation.Backends;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKey.Grant;
import dev.tessera.protocol.cluster.AccessKey.Permission;
import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.netty.EventLoops;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A gateway on a real socket in front of in-memory backends. After each test, every buffer,
 * reservation and blob hold must have been released. Raw requests are signed by the AWS SDK.
 */
abstract class GatewayFixture {
  static final String BUCKET = "photos";
  static final int MIB = 1 << 20;
  static final AwsBasicCredentials ADMIN = AwsBasicCredentials.create("ADMIN", "admin-secret");

  final FakeMetadata metadata = new FakeMetadata();
  final FakeBlobs blobs = new FakeBlobs();
  final FakeRegistry registry = new FakeRegistry();
  final Map<String, AccessKey> accessKeys = new ConcurrentHashMap<>();
  final Map<String, AccessKey> keysAfterRefresh = new ConcurrentHashMap<>();
  final Map<String, AccessKey> deletedKeys = new ConcurrentHashMap<>();
  final MeterRegistry metrics = new SimpleMeterRegistry();
  final List<AuditEvent> auditEvents = new CopyOnWriteArrayList<>();
  volatile boolean auditLogAvailable = true;
  volatile boolean keysAvailable = true;
  Gateway gateway;
  InetSocketAddress address;
  S3Client s3;
  final EventLoopGroup loops = EventLoops.createGroup("gateway-test", 2);

  GatewaySettings configure(GatewaySettings defaults) throws Exception {
    return defaults;
  }

  @BeforeEach
  void startGateway() throws Exception {
    accessKeys.put(
        "ADMIN",
        new AccessKey(
            "ADMIN", ADMIN.secretAccessKey(), "", List.of(new Grant("*", "", Permission.ADMIN))));
    registry.createBucket(BUCKET, Long.MAX_VALUE);
    gateway =
        new Gateway(
            configure(
                GatewaySettings.of(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), "us-east-1")),
            loops,
            loop ->
                new Backends(
                    metadata.createClient(loop),
                    blobs.createClient(loop),
                    registry,
                    () ->
                        CompletableFuture.runAsync(() -> accessKeys.putAll(keysAfterRefresh), loop),
                    events -> CompletableFuture.runAsync(() -> appendAuditEvents(events), loop),
                    deletedKeys::get,
                    name -> name.startsWith("registered")),
            id -> {
              if (!keysAvailable) {
                throw new RpcException(RpcException.Code.UNAVAILABLE, "The key set is outdated");
              }
              return accessKeys.get(id);
            },
            metrics);
    gateway.setAdmissionFactory(metadata::createAdmission);
    address = gateway.start();
    s3 = createClient(ADMIN).build();
  }

  @AfterEach
  void checkResourcesAndStop() {
    s3.close();
    try {
      await()
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(10))
          .untilAsserted(() -> {
            assertThat(getReservedBytes()).isZero();
            assertThat(blobs.holdCount).hasValue(0);
            assertThat(blobs.readBuffers).allMatch(buffer -> buffer.refCnt() == 0);
          });
    } finally {
      gateway.close();
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  private void appendAuditEvents(List<AuditEvent> events) {
    if (!auditLogAvailable) {
      throw new RpcException(RpcException.Code.UNAVAILABLE, "No coordinator responds");
    }
    auditEvents.addAll(events);
  }

  long getReservedBytes() {
    return (long) metrics.get("tessera.s3.transfer.buffer.bytes").gauge().value();
  }

  URI getEndpoint() {
    return URI.create("http://127.0.0.1:" + address.getPort());
  }

  S3ClientBuilder createClient(AwsCredentials credentials) {
    return S3Client.builder()
        .endpointOverride(getEndpoint())
        .region(Region.US_EAST_1)
        .credentialsProvider(StaticCredentialsProvider.create(credentials))
        .overrideConfiguration(settings -> settings.retryStrategy(AwsRetryStrategy.doNotRetry()));
  }

  String put(String key, byte[] content) {
    return s3.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(content))
        .eTag();
  }

  String put(String key, String content) {
    return put(key, content.getBytes(UTF_8));
  }

  byte[] get(String key) {
    return s3.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asByteArray();
  }

  String getText(String key) {
    return new String(get(key), UTF_8);
  }

  static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  static void assertError(int status, String code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            S3Exception.class,
            e ->
                assertThat(e.statusCode() + " " + e.awsErrorDetails().errorCode())
                    .isEqualTo(status + " " + code));
  }

  /** Returns a signed request with its body. {@code headers} alternate names and values. */
  String sign(String method, String target, String body, String... headers) {
    return sign(_ -> {}, method, target, body, headers);
  }

  String sign(
      Consumer<SignRequest.Builder<AwsCredentials>> options,
      String method,
      String target,
      String body,
      String... headers) {
    return signAs(ADMIN, options, method, target, body, headers);
  }

  String signAs(
      AwsCredentials credentials,
      Consumer<SignRequest.Builder<AwsCredentials>> options,
      String method,
      String target,
      String body,
      String... headers) {
    SdkHttpRequest.Builder unsigned =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.fromValue(method))
            .uri(URI.create(target.startsWith("/") ? getEndpoint() + target : target));
    if (body != null) {
      unsigned.putHeader("Content-Length", "" + body.length());
    }
    for (int index = 0; index < headers.length; index += 2) {
      unsigned.appendHeader(headers[index], headers[index + 1]);
    }
    if (unsigned.firstMatchingHeader("amz-sdk-invocation-id").isPresent()
        && unsigned.firstMatchingHeader("User-Agent").isEmpty()) {
      unsigned.putHeader("User-Agent", "Boto3/1.42.0");
    }
    SignRequest.Builder<AwsCredentials> request =
        SignRequest.builder(credentials)
            .request(unsigned.build())
            .payload(
                ContentStreamProvider.fromByteArray(
                    Objects.requireNonNullElse(body, "").getBytes(ISO_8859_1)))
            .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
            .putProperty(AwsV4HttpSigner.REGION_NAME, "us-east-1")
            .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
            .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false);
    options.accept(request);
    var signed = AwsV4HttpSigner.create().sign(request.build());
    StringBuilder text = new StringBuilder(method + " " + signed.request().encodedPath());
    signed.request().encodedQueryParameters().ifPresent(query -> text.append('?').append(query));
    text.append(" HTTP/1.1\r\n");
    signed
        .request()
        .forEachHeader(
            (name, values) -> values.forEach(value -> text.append(name + ": " + value + "\r\n")));
    try {
      return text
          + "\r\n"
          + new String(signed.payload().orElseThrow().newStream().readAllBytes(), ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  RawConnection.Response send(String request) throws IOException {
    try (RawConnection connection = new RawConnection(address)) {
      return connection.send(request).receive();
    }
  }

  String getOutcome(String request) throws IOException {
    return send(request).getOutcome();
  }
}
