package dev.tessera.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.FormerBucketId;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletedBucketDateTest {
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  @Test
  void givesTheDateOfADeletionToAGatewayThatKnowsTheNextBucket(@TempDir Path directory) {
    SimulatedCluster cluster = new SimulatedCluster(directory);
    cluster.startCluster(3);
    BucketRegistry first = cluster.getRegistry("gateway1");
    BucketRegistry second = cluster.getRegistry("gateway2");
    Bucket bucket = cluster.network.await(first.createBucket("photos", NO_DEADLINE)).orElseThrow();
    Bucket deleting = cluster.network.await(first.startDeletion(bucket, NO_DEADLINE)).orElseThrow();

    cluster.network.await(first.finishDeletion(deleting, true, 7_000));
    cluster.network.await(second.createBucket("photos", NO_DEADLINE));

    assertThat(second.getFormerIds("photos"))
        .extracting(FormerBucketId::dateMillis)
        .containsExactly(7_000L);
  }

  @Test
  void keepsTheLatestDateOfAllExpiredIds(@TempDir Path directory) {
    SimulatedCluster cluster = new SimulatedCluster(directory);
    cluster.startCluster(3);
    BucketRegistry registry = cluster.getRegistry("gateway1");

    for (long dateMillis : new long[] {7_000, 9_000, 8_000}) {
      Bucket bucket =
          cluster.network.await(registry.createBucket("photos", NO_DEADLINE)).orElseThrow();
      Bucket deleting =
          cluster.network.await(registry.startDeletion(bucket, NO_DEADLINE)).orElseThrow();
      cluster.network.await(registry.finishDeletion(deleting, true, dateMillis));
      cluster.network.runFor(39 * 60_000);
      assertThat(registry.getFormerIds("photos")).isEmpty();
    }

    assertThat(registry.getFormerIds(FormerBucketId.EXPIRED_NAME))
        .extracting(FormerBucketId::dateMillis)
        .containsExactly(9_000L);
  }
}
