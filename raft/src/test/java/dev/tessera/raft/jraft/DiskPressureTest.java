package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.disk.FileDamage;
import dev.tessera.disk.log.SegmentLog;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.ExpectedFailure;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskPressureTest {
  @TempDir Path directory;
  private TestGroup group;
  private TestNode leader;
  private TestNode follower;

  @BeforeEach
  void startGroup() throws IOException {
    group = new TestGroup(directory);
    leader = group.awaitLeader();
    follower = group.getOthers(leader).getFirst();
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  @Test
  void leaderWithAStalledDiskHandsOverAndIsNotChosenAgain() {
    leader.diskStall = new CompletableFuture<>();
    waitUntil(() -> {
      group.writeKeys(10, 16);
      return !leader.isLeader();
    });
    leader.diskStall.complete(Empty.INSTANCE);
    group.writeKeys(10, 16);
    group.assertComplete(leader);

    TestNode successor = group.awaitLeader();
    successor.replica.transferLeadership(leader.self);
    await()
        .during(Duration.ofSeconds(1))
        .failFast(leader::isLeader)
        .until(() -> !leader.isLeader());
  }

  @Test
  void leaderLearnsWhileAFollowersDiskIsFull() throws IOException {
    assertThat(leader.replica.isDiskFull()).isFalse();
    follower.minFreeBytes = Long.MAX_VALUE;
    group.restartNode(follower);
    waitUntil(() -> group.awaitLeader().replica.isDiskFull());
    group.writeKeys(100, 1000);
    group.assertComplete(follower);

    follower.minFreeBytes = 0;
    group.restartNode(follower);
    waitUntil(() -> !group.awaitLeader().replica.isDiskFull());
  }

  @Test
  void leaderIgnoresTheFullDiskOfAStoppedFollower() throws IOException {
    follower.minFreeBytes = Long.MAX_VALUE;
    group.restartNode(follower);
    waitUntil(() -> group.awaitLeader().replica.isDiskFull());

    follower.stop();
    await().atMost(Duration.ofSeconds(30)).until(() -> !group.awaitLeader().replica.isDiskFull());
  }

  /** A dangling link makes {@code mkdir} fail, as it does on a disk without a free block. */
  @Test
  void servesReadsWhileNoDiskHasSpaceForASnapshot() throws IOException {
    for (TestNode node : group.nodes) {
      node.minFreeBytes = Long.MAX_VALUE;
      node.stop();
      node.startHost();
    }
    for (TestNode node : group.nodes) {
      node.openReplica(group.initialVoters);
      Files.createSymbolicLink(
          node.getReplicaDirectory().resolve("snapshots/temp"), directory.resolve("missing"));
    }

    // On a full disk, one segment of entries makes a snapshot due.
    int entryBytes = Math.toIntExact(leader.snapshotLogBytes);
    waitUntil(() ->
        group.nodes.stream()
            .anyMatch(node ->
                node.failure.isDone()
                    || TestGroup.hasSucceeded(
                        node.replica.propose(new byte[entryBytes], node.state.leaderTerm))));
    Object failure =
        CompletableFuture.anyOf(
                group.nodes.stream().map(node -> node.failure).toArray(CompletableFuture<?>[]::new))
            .completeOnTimeout(null, TestGroup.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .join();

    assertThat(failure).as("the failure that has stopped a replica").isNull();
    waitUntil(() -> TestGroup.hasSucceeded(group.awaitLeader().replica.awaitReadIndex()));
  }

  /** Links to {@code /dev/full} stand for a disk that fills after a snapshot has started. */
  @Test
  @ExpectedFailure(
      value = "A replica stops if a write of its store fails",
      message = "the failure that has stopped the replica")
  void keepsRunningIfTheDiskFillsDuringAFlush() throws IOException {
    for (int number = 1; number < 100; number++) {
      Path table = follower.getReplicaDirectory().resolve("state/%06d.sst".formatted(number));
      if (Files.notExists(table)) {
        Files.createSymbolicLink(table, Path.of("/dev/full"));
      }
    }

    group.writeKeys(2, Math.toIntExact(follower.snapshotLogBytes));
    Object failure =
        follower
            .failure
            .copy()
            .completeOnTimeout(null, TestGroup.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .join();

    assertThat(failure).as("the failure that has stopped the replica").isNull();
  }

  @Test
  void idleReplicasShrinkTheirLogsAndStillRestart() throws IOException {
    for (TestNode node : group.nodes) {
      node.idlePeriod = Duration.ofMillis(300);
      group.restartNode(node);
    }
    group.writeKeys(3, 6 << 20);

    for (TestNode node : group.nodes) {
      File logDirectory = node.getReplicaDirectory().resolve("log").toFile();
      waitUntil(() ->
          Stream.of(logDirectory.listFiles()).mapToLong(File::length).sum()
              <= SegmentLog.MAX_IDLE_FILE_BYTES);
    }
    group.close();
    for (TestNode node : group.nodes) {
      group.restartNode(node);
    }
    group.writeKeys(10, 16);
    group.nodes.forEach(group::assertComplete);
  }

  @Test
  void failedLogWriteStopsTheReplica() throws IOException {
    FileUtils.deleteDirectory(leader.getReplicaDirectory().resolve("log").toFile());
    group.writeKeys(100, 4000);
    waitUntil(leader.failure::isDone);
    assertThat(leader.failure.join()).isInstanceOf(IOException.class);
    waitUntil(() -> !leader.isLeader());
    group.writeKeys(10, 16);
  }

  @Test
  void followerThatCannotApplyStopsAcceptingEntriesAndThenCatchesUp() throws IOException {
    follower.state.applyStall = new CompletableFuture<>();
    for (int entry = 0; entry < 56; entry++) {
      group.writeKeys(1, 1 << 20);
    }
    // Each of these entries fills one segment.
    assertThat(FileDamage.findFiles(follower.getReplicaDirectory().resolve("log"), ".log"))
        .hasSizeLessThan(52);
    follower.state.applyStall.complete(Empty.INSTANCE);
    group.assertComplete(follower);
  }
}
