package dev.tessera.launcher;

import static java.util.Objects.requireNonNull;

import dev.tessera.command.CommandException;
import dev.tessera.launcher.ClusterLayout.Member;
import dev.tessera.protocol.cluster.NodeInfo;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Takes a node out of a local cluster's layout. */
@Command(
    name = "remove",
    description =
        "Stop a gateway, a witness or a decommissioned storage node, and never start it again.")
final class ClusterRemoveCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;

  @Mixin DirectoryOption directoryOption = new DirectoryOption();

  @Parameters(paramLabel = "NODE", description = "The node's name.")
  @Nullable String name;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.getDirectory();
    Member member =
        directory.readLayout().members().stream()
            .filter(each -> each.name().equals(name))
            .findAny()
            .orElseThrow(() -> new CommandException("The cluster has no node named " + name));
    boolean wasRunning;
    try (FileChannel _ = directory.acquireLock()) {
      ClusterLayout layout = directory.readLayout();
      checkRemovable(directory, layout, member);
      wasRunning = ClusterStopCommand.stopMembers(directory, List.of(member)) > 0;
      directory.writeLayout(layout.withoutMember(member));
    }
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .println(formatResult(member.role(), directory.getProcess(member), wasRunning));
    return 0;
  }

  /** A storage node that is not running can count as drained without a handover of its blobs. */
  static String formatResult(NodeInfo.Role role, NodeProcess process, boolean wasRunning) {
    return role == NodeInfo.Role.STORAGE && !wasRunning
        ? "Removed %s, which was not running. Unless it was drained while it ran, keep %s: it may hold the only copies of blobs."
            .formatted(process.name(), process.directory())
        : "Removed " + process.name() + ". You can delete " + process.directory();
  }

  private static void checkRemovable(
      ClusterDirectory directory, ClusterLayout layout, Member member) throws IOException {
    if (member.role() == NodeInfo.Role.COORDINATOR) {
      throw new CommandException("The coordinators of a local cluster cannot change");
    }
    if (layout.getMembers(member.role()).size() == 1) {
      throw new CommandException(
          member.name() + " is the only " + ClusterLayout.formatRole(member.role()));
    }
    if (member.role() == NodeInfo.Role.STORAGE) {
      try (ClusterProbe probe = new ClusterProbe(layout, directory.readCredentials())) {
        if (probe.getAdmin().getFormedStatus().join().nodes().stream()
            .anyMatch(node ->
                node.info().ref().address().equals(member.formatRpcAddress())
                    && !node.isDrained())) {
          throw new CommandException("Run 'tessera node decommission " + member.name() + "' first");
        }
      }
    }
  }
}
