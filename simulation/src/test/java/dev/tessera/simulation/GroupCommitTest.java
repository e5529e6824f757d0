package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.RpcClient;
import java.util.Collections;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How the leader collects writes into batches, in virtual time. */
class GroupCommitTest {
  private static final ObjectKey KEY = KeySpace.KEYS.getFirst();

  private final Simulator simulator = new Simulator(1, false);
  private SimulatedGroup group;
  private RpcClient client;
  private long requestCount;
  private long committedCount;
  private long lastAdvanceMillis;

  /** The batches that reached the witness within 6 ms of an earlier one that had not committed. */
  private int overlapCount;

  /** The same, whether the earlier one had committed or not. */
  private int earlyCount;

  @BeforeEach
  void startCluster() {
    Cluster cluster =
        new Cluster(
            simulator, new SimulatedNetwork(simulator, (_, _, request) -> observeRequest(request)));
    cluster.start();
    simulator.runFor(8_000);
    group = cluster.getGroup(cluster.findOwnerId(KEY));
    group.addObserver((_, command, _, _) -> {
      if (command instanceof GroupCommand.Batch batch) {
        committedCount += batch.requests().size();
      }
    });
    Node sender = cluster.getGateways().getFirst();
    client = sender.createClient(sender.getProcess().createThread());
  }

  @Test
  void collectsSingleWritesWhileABatchIsInFlight() {
    sendWrites(1, /* deferrable= */ false);
    assertThat(overlapCount).isZero();
    assertThat(earlyCount).isPositive();
  }

  @Test
  void collectsDeferrableWritesUntilABatchIsDue() {
    sendWrites(1, /* deferrable= */ true);
    assertThat(earlyCount).isZero();
  }

  @Test
  void overlapsBatchesOfManyWrites() {
    sendWrites(64, /* deferrable= */ true);
    assertThat(overlapCount).isPositive();
  }

  private Consumer<Object> observeRequest(Object request) {
    if (request instanceof WitnessRpc.AdvanceRequest advance && advance.hashes().length > 0) {
      if (simulator.getMillis() - lastAdvanceMillis < 6
          && group.getState().version() < advance.previousVersion()) {
        overlapCount++;
      }
      earlyCount += simulator.getMillis() - lastAdvanceMillis < 6 ? 1 : 0;
      lastAdvanceMillis = simulator.getMillis();
    }
    return _ -> {};
  }

  private void sendWrites(int mutationCount, boolean deferrable) {
    for (int index = 0; index < 500; index++) {
      sendWrite(mutationCount, deferrable);
      simulator.runFor(1);
    }
    simulator.runFor(2_000);
    assertThat(committedCount).isEqualTo(requestCount);
  }

  private void sendWrite(int mutationCount, boolean deferrable) {
    WriteRequest request =
        new WriteRequest(
            group.getId(),
            new WriteRequest.Id(1, ++requestCount),
            group.getState().clockMillis() + WriteRequest.LIFETIME_MILLIS,
            Collections.nCopies(mutationCount, new Mutation.DeleteObject(KEY, Condition.NONE)));
    client.call(
        group.getLeader().getNode().getAddress(),
        MetadataRpc.WRITE,
        new MetadataRpc.WriteCall(request, deferrable),
        1_000);
  }
}
