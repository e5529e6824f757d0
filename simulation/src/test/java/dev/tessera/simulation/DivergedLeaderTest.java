package dev.tessera.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.Requester;
import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.rpc.ExpectedFailure;
import dev.tessera.rpc.Scheduler;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DivergedLeaderTest {
  private static final ObjectKey KEY = ObjectKey.of(1, "moved");
  private static final byte[] OBJECT_ROW = LostRow.getObjectRow(KEY);
  private static final byte[] VALUE = encodeObject("etag");
  private static final int TIMEOUT_MILLIS = 10_000;

  private final Simulator simulator = new Simulator(1, false);
  private final Cluster cluster =
      new Cluster(simulator, new SimulatedNetwork(simulator, (_, _, _) -> _ -> {}));
  private SimulatedGroup source;
  private SimulatedReplica leader;
  private List<SimulatedReplica> followers;

  @BeforeEach
  void storeTheRowOnAllReplicas() {
    cluster.start();
    simulator.runFor(8_000);
    source = cluster.getGroup(cluster.findOwnerId(KEY));
    leader = source.getLeader();
    followers = source.getVotingReplicas().stream().filter(each -> !each.equals(leader)).toList();
    source.getVotingReplicas().forEach(replica -> setRow(replica, VALUE));
  }

  @Test
  void moveCopiesARowThatAllReplicasHave() {
    assertRowMoves();
    assertThat(leader.isComparisonRequested()).isFalse();
  }

  @Test
  void moveKeepsARowThatOnlyTheLeaderHasLost() {
    setRow(leader, null);

    assertMoveIsAborted(followers);
    assertThat(leader.isComparisonRequested()).isTrue();
  }

  @Test
  void moveKeepsARowThatHasChangedOnTheLeader() {
    setRow(leader, encodeObject("etah"));

    assertMoveIsAborted(followers);
  }

  @Test
  void moveCompletesBesideADivergedFollowerAndRequestsAComparison() {
    setRow(followers.getFirst(), null);

    assertRowMoves();
    assertThat(leader.isComparisonRequested()).isTrue();
  }

  @Test
  void moveCompletesWhileAFollowerIsDown() {
    followers.getFirst().getNode().crash();

    assertRowMoves();
  }

  @Test
  void moveCompletesWhileAFollowerAppliesNoEntries() {
    followers.getFirst().stallApplication(2 * TIMEOUT_MILLIS);

    assertRowMoves();
  }

  @Test
  void moveKeepsARowThatTheLeaderHasLostWhileAFollowerIsDown() {
    setRow(leader, null);
    followers.getFirst().getNode().crash();

    assertMoveIsAborted(List.of(followers.getLast()));
  }

  @Test
  void copyOfADivergedLeaderVerifiesNoMove() {
    setRow(leader, null);
    setRow(followers.getFirst(), null);
    followers.getFirst().markUnverifiedCopy();

    assertMoveIsAborted(List.of(followers.getLast()));
  }

  @Test
  void sourceOfAnUnverifiedLeaderVerifiesNoMove() {
    setRow(leader, null);
    setRow(followers.getFirst(), null);
    leader.markUnverifiedCopy();

    assertMoveIsAborted(List.of(followers.getLast()));
  }

  @Test
  void moveCompletesIfAllReplicasAgreeAlthoughTwoAreCopies() {
    followers.forEach(SimulatedReplica::markUnverifiedCopy);

    assertRowMoves();
  }

  @Test
  void readReturnsARowThatAllReplicasHave() {
    assertThat(readObject()).isPresent();
  }

  @Test
  @ExpectedFailure(
      value = "A read is answered from the rows of one replica",
      message = "the row that the followers have")
  void readReturnsARowThatOnlyTheLeaderHasLost() {
    setRow(leader, null);

    assertThat(readObject()).as("the row that the followers have").isPresent();
  }

  private Optional<ObjectRecord> readObject() {
    CompletableFuture<Optional<ObjectRecord>> object =
        cluster
            .getGateways()
            .getFirst()
            .sendRequest(client -> client.getObject(KEY, Requester.ALWAYS_WAITING));
    simulator.runFor(TIMEOUT_MILLIS);
    return object.resultNow();
  }

  private void assertRowMoves() {
    requestMove();
    assertThat(cluster.findOwnerId(KEY)).isEqualTo(getDestinationId());
    assertThat(cluster.getGroup(getDestinationId()).getStore().get(OBJECT_ROW)).isEqualTo(VALUE);
  }

  private void assertMoveIsAborted(List<SimulatedReplica> intactReplicas) {
    requestMove();
    assertThat(cluster.findOwnerId(KEY)).isEqualTo(source.getId());
    assertThat(source.getState().moves().isMoving()).isFalse();
    assertThat(intactReplicas)
        .allSatisfy(replica -> assertThat(replica.getStore().get(OBJECT_ROW)).isEqualTo(VALUE));
  }

  /** First lets the destination replace a leader that has crashed. */
  private void requestMove() {
    simulator.runFor(2_000);
    StorageNode node = leader.getNode();
    Scheduler thread = node.getProcess().getServerThread();
    MoveRpc.MoveRequest request =
        new MoveRpc.MoveRequest(source.getId(), KeyRange.ofKey(KEY), getDestinationId());
    completedFuture(node.createClient(thread))
        .thenComposeAsync(
            client -> client.call(node.getAddress(), MoveRpc.MOVE_RANGE, request, TIMEOUT_MILLIS),
            thread);
    simulator.runFor(TIMEOUT_MILLIS);
  }

  private int getDestinationId() {
    return source.getId() == 1 ? 2 : 1;
  }

  private static void setRow(SimulatedReplica replica, byte[] value) {
    LostRow.writeRow(replica.getStore(), OBJECT_ROW, value);
  }

  private static byte[] encodeObject(String etag) {
    return ObjectRecord.CODEC.encode(
        new ObjectRecord(
            new ObjectSummary(1, 0, etag),
            new Content(new byte[1], List.of()),
            List.of(),
            List.of(),
            null,
            null));
  }
}
