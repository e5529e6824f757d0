package dev.tessera.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.MachineSpeed;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.NodeRef;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The decision that a node is slow, from noisy reports to the map that a gateway has. */
class SlowNodeTest {
  private static final long DETECTION_MILLIS = 9_000;
  private static final long RECOVERY_MILLIS = 25_000;
  private static final List<String> MACHINES =
      List.of(
          "storage1",
          "storage2",
          "storage3",
          "storage4",
          "storage5",
          "storage6",
          "witness1",
          "witness2");

  enum Cause {
    CPU,
    DISK,
    LINK
  }

  @TempDir Path directory;
  private SimulatedCluster cluster;
  private Random random;
  private boolean sharesCores;
  private NodeRef idleNode;
  private final Map<String, Integer> lostPercents = new HashMap<>();
  private final Map<String, Long> syncMicros = new HashMap<>();

  static LongStream generateSeeds() {
    return LongStream.range(0, 3);
  }

  static Stream<Arguments> generateCases() {
    return generateSeeds()
        .boxed()
        .flatMap(seed -> Stream.of(Cause.values()).map(cause -> Arguments.of(cause, seed)));
  }

  @ParameterizedTest
  @MethodSource("generateCases")
  void movesLeadershipFromASlowNodeAndBack(Cause cause, long seed) {
    startCluster(seed);
    String address = "storage" + (1 + random.nextInt(6));
    setSlowdown(address, cause, 1);
    cluster.network.runFor(DETECTION_MILLIS);
    assertThat(listSlowNames()).containsExactly(address);
    assertThat(listLeaderAddresses()).doesNotContain(address);
    assertThat(cluster.getStatus().impairedNodes()).isEmpty();

    setSlowdown(address, cause, 0.5);
    assertThat(countPlacementChanges(120_000)).isZero();

    setSlowdown(address, cause, 0);
    cluster.network.runFor(RECOVERY_MILLIS);
    assertThat(listSlowNames()).isEmpty();
    assertThat(listLeaderAddresses()).contains(address);
  }

  @ParameterizedTest
  @EnumSource(names = {"CPU", "LINK"})
  void movesShardsFromASlowWitnessAndBack(Cause cause) {
    startCluster(1);
    int witnessId = cluster.nodes.get("witness1").ref().id();
    setSlowdown("witness1", cause, 1);
    cluster.network.runFor(DETECTION_MILLIS);
    assertThat(getMap().groups())
        .extracting(GroupPlacement::preferredWitness)
        .containsOnly(cluster.nodes.get("witness2").ref().id());

    setSlowdown("witness1", cause, 0);
    cluster.network.runFor(RECOVERY_MILLIS);
    assertThat(getMap().groups())
        .filteredOn(group -> group.preferredWitness() == witnessId)
        .hasSize(3);
  }

  @Test
  void usesASlowWitnessThatIsTheLastOne() {
    startCluster(1);
    setSlowdown("witness1", Cause.CPU, 1);
    cluster.network.runFor(DETECTION_MILLIS);
    cluster.killNode("witness2");
    cluster.network.runFor(10_000);
    assertThat(getMap().groups())
        .extracting(GroupPlacement::preferredWitness)
        .containsOnly(cluster.nodes.get("witness1").ref().id());
  }

  @ParameterizedTest
  @MethodSource("generateCases")
  void movesNothingWhileAllNodesAreEquallySlow(Cause cause, long seed) {
    startCluster(seed);
    MACHINES.forEach(address -> setSlowdown(address, cause, 1));
    assertThat(countPlacementChanges(60_000)).isZero();
  }

  @ParameterizedTest
  @MethodSource("generateCases")
  void ignoresShortSlowdowns(Cause cause, long seed) {
    startCluster(seed);
    for (int round = 0; round < 10; round++) {
      setSlowdown("storage1", cause, 1);
      assertThat(countPlacementChanges(2_000)).isZero();
      setSlowdown("storage1", cause, 0);
      assertThat(countPlacementChanges(2_000 + random.nextInt(2_000))).isZero();
    }
  }

  @Test
  void countsNoTimeInWhichANodeWasDown() {
    startCluster(1);
    cluster.network.partition = (first, _) -> first.equals("storage1");
    cluster.network.runFor(10_000);
    cluster.network.partition = (_, _) -> false;
    setSlowdown("storage1", Cause.DISK, 1);
    cluster.network.runFor(2_000);
    setSlowdown("storage1", Cause.DISK, 0);
    cluster.network.runFor(5_000);
    assertThat(listSlowNames()).isEmpty();
  }

  @Test
  void ignoresTheSyncsOfAHotCell() {
    cluster = new SimulatedCluster(directory);
    startCluster(1, 9);
    getMap()
        .groups()
        .getFirst()
        .replicas()
        .forEach(node -> setSlowdown(node.address(), Cause.DISK, 1));
    assertThat(countPlacementChanges(30_000)).isZero();
  }

  @Test
  void ignoresTheLinkOfAHotLeader() {
    startCluster(1);
    GroupPlacement group = getMap().groups().getFirst();
    cluster.storage.readRatesByGroupId.put(group.id(), 200_000);
    setSlowdown(group.initialVoters().getFirst().address(), Cause.LINK, 1);
    assertThat(countPlacementChanges(30_000)).isZero();
  }

