package dev.tessera.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.ClusterStatus.ImpairedNode;
import dev.tessera.protocol.cluster.ClusterStatus.Impairment;
import dev.tessera.protocol.cluster.ClusterStatus.NodeStatus;
import dev.tessera.protocol.cluster.ClusterStatus.VolumeSummary;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeHealth;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.Codec;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DiagnosisTest {
  static final NodeRef NODE = new NodeRef(1, "host:1");
  static final NodeRef VOLUME_REPLICA = new NodeRef(9, "host:9");
  static final NodeStatus GATEWAY = createNode("gateway", Role.GATEWAY, NodeHealth.LIVE, 0);
  static final NodeStatus WITNESS = createNode("witness", Role.WITNESS, NodeHealth.LIVE, 0);

  static final List<NodeStatus> COORDINATORS =
      IntStream.of(11, 12, 13)
          .mapToObj(id ->
              new NodeInfo(
                  new NodeRef(id, "host:" + id),
                  "coordinator-" + id,
                  Role.COORDINATOR,
                  "zone",
                  "",
                  true,
                  false))
          .map(info -> new NodeStatus(info, NodeHealth.LIVE, 1, 0, 0, 0, 0, 0, 0))
          .toList();

  static NodeStatus createNode(String name, Role role, NodeHealth health, long freeBytes) {
    return new NodeStatus(
        new NodeInfo(NODE, name, role, "zone", "", true, false),
        health,
        1,
        0,
        role == Role.STORAGE ? 100 : 0,
        freeBytes,
        0,
        0,
        0);
  }

  static Diagnosis diagnoseCluster(
      boolean hasLeader, int degradedVolumeCount, NodeStatus... nodes) {
    return diagnoseCluster(hasLeader, degradedVolumeCount, List.of(), List.of(), nodes);
  }

  static Diagnosis diagnoseCluster(
      boolean hasLeader,
      int degradedVolumeCount,
      List<Integer> stalledGroupIds,
      List<ClusterStatus.ClockSkew> clockSkews,
      NodeStatus... nodes) {
    return diagnoseCluster(
        hasLeader, degradedVolumeCount, stalledGroupIds, clockSkews, List.of(), nodes);
  }

  static Diagnosis diagnoseCluster(
      boolean hasLeader,
      int degradedVolumeCount,
      List<Integer> stalledGroupIds,
      List<ClusterStatus.ClockSkew> clockSkews,
      List<ClusterStatus.ImpairedNode> impairedNodes,
      NodeStatus... nodes) {
    return diagnoseCluster(
        hasLeader,
        degradedVolumeCount,
        stalledGroupIds,
        clockSkews,
        impairedNodes,
        COORDINATORS.size(),
        nodes);
  }

  static Diagnosis diagnoseCluster(
      boolean hasLeader,
      int degradedVolumeCount,
      List<Integer> stalledGroupIds,
      List<ClusterStatus.ClockSkew> clockSkews,
      List<ClusterStatus.ImpairedNode> impairedNodes,
      int voterCount,
      NodeStatus... nodes) {
    ClusterMap map =
        new ClusterMap(
            1,
            List.of(),
            List.of(new GroupPlacement(1, List.of(), List.of(), List.of(), 0)),
            List.of(new Volume(1, 1, List.of(VOLUME_REPLICA), true)));
    GroupStatus group = Codec.of(GroupStatus.class).decode(new byte[1]);
    return Diagnosis.of(
        new ClusterStatus(
            1,
            1,
            map,
            NODE,
            COORDINATORS.stream().limit(voterCount).map(node -> node.info().ref()).toList(),
            Stream.concat(COORDINATORS.stream(), Stream.of(nodes)).toList(),
            hasLeader ? List.of(group) : List.of(),
            0,
            new VolumeSummary(degradedVolumeCount, 0, 0, 0, 0),
            false,
            stalledGroupIds,
            clockSkews,
            null,
            impairedNodes,
            null));
  }

  static Diagnosis diagnoseImpairments(ImpairedNode... impairedNodes) {
    return diagnoseCluster(true, 0, List.of(), List.of(), List.of(impairedNodes), GATEWAY, WITNESS);
  }

  @Test
  void isDegradedWithUnreachableNodes() {
    Diagnosis diagnosis =
        diagnoseImpairments(
            new ImpairedNode(2, "witness-1", 2, List.of("gateway"), List.of()),
            new ImpairedNode(3, "witness-2", 2, List.of("gateway"), List.of()));
    assertThat(diagnosis.health()).isEqualTo(Diagnosis.Health.DEGRADED);
    assertThat(diagnosis.advice())
        .singleElement()
        .asString()
        .startsWith("gateway and 1 more cannot reach witness-1, witness-2. Check the network");
  }

  @ParameterizedTest
  @EnumSource
  void isDegradedWithImpairedNode(Impairment impairment) {
    Diagnosis diagnosis =
        diagnoseImpairments(new ImpairedNode(2, "node-2", 0, List.of(), List.of(impairment)));
    assertThat(diagnosis.health()).isEqualTo(Diagnosis.Health.DEGRADED);
    assertThat(diagnosis.advice()).singleElement().asString().contains("node-2");
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_READY", "STORAGE_UNREACHABLE"})
  void isUnavailableIfTheOnlyGatewayCannotServe(Impairment impairment) {
    assertThat(
            diagnoseImpairments(
                    new ImpairedNode(NODE.id(), "gateway", 0, List.of(), List.of(impairment)))
                .health())
        .isEqualTo(Diagnosis.Health.UNAVAILABLE);
  }

  @Test
  void isUnavailableIfEveryVolumeHasAFullDisk() {
    assertThat(
            diagnoseImpairments(
                    new ImpairedNode(
                        VOLUME_REPLICA.id(),
                        "storage",
                        0,
                        List.of(),
                        List.of(Impairment.FULL_DISK)))
                .health())
        .isEqualTo(Diagnosis.Health.UNAVAILABLE);
  }

  @Test
  void isUnavailableWithStalledGroup() {
    Diagnosis diagnosis = diagnoseCluster(true, 0, List.of(1), List.of(), GATEWAY, WITNESS);
    assertThat(diagnosis.health()).isEqualTo(Diagnosis.Health.UNAVAILABLE);
    assertThat(diagnosis.advice()).singleElement().asString().contains("groups [1]");
  }

  @Test
  void isDegradedWithTwoCoordinatorVoters() {
    Diagnosis diagnosis =
        diagnoseCluster(true, 0, List.of(), List.of(), List.of(), 2, GATEWAY, WITNESS);

    assertThat(diagnosis.health()).isEqualTo(Diagnosis.Health.DEGRADED);
    assertThat(diagnosis.advice()).singleElement().asString().startsWith("Only 2 coordinators");
  }

  @Test
  void isDegradedIfTheOnlyWitnessIsDrained() {
    NodeStatus drained =
        new NodeStatus(WITNESS.info().withDraining(true), NodeHealth.LIVE, 0, 0, 0, 0, 0, 0, 0);

    Diagnosis diagnosis = diagnoseCluster(true, 0, GATEWAY, drained);

    assertThat(diagnosis.health()).isEqualTo(Diagnosis.Health.DEGRADED);
    assertThat(diagnosis.advice().getFirst()).endsWith("Start a witness.");
  }

  @Test
  void isDegradedWithSkewedClock() {
    Diagnosis diagnosis =
        diagnoseCluster(
            true,
            0,
            List.of(),
            List.of(new ClusterStatus.ClockSkew("gateway", -5_000)),
            GATEWAY,
            WITNESS);
    assertThat(diagnosis.health()).isEqualTo(Diagnosis.Health.DEGRADED);
    assertThat(diagnosis.advice())
        .singleElement()
        .asString()
        .contains("gateway differs by -5000 ms");
  }

  @Test
  void ignoresStoppedGatewayWhileAnotherRuns() {
    assertThat(
            diagnoseCluster(
                true, 0, GATEWAY, WITNESS, createNode("old", Role.GATEWAY, NodeHealth.DOWN, 0)))
        .isEqualTo(new Diagnosis(Diagnosis.Health.HEALTHY, List.of()));
  }

  @Test
  void namesStorageNodeThatIsDown() {
    Diagnosis diagnosis =
        diagnoseCluster(
            true, 0, GATEWAY, WITNESS, createNode("disk-7", Role.STORAGE, NodeHealth.DOWN, 50));
    assertThat(diagnosis.health()).isEqualTo(Diagnosis.Health.DEGRADED);
    assertThat(diagnosis.advice()).singleElement().asString().startsWith("disk-7 is down");
  }

  @Test
  void isDegradedUntilVolumesAreRepaired() {
    assertThat(diagnoseCluster(true, 1, GATEWAY, WITNESS).health())
        .isEqualTo(Diagnosis.Health.DEGRADED);
  }

  @Test
  void isUnavailableWithoutLeaderOrGateway() {
    assertThat(diagnoseCluster(false, 0, GATEWAY, WITNESS).health())
        .isEqualTo(Diagnosis.Health.UNAVAILABLE);
    assertThat(diagnoseCluster(true, 0, WITNESS).health()).isEqualTo(Diagnosis.Health.UNAVAILABLE);
  }

  @Test
  void isDegradedUntilCorruptBlobsAreRepaired() {
    NodeInfo info = new NodeInfo(NODE, "disk-7", Role.STORAGE, "zone", "", true, false);
    NodeStatus storage = new NodeStatus(info, NodeHealth.LIVE, 1, 1, 100, 50, 0, 0, 3);
    Diagnosis diagnosis = diagnoseCluster(true, 0, GATEWAY, WITNESS, storage);
    assertThat(diagnosis.health()).isEqualTo(Diagnosis.Health.DEGRADED);
    assertThat(diagnosis.advice()).singleElement().asString().startsWith("disk-7 has 3 corrupt");
  }

  @Test
  void limitsTheAdviceForManyNodesAndNamesTheFullestFirst() {
    NodeStatus[] nodes =
        Stream.of(
                Stream.of(GATEWAY, WITNESS),
                IntStream.range(0, 260)
                    .mapToObj(id -> createNode("down-" + id, Role.STORAGE, NodeHealth.DOWN, 50)),
                IntStream.range(0, 520)
                    .mapToObj(id -> createNode("live-" + id, Role.STORAGE, NodeHealth.LIVE, 9)),
                Stream.of(createNode("fullest", Role.STORAGE, NodeHealth.LIVE, 1)))
            .flatMap(stream -> stream)
            .toArray(NodeStatus[]::new);

    List<String> advice = diagnoseCluster(true, 0, nodes).advice();

    assertThat(advice)
        .hasSize(12)
        .contains("255 more nodes are down.", "516 more nodes have little free space.");
    assertThat(advice.get(6)).startsWith("fullest has only 1 B free");
  }

  @Test
  void warnsOfNearlyFullDisk() {
    assertThat(
            diagnoseCluster(
                    true,
                    0,
                    GATEWAY,
                    WITNESS,
                    createNode("disk-7", Role.STORAGE, NodeHealth.LIVE, 9))
                .advice())
        .singleElement()
        .asString()
        .contains("disk-7 has only 9 B free");
  }
}
