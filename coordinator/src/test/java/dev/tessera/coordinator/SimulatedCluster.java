package dev.tessera.coordinator;

import dev.tessera.coordinator.client.CoordinatorAdmin;
import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.coordinator.placement.StorageModel;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.CommitMark;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.HeartbeatDetector;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Production coordinators and clients on a simulated network, with modelled storage. */
final class SimulatedCluster {
  static final List<String> ADDRESSES = List.of("coordinator1", "coordinator2", "coordinator3");
  static final long REPLACE_AFTER_MILLIS = 60_000;

  record Node(
      NodeRef ref, SimulatedNetwork.Host host, CoordinatorClient client, MeterRegistry meters) {}

  final SimulatedNetwork network = new SimulatedNetwork();
  final Map<String, Node> nodes = new TreeMap<>();
  final Map<String, Long> clockOffsetsMillis = new TreeMap<>();
  final Map<String, String> zones = new TreeMap<>();
  final CoordinatorAdmin admin;
  SimulatedRaftGroup raft = new SimulatedRaftGroup(network);
  List<String> coordinatorAddresses = ADDRESSES;
  int expectedStorageCount = 3;
  boolean usesFailureDetectors;
  int maxWireVersion = WireVersions.SUPPORTED.max();
  final StorageModel storage = new StorageModel();
  private final Random random;
  private final Path directory;
  private int lastNodeId;

  SimulatedCluster(Path directory) {
    this(directory, 1);
  }

  SimulatedCluster(Path directory, long seed) {
    this.random = new Random(seed);
    this.directory = directory;
    SimulatedNetwork.Host host = network.startHost("admin");
    admin = new CoordinatorAdmin(host, host, random, ADDRESSES, "operator=test");
    host.scheduleRepeating(1_000, () -> storage.followMap(getNewestMap(), this::isRunning));
  }

  /** Starts three coordinators, storage nodes in three zones, and two gateways. */
  void startCluster(int storageCount) {
    ADDRESSES.forEach(this::startNode);
    IntStream.rangeClosed(1, storageCount).forEach(index -> startNode("storage" + index));
    startNode("gateway1");
    startNode("gateway2");
    network.waitUntil(
        3_000, () -> nodes.values().stream().allMatch(node -> node.client.isFormed()));
    network.runFor(3_000);
  }

  /** Starts a node with an empty disk. The address is its role and a digit. */
  Node startNode(String address) {
    return startNode(new NodeRef(++lastNodeId, address));
  }

  /** Starts a node on the disk of {@code ref}, in place of any process at its address. */
  Node startNode(NodeRef ref) {
    String address = ref.address();
    if (nodes.containsKey(address)) {
      killNode(address);
    }
    SimulatedNetwork.Host host = network.startHost(address);
    Role role = Role.valueOf(address.substring(0, address.length() - 1).toUpperCase(Locale.ROOT));
    String zone = zones.getOrDefault(address, "zone" + address.charAt(address.length() - 1) % 3);
    CoordinatorClient client =
        new CoordinatorClient(
            host,
            usesFailureDetectors ? startDetector(host) : host,
            random,
            () ->
                Instant.ofEpochMilli(
                    host.getMillis() + clockOffsetsMillis.getOrDefault(address, 0L)),
            coordinatorAddresses,
            new NodeInfo(ref, address, role, zone, "", true, false, false, maxWireVersion));
    Path dataDirectory = directory.resolve("node" + ref.id());
    dataDirectory.toFile().mkdirs();
    MeterRegistry meters = new SimpleMeterRegistry();
    if (role == Role.STORAGE) {
      client.serveState(
          host,
          new RecordFile<>(dataDirectory.resolve("state"), StateDelta.class),
          new RecordFile<>(dataDirectory.resolve("state-recovery"), StateDelta.class),
          new RecordFile<>(dataDirectory.resolve("state-mark"), CommitMark.class),
          host);
      client.setStartedWithGroups(!storage.getReport(ref.id()).groups().isEmpty());
      client.reportGroups(() -> storage.getReport(ref.id()).groups());
      client.reportBlobs(() -> storage.getReport(ref.id()).blobs());
    } else if (role == Role.COORDINATOR) {
      CoordinatorSettings settings =
          new CoordinatorSettings(3, REPLACE_AFTER_MILLIS, expectedStorageCount);
      CoordinatorService.start(
          new CoordinatorContext(
              host,
              host,
              host,
              random,
              () ->
                  Instant.ofEpochMilli(
                      host.getMillis() + clockOffsetsMillis.getOrDefault(ref.address(), 0L)),
              raft.createHost(host, ref),
              coordinatorAddresses,
              settings),
          host,
          dataDirectory,
          meters);
    }
    client.start();
    Node node = new Node(ref, host, client, meters);
    nodes.put(address, node);
    return node;
  }

  private static RpcClient startDetector(SimulatedNetwork.Host host) {
    host.register(HeartbeatDetector.HEARTBEAT, CompletableFuture::completedFuture);
    HeartbeatDetector detector = new HeartbeatDetector(host, host);
    detector.start();
    return detector.monitorClient(host);
  }

  Path getDataDirectory(String address) {
    return directory.resolve("node" + nodes.get(address).ref.id());
  }

  /** Deletes both of a storage node's copies of the cluster state. */
  void deleteStateFiles(String address) throws IOException {
    Path dataDirectory = getDataDirectory(address);
    Files.delete(dataDirectory.resolve("state"));
    Files.delete(dataDirectory.resolve("state-recovery"));
  }

  void killNode(String address) {
    nodes.get(address).host.kill();
  }

  CoordinatorClient getClient(String address) {
    return nodes.get(address).client;
  }

  BucketRegistry getRegistry(String address) {
    return getClient(address).createBucketRegistry(nodes.get(address).host);
  }

  CoordinatorAdmin createAdmin(List<String> addresses) {
    SimulatedNetwork.Host host = network.startHost("admin of " + addresses);
    return new CoordinatorAdmin(host, host, random, addresses, "operator=test");
  }

  ClusterStatus getStatus() {
    return network.await(admin.getStatus());
  }

  /** Returns the sum over all values of the gauge's tags. */
  double getLeaderGauge(String name) {
    return nodes.get(raft.getLeader().address()).meters.get(name).gauges().stream()
        .mapToDouble(Gauge::value)
        .sum();
  }

  long execute(Command command) {
    return network.await(admin.executeCommand(command));
  }

  private ClusterMap getNewestMap() {
    return nodes.values().stream()
        .map(node -> node.client.getMap())
        .max(Comparator.comparingLong(ClusterMap::version))
        .orElse(ClusterMap.EMPTY);
  }

  private boolean isRunning(int nodeId) {
    return nodes.values().stream()
        .anyMatch(node -> node.ref.id() == nodeId && node.host.isRunning());
  }
}
