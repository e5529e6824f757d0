package dev.tessera.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.internal.http.loader.DefaultSdkHttpClientBuilder;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpConfigurationOption;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.utils.AttributeMap;

/**
 * Unmodified clients with default settings store a directory and restore it. The first gateway
 * serves HTTP and the second HTTPS, over which clients frame and sign bodies differently.
 */
class ClientsIT {
  private static final List<String> SPECIAL_CHARACTER_NAMES =
      List.of(
          "a b",
          "a+b",
          "a%20b",
          "a&b=c",
          "a?b#c",
          "<a>'\"",
          "a;b,c:d@e$f!(g)*~[h]",
          " a ",
          "été/写真/\uD83D\uDE00",
          "a.b/.c");
  private static final int SMALL_FILE_COUNT = 30;

  /** Above the multipart threshold of the AWS CLI and boto3. */
  private static final int LARGE_FILE_BYTES = 17 << 20;

  private static final Path SCRIPTS = Path.of("src/test/resources/clients").toAbsolutePath();

  @TempDir static Path directory;
  @AutoClose static LocalCluster cluster;
  static Path source;
  static X509Bundle authority;
  static Path authorityFile;

  @TempDir Path output;
  private final String bucket = "bucket-" + UUID.randomUUID();
  private String endpoint;

