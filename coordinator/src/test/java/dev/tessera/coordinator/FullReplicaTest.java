package dev.tessera.coordinator;

import static dev.tessera.coordinator.ModeledBlobCluster.REPLACE_AFTER_STEPS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.coordinator.ModeledBlobNode.Replica;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Repairs and drains finish although a replica has no room for the blobs that it lacks. */
class FullReplicaTest {
  private static final int SEED_COUNT = 10;

  enum Defect {
    CORRUPT_RECORD,
    MISSED_WRITE
  }

  @ParameterizedTest
  @EnumSource(Defect.class)
  void restoresThirdCopyOnAnotherNode(Defect defect) {
    ModeledBlobCluster cluster = createClusterWithFullNode(1, defect);
    cluster.addNode("host4", "zone2");
    cluster.runUntil(cluster::isRedundant);
  }

  @ParameterizedTest
  @EnumSource(Defect.class)
  void finishesDrainOnceASecondNodeIsAdded(Defect defect) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ModeledBlobCluster cluster = createClusterWithFullNode(seed, defect);
      cluster.addNode("host4", "zone1");
      cluster.decommissionNode(cluster.nodes.get(1));
      cluster.runSteps(5 * REPLACE_AFTER_STEPS);
      assertThat(cluster.drainedIds).isEmpty();

      cluster.addNode("host5", "zone2");
      cluster.runUntil(() -> cluster.drainedIds.contains(1) && cluster.isRedundant());
    }
  }

  @ParameterizedTest
  @EnumSource(Defect.class)
  void replacesFailedNode(Defect defect) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      ModeledBlobCluster cluster = createClusterWithFullNode(seed, defect);
      cluster.nodes.get(1).kill();
      cluster.addNode("host4", "zone4");
      cluster.addNode("host5", "zone5");
      cluster.runUntil(cluster::isRedundant);
    }
  }

  @Test
  void keepsFailedNodeThatHasTheLastIntactCopy() {
    ModeledBlobCluster cluster = createClusterWithFullNode(1, Defect.CORRUPT_RECORD);
    cluster.readsBlobs = false;
    cluster
        .nodes
        .get(3)
        .replicas
        .values()
        .forEach(replica -> replica.blobIds.remove(getLastBlobId(replica)));
    cluster.nodes.get(1).kill();
    cluster.addNode("host4", "zone4");
    cluster.addNode("host5", "zone5");
    cluster.runSteps(10 * REPLACE_AFTER_STEPS);
    assertThat(cluster.listVolumes(cluster.nodes.get(1))).hasSize(12);

    cluster.nodes.get(1).running = true;
    cluster.runUntil(cluster::isRedundant);
  }

  @Test
  void givesTheOnlySubstituteToTheDrainingNode() {
    ModeledBlobCluster cluster = createClusterWithFullNode(1, Defect.CORRUPT_RECORD);
    cluster.addNode("host4", "zone4");
    cluster.decommissionNode(cluster.nodes.get(1));
    cluster.runSteps(5 * REPLACE_AFTER_STEPS);

    // A node that takes no new blob can still have room for a repair.
    cluster.nodes.get(2).replicas.values().forEach(replica -> replica.corruptBlobIds.clear());
    cluster.runUntil(() -> cluster.drainedIds.contains(1) && cluster.isRedundant());
  }

  /** Returns a cluster whose node 2 is full, and has {@code defect} in each volume. */
  private static ModeledBlobCluster createClusterWithFullNode(int seed, Defect defect) {
    ModeledBlobCluster cluster = new ModeledBlobCluster(seed);
    cluster.writesBlobs = false;
    ModeledBlobNode fullNode = cluster.nodes.get(2);
    fullNode.diskFull = true;
    for (Replica replica : fullNode.replicas.values()) {
      if (defect == Defect.CORRUPT_RECORD) {
        replica.corruptBlobIds.add(getLastBlobId(replica));
      } else {
        replica.blobIds.remove(getLastBlobId(replica));
        replica.unsyncedPeerIds.addAll(replica.peerIds);
      }
    }
    cluster.runSteps(1);
    return cluster;
  }

  private static int getLastBlobId(Replica replica) {
    return Collections.max(replica.blobIds);
  }
}
