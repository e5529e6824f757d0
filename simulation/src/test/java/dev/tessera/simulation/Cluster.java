package dev.tessera.simulation;

import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.WireVersions;
import dev.tessera.rpc.batch.BatchPolicy;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The nodes and groups of one run, and the coordinator's map of them. */
final class Cluster {
  static final int VOLUME_ID = 1;
  private static final int REPLICA_COUNT = 3;

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final SimulatedWebhooks webhooks;
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final List<StorageNode> storageNodes = new ArrayList<>();
  private final List<WitnessNode> witnesses = new ArrayList<>();
  private final List<GatewayNode> gateways = new ArrayList<>();
  private final List<BlobNode> blobNodes = new ArrayList<>();

  /** Empty unless the gateways store blobs. */
  private final List<Volume> fleetVolumes = new ArrayList<>();

  private final List<Node> nodes = new ArrayList<>();
  private final List<SimulatedGroup> groups = new ArrayList<>();
  private final List<GroupPlacement> placements = new ArrayList<>();
  private double proposalFailureProbability;
  private boolean hasErasure;
  private int slotCount;
  private ReadLimits readLimits;
  private int cacheScale = 1;
  private int poolSize;
  private int lastNodeId;
  private long mapVersion;

  Cluster(Simulator simulator, SimulatedNetwork network) {
    this.simulator = simulator;
    this.network = network;
    this.webhooks = new SimulatedWebhooks(simulator);
    this.slotCount = simulator.drawElement(List.of(4, 16, 16, 1024));
    // The simulated rows are tiny, so only such limits end a batch or a response early.
    this.readLimits =
        slotCount == 4
            ? new ReadLimits(100, 100, ReadLimits.DEFAULT.partBytes())
            : ReadLimits.DEFAULT;
  }

  /** Gives the nodes that start afterwards caches that rarely evict, and few hash collisions. */
  void useLargeCaches() {
    cacheScale = 128;
    slotCount = 1 << 17;
    readLimits = ReadLimits.DEFAULT;
  }

  /** Returns the factor of the sizes of all caches. */
  int getCacheScale() {
    return cacheScale;
  }

  SimulatedWebhooks getWebhooks() {
    return webhooks;
  }

  ReadLimits getReadLimits() {
    return readLimits;
  }

  /** Makes the gateways that start afterwards form cache pools. A random cluster then has one. */
  void setPoolSize(int poolSize) {
    this.poolSize = poolSize;
  }

  /** Returns 0 without pools. */
  int getPoolSize() {
    return poolSize;
  }

  void start() {
    for (int index = simulator.drawInt(4, 5); index > 0; index--) {
      storageNodes.add(new StorageNode(this, "storage" + index));
    }
    for (int index = 1; index <= 2; index++) {
      witnesses.add(new WitnessNode(this, "witness" + index));
      gateways.add(new GatewayNode(this, "gateway" + index, drawPolicy()));
    }
    while (gateways.size() < poolSize) {
      gateways.add(new GatewayNode(this, "gateway" + (gateways.size() + 1), drawPolicy()));
    }
    Stream.of(storageNodes, witnesses, gateways).forEach(nodes::addAll);
    nodes.forEach(Node::start);
    createGroups();
    ClusterMap map = createMap();
    nodes.forEach(node -> node.receiveMap(map));
  }

  /** Only a gateway with a delay forwards tasks, so most members of a pool have one. */
  BatchPolicy drawPolicy() {
    return simulator.drawElement(
        poolSize > 0 && simulator.drawBoolean(0.7)
            ? GatewayNode.DELAYING_POLICIES
            : GatewayNode.POLICIES);
  }

  /**
   * Starts a storage node for each of the ranges between {@code boundaries}, as the preferred
   * leader of that range's group. Three storage nodes form a cell, which has all replicas of their
   * groups. Each cell and every three blob nodes have a volume.
   */
  void startFleet(
      int gatewayCount,
      int witnessCount,
      int blobNodeCount,
      List<ObjectKey> boundaries,
      BatchPolicy policy) {
    int groupCount = boundaries.size() + 1;
    IntStream.range(0, groupCount)
        .forEach(index -> storageNodes.add(new StorageNode(this, "storage" + index)));
    IntStream.range(0, witnessCount)
        .forEach(index -> witnesses.add(new WitnessNode(this, "witness" + index)));
    IntStream.range(0, gatewayCount)
        .forEach(index -> gateways.add(new GatewayNode(this, "gateway" + index, policy)));
    IntStream.range(0, blobNodeCount)
        .forEach(index -> blobNodes.add(new BlobNode(this, "blobs" + index)));
    storageNodes.forEach(Node::start);
    List<NodeRef> hosts =
        Stream.concat(
                storageNodes.stream().map(StorageNode::getSelf),
                blobNodes.stream().map(BlobNode::getSelf))
            .toList();
    for (int index = 0; index < hosts.size(); index += REPLICA_COUNT) {
      fleetVolumes.add(
          new Volume(
              fleetVolumes.size() + 1, 1, hosts.subList(index, index + REPLICA_COUNT), true));
    }
    Stream.of(witnesses, gateways, blobNodes).forEach(nodes::addAll);
    nodes.forEach(Node::start);
    nodes.addAll(storageNodes);
    for (int index = 0; index < groupCount; index++) {
      int cellIndex = index - index % REPLICA_COUNT;
      List<NodeRef> replicas = new ArrayList<>();
      for (int step = 0; step < REPLICA_COUNT; step++) {
        replicas.add(storageNodes.get(cellIndex + (index + step) % REPLICA_COUNT).getSelf());
      }
      KeyRange range =
          new KeyRange(
              index == 0 ? ObjectKey.MIN : boundaries.get(index - 1),
              index == boundaries.size() ? ObjectKey.MAX : boundaries.get(index));
      int witnessId = witnesses.get(index % witnessCount).getSelf().id();
      groups.add(new SimulatedGroup(this, index + 1, replicas));
      placements.add(new GroupPlacement(index + 1, replicas, List.of(range), replicas, witnessId));
    }
    ClusterMap map = createMap();
    nodes.forEach(node -> node.receiveMap(map));
  }