  @BeforeAll
  static void startCluster() throws Exception {
    authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setKeyUsage(true, CertificateBuilder.KeyUsage.keyCertSign)
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    X509Bundle server =
        new CertificateBuilder()
            .subject("CN=gateway")
            .addSanIpAddress("127.0.0.1")
            .buildIssuedBy(authority);
    authorityFile =
        Files.writeString(directory.resolve("authority.pem"), authority.getCertificatePEM());
    cluster = LocalCluster.start(directory.resolve("cluster"));
    LocalCluster.stopNodes("TERM", List.of(cluster.getNode("gateway-2")));
    cluster.startMissingNodes(
        "--node-flag=gateway:--tls-cert="
            + Files.writeString(directory.resolve("cert.pem"), server.getCertificatePEM()),
        "--node-flag=gateway:--tls-key="
            + Files.writeString(directory.resolve("key.pem"), server.getPrivateKeyPEM()));
    source = directory.resolve("source");
    for (String name : SPECIAL_CHARACTER_NAMES) {
      Files.createDirectories(source.resolve(name).getParent());
      Files.writeString(source.resolve(name), name);
    }
    for (int index = 0; index < SMALL_FILE_COUNT; index++) {
      Files.write(source.resolve("small-" + index), S3ClusterIT.generateBytes(index * index * 100));
    }
    Files.write(source.resolve("large"), S3ClusterIT.generateBytes(LARGE_FILE_BYTES));
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "https"})
  void synchronizesWithTheAwsCli(String scheme) throws Exception {
    Programs.assumeWorking("aws", "--version");
    runWhileStorageFails(
        scheme,
        () -> {
          run("aws", "--endpoint-url", endpoint, "s3", "mb", "s3://" + bucket);
          run("aws", "--endpoint-url", endpoint, "s3", "sync", source, "s3://" + bucket);
          run("aws", "--endpoint-url", endpoint, "s3", "sync", "s3://" + bucket, output);
          run("aws", "--endpoint-url", endpoint, "s3", "rb", "--force", "s3://" + bucket);
        });
  }

  @Test
  void passesBenchOverHttps() throws IOException {
    Launcher.runTessera(
            Stream.concat(Stream.of("bench"), Stream.of(createBenchFlags("uuid")))
                .toArray(String[]::new))
        .requireSuccess();
  }

  @Test
  void passesBenchWithTheSdkAsItsClient() throws IOException {
    assertThat(SdkBench.runBench(createBenchFlags("archive"))).isZero();
  }

  /** Returns the flags of a short run against the HTTPS gateway, which is the last endpoint. */
  private String[] createBenchFlags(String preset) throws IOException {
    String variables = Files.readString(cluster.getDirectory().resolve("env"));
    Files.writeString(output.resolve("env"), variables.replaceFirst("ENDPOINTS=.*,", "ENDPOINTS="));
    return new String[] {
      "--data-dir=" + output,
      "--https-ca=" + authorityFile,
      "--bucket=" + bucket,
      "--preset=" + preset,
      "--objects=200",
      "--max-live-size=1MiB",
      "--rate=100",
      "--connections=8",
      "--threads=1",
      "--warm-up=0",
      "--duration=2s"
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "https"})
  void copiesWithBoto3(String scheme) throws Exception {
    Programs.assumeWorking("python3", "-c", "import boto3");
    runWhileStorageFails(
        scheme,
        () ->
            run(
                "python3",
                SCRIPTS.resolve("boto3_round_trip.py"),
                endpoint,
                bucket,
                source,
                output));
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "https"})
  void isolatesUsersWithTemporaryCredentials(String scheme) throws Exception {
    Programs.assumeWorking("python3", "-c", "import boto3");
    run("python3", SCRIPTS.resolve("boto3_sessions.py"), getEndpoint(scheme), bucket);
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "https"})
  void streamsWithTheJavaScriptSdk(String scheme) throws Exception {
    Programs.assumeWorking("node", "-e", "require('@aws-sdk/client-s3')");
    runWhileStorageFails(
        scheme,
        () -> run("node", SCRIPTS.resolve("sdk_round_trip.cjs"), endpoint, bucket, source, output));
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "https"})
  void transfersWithTheJavaSdk(String scheme) throws Exception {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(source)) {
      files = paths.map(source::relativize).toList();
    }
    for (Path file : files) {
      Files.createDirectories(output.resolve(file).getParent());
    }
    runWhileStorageFails(
        scheme,
        () -> {
          try (SdkHttpClient http = createHttpClient();
              S3Client s3 =
                  cluster
                      .createClientBuilder(0)
                      .endpointOverride(URI.create(endpoint))
                      .httpClient(http)
                      .build()) {
            s3.createBucket(request -> request.bucket(bucket));
            files.stream()
                .filter(file -> Files.isRegularFile(source.resolve(file)))
                .forEach(file ->
                    s3.putObject(
                        request -> request.bucket(bucket).key(file.toString()),
                        source.resolve(file)));
            for (var object :
                s3.listObjectsV2Paginator(request -> request.bucket(bucket).maxKeys(7))
                    .contents()) {
              s3.getObject(
                  request -> request.bucket(bucket).key(object.key()),
                  output.resolve(object.key()));
            }
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "https"})
  void synchronizesWithRclone(String scheme) throws Exception {
    Programs.assumeWorking("rclone", "version");
    runWhileStorageFails(
        scheme,
        () -> {
          String remote = ":s3,provider=Other,env_auth,endpoint='" + endpoint + "':" + bucket;
          run("rclone", "sync", source, remote + "/original");
          run("rclone", "move", remote + "/original", remote + "/moved");
          run("rclone", "check", source, remote + "/moved");
          run("rclone", "sync", remote + "/moved", output);
          run("rclone", "purge", remote);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "https"})
  void backsUpWithRestic(String scheme) throws Exception {
    Programs.assumeWorking("restic", "version");
    runWhileStorageFails(
        scheme,
        () -> {
          String repository = "--repo=s3:" + endpoint + "/" + bucket;
          run("restic", repository, "init");
          run("restic", repository, "backup", authorityFile);
          run("restic", repository, "backup", ".");
          run("restic", repository, "forget", "--group-by=", "--keep-last=1", "--prune");
          run("restic", repository, "check", "--read-data");
          run("restic", repository, "restore", "latest", "--target", output);
        });
  }

  @Test
  void rejectsAnUploadBeforeItsBodyOverHttps() {
    assertRejectionWithoutUpload(URI.create(getEndpoint("https")));
  }

  @Test
  void rejectsAnUploadBeforeItsBodyBehindHaproxy() throws IOException {
    try (LoadBalancer balancer =
        new LoadBalancer(output, List.of(cluster.getNode("gateway-1")), 0)) {
      assertRejectionWithoutUpload(URI.create("http://" + balancer.getEndpoint()));
    }
  }

  /** The error arrives, the body is never read, and the client's next request succeeds. */
  private void assertRejectionWithoutUpload(URI target) {
    ContentStreamProvider unreadable =
        () ->
            new InputStream() {
              @Override
              public int read() {
                throw new AssertionError("The client began to send a rejected body");
              }

              @Override
              public int read(byte[] buffer, int offset, int length) {
                return read();
              }
            };
    try (SdkHttpClient http = createHttpClient();
        S3Client s3 =
            cluster.createClientBuilder(0).endpointOverride(target).httpClient(http).build()) {
      s3.createBucket(request -> request.bucket(bucket));
      assertThatThrownBy(() ->
              s3.putObject(
                  request -> request.bucket("missing").key("key"),
                  RequestBody.fromContentProvider(unreadable, 4L << 30, "image/jpeg")))
          .isInstanceOf(NoSuchBucketException.class);
      s3.putObject(request -> request.bucket(bucket).key("key"), RequestBody.fromString("content"));
    }
  }

  private static SdkHttpClient createHttpClient() {
    AttributeMap trust =
        AttributeMap.builder()
            .put(
                SdkHttpConfigurationOption.TLS_TRUST_MANAGERS_PROVIDER,
                () -> new TrustManager[] {authority.toTrustManager()})
            .build();
    return new DefaultSdkHttpClientBuilder().buildWithDefaults(trust);
  }

  private static String getEndpoint(String scheme) {
    return scheme
        + "://"
        + cluster.readEnvironment().get("ENDPOINTS").split(",", -1)[scheme.equals("http") ? 0 : 1];
  }

  /**
   * Kills a group leader once {@code roundTrip} has stored its first blob, and compares the result.
   */
  private void runWhileStorageFails(String scheme, Runnable roundTrip) throws IOException {
    endpoint = getEndpoint(scheme);
    NodeRow leader = cluster.getNode(cluster.getStatus().groups().getFirst().leader());
    double putsBefore = countPuts();
    CompletableFuture<Void> finished =
        CompletableFuture.runAsync(roundTrip, task -> new Thread(task).start());
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .pollInterval(Duration.ofMillis(20))
          .until(() -> finished.isDone() || countPuts() > putsBefore);
      LocalCluster.stopNodes("KILL", List.of(leader));
      finished.join();
    } finally {
      cluster.startMissingNodes();
    }
    run("diff", "--recursive", source, output);
  }

  private static double countPuts() {
    return cluster.getStatus().nodes().stream()
        .filter(node -> node.name().startsWith("gateway"))
        .flatMap(node -> LocalCluster.fetchText(node.metricsUrl()).lines())
        .filter(line ->
            line.startsWith("tessera_s3_requests_seconds_count") && line.contains("\"PutObject\""))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  private static void run(Object... command) {
    ProcessBuilder builder =
        new ProcessBuilder(Stream.of(command).map(Object::toString).toList())
            .directory(source.toFile());
    Map<String, String> environment = builder.environment();
    environment.keySet().removeIf(name -> name.startsWith("AWS_"));
    environment.putAll(cluster.readEnvironment());
    environment.putAll(
        Map.of(
            "AWS_EC2_METADATA_DISABLED",
            "true",
            "RESTIC_PASSWORD",
            "test",
            "XDG_CACHE_HOME",
            directory.resolve("cache").toString()));
    environment.put("SSL_CERT_FILE", authorityFile.toString());
    environment.put("NODE_EXTRA_CA_CERTS", authorityFile.toString());
    if (!command[0].equals("rclone")) { // Older versions of rclone fail if this variable is set.
      environment.put("AWS_CA_BUNDLE", authorityFile.toString());
    }
    Launcher.runProcess(builder).requireSuccess();
  }
}
