package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.metadata.PeerCatchUp;
import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.metadata.state.query.QueryEvaluator;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.UploadRecord;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.ExpectedFailure;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Fault sequences whose timing is too narrow for the random scenarios. Each runs on many seeds. */
class DirectedFaultTest {
  private static final int SEED_COUNT = 20;
  private static final int TIMEOUT_MILLIS = 10_000;

  private Simulator simulator;
  private Cluster cluster;
  private SimulatedGroup group;

  static LongStream generateSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  /** {@link SimulatedReplica#destroy} reports the violation. */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void keepsAReplicaThatTheLeaderAddsAgainSlowly(long seed) {
    startCluster(seed);
    GroupPlacement original = cluster.getPlacement(group);
    StorageNode leader = group.getLeader().getNode();
    NodeRef removed = getFollowers().getFirst().getSelf();
    List<NodeRef> replaced = new ArrayList<>(original.replicas());
    replaced.set(replaced.indexOf(removed), findOtherNode(original.replicas()).getSelf());
    ClusterMap mapWithout = replaceReplicas(leader.getMap(), replaced);
    cluster.getNodes().forEach(node -> node.receiveMap(mapWithout));
    runUntil(() -> !group.getLeader().getVoters().contains(removed));

    // Only the leader learns that the replica returns, and it is slow to apply the addition.
    leader.receiveMap(replaceReplicas(mapWithout, original.replicas()));
    group.getLeader().stallApplication(5_000);

    simulator.runFor(TIMEOUT_MILLIS);
    assertThat(simulator.getPathCount(RarePath.VOTER_REMOVED)).isPositive();
  }

