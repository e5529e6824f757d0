package dev.tessera.cli.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.cli.Launcher;
import dev.tessera.cli.LocalCluster;
import dev.tessera.command.Json;
import dev.tessera.protocol.cluster.AccessKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * A cluster whose data directories can be opened on any machine. A data directory is bound to its
 * node's address, so the nodes advertise host names. A hosts file maps those to loopback addresses
 * that are drawn for each instance, on which the fixed ports are free.
 */
final class PortableCluster implements AutoCloseable {
  private static final List<String> NODE_NAMES =
      List.of(
          "coordinator-1",
          "coordinator-2",
          "coordinator-3",
          "storage-1",
          "storage-2",
          "storage-3",
          "witness-1",
          "gateway-1");
  private static final String GATEWAY_NAME = NODE_NAMES.getLast();
  private static final int RPC_PORT = 11_871;
  private static final int METRICS_PORT = 11_872;
  private static final int S3_PORT = 11_873;
  private static final int UNUSED_PORT = 11_874;
  private static final String DISK_SUFFIX = "-disk";
  private static final String METADATA_SUFFIX = "-metadata";
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  private final Path directory;
  private final String subnet;
  private boolean isStoppedUpgrade;
  private String javaOptions = "";
  private List<String> coordinatorOptions = List.of();
  private final Map<String, Process> processes = new LinkedHashMap<>();

  /** Prepares a cluster that keeps all its files in {@code directory}, and starts nothing. */
  PortableCluster(Path directory) throws IOException {
    this.directory = directory;
    Random random = new Random();
    subnet = "127.%d.%d.".formatted(random.nextInt(2, 255), random.nextInt(256));
    Files.createDirectories(getDataDirectory());
    Files.write(
        directory.resolve("hosts"),
        NODE_NAMES.stream().map(name -> getIpAddress(name) + " " + name + ".test").toList());
    Launcher.runTessera("credentials", "create", directory.resolve("credentials.pem").toString())
        .requireSuccess();
  }

  /** Returns the parent of the nodes' data directories, which also holds the access key. */
  Path getDataDirectory() {
    return directory.resolve("data");
  }

  /** Returns the file that the gateway uses if it exists. */
  Path getMasterKeyFile() {
    return getDataDirectory().resolve("test-only-master-keys");
  }

  /** Returns a URL in this cluster's subnet at which nothing listens. */
  static String formatUnusedUrl() {
    return "http://" + GATEWAY_NAME + ".test:" + UNUSED_PORT + "/";
  }

  /** Creates a directory that later starts of the node use as a further {@code data-dir}. */
  void createDisk(String nodeName) throws IOException {
    Files.createDirectory(getDataDirectory().resolve(nodeName + DISK_SUFFIX));
  }

  /** Creates a directory that later starts of the node use as its {@code metadata-dir}. */
  void createMetadataDisk(String nodeName) throws IOException {
    Files.createDirectory(getDataDirectory().resolve(nodeName));
    Files.createDirectory(getDataDirectory().resolve(nodeName + METADATA_SUFFIX));
  }

  /** Starts the nodes that do not run, and waits until all are ready. */
  void startNodes(String... storageOptions) throws IOException {
    launchNodes(storageOptions);
    waitUntilReady();
  }

  /** Sets whether later starts have the option {@code stopped-upgrade}. */
  void setStoppedUpgrade(boolean isStoppedUpgrade) {
    this.isStoppedUpgrade = isStoppedUpgrade;
  }

  /** Sets options for later starts. */
  void setOptions(String newJavaOptions, String... newCoordinatorOptions) {
    javaOptions = newJavaOptions;
    coordinatorOptions = List.of(newCoordinatorOptions);
  }

  /** Extracts a release's data directories. */
  void extractArchive(Path archive) {
    Launcher.runProcess(
            new ProcessBuilder(
                "tar",
                "-xzf",
                archive.toString(),
                "--no-same-owner",
                "-C",
                getDataDirectory().toString()))
        .requireSuccess();
  }

  void killNode(String name) {
    processes.remove(name).destroyForcibly().onExit().join();
  }

  /** Runs {@code tessera status}, whatever the cluster's health, and returns its output. */
  String readStatus(String... options) {
    return Launcher.runProcess(
            createCommand(Stream.concat(Stream.of("status"), Stream.of(options)).toList()))
        .output();
  }

  /** Returns the time before which everything is erased, or 0 if {@code status} has none. */
  long readErasedMillis() {
    String output = readStatus("--json");
    return Json.MAPPER
        .readTree(output.isBlank() ? "{}" : output)
        .at("/erasure/erasedBeforeMillis")
        .asLong(0);
  }

  String readLog(String name) throws IOException {
    return Files.readString(getLogFile(name));
  }

  /** Runs a command that is an S3 client, and returns its output. */
  String runClientCommand(String... arguments) {
    AccessKey key = Json.MAPPER.readValue(getKeyFile(), AccessKey.class);
    ProcessBuilder command = createCommand(List.of(arguments));
    command
        .environment()
        .putAll(
            Map.of(
                "AWS_ENDPOINT_URL",
                formatEndpoint(),
                "AWS_ACCESS_KEY_ID",
                key.id(),
                "AWS_SECRET_ACCESS_KEY",
                key.secret()));
    return Launcher.runProcess(command).requireSuccess();
  }

