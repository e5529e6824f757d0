package dev.tessera.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import dev.tessera.loadtest.chaos.FaultStep;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Detects the steps that one node reaches from now on, in logs, files and metrics. */
final class StepWatcher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
  private static final int METRICS_TIMEOUT_MILLIS = 2000;
  private static final Pattern REPAIRED_BYTES =
      Pattern.compile("^tessera_blob_repaired_bytes_total\\S* [1-9]", Pattern.MULTILINE);

  private final NodeRow node;
  private final Map<String, Long> offsetsByLogFile;

  StepWatcher(NodeRow node, List<NodeRow> allNodes) {
    this.node = node;
    offsetsByLogFile =
        allNodes.stream()
            .map(NodeRow::logFile)
            .collect(Collectors.toMap(file -> file, file -> Path.of(file).toFile().length()));
  }

  /** Returns true once the node has reached {@code step}, or false once {@code end} completes. */
  boolean awaitStep(FaultStep step, Future<?> end) {
    while (!end.isDone()) {
      if (hasReached(step)) {
        return true;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return false;
  }

  private boolean hasReached(FaultStep step) {
    return switch (step) {
      case START -> hasNodeLogged("Started name=");
      case PLACEMENT -> hasAnyNodeLogged("Placement: PutGroup");
      case SNAPSHOT_TRANSFER -> isDownloadingSnapshot();
      case SNAPSHOT_INSTALLED -> hasNodeLogged("Installed the snapshot");
      case VOLUME_REPAIR -> hasRepairedBlobs();
      case VOTER_CHANGE ->
          hasAnyNodeLogged(
              node.role().equals("storage") ? "Removing the failed voter=" : "Adding coordinator=");
      case RANGE_COPY -> hasNodeLogged("Moving range=");
      case RANGE_HANDOFF -> hasNodeLogged("it hands off a range");
      case RANGE_ADOPTION -> hasNodeLogged("it adopts a range");
    };
  }

  private boolean hasNodeLogged(String message) {
    return readLog(node.logFile()).contains(message);
  }

  private boolean hasAnyNodeLogged(String message) {
    return offsetsByLogFile.keySet().stream().anyMatch(file -> readLog(file).contains(message));
  }

  private String readLog(String file) {
    try (InputStream input = Files.newInputStream(Path.of(file))) {
      input.skipNBytes(offsetsByLogFile.getOrDefault(file, 0L));
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** JRaft writes a snapshot to {@code node-ID/raft/GROUP/snapshots/temp}, and then renames it. */
  private boolean isDownloadingSnapshot() {
    return listDirectory(Path.of(node.dataDirectory()))
        .flatMap(directory -> listDirectory(directory.resolve("raft")))
        .anyMatch(group -> Files.exists(group.resolve("snapshots/temp")));
  }

  private static Stream<Path> listDirectory(Path directory) {
    return Stream.ofNullable(directory.toFile().list())
        .flatMap(Arrays::stream)
        .map(directory::resolve);
  }

  private boolean hasRepairedBlobs() {
    try {
      URLConnection connection = URI.create(node.metricsUrl()).toURL().openConnection();
      connection.setReadTimeout(METRICS_TIMEOUT_MILLIS);
      try (InputStream input = connection.getInputStream()) {
        return REPAIRED_BYTES.matcher(new String(input.readAllBytes(), UTF_8)).find();
      }
    } catch (IOException _) {
      return false; // The node is still starting.
    }
  }
}
