package dev.tessera.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.tessera.cli.admin.LostObjectFinder.LostObject;
import dev.tessera.command.CommandException;
import dev.tessera.command.Failures;
import dev.tessera.command.Json;
import dev.tessera.command.Sizes;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.ErasureStatus;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Shows the health of any cluster, as its coordinator sees it. */
@Command(
    name = "status",
    description =
        "Show health, redundancy, capacity and repair progress. Exits with 1 unless the cluster is healthy.")
public final class StatusCommand implements Callable<Integer> {
  private static final int MAX_LOST_OBJECT_COUNT = 10;
  private static final long MAX_SCAN_NANOS = 3_000_000_000L;

  @Spec @Nullable CommandSpec spec;

  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--json", description = "Print JSON instead of text.")
  boolean printsJson;

  @Option(names = "--all-nodes", description = "Print a row for each node, also from 100 nodes on.")
  boolean printsAllNodes;

  /** The output of {@code --json}. */
  record Report(
      Diagnosis.Health health,
      List<String> advice,
      int degradedGroupCount,
      ClusterStatus.VolumeSummary volumes,
      List<ClusterStatus.NodeStatus> nodes,
      List<LostObject> lostObjects,
      @Nullable ErasureStatus erasure) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterOptions.Connection connection = cluster.connect();
    ClusterStatus status = fetchStatus(connection);
    List<LostObject> lostObjects = findLostObjects(connection, status);
    Diagnosis diagnosis = diagnoseCluster(connection, status);
    PrintWriter output = requireNonNull(spec).commandLine().getOut();
    if (printsJson) {
      output.println(
          Json.MAPPER.writeValueAsString(
              new Report(
                  diagnosis.health(),
                  diagnosis.advice(),
                  status.degradedGroupCount(),
                  status.volumes(),
                  status.nodes(),
                  lostObjects,
                  status.erasure())));
    } else {
      printSummary(status, diagnosis, output);
      if (status.map().hasManyNodes() && !printsAllNodes) {
        NodeTable.printTotals(status.nodes(), output);
      } else {
        NodeTable.printNodes(status.nodes(), output);
      }
      diagnosis.advice().forEach(advice -> output.println("\n* " + advice));
      if (!lostObjects.isEmpty()) {
        output.println("\nThe lost objects include:");
        lostObjects.forEach(object -> output.println("  " + object.formatLine()));
      }
    }
    return diagnosis.health() == Diagnosis.Health.HEALTHY ? 0 : 1;
  }

  /** Returns the first lost objects, as far as a short scan finds them. */
  private List<LostObject> findLostObjects(
      ClusterOptions.Connection connection, ClusterStatus status) throws InterruptedException {
    List<LostObject> objects = new ArrayList<>();
    if (status.volumes().lostBlobCount() > 0) {
      long startNanos = System.nanoTime();
      try {
        new LostObjectFinder(connection)
            .findObjects(
                status,
                objects::add,
                () ->
                    objects.size() >= MAX_LOST_OBJECT_COUNT
                        || System.nanoTime() - startNanos > MAX_SCAN_NANOS);
      } catch (CommandException | CompletionException failure) {
        requireNonNull(spec).commandLine().getErr().println(Failures.describe(failure));
      }
    }
    return objects.subList(0, Math.min(objects.size(), MAX_LOST_OBJECT_COUNT));
  }

  /** A storage node that waits makes its groups degraded, so a healthy cluster has none. */
  private static Diagnosis diagnoseCluster(
      ClusterOptions.Connection connection, ClusterStatus status) {
    Diagnosis diagnosis = Diagnosis.of(status);
    if (diagnosis.health() == Diagnosis.Health.HEALTHY) {
      return diagnosis;
    }
    List<String> waits =
        WaitingNodes.describeWaits(
            connection.loop(),
            status.map().nodes().stream()
                .map(node ->
                    new WaitingNodes.Contact(node.name(), node.role(), node.ref().address()))
                .distinct()
                .toList());
    return new Diagnosis(
        diagnosis.health(), Stream.concat(waits.stream(), diagnosis.advice().stream()).toList());
  }

  private ClusterStatus fetchStatus(ClusterOptions.Connection connection) throws IOException {
    try {
      ClusterStatus status = connection.admin().getStatus().join();
      // A node counts as live for seconds after its stop, and operators then stop the next one.
      return Diagnosis.of(status).health() == Diagnosis.Health.HEALTHY
          ? connection.admin().getCurrentStatus().join()
          : status;
    } catch (CompletionException exception) {
      if (RpcException.hasCode(exception, RpcException.Code.OVERLOADED)) {
        throw exception; // A leader responded, and its message has the next step.
      }
      throw new CommandException(
          Failures.describe(exception)
              + "\nIf that names a wrong address or setting, correct it. Otherwise:"
              + "\nA majority of the coordinators must run. Object requests continue without them."
              + "\nIf a majority of their disks is lost, stop all coordinators and start them with empty data directories: see docs/recovery.md."
              + WaitingNodes.describeWaits(connection.loop(), cluster.listContacts()).stream()
                  .map(advice -> "\n" + advice)
                  .collect(Collectors.joining()));
    }
  }

  private static void printSummary(ClusterStatus status, Diagnosis diagnosis, PrintWriter output) {
    int groupCount = status.map().groups().size();
    int volumeCount = status.map().volumes().size();
    ClusterStatus.VolumeSummary volumes = status.volumes();
    List<ClusterStatus.NodeStatus> liveNodes =
        status.nodes().stream().filter(node -> node.health() == NodeHealth.LIVE).toList();
    output.println("Health:      " + diagnosis.health().name().toLowerCase(Locale.ROOT));
    output.printf(
        "Redundancy:  %d of %d metadata groups and %d of %d volumes have 3 replicas%n",
        groupCount - status.degradedGroupCount(),
        groupCount,
        volumeCount - volumes.degradedCount(),
        volumeCount);
    output.printf(
        "Capacity:    %s free of %s, before replication%n",
        Sizes.format(liveNodes.stream().mapToLong(ClusterStatus.NodeStatus::freeBytes).sum()),
        Sizes.format(liveNodes.stream().mapToLong(ClusterStatus.NodeStatus::capacityBytes).sum()));
    output.println(
        "Repair:      "
            + (volumes.movingCount() == 0
                ? "no volume is moving"
                : volumes.movingCount()
                    + " volumes are moving, "
                    + Sizes.format(volumes.bytesToCopy())
                    + " left to copy"));
    output.println("Erasure:     " + ErasureSummary.describeStatus(status.erasure()));
    output.println();
  }
}
