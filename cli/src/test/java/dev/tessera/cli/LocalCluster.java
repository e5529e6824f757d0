package dev.tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.launcher.ClusterDirectory;
import dev.tessera.launcher.ClusterStatusCommand;
import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import dev.tessera.launcher.ClusterStatusCommand.Report;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** A real multi-process cluster for integration tests, driven through {@code bin/tessera}. */
public final class LocalCluster implements AutoCloseable {
  private static final List<String> SMALL_MACHINE = List.of("--cores=2", "--memory=4GiB");

  private final Path directory;
  private final List<String> startOptions;

  /**
   * Creates the fixture without starting anything. {@code options} go to {@code cluster start},
   * each as {@code --name=value}.
   */
  public LocalCluster(Path directory, String... options) {
    this.directory = directory;
    startOptions = Stream.concat(SMALL_MACHINE.stream(), Stream.of(options)).toList();
  }

  public static LocalCluster start(Path directory, String... options) {
    LocalCluster cluster = new LocalCluster(directory, options);
    cluster.startMissingNodes();
    return cluster;
  }

  public Path getDirectory() {
    return directory;
  }

  /** Runs {@code cluster start --detach}, and returns its output. */
  public String startMissingNodes(String... options) {
    // A later option replaces an earlier one of the same name, except for the repeatable ones.
    Map<String, String> merged = new LinkedHashMap<>();
    Stream.concat(startOptions.stream(), Stream.of(options))
        .forEach(option ->
            merged.put(
                option.contains("-flag=") ? option : option.replaceFirst("=.*", ""), option));
    return runCommand(
            Stream.of(List.of("cluster", "start", "--detach"), List.copyOf(merged.values()))
                .flatMap(List::stream)
                .toArray(String[]::new))
        .requireSuccess();
  }

  /** Runs {@code bin/tessera} with {@code arguments} and this cluster's {@code --data-dir}. */
  public Launcher.Result runCommand(String... arguments) {
    return Launcher.runTessera(
        Stream.concat(Stream.of(arguments), Stream.of("--data-dir=" + directory))
            .toArray(String[]::new));
  }

  /** Returns what {@code cluster status} would print, without starting a JVM. */
  public Report getStatus() {
    try {
      return ClusterStatusCommand.collectReport(new ClusterDirectory(directory));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public NodeRow getNode(String name) {
    return getStatus().nodes().stream()
        .filter(node -> node.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  /** Sends a signal such as {@code STOP} or {@code CONT} to a node. */
  public static void sendSignal(String signal, NodeRow node) {
    Launcher.runProcess(new ProcessBuilder("bash", "-c", "kill -" + signal + " " + node.pid()))
        .requireSuccess();
  }

  /**
   * Sends {@code KILL} or {@code TERM} to all of {@code nodes}, and waits until they have exited.
   */
  public static void stopNodes(String signal, List<NodeRow> nodes) {
    nodes.forEach(node -> sendSignal(signal, node));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() ->
            nodes.stream()
                .allMatch(node ->
                    ProcessHandle.of(node.pid())
                        .flatMap(handle -> handle.info().commandLine())
                        .isEmpty()));
  }

  /** Returns the variables of the cluster's {@code env} file. */
  public Map<String, String> readEnvironment() {
    try (Stream<String> lines = Files.lines(directory.resolve("env"))) {
      return lines
          .map(line -> line.substring("export ".length()).split("=", 2))
          .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Returns an AWS SDK builder with the endpoint and the credentials, and otherwise the defaults.
   */
  public S3ClientBuilder createClientBuilder(int gatewayIndex) {
    Map<String, String> environment = readEnvironment();
    return S3Client.builder()
        .endpointOverride(
            URI.create("http://" + environment.get("ENDPOINTS").split(",", -1)[gatewayIndex]))
        .region(Region.of(environment.get("AWS_REGION")))
        .credentialsProvider(
            StaticCredentialsProvider.create(
                AwsBasicCredentials.create(
                    environment.get("AWS_ACCESS_KEY_ID"),
                    environment.get("AWS_SECRET_ACCESS_KEY"))));
  }

  public S3Client createClient(int gatewayIndex) {
    return createClientBuilder(gatewayIndex).build();
  }

  /** Returns a client that never retries, so that every failed request is seen. */
  public S3Client createStrictClient(int gatewayIndex) {
    return createClientBuilder(gatewayIndex)
        .overrideConfiguration(
            configuration -> configuration.retryStrategy(AwsRetryStrategy.doNotRetry()))
        .build();
  }

  /** Returns the body at {@code url}, or throws unless the status is 200. */
  public static String fetchText(String url) {
    try (InputStream input = URI.create(url).toURL().openStream()) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the sum of the Prometheus series {@code name} over all running nodes. */
  public double sumMetric(String name) {
    return getStatus().nodes().stream()
        .filter(node -> node.pid() != null)
        .mapToDouble(node -> readMetric(node, name))
        .sum();
  }

  /** Returns the sum of the Prometheus series {@code name} of one node. */
  public static double readMetric(NodeRow node, String name) {
    return fetchText(node.metricsUrl())
        .lines()
        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  /** Kills every node, and fails if one has halted on a defect. */
  @Override
  public void close() throws IOException {
    List<NodeRow> nodes = getStatus().nodes();
    stopNodes("KILL", nodes.stream().filter(node -> node.pid() != null).toList());
    for (NodeRow node : nodes) {
      assertThat(Files.readString(Path.of(node.logFile())))
          .as(node.logFile())
          .doesNotContain("uncaught exception");
    }
  }
}
