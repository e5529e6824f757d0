package dev.tessera.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.rpc.NodeRef;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatusTest {
  SimulatedCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new SimulatedCluster(directory);
    cluster.startCluster(3);
    assertThat(cluster.getStatus().degradedGroupCount()).isZero();
    assertThat(cluster.getStatus().stalledGroupIds()).isEmpty();
  }

  @Test
  void reportsSealedGroupAsStalled() {
    int groupId = cluster.getStatus().groups().getFirst().groupId();
    cluster.storage.sealedGroupIds.add(groupId);
    cluster.network.runFor(3_000);
    assertThat(cluster.getStatus().stalledGroupIds()).containsExactly(groupId);
  }

  @Test
  void currentStatusCallsNoStoppedNodeLive() {
    cluster.killNode("storage1");
    assertThat(cluster.getStatus().degradedGroupCount()).isZero();

    assertThat(cluster.network.await(cluster.admin.getCurrentStatus()).degradedGroupCount())
        .isEqualTo(3);
  }

  @Test
  void currentStatusTakesOneHeartbeatPeriodIfAllNodesRun() {
    CompletableFuture<ClusterStatus> status = cluster.admin.getCurrentStatus();

    cluster.network.waitUntil(1_300, status::isDone);
    assertThat(status.join().degradedGroupCount()).isZero();
  }

  @Test
  void countsTwoReplicasInOneZoneAsDegraded() {
    List.of("storage1", "storage2")
        .forEach(address -> {
          cluster.zones.put(address, "shared");
          cluster.startNode(cluster.nodes.get(address).ref());
        });
    cluster.network.runFor(10_000);

    assertThat(cluster.getStatus().degradedGroupCount()).isEqualTo(3);
    assertThat(cluster.getStatus().volumes().degradedCount()).isEqualTo(12);
  }

  @Test
  void ignoresSealOfOrdinaryEpochChange() {
    cluster.storage.sealedGroupIds.add(cluster.getStatus().groups().getFirst().groupId());
    cluster.network.waitUntil(
        3_000, () -> cluster.getStatus().groups().getFirst().record().sealed());
    assertThat(cluster.getStatus().stalledGroupIds()).isEmpty();
  }

  @Test
  void omitsGroupWithoutLeaderOnlyAfterTheTimeOfAHandover() {
    cluster.storage.leaderlessGroupIds.add(cluster.getStatus().groups().getFirst().groupId());
    cluster.network.waitUntil(3_000, () -> cluster.getStatus().degradedGroupCount() == 1);
    assertThat(cluster.getStatus().groups()).hasSize(3);
    assertThat(cluster.getStatus().stalledGroupIds()).isEmpty();

    cluster.network.runFor(2_500);
    assertThat(cluster.getStatus().groups()).hasSize(2);
  }

  @Test
  void countsOnlyReplicasThatConfirm() {
    cluster.storage.laggingNodeIds.add(cluster.nodes.get("storage2").ref().id());
    cluster.network.runFor(3_000);
    assertThat(cluster.getStatus().degradedGroupCount()).isEqualTo(3);
    assertThat(cluster.getStatus().stalledGroupIds()).isEmpty();

    cluster.storage.laggingNodeIds.add(cluster.nodes.get("storage3").ref().id());
    cluster.network.runFor(3_000);
    assertThat(cluster.getStatus().stalledGroupIds()).hasSize(3);
  }

  @Test
  void countsGroupAsDegradedWhileItsFenceSetHasADeadMember() {
    int groupId = cluster.getStatus().groups().getFirst().groupId();
    List<NodeRef> fenceSet =
        List.of(
            cluster.nodes.get("storage1").ref(),
            cluster.nodes.get("storage2").ref(),
            new NodeRef(1_000, "storage3"));
    cluster.storage.fenceSets.put(groupId, fenceSet);
    cluster.network.runFor(3_000);
    assertThat(cluster.getStatus().degradedGroupCount()).isOne();
    assertThat(cluster.getStatus().stalledGroupIds()).isEmpty();
  }

  @Test
  void reportsClockSkewWhileItPersists() {
    cluster.clockOffsetsMillis.put("gateway1", -60_000L);
    cluster.network.runFor(1_200);
    assertThat(cluster.getStatus().clockSkews()).isEmpty();

    cluster.network.runFor(3_000);
    assertThat(cluster.getStatus().clockSkews())
        .singleElement()
        .satisfies(skew -> {
          assertThat(skew.nodeName()).isEqualTo("gateway1");
          assertThat(skew.offsetMillis()).isBetween(-60_100L, -60_000L);
        });

    cluster.clockOffsetsMillis.clear();
    cluster.network.runFor(2_000);
    assertThat(cluster.getStatus().clockSkews()).isEmpty();
  }
}
