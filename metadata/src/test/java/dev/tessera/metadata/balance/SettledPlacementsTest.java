package dev.tessera.metadata.balance;

import static dev.tessera.metadata.balance.SettledPlacements.SETTLING_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.NodeRef;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SettledPlacementsTest {
  private static final int WITNESS_ID = 4;
  private static final List<NodeRef> REPLICAS =
      IntStream.rangeClosed(1, 3).mapToObj(id -> new NodeRef(id, "")).toList();
  private static final GroupPlacement INITIAL =
      new GroupPlacement(1, REPLICAS, List.of(), REPLICAS, WITNESS_ID);
  private static final GroupPlacement REVERSED = INITIAL.withReplicas(REPLICAS.reversed());

  private final SettledPlacements placements = new SettledPlacements();

  @BeforeEach
  void recordInitialPlacement() {
    assertThat(settlePlacement(INITIAL, 0, 0)).isEqualTo(INITIAL);
  }

  @Test
  void countsASlowLeaderUntilItsAbsenceHasLasted() {
    assertThat(settlePlacement(REVERSED, 1, SETTLING_MILLIS - 1)).isEqualTo(INITIAL);
    assertThat(settlePlacement(REVERSED, 1, SETTLING_MILLIS)).isEqualTo(REVERSED);
  }

  @Test
  void countsASlowWitness() {
    assertThat(settlePlacement(INITIAL.withPreferredWitness(5), WITNESS_ID, 1)).isEqualTo(INITIAL);
  }

  @Test
  void followsOtherChangesAtOnce() {
    assertThat(settlePlacement(REVERSED, 2, 1)).isEqualTo(REVERSED);
  }

  private GroupPlacement settlePlacement(GroupPlacement group, int slowNodeId, long nowMillis) {
    NodeInfo node =
        new NodeInfo(new NodeRef(slowNodeId, ""), "", NodeInfo.Role.STORAGE, "", "", true, false);
    ClusterMap map = new ClusterMap(1, List.of(node.withSlow(true)), List.of(group), List.of());
    return placements.listPlacements(map, nowMillis).getFirst();
  }
}
