package dev.tessera.cli.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.launcher.ClusterDirectory;
import dev.tessera.launcher.ClusterProbe;
import dev.tessera.loadtest.bench.Session;
import dev.tessera.loadtest.driver.PhaseRunner;
import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.tenant.TenantSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Moves random ranges of the workload's keys between metadata groups, one after another. */
final class RangeShuffler {
  private static final Duration MOVE_INTERVAL = Duration.ofMillis(300);
  private static final long MOVE_TIMEOUT_MILLIS = 5_000;

  private final Path clusterDirectory;
  private final String bucket;
  private final Session session;
  private final RandomGenerator random;
  private final AtomicInteger moveCount = new AtomicInteger();

  RangeShuffler(Path clusterDirectory, String bucket, Session session, RandomGenerator random) {
    this.clusterDirectory = clusterDirectory;
    this.bucket = bucket;
    this.session = session;
    this.random = random;
  }

  /** Returns the number of moves that a source has acknowledged. */
  int getMoveCount() {
    return moveCount.get();
  }

  /** Blocks until {@code end} completes. A move that a fault aborts or hides is not counted. */
  void moveUntil(CompletableFuture<?> end) {
    try {
      ClusterDirectory directory = new ClusterDirectory(clusterDirectory);
      try (ClusterProbe probe =
          new ClusterProbe(directory.readLayout(), directory.readCredentials())) {
        long bucketId =
            requireNonNull(probe.getAdmin().fetchState().join().buckets().get(bucket)).id();
        while (!end.isDone()) {
          moveRange(probe, bucketId)
              .thenRun(moveCount::incrementAndGet)
              .exceptionally(_ -> null)
              .join();
          CompletableFuture.anyOf(end, PhaseRunner.completeAfter(MOVE_INTERVAL)).join();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** No move may divide a tenant. */
  private KeyRange widenKey(ObjectKey key) {
    ObjectKey tenant = TenantSettings.findTenant(key, session.getTenantDepth());
    return tenant == null ? KeyRange.ofKey(key) : KeyRange.ofPrefix(tenant);
  }

  private CompletableFuture<?> moveRange(ClusterProbe probe, long bucketId) {
    List<ObjectKey> bounds =
        Stream.generate(() -> ObjectKey.of(bucketId, session.drawObjectName(random)))
            .limit(2)
            .sorted()
            .toList();
    KeyRange drawn =
        new KeyRange(widenKey(bounds.getFirst()).start(), widenKey(bounds.getLast()).end());
    Map<Integer, List<GroupStatus>> groups = probe.describeGroups().join();
    List<Integer> groupIds = new ArrayList<>(groups.keySet());
    Collections.shuffle(groupIds, random);
    for (int index = 0; index < groupIds.size(); index++) {
      EpochRecord source =
          ClusterProbe.findNewestRecord(requireNonNull(groups.get(groupIds.get(index))));
      for (OwnedRange owned : source.ranges()) {
        if (owned.range().contains(drawn.start())) {
          MoveRpc.MoveRequest request =
              new MoveRpc.MoveRequest(
                  groupIds.get(index),
                  owned.range().intersect(drawn),
                  groupIds.get((index + 1) % groupIds.size()));
          return probe
              .getLoop()
              .call(source.leader().address(), MoveRpc.MOVE_RANGE, request, MOVE_TIMEOUT_MILLIS);
        }
      }
    }
    return failedFuture(new IllegalStateException("No responding group owns " + drawn.start()));
  }
}
