package dev.tessera.gateway.blob;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.blob.BlobSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts a cluster for a test, and fails the test if any thread ends with an exception. */
abstract class BlobClusterFixture {
  @TempDir Path directory;
  BlobCluster cluster;
  BlobCluster.Client client;
  private final List<Throwable> defects = new CopyOnWriteArrayList<>();

  /** Starts {@code nodeCount} nodes, with volume 1 on the first three. */
  void startCluster(int nodeCount, BlobSettings settings) throws IOException {
    recordDefects();
    cluster = new BlobCluster(directory, nodeCount, settings);
    cluster.setVolume(1, 1, 2, 3);
    client = cluster.createClient();
  }

  void recordDefects() {
    Thread.setDefaultUncaughtExceptionHandler((_, defect) -> defects.add(defect));
  }

  void startCluster(int nodeCount) throws IOException {
    startCluster(
        nodeCount, BlobCluster.createSettings(BlobCluster.NEVER_MILLIS, BlobCluster.NEVER_MILLIS));
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
    Thread.setDefaultUncaughtExceptionHandler(null);
    assertThat(defects).isEmpty();
  }
}