  /** Divides the key space between two groups. A third, if there is one, starts without a range. */
  private void createGroups() {
    ObjectKey boundary = simulator.drawElement(KeySpace.BOUNDARIES);
    List<List<KeyRange>> ranges =
        List.of(
            List.of(new KeyRange(ObjectKey.MIN, boundary)),
            List.of(new KeyRange(boundary, ObjectKey.MAX)),
            List.of());
    for (List<KeyRange> initialRanges : ranges.subList(0, simulator.drawInt(2, 3))) {
      int groupId = groups.size() + 1;
      List<NodeRef> initialVoters = drawReplicas();
      groups.add(new SimulatedGroup(this, groupId, initialVoters));
      placements.add(new GroupPlacement(groupId, initialVoters, initialRanges, initialVoters, 0));
    }
  }

  private List<NodeRef> drawReplicas() {
    return simulator.drawElements(storageNodes, REPLICA_COUNT).stream()
        .map(StorageNode::getSelf)
        .toList();
  }

  void changeReplicas(SimulatedGroup group) {
    updatePlacement(group, drawReplicas(), getPlacement(group).preferredWitness());
  }

  void changePreferredWitness(SimulatedGroup group) {
    updatePlacement(
        group, getPlacement(group).replicas(), simulator.drawElement(witnesses).getSelf().id());
  }

  void updatePlacement(SimulatedGroup group, List<NodeRef> replicas, int witnessId) {
    GroupPlacement old = getPlacement(group);
    placements.set(
        group.getId() - 1,
        new GroupPlacement(
            old.id(), old.initialVoters(), old.initialRanges(), replicas, witnessId));
    simulator.trace(() -> "placement " + getPlacement(group));
    publishMap();
  }

  /** Sends the current map, which reaches each node after a delay of its own. */
  void publishMap() {
    ClusterMap map = createMap();
    for (Node node : nodes) {
      simulator.scheduleWithin(
          0, simulator.drawBoolean(0.1) ? 3_000 : 200, () -> node.receiveMap(map));
    }
  }

  private ClusterMap createMap() {
    List<NodeInfo> infos = new ArrayList<>();
    storageNodes.forEach(node -> infos.add(describeNode(node, NodeInfo.Role.STORAGE)));
    witnesses.forEach(node -> infos.add(describeNode(node, NodeInfo.Role.WITNESS)));
    if (poolSize > 0) {
      gateways.forEach(gateway -> infos.add(gateway.describeSelf()));
    }
    Volume volume = new Volume(VOLUME_ID, 1, placements.getFirst().initialVoters(), true);
    return new ClusterMap(
        ++mapVersion,
        infos,
        List.copyOf(placements),
        hasBlobs() ? fleetVolumes : List.of(volume),
        WireVersions.VERSION_4,
        hasErasure ? ErasureChecker.STATE : null,
        0);
  }

  private static NodeInfo describeNode(WitnessNode node, NodeInfo.Role role) {
    String name = node.getAddress();
    return new NodeInfo(node.getSelf(), name, role, name, "", node.getProcess().isAlive(), false);
  }

  int allocateNodeId() {
    return ++lastNodeId;
  }

  GroupPlacement getPlacement(SimulatedGroup group) {
    return placements.get(group.getId() - 1);
  }

  /** Returns the witness process or storage node at the address of {@code node}. */
  WitnessNode findNode(NodeRef node) {
    return (WitnessNode)
        nodes.stream()
            .filter(other -> other.getAddress().equals(node.address()))
            .findAny()
            .orElseThrow();
  }

  /** Returns the ID of the group that owns {@code key}, or 0 between a handoff and its adoption. */
  int findOwnerId(ObjectKey key) {
    return groups.stream()
        .filter(group -> group.getRecord().ownsRange(KeyRange.ofKey(key)))
        .mapToInt(SimulatedGroup::getId)
        .findAny()
        .orElse(0);
  }

  SimulatedGroup getGroup(int groupId) {
    return groups.get(groupId - 1);
  }

  List<SimulatedGroup> getGroups() {
    return groups;
  }

  List<Node> getNodes() {
    return nodes;
  }

  List<StorageNode> getStorageNodes() {
    return storageNodes;
  }

  List<WitnessNode> getWitnesses() {
    return witnesses;
  }

  /** Gives the nodes that start afterwards a short erasure deadline, and exact wall clocks. */
  void enableErasure() {
    hasErasure = true;
  }

  boolean hasErasure() {
    return hasErasure;
  }

  boolean hasBlobs() {
    return !fleetVolumes.isEmpty();
  }

  List<BlobNode> getBlobNodes() {
    return blobNodes;
  }

  List<GatewayNode> getGateways() {
    return gateways;
  }

  Simulator getSimulator() {
    return simulator;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  MeterRegistry getMetrics() {
    return metrics;
  }

  int getSlotCount() {
    return slotCount;
  }

  double getProposalFailureProbability() {
    return proposalFailureProbability;
  }

  void setProposalFailureProbability(double probability) {
    proposalFailureProbability = probability;
  }
}
