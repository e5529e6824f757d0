package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.util.introspection.FieldSupport.EXTRACTION;

import dev.tessera.raft.jraft.storage.ReplicaDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The two replicas that survive their leader elect one although their vote files are slow. */
class SlowElectionTest {
  private static final long POLL_MILLIS = 20;

  @TempDir Path directory;

  /** A delay of 3,000 ms exceeds the timeout of the first vote request. */
  @ParameterizedTest
  @CsvSource({"1, 1000", "2, 1000", "1, 3000"})
  void electsLeaderWhileEachVoteWriteIsDelayed(int slowCount, long delayMillis) throws IOException {
    try (TestGroup group = new TestGroup(directory);
        ExecutorService injectors = Executors.newCachedThreadPool()) {
      group.addCoordinator();
      group.writeKeys(20, 16);
      group.nodes.forEach(group::assertComplete);
      TestNode leader = group.awaitLeader();
      List<TestNode> survivors = group.getOthers(leader);
      try {
        for (TestNode node : survivors.subList(0, slowCount)) {
          ReplicaDisk disk =
              requireNonNull(EXTRACTION.fieldValue("disk", ReplicaDisk.class, node.replica));
          injectors.submit(() -> delayVoteWrites(disk, delayMillis));
        }
        leader.stop();

        waitUntil(() -> survivors.stream().anyMatch(TestNode::isLeader));
        group.writeKeys(20, 16);
        survivors.forEach(group::assertComplete);
      } finally {
        injectors.shutdownNow();
      }
    }
  }

  /** Holds the monitor of {@code disk}, which each write of the vote file needs. */
  private static Void delayVoteWrites(ReplicaDisk disk, long delayMillis)
      throws InterruptedException {
    synchronized (disk) {
      while (true) {
        while (!blocksAnotherThread()) {
          Thread.sleep(POLL_MILLIS);
        }
        Thread.sleep(delayMillis);
        while (blocksAnotherThread()) {
          disk.wait(1);
        }
      }
    }
  }

  private static boolean blocksAnotherThread() {
    var threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
        .filter(Objects::nonNull)
        .anyMatch(thread -> thread.getLockOwnerId() == Thread.currentThread().threadId());
  }
}