  @Test
  void ignoresProcessesThatShareTheirCores() {
    sharesCores = true;
    startCluster(1);
    setSlowdown("storage1", Cause.CPU, 1);
    assertThat(countPlacementChanges(30_000)).isZero();
  }

  @Test
  void marksOnlyTheSlowestNodeOfACell() {
    startCluster(1);
    List<NodeRef> cell = getMap().groups().getFirst().replicas();
    setSlowdown(cell.get(0).address(), Cause.CPU, 1);
    cluster.network.runFor(30_000);
    setSlowdown(cell.get(1).address(), Cause.CPU, 1);
    assertThat(countPlacementChanges(60_000)).isZero();

    setSlowdown(cell.get(1).address(), Cause.CPU, 1.6);
    cluster.network.runFor(DETECTION_MILLIS);
    assertThat(listSlowNames()).containsExactly(cell.get(1).address());
    assertThat(listLeaderAddresses())
        .doesNotContain(cell.get(1).address())
        .contains(cell.get(0).address());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void givesTheLeadershipToTheReplicaWithMoreIdleCores(int idleIndex) {
    startCluster(1);
    List<NodeRef> cell = getMap().groups().getFirst().replicas();
    idleNode = cell.get(idleIndex);
    setSlowdown(cell.getFirst().address(), Cause.CPU, 1);
    cluster.network.runFor(DETECTION_MILLIS);
    assertThat(getMap().groups().getFirst().replicas().getFirst()).isEqualTo(idleNode);
  }

  /** The machine is slow only while it has load, which is the worst case for flapping. */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void returnsEverLaterToANodeThatItsLoadSlows(long seed) {
    startCluster(seed);
    List<Integer> returnSeconds = new ArrayList<>();
    boolean wasSlow = false;
    for (int second = 0; second < 1_200; second++) {
      boolean isSlow = !listSlowNames().isEmpty();
      if (wasSlow && !isSlow) {
        returnSeconds.add(second);
      }
      wasSlow = isSlow;
      setSlowdown("storage1", Cause.CPU, isSlow ? 0 : 1);
      cluster.network.runFor(1_000);
    }
    assertThat(returnSeconds).hasSize(3);
  }

  @Test
  void keepsTheDecisionAfterTheCoordinatorLeaderFails() {
    startCluster(1);
    setSlowdown("storage1", Cause.CPU, 1);
    cluster.network.runFor(DETECTION_MILLIS);
    cluster.killNode(cluster.raft.getLeader().address());
    for (int second = 0; second < 40; second++) {
      cluster.network.runFor(1_000);
      assertThat(listSlowNames()).containsExactly("storage1");
    }
    assertThat(
            cluster
                .nodes
                .get(cluster.raft.getLeader().address())
                .meters()
                .get("tessera.cluster.nodes.slow")
                .tag("node_role", "storage")
                .gauge()
                .value())
        .isOne();
  }

  @Test
  void marksNoNodeBeforeTheUpgradeIsFinalized() {
    cluster = new SimulatedCluster(directory);
    cluster.maxWireVersion = MachineSpeed.WIRE_VERSION - 1;
    startCluster(1, 6);
    setSlowdown("storage1", Cause.CPU, 1);
    assertThat(countPlacementChanges(30_000)).isZero();
  }

  /** A {@code degree} of 1 is clearly above the limit, and 0.5 is between the two limits. */
  private void setSlowdown(String address, Cause cause, double degree) {
    switch (cause) {
      case CPU -> lostPercents.put(address, (int) (50 * degree));
      case DISK -> syncMicros.put(address, (long) (25_000 * degree));
      case LINK -> cluster.network.linkDelaysMillis.put(address, (long) (12 * degree));
    }
  }

  private void startCluster(long seed) {
    cluster = new SimulatedCluster(directory, seed);
    startCluster(seed, 6);
  }

  private void startCluster(long seed, int storageCount) {
    random = new Random(seed);
    cluster.usesFailureDetectors = true;
    cluster.startNode("witness1");
    cluster.startNode("witness2");
    cluster.startCluster(storageCount);
    cluster.nodes.forEach((address, node) -> {
      if (address.startsWith("storage") || address.startsWith("witness")) {
        node.client().reportSpeed(() -> drawSpeed(node.ref()));
      }
    });
    cluster.network.runFor(10_000 + random.nextInt(1_000));
  }

  private MachineSpeed drawSpeed(NodeRef node) {
    return new MachineSpeed(
        sharesCores ? 1 : node.id(),
        lostPercents.getOrDefault(node.address(), 0) + random.nextInt(15),
        node.address().startsWith("witness")
            ? 0
            : syncMicros.getOrDefault(node.address(), 0L) + random.nextLong(1_000, 3_000),
        0,
        node.equals(idleNode) ? 400 : 50);
  }

  private int countPlacementChanges(long durationMillis) {
    int changeCount = 0;
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      ClusterMap previous = getMap();
      cluster.network.runFor(100);
      changeCount +=
          previous.nodes().equals(getMap().nodes()) && previous.groups().equals(getMap().groups())
              ? 0
              : 1;
    }
    return changeCount;
  }

  private List<String> listSlowNames() {
    return getMap().nodes().stream().filter(NodeInfo::slow).map(NodeInfo::name).toList();
  }

  private List<String> listLeaderAddresses() {
    return getMap().groups().stream().map(group -> group.replicas().getFirst().address()).toList();
  }

  private ClusterMap getMap() {
    return cluster.getClient("gateway1").getMap();
  }
}
