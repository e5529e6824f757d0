package dev.tessera.launcher;

import static java.util.Objects.requireNonNull;

import dev.tessera.command.CommandException;
import dev.tessera.launcher.ClusterLayout.Member;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Stops every node of a local cluster. */
@Command(name = "stop", description = "Stop the cluster. Its data stays.")
public final class ClusterStopCommand implements Callable<Integer> {
  /** A node that is paused or busy for longer gets SIGKILL, which loses nothing acknowledged. */
  private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  @Spec @Nullable CommandSpec spec;

  @Mixin DirectoryOption directoryOption = new DirectoryOption();

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.getDirectory();
    int stoppedCount = stopNodes(directory, directory.readLayout());
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .println("Stopped " + stoppedCount + " nodes in " + directory.getPath());
    return 0;
  }

  /** Stops the gateways first, so that their requests can finish. Returns the number of nodes. */
  static int stopNodes(ClusterDirectory directory, ClusterLayout layout) {
    int gatewayCount = stopMembers(directory, layout.getMembers(Role.GATEWAY));
    return gatewayCount + stopMembers(directory, layout.members());
  }

  static int stopMembers(ClusterDirectory directory, List<Member> members) {
    List<NodeProcess> processes =
        members.stream().map(directory::getProcess).filter(NodeProcess::isRunning).toList();
    if (!signalAndWait(processes, ProcessHandle::destroy, SIGNAL_TIMEOUT)
        && !signalAndWait(processes, ProcessHandle::destroyForcibly, KILL_TIMEOUT)) {
      throw new CommandException(
          "Cannot stop "
              + processes.stream().filter(NodeProcess::isRunning).map(NodeProcess::name).toList());
    }
    return processes.size();
  }

  private static boolean signalAndWait(
      List<NodeProcess> processes, Consumer<ProcessHandle> signal, Duration timeout) {
    processes.forEach(process -> process.findHandle().ifPresent(signal));
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (processes.stream().anyMatch(NodeProcess::isRunning)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }
}
