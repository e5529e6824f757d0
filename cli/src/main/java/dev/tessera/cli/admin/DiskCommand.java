package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.admin.ClusterOptions.Connection;
import dev.tessera.command.CommandException;
import dev.tessera.command.Failures;
import dev.tessera.command.Json;
import dev.tessera.command.Sizes;
import dev.tessera.command.Table;
import dev.tessera.protocol.blob.DiskReport;
import dev.tessera.protocol.blob.DiskRpc;
import dev.tessera.protocol.blob.DiskRpc.DiskAction;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.WireVersions;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that show and change the disks of running storage nodes (docs/disks.md). */
@Command(
    name = "disk",
    description = "List, add, drain, remove or replace the disks of storage nodes.",
    subcommands = {
      DiskCommand.ListDisks.class,
      DiskCommand.Add.class,
      DiskCommand.Drain.class,
      DiskCommand.Remove.class,
      DiskCommand.Replace.class
    })
public final class DiskCommand {
  /** One line of the list. */
  record Row(String node, DiskReport disk) {}

  @Command(name = "list", description = "List the disks of the running storage nodes.")
  static final class ListDisks extends AdminCommand {
    @Option(names = "--node", paramLabel = "NODE", description = "Only this storage node.")
    @Nullable String nodeName;

    @Option(names = "--json", description = "Print JSON instead of a table.")
    boolean printsJson;

    @Override
    protected void runCommand(Connection connection, PrintWriter output) {
      ClusterStatus status = connection.admin().getCurrentStatus().join();
      requireFinalized(status.map());
      NodeRef selected = nodeName == null ? null : findStorageNode(status.map(), nodeName).ref();
      List<Row> rows =
          status.nodes().stream()
              .filter(node ->
                  node.health() == NodeHealth.LIVE
                      && (selected == null || node.info().ref().equals(selected)))
              .sorted(Comparator.comparing(node -> node.info().name()))
              .flatMap(node -> node.disks().stream().map(disk -> new Row(node.info().name(), disk)))
              .toList();
      if (selected != null
          && status.nodes().stream()
              .anyMatch(
                  node -> node.info().ref().equals(selected) && node.health() != NodeHealth.LIVE)) {
        throw new CommandException(nodeName + " is not running");
      }
      if (printsJson) {
        output.println(Json.MAPPER.writeValueAsString(rows));
      } else {
        printTable(rows, output);
      }
    }
  }

  /** Sends one action to one node. */
  abstract static class Change extends AdminCommand {
    private static final long TIMEOUT_MILLIS = 30_000;

    @Parameters(
        index = "0",
        paramLabel = "NODE",
        description = "The storage node's name, ID or address, as in 'tessera status'.")
    @Nullable String nodeName;

    @Parameters(
        index = "1",
        paramLabel = "DIR",
        description = "The disk's absolute path on that node.")
    @Nullable String directory;

    /** Prints the node's disks after the change, and returns the node. */
    NodeInfo applyAction(Connection connection, DiskAction action, PrintWriter output) {
      ClusterMap map = connection.admin().fetchState().join().map();
      requireFinalized(map);
      NodeInfo node = findStorageNode(map, requireNonNull(nodeName));
      var request = new DiskRpc.ChangeDisk(node.ref().id(), action, requireNonNull(directory));
      try {
        DiskRpc.DiskList result =
            connection
                .loop()
                .call(node.ref().address(), DiskRpc.CHANGE_DISK, request, TIMEOUT_MILLIS)
                .join();
        printTable(
            result.disks().stream().map(disk -> new Row(node.name(), disk)).toList(), output);
        return node;
      } catch (CompletionException failure) {
        throw new CommandException(
            "Cannot %s %s on %s: %s"
                .formatted(formatName(action), directory, node.name(), Failures.describe(failure)));
      }
    }
  }

