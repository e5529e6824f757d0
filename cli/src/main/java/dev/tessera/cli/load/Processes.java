package dev.tessera.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.command.CommandException;
import dev.tessera.launcher.ClusterStatusCommand.NodeRow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Signals the processes of nodes, and runs other programs. Methods block. */
final class Processes {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(20);

  private Processes() {}

  /** Returns once the processes have released their files and ports, even if nobody reaps them. */
  static void killNodes(List<NodeRow> nodes) {
    sendSignal("KILL", nodes);
    long deadlineNanos = System.nanoTime() + EXIT_TIMEOUT.toNanos();
    for (NodeRow node : nodes) {
      while (countThreads(node) > 1) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new CommandException(
              node.name() + " has not exited " + EXIT_TIMEOUT.toSeconds() + " s after SIGKILL");
        }
        LockSupport.parkNanos(EXIT_POLL_INTERVAL.toNanos());
      }
    }
  }

  static void sendSignal(String signal, List<NodeRow> nodes) {
    String pids =
        nodes.stream().map(node -> Long.toString(getPid(node))).collect(Collectors.joining(" "));
    runCommand("bash", "-c", "kill -" + signal + " " + pids);
  }

  static long getPid(NodeRow node) {
    Long pid = node.pid();
    if (pid == null) {
      throw createExitFailure(node);
    }
    return pid;
  }

  static CommandException createExitFailure(NodeRow node) {
    return new CommandException(node.name() + " has exited by itself; see " + node.logFile());
  }

  static void runCommand(String... command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = process.inputReader(UTF_8).readAllAsString();
      if (process.onExit().join().exitValue() != 0) {
        throw new CommandException(String.join(" ", command) + " failed: " + output.strip());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int countThreads(NodeRow node) {
    String[] threads = Path.of("/proc", Long.toString(getPid(node)), "task").toFile().list();
    return threads == null ? 0 : threads.length;
  }
}
