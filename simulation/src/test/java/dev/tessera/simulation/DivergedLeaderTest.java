package dev.tessera.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.leader.MoveRpc;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.rpc.ExpectedFailure;
import dev.tessera.rpc.Scheduler;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class DivergedLeaderTest {
  private static final ObjectKey KEY = ObjectKey.of(1, "moved");
  private static final byte[] OBJECT_ROW =
      ByteBuffer.allocate(1 + KEY.bytes().length).put((byte) 'O').put(KEY.bytes()).array();
  private static final int TIMEOUT_MILLIS = 10_000;

  @Test
  void moveCopiesARowThatAllReplicasHave() {
    assertThat(moveRow(/* leaderHasRow= */ true)).isTrue();
  }

  @Test
  @ExpectedFailure("A range move copies the rows of the leader alone")
  void moveKeepsARowThatOnlyTheLeaderHasLost() {
    assertThat(moveRow(/* leaderHasRow= */ false)).isTrue();
  }

  /** Returns whether a replica of the key's owner has the row after a request to move it. */
  private static boolean moveRow(boolean leaderHasRow) {
    Simulator simulator = new Simulator(1, false);
    Cluster cluster = new Cluster(simulator, new SimulatedNetwork(simulator, (_, _, _) -> _ -> {}));
    cluster.start();
    simulator.runFor(8_000);
    SimulatedGroup source = cluster.getGroup(cluster.findOwnerId(KEY));
    source.getVotingReplicas().stream()
        .filter(replica -> leaderHasRow || !replica.equals(source.getLeader()))
        .forEach(replica -> putRow(replica.getStore()));

    StorageNode node = source.getLeader().getNode();
    Scheduler thread = node.getProcess().getServerThread();
    MoveRpc.MoveRequest request =
        new MoveRpc.MoveRequest(source.getId(), KeyRange.ofKey(KEY), source.getId() == 1 ? 2 : 1);
    completedFuture(node.createClient(thread))
        .thenComposeAsync(
            client -> client.call(node.getAddress(), MoveRpc.MOVE_RANGE, request, TIMEOUT_MILLIS),
            thread);
    simulator.runFor(TIMEOUT_MILLIS);

    return cluster.getGroup(cluster.findOwnerId(KEY)).getVotingReplicas().stream()
        .anyMatch(replica -> replica.getStore().get(OBJECT_ROW) != null);
  }

  private static void putRow(InMemoryKeyValueStore store) {
    ObjectRecord object =
        new ObjectRecord(
            new ObjectSummary(1, 0, "etag"),
            new Content(new byte[1], List.of()),
            List.of(),
            List.of(),
            null,
            null);
    WriteSet changes = new WriteSet();
    changes.put(OBJECT_ROW, ObjectRecord.CODEC.encode(object));
    store.write(changes, store.getAppliedIndex());
  }
}
