package dev.tessera.launcher;

import static java.util.Objects.requireNonNull;

import dev.tessera.command.Json;
import dev.tessera.command.Table;
import dev.tessera.launcher.ClusterLayout.Member;
import dev.tessera.node.NodeState;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Shows the processes and groups of a local cluster. It needs no coordinator and no quorum. */
@Command(
    name = "status",
    description =
        "Show the processes, and each group's epoch, leader and witness. Exits with 1 if a group cannot serve or a node waits.")
public final class ClusterStatusCommand implements Callable<Integer> {
  /** Longer than an epoch change, which seals a healthy group. */
  private static final long RECHECK_DELAY_MILLIS = 500;

  /** The output of {@code --json}. Scripts depend on the component names. */
  public record Report(List<NodeRow> nodes, List<GroupRow> groups, List<String> advice) {}

  /**
   * One node.
   *
   * @param state ready, not ready, unresponsive or stopped
   * @param endpoint the S3 address of a gateway
   */
  public record NodeRow(
      String name,
      String role,
      @Nullable Long pid,
      String state,
      String address,
      String metricsUrl,
      @Nullable String endpoint,
      String logFile,
      String dataDirectory) {}

  /** One group, as of the newest epoch that any responding replica knows. */
  public record GroupRow(
      int id,
      int epoch,
      boolean sealed,
      @Nullable String leader,
      @Nullable String witness,
      List<@Nullable String> replicas,
      int requestsPerSecond) {}

  @Spec @Nullable CommandSpec spec;

  @Mixin DirectoryOption directoryOption = new DirectoryOption();

  @Option(names = "--json", description = "Print JSON instead of tables.")
  boolean printsJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Report report = collectReport(directoryOption.getDirectory());
    if (!report.advice().isEmpty()) {
      Thread.sleep(RECHECK_DELAY_MILLIS);
      report = collectReport(directoryOption.getDirectory());
    }
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    if (printsJson) {
      output.println(Json.MAPPER.writeValueAsString(report));
    } else {
      printTables(report, output);
      report.advice().forEach(advice -> output.println("\n* " + advice));
    }
    return report.advice().isEmpty() ? 0 : 1;
  }

  /** Asks the nodes for their state. Blocks for at most a few seconds. */
  public static Report collectReport(ClusterDirectory directory) throws IOException {
    ClusterLayout layout = directory.readLayout();
    try (ClusterProbe probe = new ClusterProbe(layout, directory.readCredentials())) {
      CompletableFuture<Map<Integer, List<GroupStatus>>> groups = probe.describeGroups();
      Map<Member, NodeState> states = probe.describeNodes().join();
      return new Report(
          layout.members().stream()
              .map(member -> describeNode(member, directory.getProcess(member), states.get(member)))
              .toList(),
          groups.join().entrySet().stream()
              .map(group -> describeGroup(layout, group.getKey(), group.getValue()))
              .toList(),
          Stream.concat(
                  LocalDiagnosis.describeWaitingNodes(layout, states).stream(),
                  LocalDiagnosis.describeUnavailableGroups(groups.join()).stream())
              .toList());
    }
  }

  /** Describes the process of the node {@code name} without asking it for its state. */
  public static NodeRow findNode(ClusterDirectory directory, String name) throws IOException {
    return directory.readLayout().members().stream()
        .filter(member -> member.name().equals(name))
        .map(member -> describeNode(member, directory.getProcess(member), null))
        .findAny()
        .orElseThrow();
  }

  private static NodeRow describeNode(
      Member member, NodeProcess process, @Nullable NodeState state) {
    Long pid = process.findHandle().map(ProcessHandle::pid).orElse(null);
    return new NodeRow(
        member.name(),
        ClusterLayout.formatRole(member.role()),
        pid,
        pid == null
            ? "stopped"
            : state == null ? "unresponsive" : state.ready() ? "ready" : "not ready",
        member.formatRpcAddress(),
        "http://" + member.formatMetricsAddress() + "/metrics",
        member.role() == NodeInfo.Role.GATEWAY ? member.formatS3Address() : null,
        process.getLogFile().toString(),
        process.getDataDirectory().toString());
  }

  private static GroupRow describeGroup(
      ClusterLayout layout, int groupId, List<GroupStatus> statuses) {
    EpochRecord record = ClusterProbe.findNewestRecord(statuses);
    List<@Nullable String> replicas = new ArrayList<>();
    record.fenceSet().forEach(node -> replicas.add(findName(layout, node)));
    return new GroupRow(
        groupId,
        record.epoch(),
        record.sealed(),
        findName(layout, record.leader()),
        findName(layout, record.witness().node()),
        replicas,
        statuses.stream()
            .mapToInt(status -> status.readsPerSecond() + status.writesPerSecond())
            .sum());
  }

  private static @Nullable String findName(ClusterLayout layout, NodeRef node) {
    Member member = layout.findMember(node);
    return member == null ? null : member.name();
  }

  private static void printTables(Report report, PrintWriter output) {
    Table nodes = new Table("NODE", "PID", "STATE", "METRICS", "S3 ENDPOINT");
    report
        .nodes()
        .forEach(node ->
            nodes.addRow(
                node.name(), node.pid(), node.state(), node.metricsUrl(), node.endpoint()));
    nodes.print(output);
    output.println();
    Table groups = new Table("GROUP", "EPOCH", "STATE", "LEADER", "WITNESS");
    report
        .groups()
        .forEach(group ->
            groups.addRow(
                group.id(),
                group.epoch(),
                group.sealed() ? "sealed" : "open",
                group.leader(),
                group.witness()));
    groups.print(output);
  }
}