  /** {@link SimulatedReplica#destroy} reports a violation if a voter is destroyed. */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void destroysAnUnverifiedReplicaThatIsPlacedAgainButNoVoter(long seed) {
    startCluster(seed);
    GroupPlacement original = cluster.getPlacement(group);
    StorageNode returning = getFollowers().getFirst().getNode();
    NodeRef removed = returning.getSelf();
    List<NodeRef> replaced = new ArrayList<>(original.replicas());
    replaced.set(replaced.indexOf(removed), findOtherNode(original.replicas()).getSelf());
    getFollowers()
        .forEach(replica -> replica.getNode().getUnverifiedGroupNames().add("metadata-1"));
    returning.crash();
    cluster.updatePlacement(group, replaced, original.preferredWitness());
    runUntil(() ->
        !group.getVoters().contains(removed) && !group.getRecord().fenceSet().contains(removed));

    cluster.updatePlacement(group, original.replicas(), original.preferredWitness());
    returning.start();
    simulator.runFor(TIMEOUT_MILLIS);

    runUntil(() -> group.getVoters().contains(removed));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void adoptsARangeWhileTheTwoLeadersCannotReachEachOther(long seed) {
    startCluster(seed);
    SimulatedGroup destination = cluster.getGroup(2);
    StorageNode sourceLeader = group.getLeader().getNode();
    destination.getVotingReplicas().stream()
        .filter(replica -> !replica.getNode().equals(sourceLeader))
        .findFirst()
        .ifPresent(destination::electLeader);
    simulator.runFor(1_000);
    KeyRange range = group.getRecord().ranges().getFirst().range();
    group.addObserver((_, command, _, _) -> {
      if (command instanceof GroupCommand.Open open
          && open.rangeChange() instanceof RangeChange.HandOff) {
        StorageNode destinationLeader = destination.getLeader().getNode();
        cluster.getNetwork().blockLink(sourceLeader, destinationLeader);
        cluster.getNetwork().blockLink(destinationLeader, sourceLeader);
      }
    });

    moveRange(range, destination);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void servesReadsThroughAMoveWithoutLearningItsEpochs(long seed) {
    startCluster(seed);
    ObjectKey movedKey = ObjectKey.of(1, "moved");
    group = cluster.getGroup(cluster.findOwnerId(movedKey));
    SimulatedGroup destination = cluster.getGroup(group.getId() == 1 ? 2 : 1);
    GatewayNode gateway = cluster.getGateways().getFirst();
    cluster.getNetwork().dropResponses(MetadataRpc.DESCRIBE_GROUPS);
    List<CompletableFuture<?>> reads = new ArrayList<>();
    SimulatedGroup.Observer readKeys =
        (_, _, _, _) -> {
          for (ObjectKey key : List.of(movedKey, ObjectKey.of(1, "remaining"))) {
            reads.add(
                gateway.sendRequest(client -> client.getObject(key, Requester.ALWAYS_WAITING)));
          }
        };
    group.addObserver(readKeys);
    destination.addObserver(readKeys);

    moveRange(KeyRange.ofKey(movedKey), destination);
    simulator.runFor(500);
    List<CompletableFuture<?>> sentReads = List.copyOf(reads);
    simulator.runFor(500);

    assertThat(sentReads).isNotEmpty().allSatisfy(read -> assertThat(read).isCompleted());
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void confirmsTheSealedEpochOfAMoveUnlessRestarted(long seed) {
    startCluster(seed);
    group.addObserver((_, command, _, _) -> {
      if (command instanceof GroupCommand.Seal) {
        // The leader sends no fence before it has applied the seal.
        group.getLeader().stallApplication(TIMEOUT_MILLIS);
      }
    });
    requestMove(group.getRecord().ranges().getFirst().range(), cluster.getGroup(2));
    runUntil(() -> group.getRecord().sealed());
    StorageNode running = getFollowers().getFirst().getNode();
    StorageNode restarted = getFollowers().getLast().getNode();

    restarted.crash();
    restarted.start();
    simulator.runFor(3_000);

    assertThat(confirmEpoch(running)).isEqualTo(MetadataRpc.EpochStatus.OPEN);
    assertThat(confirmEpoch(restarted)).isEqualTo(MetadataRpc.EpochStatus.SEALED);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void reopensAPreparedDestinationThatGetsNoHandoff(long seed) {
    startCluster(seed);
    SimulatedGroup destination = cluster.getGroup(2);
    List<RangeChange> changes = new ArrayList<>();
    group.addObserver((_, command, _, _) -> {
      if (command instanceof GroupCommand.Open open
          && open.rangeChange() instanceof RangeChange.HandOff) {
        group.getLeader().stallApplication(350);
      }
    });
    destination.addObserver((_, command, _, _) -> {
      if (command instanceof GroupCommand.Open open) {
        changes.add(open.rangeChange());
      }
    });

    moveRange(group.getRecord().ranges().getFirst().range(), destination);

    assertThat(changes).hasExactlyElementsOfTypes(RangeChange.Keep.class, RangeChange.Adopt.class);
  }

  /** A preferred replica that keeps failing ends each term of another after 40 s. */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void expiresAnUploadAlthoughHandoversKeepEndingTheTerm(long seed) {
    startCluster(seed);
    ObjectKey key = KeySpace.KEYS.getFirst();
    SimulatedGroup owner = cluster.getGroup(cluster.findOwnerId(key));
    Mutation creation =
        new Mutation.CreateUpload(
            key,
            new UploadRecord(
                "upload", WriteChecker.EXPIRED_UPLOAD_MILLIS, List.of(), List.of(), null, null));
    cluster
        .getGateways()
        .getFirst()
        .sendRequest(client ->
            client.writeMutation(
                creation,
                new WriteSource(client.createDeadline(), ClientConnection.ALWAYS_OPEN, null)));
    runUntil(() -> !QueryEvaluator.listUploads(owner.getStore(), KeyRange.ALL, "", 1).isEmpty());

    owner.getLeader().transferLeadership(owner.getLeader().getSelf());
    simulator.runFor(40_000);

    assertThat(QueryEvaluator.listUploads(owner.getStore(), KeyRange.ALL, "", 1)).isEmpty();
  }

  /** The planner moves no range of either group until it has a response. */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void failsAMoveWhoseLeaderIsDeposedWhileItIsSealed(long seed) {
    startCluster(seed);
    SimulatedReplica successor = getFollowers().getFirst();
    group.addObserver((_, command, before, _) -> {
      if (command instanceof GroupCommand.Seal
          && before.moves().isMoving()
          && !successor.equals(group.getLeader())) {
        simulator.scheduleMicros(0, () -> group.electLeader(successor));
      }
    });

    CompletableFuture<?> response =
        callNode(
            group.getLeader().getNode(),
            MoveRpc.MOVE_RANGE,
            new MoveRpc.MoveRequest(
                group.getId(), group.getRecord().ranges().getFirst().range(), 2));
    simulator.runFor(TIMEOUT_MILLIS / 2);

    assertThat(response).isCompletedExceptionally();
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void returnsTheLeadershipToThePreferredReplicaAfterAFailover(long seed) {
    startCluster(seed);
    NodeRef preferred = cluster.getPlacement(group).replicas().getFirst();
    assertThat(group.getLeader().getSelf()).isEqualTo(preferred);
    group.electLeader(getFollowers().getFirst());
    long failedTransferCount = simulator.getPathCount(RarePath.LEADER_RESTARTED_IN_TERM);

    simulator.runFor(9_000);
    assertThat(group.getLeader().getSelf()).isNotEqualTo(preferred);
    simulator.runFor(6_000);
    // A fifth of the simulated transfers fail, and each failure adds a backoff.
    while (failedTransferCount++ < simulator.getPathCount(RarePath.LEADER_RESTARTED_IN_TERM)) {
      simulator.runFor(45_000);
    }
    assertThat(group.getLeader().getSelf()).isEqualTo(preferred);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void delaysAPlannedStopUntilThePeerHasCaughtUp(long seed) {
    startCluster(seed);
    getFollowers().getFirst().stallApplication(5_000);
    simulator.runFor(2_000);
    List<CompletableFuture<Empty>> stops =
        Stream.of(group.getLeader(), getFollowers().getLast())
            .map(DirectedFaultTest::awaitPeers)
            .toList();

    simulator.runFor(2_000);
    assertThat(stops).noneMatch(CompletableFuture::isDone);
    simulator.runFor(2_000);
    assertThat(stops).allMatch(CompletableFuture::isDone);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void plannedStopDoesNotWaitForAPeerThatIsDown(long seed) {
    startCluster(seed);
    getFollowers().getFirst().getNode().crash();
    simulator.runFor(3_000);
    CompletableFuture<Empty> stop = awaitPeers(group.getLeader());

    simulator.runFor(1_500);
    assertThat(stop).isCompleted();
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void invalidatesTheCachesOnceAfterAReplicaIsOutvoted(long seed) {
    startCluster(seed);
    List<RangeChange> changes = new ArrayList<>();
    group.addObserver((_, command, _, result) -> {
      if (command instanceof GroupCommand.Open open && result.accepted()) {
        changes.add(open.rangeChange());
      }
    });

    SimulatedReplica outvoted = seed % 2 == 0 ? group.getLeader() : getFollowers().getFirst();
    group.getVotingReplicas().stream()
        .filter(replica -> !replica.equals(outvoted))
        .forEach(SimulatedReplica::reportOutvotedPeer);
    outvoted.getNode().crash();
    simulator.runFor(TIMEOUT_MILLIS);

    assertThat(changes).filteredOn(RangeChange.Invalidate.class::isInstance).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void servesReadsAndCommitsOnlyEpochChangesWhileTheDisksAreExhausted(long seed) {
    startCluster(seed);
    ObjectKey key = KeySpace.KEYS.getFirst();
    SimulatedGroup owner = cluster.getGroup(cluster.findOwnerId(key));
    owner.setDiskExhausted(true);
    simulator.runFor(1_000);
    List<GroupCommand> commands = new ArrayList<>();
    owner.addObserver((_, command, _, _) -> commands.add(command));

    CompletableFuture<?> deletion = deleteObject(key);
    simulator.runFor(40_000);
    CompletableFuture<?> read =
        cluster
            .getGateways()
            .getFirst()
            .sendRequest(client -> client.getObject(key, Requester.ALWAYS_WAITING));
    runUntil(read::isDone);

    assertThat(read).isCompleted();
    assertThat(deletion).isCompletedExceptionally();
    // Reads need the epoch changes after a change of the leader or witness.
    assertThat(commands)
        .allMatch(command ->
            command instanceof GroupCommand.Seal || command instanceof GroupCommand.Open);

    owner.setDiskExhausted(false);
    CompletableFuture<?> laterDeletion = deleteObject(key);
    runUntil(laterDeletion::isDone);
    assertThat(laterDeletion).isCompleted();
  }

  @Test
  @ExpectedFailure(
      value = "A deletion needs a log entry, and a disk without free blocks has no room for it",
      message = "the deletion on exhausted disks")
  void deletesWhileTheDisksAreExhausted() {
    startCluster(0);
    ObjectKey key = KeySpace.KEYS.getFirst();
    cluster.getGroup(cluster.findOwnerId(key)).setDiskExhausted(true);

    CompletableFuture<?> deletion = deleteObject(key);
    simulator.runFor(TIMEOUT_MILLIS);

    assertThat(deletion).as("the deletion on exhausted disks").isCompleted();
  }

  /** The range has 4 MB, and its copy catches up only because it pauses the writes. */
  @Test
  void movesARangeWhoseWritesAreFasterThanItsCopy() {
    KeyRange range = startHotRange(/* prefixCount= */ 4);

    moveRange(range, getOtherGroup());
  }

  /** The range has 16 MB. The source commits about 65 MB/s, and the destination 35 MB/s. */
  @Test
  @ExpectedFailure(
      value = "The queued pages and changes need longer than the writes may pause",
      message = "the destination owns the range")
  void movesARangeWhoseRowsChangeTwiceAsFastAsItsCopy() {
    KeyRange range = startHotRange(/* prefixCount= */ 16);

    requestMove(range, getOtherGroup());
    runUntil(() -> group.getState().moves().outgoing() != null);
    runUntil(() -> group.getState().moves().outgoing() == null);

    assertThat(getOtherGroup().getRecord().ownsRange(range))
        .as("the destination owns the range")
        .isTrue();
  }

  private SimulatedGroup getOtherGroup() {
    return cluster.getGroup(group.getId() == 1 ? 2 : 1);
  }

  /**
   * Starts a cluster with slow commits, and returns the range that 16 clients write. It has {@code
   * prefixCount} prefixes with 1 MB of objects each.
   */
  private KeyRange startHotRange(int prefixCount) {
    startCluster(0);
    ObjectKey key = ObjectKey.of(KeySpace.KEYS.getFirst().getBucketId(), "hot/");
    group = cluster.getGroup(cluster.findOwnerId(key));
    SimulatedGroup destination = getOtherGroup();
    KeyRange range = new KeyRange(key, ObjectKey.of(key.getBucketId(), "hot0"));
    // This load also causes planned moves, and a group that runs one refuses the requested move.
    for (StorageNode node : cluster.getStorageNodes()) {
      node.getProcess().register(MoveRpc.BALANCE, _ -> new CompletableFuture<>());
    }
    group.delayCommits(Integer.MAX_VALUE);
    destination.delayCommits(Integer.MAX_VALUE);
    for (int clientId = 1; clientId <= 16; clientId++) {
      String prefix = "hot/" + (1 + (clientId - 1) % prefixCount) + "/";
      repeatWrites(key.getBucketId(), prefix, new WriteRequest.Id(clientId, 0));
    }
    simulator.runFor(200);
    return range;
  }

  @Test
  void movesARangeWhileEachCommitIsSlow() {
    startCluster(0);
    SimulatedGroup destination = cluster.getGroup(2);
    for (SimulatedGroup slow : List.of(group, destination)) {
      slow.addObserver((_, command, _, _) -> {
        if (command instanceof GroupCommand.ExportSegment
            || command instanceof GroupCommand.ImportChunk) {
          slow.getLeader().stallApplication(300);
        }
      });
    }
    KeyRange range = group.getRecord().ranges().getFirst().range();

    requestMove(range, destination);
    simulator.runFor(TIMEOUT_MILLIS);

    assertThat(destination.getRecord().ownsRange(range)).isTrue();
  }

  /** An append syncs twice, so these commits equal those of two disks with fsyncs of 450 ms. */
  @Test
  @ExpectedFailure(
      value = "The seal, the opening and the write each wait for a clock tick's commit too",
      message = "the deletion after 5 s")
  void recoversFromAWitnessFailureWithinFiveSecondsWhileEachCommitIsSlow() {
    startCluster(0);
    ObjectKey key = KeySpace.KEYS.getFirst();
    group = cluster.getGroup(cluster.findOwnerId(key));
    group.delayAllCommits(900);
    runUntil(deleteObject(key)::isDone);

    cluster.findNode(group.getRecord().witness().node()).crash();
    CompletableFuture<?> deletion = deleteObject(key);
    simulator.runFor(5_000);

    assertThat(deletion).as("the deletion after 5 s").isCompleted();
  }

  /** Overwrites 1,000 keys under {@code prefix} in a closed loop while {@link #group} owns them. */
  private void repeatWrites(long bucketId, String prefix, WriteRequest.Id id) {
    ObjectRecord object =
        new ObjectRecord(
            new ObjectSummary(1_000, 0, "e" + id.sequence()),
            new Content(new byte[1_000], List.of()),
            List.of(),
            List.of(),
            null,
            null);
    List<Mutation> mutations =
        IntStream.range(0, 1_000)
            .mapToObj(index -> ObjectKey.of(bucketId, prefix + index))
            .<Mutation>map(key -> new Mutation.PutObject(key, object, Condition.NONE))
            .toList();
    long deadlineMillis = group.getState().clockMillis() + WriteRequest.LIFETIME_MILLIS;
    WriteRequest request = new WriteRequest(group.getId(), id, deadlineMillis, mutations);
    callNode(
            group.getLeader().getNode(),
            MetadataRpc.WRITE,
            new MetadataRpc.WriteCall(request, false))
        .thenRun(() -> {
          if (group.getRecord().overlaps(KeyRange.ofKey(mutations.getFirst().key()))) {
            repeatWrites(bucketId, prefix, new WriteRequest.Id(id.clientId(), id.sequence() + 1));
          }
        });
  }

  private CompletableFuture<?> deleteObject(ObjectKey key) {
    return cluster
        .getGateways()
        .getFirst()
        .sendRequest(client ->
            client.writeMutation(
                new Mutation.DeleteObject(key, Condition.NONE),
                new WriteSource(client.createDeadline(), ClientConnection.ALWAYS_OPEN, null)));
  }

  private static CompletableFuture<Empty> awaitPeers(SimulatedReplica replica) {
    return new PeerCatchUp(replica.getNode().getMetadataService()).awaitPeers();
  }

  private void moveRange(KeyRange range, SimulatedGroup destination) {
    requestMove(range, destination);
    runUntil(() -> destination.getRecord().ownsRange(range));
  }

  private void requestMove(KeyRange range, SimulatedGroup destination) {
    callNode(
        group.getLeader().getNode(),
        MoveRpc.MOVE_RANGE,
        new MoveRpc.MoveRequest(group.getId(), range, destination.getId()));
  }

  private MetadataRpc.EpochStatus confirmEpoch(StorageNode node) {
    MetadataRpc.GroupEpoch epoch =
        new MetadataRpc.GroupEpoch(group.getId(), group.getRecord().epoch());
    CompletableFuture<MetadataRpc.ConfirmResponse> response =
        callNode(
            node,
            MetadataRpc.CONFIRM,
            new MetadataRpc.ConfirmRequest(node.getSelf().id(), List.of(epoch)));
    runUntil(response::isDone);
    return response.join().results().getFirst();
  }

  private static <Q, R> CompletableFuture<R> callNode(
      StorageNode node, RpcMethod<Q, R> method, Q request) {
    Scheduler thread = node.getProcess().getServerThread();
    return CompletableFuture.completedFuture(node.createClient(thread))
        .thenComposeAsync(
            client -> client.call(node.getAddress(), method, request, TIMEOUT_MILLIS), thread);
  }

  private void startCluster(long seed) {
    simulator = new Simulator(seed, false);
    cluster = new Cluster(simulator, new SimulatedNetwork(simulator, (_, _, _) -> _ -> {}));
    cluster.start();
    group = cluster.getGroup(1);
    // After this, leadership no longer moves to the preferred replica of a new group.
    simulator.runFor(8_000);
  }

  private void runUntil(BooleanSupplier condition) {
    simulator.runUntil(
        Invariant.LIVENESS,
        TIMEOUT_MILLIS,
        () -> condition.getAsBoolean() ? null : "the condition is false");
  }

  private List<SimulatedReplica> getFollowers() {
    return group.getVotingReplicas().stream()
        .filter(replica -> !replica.equals(group.getLeader()))
        .toList();
  }

  private StorageNode findOtherNode(List<NodeRef> excluded) {
    return cluster.getStorageNodes().stream()
        .filter(node -> !excluded.contains(node.getSelf()))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the successor of {@code map} in which {@link #group} has {@code replicas}. */
  private ClusterMap replaceReplicas(ClusterMap map, List<NodeRef> replicas) {
    List<GroupPlacement> groups = new ArrayList<>(map.groups());
    GroupPlacement old = groups.getFirst();
    groups.set(
        0,
        new GroupPlacement(
            old.id(), old.initialVoters(), old.initialRanges(), replicas, old.preferredWitness()));
    return new ClusterMap(map.version() + 1, map.nodes(), groups, map.volumes());
  }
}
