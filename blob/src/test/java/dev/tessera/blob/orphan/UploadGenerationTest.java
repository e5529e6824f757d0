package dev.tessera.blob.orphan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.NodeRef;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UploadGenerationTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 24, 750})
  void spreadsAGenerationOverFewNeighborsInFewRounds(int nodeCount) {
    List<NodeRef> nodes =
        IntStream.range(0, nodeCount).mapToObj(id -> new NodeRef(7 * id, "node" + id)).toList();
    SplittableRandom random = new SplittableRandom(nodeCount);
    Set<NodeRef> informed = new HashSet<>(Set.of(nodes.getLast()));

    for (int round = 0; round < 14; round++) {
      Set<NodeRef> previous = Set.copyOf(informed);
      for (NodeRef node : nodes) {
        List<NodeRef> neighbors = UploadGeneration.selectNeighbors(nodes, node.id());
        assertThat(neighbors).hasSizeBetween(1, 10).doesNotContain(node);
        NodeRef neighbor = neighbors.get(random.nextInt(neighbors.size()));
        if (previous.contains(node) || previous.contains(neighbor)) {
          informed.addAll(List.of(node, neighbor));
        }
      }
    }

    assertThat(informed).hasSize(nodeCount);
  }
}
