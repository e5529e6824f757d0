package dev.tessera.raft.jraft;

import static dev.tessera.raft.jraft.TestGroup.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.WriteSet;
import dev.tessera.disk.store.RocksDbStore;
import dev.tessera.rpc.ExpectedFailure;
import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The planted rows have valid checksums, as after a memory error or a defect. */
class DivergenceTest {
  private static final Duration SCRUB_PERIOD = Duration.ofMillis(200);
  private static final String EXTRA_KEY = "extra";

  /** Of 1,000 bytes each. */
  private static final int ROWS_PER_PAGE = ComparisonLeader.PAGE_BYTES / 1_000;

  @TempDir Path directory;
  @AutoClose TestGroup group;
  private TestNode leader;
  private List<TestNode> followers;

  @BeforeEach
  void startGroup() throws IOException {
    group = new TestGroup(directory, node -> node.scrubPeriod = SCRUB_PERIOD);
    group.writeKeys(10, 16);
    group.nodes.forEach(group::assertComplete);
    leader = group.awaitLeader();
    followers = group.getOthers(leader);
  }

  @Test
  void scrubFindsARowThatOnlyOneReplicaHas() throws IOException {
    plantRow(followers.getFirst(), EXTRA_KEY);
    group.writeKeys(10, 16);
    allowComparisons();

    assertOnlyRebuilt(followers.getFirst());
  }

  @Test
  void rebuildsALeaderWithAChangedValueInALaterPage() throws IOException {
    group.writeKeys(2 * ROWS_PER_PAGE, 16);
    TestNode diverged = group.awaitLeader();
    group.assertComplete(diverged);
    plantRow(diverged, diverged.state.listKeys().getLast());
    allowComparisons();

    assertOnlyRebuilt(diverged);
  }

  /** Each page has a majority, but a rebuild would spread a wrong row. */
  @Test
  void destroysNothingIfTwoReplicasDifferInSeparatePages() {
    group.writeKeys(2 * ROWS_PER_PAGE, 16);
    group.nodes.forEach(group::assertComplete);
    plantRow(followers.getFirst(), "a");
    plantRow(followers.getLast(), "z");
    allowComparisons();
    awaitPasses(2);

    for (TestNode node : group.nodes) {
      assertThat(node.failure).isNotDone();
      assertThat(node.host.hasDivergedReplica()).isTrue();
    }
  }

  @Test
  void copyOfADivergedLeaderOutvotesNoIntactReplica() throws IOException {
    TestNode copy = followers.getFirst();
    TestNode intact = followers.getLast();
    replaceWithCopy(copy);
    // Planted afterward, so that the test does not depend on which replica sent the snapshot.
    plantRow(leader, EXTRA_KEY);
    plantRow(copy, EXTRA_KEY);
    group.restartNode(copy);
    allowComparisons();
    waitUntil(() -> intact.host.hasDivergedReplica() || intact.failure.isDone());
    assertThat(group.nodes).noneMatch(node -> node.failure.isDone());

    // An operator decides for the rows of the leader.
    replaceWithCopy(intact);
    allowComparisons();
    awaitPasses(2);
    assertThat(group.nodes).allSatisfy(DivergenceTest::assertNoMismatch);
  }

  @Test
  void copyVotesAfterAPassHasFoundAllReplicasEqual() throws IOException {
    replaceWithCopy(followers.getFirst());
    allowComparisons();
    awaitPasses(2);
    group.nodes.forEach(group::assertComplete);
    plantRow(followers.getLast(), EXTRA_KEY);

    assertOnlyRebuilt(followers.getLast());
  }

  @Test
  void requestStartsAPassBeforeTheScrubPeriodEnds() throws IOException {
    postponePeriodicPasses();
    plantRow(followers.getFirst(), EXTRA_KEY);

    leader.replica.requestComparison();

    waitUntil(followers.getFirst().failure::isDone);
  }

  /** Until that pass, a second copy of the leader would erase the last intact rows unnoticed. */
  @Test
  void copyStartsAPassBeforeTheScrubPeriodEnds() throws IOException {
    postponePeriodicPasses();
    group.nodes.forEach(node -> node.host.setComparisonAllowed(false));
    TestNode copy = followers.getFirst();
    replaceWithCopy(copy);
    assertThat(copy.replica.isUnverifiedCopy()).isTrue();

    allowComparisons();

    waitUntil(() -> !copy.replica.isUnverifiedCopy());
  }

  @Test
  void intactReplicaThatIsDownBesideACopyStillRevealsAWrongRow() throws IOException {
    TestNode intact = stopIntactReplicaBesideDivergedCopy();

    // A new leader has no record of the stopped replica, like one for which it has expired.
    TestNode follower = leader;
    leader = followers.getFirst();
    waitUntil(() -> {
      follower.replica.transferLeadership(leader.self);
      return leader.isLeader();
    });
    leader.host.setComparisonAllowed(true);
    follower.host.setComparisonAllowed(true);
    waitUntil(((JraftReplica<?>) leader.replica)::hasReportedCopy);
    for (int round = 0; round < 3; round++) {
      long minIndex = leader.host.summarizeLog(TestNode.GROUP).lastIndex() + 1;
      waitUntil(() -> {
        group.writeKeys(20, 8000);
        return follower.findFirstLogIndex() > minIndex;
      });
    }
    group.restartNode(intact);

    assertWrongRowIsNotAccepted(intact);
  }

