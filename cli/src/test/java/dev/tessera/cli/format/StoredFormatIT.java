package dev.tessera.cli.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.cli.Launcher;
import dev.tessera.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.services.s3.S3Client;

/** This release opens the data directories that it and every earlier release have written. */
class StoredFormatIT {
  static final Path ARCHIVE_DIRECTORY = Path.of("src/test/data");

  /** 0.1.0 stored no wire format version, which counts as version 2. */
  private static final List<String> WIRE_VERSION_2_ARCHIVES =
      List.of("0.1.0.tar.gz", "f76dcc0.tar.gz");

  private static final List<String> WIRE_VERSION_3_ARCHIVES = List.of("0.2.0.tar.gz");

  static List<Path> listArchives() throws IOException {
    return DurableFiles.listDirectory(ARCHIVE_DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void readsAndExtendsArchivedData(Path archive, @TempDir Path directory) throws IOException {
    try (PortableCluster cluster = new PortableCluster(directory)) {
      cluster.extractArchive(archive);
      String archiveName = archive.getFileName().toString();
      boolean hasVersion4 =
          !WIRE_VERSION_2_ARCHIVES.contains(archiveName)
              && !WIRE_VERSION_3_ARCHIVES.contains(archiveName);
      if (WIRE_VERSION_2_ARCHIVES.contains(archiveName)) {
        Launcher.Result refusal = cluster.runStorageNode();
        assertThat(refusal.exitStatus()).isEqualTo(2);
        assertThat(refusal.toString()).contains("--stopped-upgrade");
        cluster.setStoppedUpgrade(true);
      }
      cluster.startNodes();
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> cluster.runCommand("upgrade", "finalize"));
      try (S3Client client = cluster.createClient()) {
        List<SampleBucket> buckets =
            List.of(
                new SampleBucket(client, SampleBucket.RESTARTED_NAME),
                new SampleBucket(client, SampleBucket.KILLED_NAME));
        List<TenantSampleBucket> tenantBuckets =
            buckets.stream()
                .map(bucket -> TenantSampleBucket.createBeside(bucket, cluster))
                .toList();
        // This comes first, because a leader aborts week-old uploads a minute after its election.
        buckets.forEach(SampleBucket::completeOpenUpload);
        if (hasVersion4) {
          tenantBuckets.forEach(TenantSampleBucket::completeOpenUpload);
          for (TenantSampleBucket bucket : tenantBuckets) {
            bucket.assertContents();
          }
          new SampleClusterState(cluster).assertContents(tenantBuckets.size());
        }
        buckets.forEach(SampleBucket::assertContents);
        if (!archive.endsWith("0.1.0.tar.gz")) {
          buckets.forEach(bucket -> VersionedSampleBucket.createBeside(bucket).assertContents());
        }
      }
      cluster.assertNodesRun();
    }
  }
}
