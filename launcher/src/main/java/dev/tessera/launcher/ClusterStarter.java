package dev.tessera.launcher;

import dev.tessera.command.CommandException;
import dev.tessera.launcher.ClusterLayout.Member;
import dev.tessera.node.NodeState;
import dev.tessera.rpc.netty.ClusterCredentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Starts the processes of a local cluster. */
final class ClusterStarter {
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  private final ClusterDirectory directory;
  private final ClusterLayout layout;
  private final NodeArguments nodeArguments;
  private final Duration timeout;
  private final PrintWriter progress;
  private volatile boolean isExiting;

  ClusterStarter(
      ClusterDirectory directory,
      ClusterLayout layout,
      NodeArguments nodeArguments,
      Duration timeout,
      PrintWriter progress) {
    this.directory = directory;
    this.layout = layout;
    this.nodeArguments = nodeArguments;
    this.timeout = timeout;
    this.progress = progress;
  }

  /** Starts the nodes that are not running, and waits until the cluster is ready. */
  void startNodes() throws IOException, InterruptedException {
    ClusterCredentials credentials = directory.readCredentials();
    List<Member> stopped =
        layout.members().stream()
            .filter(member -> !directory.getProcess(member).isRunning())
            .toList();
    progress.println(
        "Starting "
            + stopped.size()
            + " of "
            + layout.members().size()
            + " nodes in "
            + directory.getPath());
    waitUntilPortsAreFree(stopped);
    for (Member member : stopped) {
      startNode(member);
    }
    directory.writeEnvironment(layout);
    try (ClusterProbe probe = new ClusterProbe(layout, credentials)) {
      waitUntilReady(probe);
      if (!layout.keyInstalled()) {
        probe.getAdmin().createAccessKey(layout.adminKey()).join();
        directory.writeLayout(layout.withKeyInstalled());
      }
    } catch (CommandException exception) {
      // An established cluster may be serving without the node that failed.
      if (!layout.keyInstalled()) {
        ClusterStopCommand.stopNodes(directory, layout);
      }
      throw exception;
    }
  }

  /**
   * The nodes of a copied directory have the same ports and credentials, so they would pass the
   * readiness check in place of this cluster's. A killed process needs a moment to close its port.
   */
  private static void waitUntilPortsAreFree(List<Member> members) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PORT_RELEASE_TIMEOUT.toNanos();
    for (Member member : members) {
      while (!PortAllocator.isFree(member.firstPort())) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new CommandException(
              "The address %s of %s is in use. Stop the other process, which may belong to a copy of this cluster."
                  .formatted(member.formatRpcAddress(), member.name()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private synchronized void startNode(Member member) throws IOException {
    if (!isExiting) {
      directory.getProcess(member).start(nodeArguments.buildArguments(directory, layout, member));
    }
  }

  /**
   * Stops all nodes, also those that a later command has added. Excludes {@link #startNode}, so
   * that an early Ctrl-C leaves no node behind.
   */
  synchronized void stopOnExit() {
    isExiting = true;
    ClusterLayout currentLayout;
    try {
      currentLayout = directory.readLayout();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    ClusterStopCommand.stopNodes(directory, currentLayout);
  }

  private void waitUntilReady(ClusterProbe probe) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Duration nextReport = PROGRESS_INTERVAL;
    Set<Member> restartedMembers = new HashSet<>();
    for (String unmetCondition = probe.findUnmetCondition();
        unmetCondition != null;
        unmetCondition = probe.findUnmetCondition()) {
      Thread.sleep(POLL_INTERVAL);
      for (Member member : layout.members()) {
        NodeProcess process = directory.getProcess(member);
        if (process.isRunning()) {
          continue;
        }
        if (process.readLogTail().contains(NodeState.RETIREMENT_ADVICE)
            && restartedMembers.add(member)) {
          progress.println(member.name() + " has an old disk, and starts again with a new ID");
          startNode(member);
        } else {
          throw new CommandException(
              isExiting
                  ? "Interrupted"
                  : member.name()
                      + " exited. The end of "
                      + process.getLogFile()
                      + ":\n"
                      + process.readLogTail());
        }
      }
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (elapsed.compareTo(timeout) > 0) {
        throw new CommandException(
            "The cluster is not ready after %d s (%s). See %s/*/node.log"
                .formatted(timeout.toSeconds(), unmetCondition, directory.getPath()));
      }
      if (elapsed.compareTo(nextReport) > 0) {
        progress.println("Waiting (" + unmetCondition + ")");
        nextReport = nextReport.plus(PROGRESS_INTERVAL);
      }
    }
  }
}