  @Test
  @ExpectedFailure(
      value = "Only copies of the leader remain, so no replica has the correct row",
      message = "the rows of the intact replica")
  void replicaThatLosesItsLogBesideACopyStillRevealsAWrongRow() throws IOException {
    TestNode intact = stopIntactReplicaBesideDivergedCopy();

    DurableFiles.deleteDirectory(intact.getReplicaDirectory().resolve("log"));
    group.restartNode(intact);

    assertWrongRowIsNotAccepted(intact);
  }

  @Test
  void ignoresATableThatTheStateMachineExcludes() {
    plantRow(leader, (char) RowStateMachine.UNCOMPARED_TABLE + EXTRA_KEY);
    allowComparisons();
    awaitPasses(2);

    assertThat(group.nodes).allSatisfy(DivergenceTest::assertNoMismatch);
  }

  @Test
  void findsNoMismatchDuringWritesRestartsAndSnapshotInstallations() throws IOException {
    allowComparisons();
    for (TestNode node : group.nodes) {
      node.stop();
      group.writeKeys(100, 16 << 10);
      group.restartNode(node);
      node.host.setComparisonAllowed(true);
      waitUntil(() -> {
        group.writeKeys(5, 16);
        return node.countPasses() >= 2;
      });
      assertThat(group.nodes).allSatisfy(DivergenceTest::assertNoMismatch);
    }
  }

  /** An earlier release would pass the entry to its state machine. */
  @Test
  void appendsNoEntryUntilComparisonsAreAllowed() throws InterruptedException {
    plantRow(leader, EXTRA_KEY);
    Thread.sleep(SCRUB_PERIOD.multipliedBy(10));

    assertThat(group.nodes).allMatch(node -> node.countPasses() == 0 && !node.failure.isDone());
  }

  @Test
  void rejectsAProposalThatImitatesAComparison() {
    byte[] entry = new ComparisonEntry.PassResult(List.of(), List.of()).encodeEntry().array();

    assertThat(leader.replica.propose(entry, leader.state.leaderTerm))
        .failsWithin(TestGroup.TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("reserved");
  }

  /** The leader has a wrong row, which its snapshot has passed to the first follower. */
  private TestNode stopIntactReplicaBesideDivergedCopy() throws IOException {
    plantRow(leader, EXTRA_KEY);
    replaceWithCopy(followers.getFirst());
    assertThat(followers.getFirst().state.listKeys()).contains(EXTRA_KEY);
    group.assertComplete(followers.getLast());
    followers.getLast().stop();
    return followers.getLast();
  }

  private void assertWrongRowIsNotAccepted(TestNode intact) {
    allowComparisons();
    waitUntil(() -> intact.countPasses() > 0);
    assertThat(intact.state.listKeys())
        .as("the rows of the intact replica")
        .doesNotContain(EXTRA_KEY);
    waitUntil(intact.host::hasDivergedReplica);
  }

  private void assertOnlyRebuilt(TestNode diverged) throws IOException {
    waitUntil(diverged.failure::isDone);
    assertThat(diverged.failure.join()).isInstanceOf(CorruptDataException.class);
    NodeRef oldSelf = diverged.self;
    diverged.replica.close();
    diverged.openReplica(group.initialVoters);

    group.nodes.forEach(group::assertComplete);
    awaitPasses(2);
    assertThat(diverged.self).isEqualTo(oldSelf);
    assertThat(diverged.state.listKeys()).doesNotContain(EXTRA_KEY);
    assertThat(group.nodes).noneMatch(node -> node.failure.isDone());
    assertThat(group.getOthers(diverged)).allMatch(node -> node.state.hasOutvotedPeer);
  }

  private static void assertNoMismatch(TestNode node) {
    assertThat(node.failure).isNotDone();
    assertThat(node.state.hasOutvotedPeer).isFalse();
    assertThat(node.host.hasDivergedReplica()).isFalse();
  }

  /** Rebuilds {@code node} from a new snapshot of the leader. */
  private void replaceWithCopy(TestNode node) throws IOException {
    long lastIndex = leader.host.summarizeLog(TestNode.GROUP).lastIndex();
    waitUntil(() -> {
      group.writeKeys(20, 8000);
      return group.nodes.stream().allMatch(each -> each.findFirstLogIndex() > lastIndex + 1);
    });
    node.stop();
    DurableFiles.deleteDirectory(node.getReplicaDirectory().resolve("log"));
    group.restartNode(node);
    for (TestNode each : group.nodes) {
      waitUntil(() -> TestGroup.hasSucceeded(each.replica.awaitReadIndex()));
    }
  }

  /** Restarts the nodes, and runs the pass after which the next is due in an hour. */
  private void postponePeriodicPasses() throws IOException {
    for (TestNode node : group.nodes) {
      node.scrubPeriod = Duration.ofHours(1);
      group.restartNode(node);
      group.assertComplete(node);
    }
    allowComparisons();
    waitUntil(() -> {
      leader = group.awaitLeader();
      if (leader.countPasses() == 0) {
        leader.replica.requestComparison();
      }
      return group.nodes.stream().allMatch(node -> node.countPasses() > 0);
    });
    followers = group.getOthers(leader);
  }

  private void allowComparisons() {
    group.nodes.forEach(node -> node.host.setComparisonAllowed(true));
  }

  private void awaitPasses(int count) {
    for (TestNode node : group.nodes) {
      long expectedCount = node.countPasses() + count;
      waitUntil(() -> node.countPasses() >= expectedCount || node.failure.isDone());
    }
  }

  private static void plantRow(TestNode node, String key) {
    RocksDbStore store = (RocksDbStore) node.state.store;
    WriteSet changes = new WriteSet();
    changes.put(key.getBytes(UTF_8), new byte[1]);
    store.write(changes, store.getAppliedIndex());
  }
}
