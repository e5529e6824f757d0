package dev.tessera.launcher;

import static java.util.Objects.requireNonNull;

import dev.tessera.command.CommandException;
import dev.tessera.command.config.Converters;
import dev.tessera.coordinator.CoordinatorSettings;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Creates a local cluster if necessary, and starts those of its nodes that are not running. */
@Command(
    name = "start",
    description =
        "Start a cluster on loopback, or the stopped nodes of an existing one. A higher count adds nodes.")
public final class ClusterStartCommand implements Callable<Integer> {
  private static final Duration FOREGROUND_POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_GROUP_COUNT = 64;

  @Spec @Nullable CommandSpec spec;

  @Mixin DirectoryOption directoryOption = new DirectoryOption();

  @Option(
      names = "--detach",
      description = "Return once the cluster is ready, and leave it running.")
  boolean detach;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Coordinators: 3 (default) or 5.")
  @Nullable Integer coordinatorCount;

  @Option(
      names = "--storage",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Storage nodes: 3 (default) or more.")
  @Nullable Integer storageCount;

  @Option(
      names = "--witnesses",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Witnesses. Default: 2.")
  @Nullable Integer witnessCount;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Gateways. Default: 2.")
  @Nullable Integer gatewayCount;

  @Option(
      names = "--groups",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Metadata groups for every 3 storage nodes. Default: 3.")
  @Nullable Integer groupCount;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = Converters.Period.class,
      defaultValue = "2m",
      description = "How long to wait for the cluster to become ready.")
  Duration timeout = Duration.ZERO;

  @Option(
      names = "--first-port",
      paramLabel = "PORT",
      defaultValue = "${env:TESSERA_FIRST_PORT:-0}",
      showDefaultValue = Visibility.NEVER,
      description =
          "Where the search for a new cluster's free ports starts, from 12000 to 29999. Default: TESSERA_FIRST_PORT, or a random port.")
  int firstPort;

  @Mixin NodeArguments nodeArguments = new NodeArguments();

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine command = requireNonNull(spec).commandLine();
    validateOptions(command);
    ClusterDirectory directory = directoryOption.getDirectory();
    ClusterLayout layout;
    try (FileChannel _ = directory.acquireLock()) {
      layout = prepareLayout(directory);
      ClusterStarter starter =
          new ClusterStarter(directory, layout, nodeArguments, timeout, command.getErr());
      if (!detach) {
        Runtime.getRuntime().addShutdownHook(new Thread(starter::stopOnExit));
      }
      starter.startNodes();
    }
    printInstructions(directory, layout, command.getOut());
    while (!detach
        && layout.members().stream().anyMatch(member -> directory.getProcess(member).isRunning())) {
      Thread.sleep(FOREGROUND_POLL_INTERVAL);
    }
    return 0;
  }

  private void validateOptions(CommandLine command) {
    if (coordinatorCount != null && coordinatorCount != 3 && coordinatorCount != 5) {
      throw new ParameterException(command, "--coordinators must be 3 or 5");
    }
    if (storageCount != null && storageCount < 3) {
      throw new ParameterException(
          command, "--storage must be at least 3, because every object has 3 replicas");
    }
    if (groupCount != null && groupCount > MAX_GROUP_COUNT) {
      throw new ParameterException(command, "--groups must be at most " + MAX_GROUP_COUNT);
    }
    if (firstPort != 0 && !PortAllocator.isInRange(firstPort)) {
      throw new ParameterException(command, "--first-port must be from 12000 to 29999");
    }
    nodeArguments.validateOptions(command.getCommandSpec());
  }

  private ClusterLayout prepareLayout(ClusterDirectory directory) throws IOException {
    ClusterLayout layout;
    if (directory.hasLayout()) {
      layout = directory.readLayout();
      requireUnchanged("--coordinators", coordinatorCount, layout.getCoordinatorAddresses().size());
      requireUnchanged("--groups", groupCount, layout.groupCount());
    } else {
      directory.createCredentials();
      layout =
          ClusterLayout.createEmpty(
              Objects.requireNonNullElse(groupCount, CoordinatorSettings.DEFAULTS.groupCount()));
    }
    directory.createMissingMasterKey();
    layout = addMembers(layout, Role.COORDINATOR, coordinatorCount, 3);
    layout = addMembers(layout, Role.STORAGE, storageCount, 3);
    layout = addMembers(layout, Role.WITNESS, witnessCount, 2);
    layout = addMembers(layout, Role.GATEWAY, gatewayCount, 2);
    directory.writeLayout(layout);
    return layout;
  }

  private static void requireUnchanged(String option, @Nullable Integer requested, int existing) {
    if (requested != null && requested != existing) {
      throw new CommandException(
          "The cluster was created with " + option + " " + existing + ", which cannot change");
    }
  }

  private ClusterLayout addMembers(
      ClusterLayout layout, Role role, @Nullable Integer requestedCount, int defaultCount) {
    int existingCount = layout.getMembers(role).size();
    if (requestedCount != null && requestedCount < existingCount) {
      throw new CommandException(
          "The cluster has %d %s nodes; remove one with 'cluster remove'"
              .formatted(existingCount, ClusterLayout.formatRole(role)));
    }
    return layout.withMemberCount(
        role,
        Objects.requireNonNullElse(
            requestedCount, existingCount == 0 ? defaultCount : existingCount),
        firstPort);
  }

  private void printInstructions(
      ClusterDirectory directory, ClusterLayout layout, PrintWriter output) {
    String endpoint = directory.formatEndpointUrl(layout);
    output.println("Tessera is ready at " + endpoint);
    output.println();
    output.println(
        "  . "
            + quotePath(directory.getEnvironmentFile())
            + " && aws s3 mb s3://photos --endpoint-url "
            + endpoint);
    output.println();
    output.println(
        detach
            ? "Stop it with: tessera cluster stop --data-dir " + quotePath(directory.getPath())
            : "Press Ctrl-C to stop it.");
  }

  private static String quotePath(Path path) {
    String text = path.toString();
    return text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