  String formatEndpoint() {
    return "http://" + getIpAddress(GATEWAY_NAME) + ":" + S3_PORT;
  }

  /** Runs a storage node until it exits by itself. */
  Launcher.Result runStorageNode() {
    return Launcher.runProcess(createCommand(listNodeArguments("storage-1")));
  }

  /** Runs an administrative command, and returns its output. */
  String runCommand(String... arguments) {
    return Launcher.runProcess(createCommand(List.of(arguments))).requireSuccess();
  }

  private void launchNodes(String... storageOptions) throws IOException {
    for (String name : NODE_NAMES) {
      if (processes.containsKey(name) && processes.get(name).isAlive()) {
        continue;
      }
      processes.put(
          name,
          createCommand(listNodeArguments(name, storageOptions))
              .redirectErrorStream(true)
              .redirectOutput(getLogFile(name).toFile())
              .start());
    }
  }

  private void waitUntilReady() {
    for (String name : NODE_NAMES) {
      await(name + " is ready")
          .atMost(READY_TIMEOUT)
          .failFast(this::assertNodesRun)
          .ignoreException(UncheckedIOException.class)
          .untilAsserted(() ->
              LocalCluster.fetchText(
                  "http://%s:%d/health/ready".formatted(getIpAddress(name), METRICS_PORT)));
    }
  }

  private List<String> listNodeArguments(String name, String... storageOptions) {
    String role = name.substring(0, name.indexOf('-'));
    String dataDirectory = "--data-dir=" + getDataDirectory().resolve(name);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                role,
                "--name=" + name,
                "--stopped-upgrade=" + isStoppedUpgrade,
                "--listen=" + formatRpcAddress(name),
                "--metrics-listen=" + getIpAddress(name) + ":" + METRICS_PORT));
    arguments.addAll(
        switch (role) {
          case "coordinator" ->
              Stream.concat(Stream.of(dataDirectory), coordinatorOptions.stream()).toList();
          case "storage" ->
              Stream.of(
                      Stream.of(dataDirectory, "--shared-file-system"),
                      formatOptionIfExists(
                          "--data-dir", getDataDirectory().resolve(name + DISK_SUFFIX)),
                      formatOptionIfExists(
                          "--metadata-dir", getDataDirectory().resolve(name + METADATA_SUFFIX)),
                      Stream.of(storageOptions))
                  .flatMap(options -> options)
                  .toList();
          case "gateway" ->
              Stream.concat(
                      Stream.of(
                          "--s3-listen=" + getIpAddress(name) + ":" + S3_PORT, "--trust-tls-proxy"),
                      formatOptionIfExists("--master-keys", getMasterKeyFile()))
                  .toList();
          default -> List.of();
        });
    return arguments;
  }

  private static Stream<String> formatOptionIfExists(String name, Path path) {
    return Files.exists(path) ? Stream.of(name + "=" + path) : Stream.empty();
  }

  private ProcessBuilder createCommand(List<String> arguments) {
    ProcessBuilder builder = Launcher.createProcess(arguments);
    Map<String, String> environment = builder.environment();
    environment.put(
        "TESSERA_JAVA_OPTS",
        javaOptions
            + " -Xmx320m -XX:ActiveProcessorCount=2 -Djdk.net.hosts.file="
            + directory.resolve("hosts"));
    environment.put("TESSERA_CREDENTIALS", directory.resolve("credentials.pem").toString());
    environment.put(
        "TESSERA_COORDINATORS",
        NODE_NAMES.stream()
            .filter(name -> name.startsWith("coordinator"))
            .map(PortableCluster::formatRpcAddress)
            .collect(Collectors.joining(",")));
    return builder;
  }

  /** Creates the administrator's access key, which {@link #createClient} uses. */
  void createAccessKey() throws IOException {
    List<String> arguments =
        List.of("key", "create", "test-only", "--bucket=*", "--permission=admin", "--json");
    Files.writeString(getKeyFile(), Launcher.runProcess(createCommand(arguments)).requireSuccess());
  }

  S3Client createClient() {
    AccessKey key = Json.MAPPER.readValue(getKeyFile(), AccessKey.class);
    return S3Client.builder()
        .endpointOverride(URI.create(formatEndpoint()))
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create(key.id(), key.secret())))
        .build();
  }

  /** Sends SIGTERM to all nodes, and waits until they have exited. */
  void terminateNodes() {
    processes.values().forEach(Process::destroy);
    processes.values().forEach(process -> process.onExit().join());
  }

  /** Fails with the log of the first node that has exited, if any has. */
  void assertNodesRun() throws IOException {
    for (String name : processes.keySet()) {
      assertThat(processes.get(name).isAlive())
          .as("%s runs; its log:%n%s", name, readLog(name))
          .isTrue();
    }
  }

  /** Sends SIGKILL to all nodes, and waits until they have exited. */
  @Override
  public void close() {
    processes.values().forEach(Process::destroyForcibly);
    processes.values().forEach(process -> process.onExit().join());
  }

  private static String formatRpcAddress(String name) {
    return name + ".test:" + RPC_PORT;
  }

  private String getIpAddress(String name) {
    return subnet + (NODE_NAMES.indexOf(name) + 1);
  }

  private Path getLogFile(String name) {
    return directory.resolve(name + ".log");
  }

  private Path getKeyFile() {
    return getDataDirectory().resolve("test-only-key.json");
  }
}
