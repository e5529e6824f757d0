package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.admin.ClusterOptions.Connection;
import dev.tessera.command.CommandException;
import dev.tessera.command.Failures;
import dev.tessera.command.Json;
import dev.tessera.command.Sizes;
import dev.tessera.command.Table;
import dev.tessera.command.config.Converters;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.task.TaskRpc;
import dev.tessera.protocol.task.TaskRpc.TaskList;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.WireVersions;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** The commands that show the background tasks of the storage nodes, and change their rates. */
@Command(
    name = "task",
    description = "Show the background tasks of the storage nodes, or change their rates.",
    subcommands = {TaskCommand.ListTasks.class, TaskCommand.SetRate.class})
public final class TaskCommand {
  /** One line of the output. */
  record Row(String node, TaskStatus task) {}

  /** Calls the selected nodes in parallel, and prints the tasks of those that respond. */
  abstract static class NodeCalls extends AdminCommand {
    private static final long TIMEOUT_MILLIS = 5_000;

    @Option(names = "--node", paramLabel = "NAME", description = "Only this storage node.")
    @Nullable String nodeName;

    @Option(names = "--json", description = "Print JSON instead of a table.")
    boolean printsJson;

    /** Returns the number of rows, or throws after printing them if a node has not responded. */
    <Q> int printTasks(
        Connection connection,
        RpcMethod<Q, TaskList> method,
        Q request,
        Predicate<TaskStatus> isShown,
        PrintWriter output) {
      Map<String, CompletableFuture<TaskList>> callsByName = new LinkedHashMap<>();
      for (NodeInfo node : selectNodes(connection)) {
        callsByName.put(
            node.name(),
            connection.loop().call(node.ref().address(), method, request, TIMEOUT_MILLIS));
      }
      List<Row> rows = new ArrayList<>();
      List<String> failures = new ArrayList<>();
      callsByName.forEach((name, call) -> {
        try {
          call.join().tasks().stream()
              .filter(isShown)
              .sorted(Comparator.comparing(TaskStatus::name).thenComparing(TaskStatus::disk))
              .forEach(task -> rows.add(new Row(name, task)));
        } catch (CompletionException failure) {
          failures.add(name + " (" + Failures.describe(failure) + ")");
        }
      });
      if (printsJson) {
        output.println(Json.MAPPER.writeValueAsString(rows));
      } else if (!rows.isEmpty()) {
        printTable(rows, output);
      }
      if (!failures.isEmpty()) {
        throw new CommandException("No response from " + String.join(", ", failures));
      }
      return rows.size();
    }

    private List<NodeInfo> selectNodes(Connection connection) {
      ClusterMap map = connection.admin().fetchState().join().map();
      if (!map.allowsWireVersion(WireVersions.VERSION_4)) {
        throw new CommandException("This command needs 'tessera upgrade finalize' first");
      }
      List<NodeInfo> nodes =
          map.nodes().stream()
              .filter(node -> node.role() == NodeInfo.Role.STORAGE)
              .filter(node -> nodeName == null || node.name().equals(nodeName))
              .sorted(Comparator.comparing(NodeInfo::name))
              .toList();
      if (nodes.isEmpty() && nodeName != null) {
        throw new CommandException("No storage node is named " + nodeName);
      }
      return nodes;
    }
  }

  @Command(name = "list", description = "List the tasks with their remaining work and rates.")
  static final class ListTasks extends NodeCalls {
    private static final long MIN_LONG_STEP_MILLIS = 5_000;

    @Option(
        names = "--all",
        description = "Include the tasks that have no remaining work, rate or failure.")
    boolean showsAll;

    @Override
    protected void runCommand(Connection connection, PrintWriter output) {
      printTasks(connection, TaskRpc.LIST_TASKS, Empty.INSTANCE, this::isShown, output);
    }

    private boolean isShown(TaskStatus task) {
      return showsAll
          || task.bytesPerSecond() > 0
          || task.failureCount() > 0
          || task.runningMillis() >= MIN_LONG_STEP_MILLIS
          || (task.backlog() != null && task.backlog().count() > 0);
    }
  }

  @Command(name = "set-rate", description = "Change a task's rate until its node restarts.")
  static final class SetRate extends NodeCalls {
    @Parameters(index = "0", paramLabel = "TASK", description = "For example, repair or scrub.")
    @Nullable String taskName;

    @Parameters(
        index = "1",
        paramLabel = "SIZE",
        converter = Converters.Size.class,
        description = "Bytes per second for each disk, such as 64MiB.")
    @Nullable Long bytesPerSecond;

    @Option(names = "--disk", paramLabel = "DIR", description = "Only this data directory.")
    @Nullable String directory;

    @Override
    protected void runCommand(Connection connection, PrintWriter output) {
      var request =
          new TaskRpc.SetRate(
              requireNonNull(taskName),
              requireNonNull(bytesPerSecond),
              directory == null ? "" : Path.of(directory).normalize().toString());
      if (request.bytesPerSecond() < TaskRpc.MIN_BYTES_PER_SECOND) {
        throw new ParameterException(
            requireNonNull(spec).commandLine(),
            "SIZE must be at least " + Sizes.format(TaskRpc.MIN_BYTES_PER_SECOND));
      }
      if (printTasks(connection, TaskRpc.SET_TASK_RATE, request, _ -> true, output) == 0) {
        throw new CommandException(
            "No task named "
                + taskName
                + (directory == null ? "" : " on " + directory)
                + " has a rate; see 'tessera task list'");
      }
    }
  }

  private static void printTable(List<Row> rows, PrintWriter output) {
    Table table = new Table("NODE", "TASK", "REMAINING", "RATE", "STEPS", "STATE", "DISK");
    for (Row row : rows) {
      TaskStatus task = row.task();
      table.addRow(
          row.node(),
          task.name(),
          formatBacklog(task.backlog()),
          task.bytesPerSecond() == 0 ? null : Sizes.format(task.bytesPerSecond()) + "/s",
          task.stepCount(),
          formatState(task),
          task.disk().isEmpty() ? null : task.disk());
    }
    table.print(output);
  }

  private static @Nullable String formatBacklog(TaskStatus.@Nullable Backlog backlog) {
    if (backlog == null) {
      return null;
    }
    return backlog.unit().equals(TaskStatus.Backlog.BYTES)
        ? Sizes.format(backlog.count())
        : backlog.count() + " " + backlog.unit();
  }

  private static String formatState(TaskStatus task) {
    if (task.failureCount() > 0) {
      return "failed " + task.failureCount() + " times: " + task.failure();
    }
    return task.runningMillis() == 0
        ? "waiting"
        : "running for " + task.runningMillis() / 1000 + " s";
  }
}
