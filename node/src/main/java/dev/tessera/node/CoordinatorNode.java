package dev.tessera.node;

import static java.util.Objects.requireNonNull;

import dev.tessera.command.config.Converters;
import dev.tessera.command.config.Settings;
import dev.tessera.coordinator.CoordinatorContext;
import dev.tessera.coordinator.CoordinatorService;
import dev.tessera.coordinator.CoordinatorSettings;
import dev.tessera.coordinator.EmptyVoterReplacement;
import dev.tessera.coordinator.ForeignLogs;
import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.disk.store.StoreOptions;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.raft.jraft.RaftSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** Assembles a coordinator. */
@Command(
    name = "coordinator",
    description = "Run a coordinator, which keeps membership, placement, buckets and access keys.")
public final class CoordinatorNode extends NodeCommand {
  private static final long STORE_MEMORY_BYTES = 32 << 20;
  private static final int MAX_SERVER_THREAD_COUNT = 4;

  /** With many nodes, an election costs more than a short stall (journal/thousand-nodes.md). */
  private static final int ELECTION_DELAY_MILLIS = 1_400;

  @Option(names = "--data-dir", paramLabel = "DIR", description = "Directory of this node's data.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--groups",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Metadata groups for every 3 storage nodes.")
  int groupCount = CoordinatorSettings.DEFAULTS.groupCount();

  @Option(
      names = "--replace-after",
      paramLabel = "DURATION",
      converter = Converters.Period.class,
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description =
          "How long a storage node may be down before its replicas move to other nodes. Default: 5m.")
  Duration replaceAfter = Duration.ofMillis(CoordinatorSettings.DEFAULTS.replaceAfterMillis());

  @Option(
      names = "--expected-storage-nodes",
      paramLabel = "N",
      converter = Converters.Count.class,
      description = "Storage nodes that must run before a new cluster forms.")
  int expectedStorageCount = CoordinatorSettings.DEFAULTS.expectedStorageCount();

  @Option(
      names = "--erasure-deadline",
      paramLabel = "DURATION",
      converter = Converters.Period.class,
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Time within which removed objects are erased from all disks. Default: 30d.")
  Duration erasureDeadline = Duration.ofMillis(ErasureState.INITIAL.deadlineMillis());

  CoordinatorNode() {
    super(NodeInfo.Role.COORDINATOR, 7100);
  }

  @Override
  void validateSettings(CommandSpec commandSpec, Node.Description description) {
    Settings.requireValue(commandSpec, "data-dir", dataDirectory);
    if (erasureDeadline.toMillis() < ErasureState.MIN_DEADLINE_MILLIS
        || erasureDeadline.toMillis() > ErasureState.MAX_DEADLINE_MILLIS) {
      throw new ParameterException(
          commandSpec.commandLine(),
          "erasure-deadline must be from 6h to 3650d. The rows that keep an SDK's retry from applying twice name their keys, and cannot expire earlier.");
    }
    if (!description.coordinatorAddresses().contains(description.advertisedAddress())) {
      throw new ParameterException(
          commandSpec.commandLine(),
          "coordinators="
              + description.coordinatorAddresses()
              + " must contain this node's advertised address, "
              + description.advertisedAddress());
    }
  }

  @Override
  int getServerThreadCount() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() - 1L, 1, MAX_SERVER_THREAD_COUNT);
  }

  @Override
  List<Class<?>> listPreloadedClasses() {
    return List.of(CoordinatorRpc.class, StoreOptions.class);
  }

  @Override
  void startRole(Node node) throws IOException {
    CoordinatorSettings settings =
        new CoordinatorSettings(
            groupCount, replaceAfter.toMillis(), expectedStorageCount, erasureDeadline.toMillis());
    Node.Disk disk =
        node.openDisk(
            requireNonNull(dataDirectory),
            RaftSettings.of(STORE_MEMORY_BYTES, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL));
    RpcLoop loop = node.startLoop("coordinator");
    CoordinatorContext context =
        new CoordinatorContext(
            loop.scheduler(),
            loop.client(),
            Node.startBlockingThread("coordinator-disk"),
            loop.random(),
            InstantSource.system(),
            disk.raftHost(),
            node.getDescription().coordinatorAddresses(),
            settings);
    CoordinatorService.start(context, node.getServer(), disk.dataDirectory(), node.getMeters());
    ForeignLogs.registerHandler(node.getServer(), disk.self(), disk.raftHost());
    EmptyVoterReplacement.start(context, disk.raftHost(), node.getServer());
    CoordinatorClient coordinator = node.createCoordinatorClient(loop, disk.self());
    ReplicaComparisons.connectHost(disk.raftHost(), coordinator);
    coordinator.addListener(
        Runnable::run,
        map ->
            disk.raftHost().setElectionDelayMillis(map.hasManyNodes() ? ELECTION_DELAY_MILLIS : 0));
    coordinator.reportErasure(new ErasureReporter(disk, () -> 0)::getReport);
    coordinator.start();
    node.getLifecycle().addShutdownStep(disk::handOverGroups);
    node.getLifecycle().setReadiness(coordinator::isKeySetCurrent);
  }
}
