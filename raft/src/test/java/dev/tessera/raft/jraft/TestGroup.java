package dev.tessera.raft.jraft;

import static dev.tessera.raft.identity.StoredIdentities.hasLastContact;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.raft.RaftReplica;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Three real replicas over sockets, and the keys that they have acknowledged. */
final class TestGroup implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Several election timeouts. */
  static final Duration ELECTION_OBSERVATION = Duration.ofSeconds(2);

  final List<TestNode> nodes = new ArrayList<>();
  final List<NodeRef> initialVoters;
  private final Path directory;
  private final Consumer<TestNode> configureNode;
  private final Set<String> acknowledgedKeys = new TreeSet<>();
  private final List<TestNode> coordinators = new ArrayList<>();
  private int nextKey;

  TestGroup(Path directory) throws IOException {
    this(directory, _ -> {});
  }

  TestGroup(Path directory, Consumer<TestNode> configureNode) throws IOException {
    this.directory = directory;
    this.configureNode = configureNode;
    for (int count = 0; count < 3; count++) {
      addNode();
    }
    initialVoters = nodes.stream().map(node -> node.self).toList();
    nodes.forEach(node -> node.openReplica(initialVoters));
  }

  TestNode addNode() throws IOException {
    TestNode node = new TestNode(directory.resolve("node" + nodes.size()));
    nodes.add(node);
    configureNode.accept(node);
    node.startHost();
    return node;
  }

  /**
   * Starts a node that observes the running nodes, and verifies their disks from their next start.
   */
  TestNode addCoordinator() throws IOException {
    TestNode coordinator = new TestNode(directory.resolve("coordinator"));
    coordinators.add(coordinator);
    coordinator.startHost();
    nodes.forEach(node -> node.coordinatorAddresses = List.of(coordinator.address));
    Set<String> addresses = new HashSet<>(Set.of(coordinator.address));
    nodes.forEach(node -> addresses.add(node.address));
    nodes.forEach(node -> node.identity.setPeerAddresses(() -> addresses));
    for (TestNode node : nodes) {
      await().atMost(TIMEOUT).until(() -> hasLastContact(node.directory, coordinator.self.id()));
    }
    return coordinator;
  }

  /** Removes the keys that an operator gives up. */
  void clearAcknowledgedKeys() {
    acknowledgedKeys.clear();
  }

  void restartNode(TestNode node) throws IOException {
    node.stop();
    node.startHost();
    node.openReplica(initialVoters);
  }

  TestNode awaitLeader() {
    waitUntil(() -> nodes.stream().filter(TestNode::isLeader).count() == 1);
    return nodes.stream().filter(TestNode::isLeader).findFirst().orElseGet(this::awaitLeader);
  }

  List<TestNode> getOthers(TestNode excluded) {
    return nodes.stream().filter(node -> !node.equals(excluded)).toList();
  }

  /** Commits {@code count} new keys, each in an entry of {@code entryBytes}. */
  void writeKeys(int count, int entryBytes) {
    int expectedCount = acknowledgedKeys.size() + count;
    waitUntil(() -> {
      proposeKeys(awaitLeader(), expectedCount - acknowledgedKeys.size(), entryBytes);
      return acknowledgedKeys.size() == expectedCount;
    });
  }

  /** Like {@link #writeKeys}, but a failed proposal that commits in a later term counts too. */
  void commitEntries(int count, int entryBytes) {
    long expectedCount = awaitCurrentLeader().state.entryCount + count;
    waitUntil(() -> {
      TestNode leader = awaitCurrentLeader();
      long missingCount = expectedCount - leader.state.entryCount;
      proposeKeys(leader, missingCount, entryBytes);
      return missingCount <= 0;
    });
  }

  /** Returns a leader that has applied the entries of all earlier terms. */
  private TestNode awaitCurrentLeader() {
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(this::awaitLeader, leader -> hasSucceeded(leader.replica.awaitReadIndex()));
  }

  private void proposeKeys(TestNode leader, long maxCount, int entryBytes) {
    Map<String, CompletableFuture<Long>> results = new HashMap<>();
    while (results.size() < Math.min(20, maxCount)) {
      String key = "key-%012d".formatted(nextKey++);
      byte[] entry = Arrays.copyOf(key.getBytes(UTF_8), entryBytes);
      results.put(key, leader.replica.propose(entry, leader.state.leaderTerm));
    }
    results.forEach((key, result) -> {
      if (hasSucceeded(result)) {
        acknowledgedKeys.add(key);
      }
    });
  }

  /**
   * Asserts that {@code node} catches up, has every acknowledged key and applied each entry once.
   */
  void assertComplete(TestNode node) {
    waitUntil(() -> hasSucceeded(node.replica.awaitReadIndex()));
    assertThat(node.state.listKeys())
        .containsAll(acknowledgedKeys)
        .hasSize((int) node.state.entryCount);
  }

  void assertNoLeaderIsElected() {
    await()
        .during(ELECTION_OBSERVATION)
        .atMost(ELECTION_OBSERVATION.multipliedBy(2))
        .failFast(() -> nodes.stream().anyMatch(TestNode::isLeader))
        .until(() -> nodes.stream().noneMatch(TestNode::isLeader));
  }

  void changeMembership(Function<RaftReplica<Long>, CompletableFuture<Empty>> change) {
    waitUntil(() -> hasSucceeded(change.apply(awaitLeader().replica)));
  }

  static void waitUntil(BooleanSupplier condition) {
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .until(condition::getAsBoolean);
  }

  static boolean canCommit(TestNode node) {
    return hasSucceeded(node.replica.propose(new byte[16], node.state.leaderTerm));
  }

  static boolean hasSucceeded(CompletableFuture<?> result) {
    return result
        .handle((_, failure) -> failure == null)
        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
  }

  @Override
  public void close() throws IOException {
    for (TestNode coordinator : coordinators) {
      coordinator.stop();
    }
    for (TestNode node : nodes) {
      node.stop();
    }
  }
}