  @Command(
      name = "add",
      description =
          "Use an empty mounted disk, or return a draining, failed or refused one to service.")
  static final class Add extends Change {
    @Override
    protected void runCommand(Connection connection, PrintWriter output) {
      applyAction(connection, DiskAction.ADD, output);
    }
  }

  @Command(
      name = "drain",
      description = "Move a disk's volumes to the node's other disks, and show the progress.")
  static final class Drain extends Change {
    private static final long POLL_MILLIS = 1_000;

    @Option(names = "--no-wait", description = "Start draining, and return.")
    boolean returnsAtOnce;

    @Override
    protected void runCommand(Connection connection, PrintWriter output)
        throws InterruptedException {
      NodeInfo node = applyAction(connection, DiskAction.DRAIN, output);
      output.println(
          "\nDraining continues if the command is interrupted. 'tessera disk add' cancels it.");
      for (String lastMessage = ""; !returnsAtOnce; Thread.sleep(POLL_MILLIS)) {
        DiskReport disk = fetchDisk(connection, node);
        if (disk.state() == DiskReport.State.DRAINED) {
          output.println(
              disk.directory() + " is drained. Run 'tessera disk remove', and then unmount it.");
          return;
        } else if (disk.state() == DiskReport.State.ONLINE
            || disk.state() == DiskReport.State.FULL) {
          throw new CommandException("The draining of " + disk.directory() + " was cancelled");
        }
        String message =
            "%s: %d volumes and %s remain"
                .formatted(
                    formatName(disk.state()), disk.volumeCount(), Sizes.format(disk.liveBytes()));
        if (!message.equals(lastMessage)) {
          lastMessage = message;
          output.println(message);
        }
      }
    }

    private DiskReport fetchDisk(Connection connection, NodeInfo node) {
      String normalized = Path.of(requireNonNull(directory)).normalize().toString();
      return connection.admin().getCurrentStatus().join().nodes().stream()
          .filter(status ->
              status.info().ref().equals(node.ref()) && status.health() == NodeHealth.LIVE)
          .flatMap(status -> status.disks().stream())
          .filter(disk -> disk.directory().equals(normalized))
          .findAny()
          .orElseThrow(() ->
              new CommandException(node.name() + " has stopped, or no longer has " + normalized));
    }
  }

  @Command(
      name = "remove",
      description =
          "Stop using a drained or offline disk. The volumes of an offline one are copied from their other replicas.")
  static final class Remove extends Change {
    @Override
    protected void runCommand(Connection connection, PrintWriter output) {
      applyAction(connection, DiskAction.REMOVE, output);
    }
  }

  @Command(
      name = "replace",
      description =
          "Give up an offline disk, and use the empty one that is now mounted on its directory.")
  static final class Replace extends Change {
    @Override
    protected void runCommand(Connection connection, PrintWriter output) {
      applyAction(connection, DiskAction.REPLACE, output);
    }
  }

  private static void requireFinalized(ClusterMap map) {
    if (!map.allowsWireVersion(WireVersions.VERSION_4)) {
      throw new CommandException("This command needs 'tessera upgrade finalize' first");
    }
  }

  private static NodeInfo findStorageNode(ClusterMap map, String name) {
    NodeInfo node = DecommissionCommand.findNode(map, name);
    if (node.role() != NodeInfo.Role.STORAGE) {
      throw new CommandException(name + " is not a storage node");
    }
    return node;
  }

  static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static void printTable(List<Row> rows, PrintWriter output) {
    Table table = new Table("NODE", "DISK", "STATE", "VOLUMES", "BLOBS", "FREE", "REASON");
    for (Row row : rows) {
      DiskReport disk = row.disk();
      boolean isOpen = disk.capacityBytes() > 0;
      table.addRow(
          row.node(),
          disk.directory(),
          formatName(disk.state()),
          disk.volumeCount(),
          isOpen ? Sizes.format(disk.liveBytes()) : null,
          isOpen ? Sizes.format(disk.freeBytes()) : null,
          disk.reason().isEmpty() ? null : disk.reason());
    }
    table.print(output);
  }
}
