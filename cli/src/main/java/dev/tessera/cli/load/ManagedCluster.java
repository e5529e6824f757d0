package dev.tessera.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.cli.support.CommandException;
import dev.tessera.cli.support.Json;
import dev.tessera.loadtest.driver.ServerProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;

/**
 * A local cluster, operated through {@code tessera cluster} as an operator would. Methods block.
 */
record ManagedCluster(Path directory, List<String> startArguments) {
  /** The output of {@code cluster status --json}. */
  record Status(List<Node> nodes, List<Group> groups) {
    List<Node> getNodes(String role) {
      return nodes.stream().filter(node -> node.role().equals(role)).toList();
    }

    List<ServerProcess> getProcesses() {
      return nodes.stream()
          .filter(node -> node.pid() != null)
          .map(node -> new ServerProcess(node.name(), node.getPid(), URI.create(node.metricsUrl())))
          .toList();
    }
  }

  record Node(String name, String role, @Nullable Long pid, String metricsUrl, String log) {
    long getPid() {
      if (pid == null) {
        throw new CommandException(name + " is not running; see " + log);
      }
      return pid;
    }

    Path getDataDirectory() {
      return Path.of(log).resolveSibling("data");
    }
  }

  record Group(@Nullable String leader, @Nullable String witness) {}

  /** Starts the nodes that are not running, and waits for full redundancy. */
  void start() {
    runClusterCommand(
        "start", Stream.concat(Stream.of("--detach"), startArguments.stream()).toList());
  }

  void stop() {
    runClusterCommand("stop", List.of());
  }

  Status getStatus() {
    return Json.MAPPER
        .readerFor(Status.class)
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(runClusterCommand("status", List.of("--json")));
  }

  private String runClusterCommand(String name, List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.startsWith("--"))
        .forEach(command::add);
    command.addAll(
        List.of(
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            "dev.tessera.cli.Tessera",
            "cluster",
            name,
            "--data-dir",
            directory.toString()));
    command.addAll(arguments);
    return runCommand("cluster " + name, command);
  }

  /** Returns the command's standard output, or throws with its standard error. */
  static String runCommand(String description, List<String> command) {
    try {
      Process process = new ProcessBuilder(command).start();
      CompletableFuture<String> errors =
          CompletableFuture.supplyAsync(
              () -> process.errorReader(UTF_8).lines().collect(Collectors.joining("\n")),
              Thread::startVirtualThread);
      String output = process.inputReader(UTF_8).readAllAsString();
      if (process.onExit().join().exitValue() != 0) {
        throw new CommandException(description + " failed: " + errors.join());
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
