package dev.tessera.cli.load;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.admin.Diagnosis;
import dev.tessera.command.CommandException;
import dev.tessera.command.Failures;
import dev.tessera.launcher.ClusterDirectory;
import dev.tessera.launcher.ClusterProbe;
import dev.tessera.launcher.ClusterStartCommand;
import dev.tessera.launcher.ClusterStatusCommand;
import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import dev.tessera.launcher.ClusterStatusCommand.Report;
import dev.tessera.launcher.ClusterStopCommand;
import dev.tessera.loadtest.driver.ServerProcess;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.NodeInfo;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import picocli.CommandLine;

/** A local cluster, operated through the {@code cluster} commands. Methods block. */
record ManagedCluster(Path directory, List<String> startArguments) {
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration REPAIR_POLL_INTERVAL = Duration.ofMillis(100);

  /** Starts the nodes that are not running, and waits until new writes get three replicas. */
  void start() {
    executeCommand(
        new ClusterStartCommand(), Stream.concat(Stream.of("--detach"), startArguments.stream()));
  }

  /** Waits until the stored data and the coordinators have full redundancy too. */
  void awaitRepair() {
    long deadlineNanos = System.nanoTime() + REPAIR_TIMEOUT.toNanos();
    try (ClusterProbe probe = openProbe()) {
      while (true) {
        Optional<String> problem =
            probe
                .getAdmin()
                .getStatus()
                .thenApply(ManagedCluster::findProblem)
                .exceptionally(failure -> Optional.of(Failures.describe(failure)))
                .join();
        if (problem.isEmpty()) {
          return;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new CommandException(
              "The cluster is not healthy after %d s: %s"
                  .formatted(REPAIR_TIMEOUT.toSeconds(), problem.get()));
        }
        LockSupport.parkNanos(REPAIR_POLL_INTERVAL.toNanos());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ClusterProbe openProbe() throws IOException {
    ClusterDirectory cluster = new ClusterDirectory(directory);
    return new ClusterProbe(cluster.readLayout(), cluster.readCredentials());
  }

  private static Optional<String> findProblem(ClusterStatus status) {
    Diagnosis diagnosis = Diagnosis.of(status);
    if (diagnosis.health() != Diagnosis.Health.HEALTHY) {
      return Optional.of(String.join(" ", diagnosis.advice()));
    }
    return status.map().nodes().stream()
        .filter(node -> node.live() && node.role() == NodeInfo.Role.COORDINATOR)
        .filter(node -> !status.coordinators().contains(node.ref()))
        .map(node -> node.name() + " does not vote.")
        .findAny();
  }

  void stop() {
    executeCommand(new ClusterStopCommand(), Stream.empty());
  }

  /** Deletes the data of a stopped cluster, and keeps its logs. */
  void deleteData() {
    getStatus().nodes().forEach(node -> Processes.runCommand("rm", "-rf", node.dataDirectory()));
  }

  Report getStatus() {
    try {
      return ClusterStatusCommand.collectReport(new ClusterDirectory(directory));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns {@code node} with its current process. Unlike {@link #getStatus}, it asks no node. */
  NodeRow refreshPid(NodeRow node) {
    try {
      return ClusterStatusCommand.findNode(new ClusterDirectory(directory), node.name());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<ServerProcess> findProcesses() {
    return getStatus().nodes().stream()
        .flatMap(node ->
            Stream.ofNullable(node.pid())
                .map(pid ->
                    new ServerProcess(
                        node.name(),
                        node.role(),
                        requireNonNull(pid),
                        URI.create(node.metricsUrl()))))
        .toList();
  }

  private void executeCommand(Callable<Integer> command, Stream<String> arguments) {
    PrintWriter discarded = new PrintWriter(Writer.nullWriter());
    CommandLine commandLine = new CommandLine(command).setOut(discarded).setErr(discarded);
    try {
      commandLine.parseArgs(
          Stream.concat(Stream.of("--data-dir", directory.toString()), arguments)
              .toArray(String[]::new));
      command.call();
    } catch (Exception e) {
      throw new CommandException(
          "cluster " + commandLine.getCommandName() + ": " + Failures.describe(e));
    }
  }
}
