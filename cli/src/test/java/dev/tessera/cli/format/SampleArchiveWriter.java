package dev.tessera.cli.format;

import static org.awaitility.Awaitility.await;

import dev.tessera.cli.Launcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Writes this release's archive for {@link StoredFormatIT}. Its name matches no test pattern, so it
 * runs only when {@code bin/write-format-sample} selects it.
 */
class SampleArchiveWriter {
  private static final int METADATA_REPLICA_COUNT = 9;

  @Test
  void writeArchive(@TempDir Path directory) throws IOException {
    PortableCluster cluster = new PortableCluster(directory);
    try (cluster) {
      SampleClusterState state = new SampleClusterState(cluster);
      state.createFiles();
      state.runErasure();
      cluster.startNodes("--snapshot-interval=2s");
      state.write();
      writeBucket(cluster, SampleBucket.RESTARTED_NAME);
      waitForNewSnapshots(cluster.getDataDirectory());
      cluster.terminateNodes();
      cluster.startNodes();
      writeBucket(cluster, SampleBucket.KILLED_NAME);
      state.deleteWithoutOneNode();
      state.rotateMasterKey();
    }
    String version = Launcher.runTessera("--version").requireSuccess().replaceFirst(".* ", "");
    Path archive =
        Files.createDirectories(StoredFormatIT.ARCHIVE_DIRECTORY).resolve(version + ".tar.gz");
    // RocksDB's diagnostic logs name the machine's paths.
    Launcher.runProcess(
            new ProcessBuilder(
                "tar",
                "-czf",
                archive.toString(),
                "--exclude=LOG",
                "--exclude=LOG.old.*",
                "--owner=0",
                "--group=0",
                "--numeric-owner",
                "-C",
                cluster.getDataDirectory().toString(),
                "."))
        .requireSuccess();
  }

  private static void waitForNewSnapshots(Path directory) {
    FileTime now = FileTime.from(Instant.now());
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreException(
            UncheckedIOException.class) // A replaced snapshot vanishes during the walk.
        .until(() -> {
          try (Stream<Path> snapshots =
              Files.find(
                  directory,
                  Integer.MAX_VALUE,
                  (path, attributes) ->
                      path.getFileName().toString().startsWith("snapshot_")
                          && attributes.lastModifiedTime().compareTo(now) > 0)) {
            return snapshots.map(Path::getParent).distinct().count() == METADATA_REPLICA_COUNT;
          }
        });
  }

  private static void writeBucket(PortableCluster cluster, String name) throws IOException {
    try (S3Client client = cluster.createClient()) {
      SampleBucket bucket = new SampleBucket(client, name);
      bucket.write();
      VersionedSampleBucket.createBeside(bucket).write();
      TenantSampleBucket.createBeside(bucket, cluster).write();
    }
  }
}
