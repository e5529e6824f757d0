package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.Requester;
import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway's calls take hundreds of milliseconds, while a range moves twice a second. */
class SaturatedReadTest {
  private static final int P4_LIMIT_MILLIS = 5_000;
  private static final int MOVE_PERIOD_MILLIS = 500;
  private static final int READS_PER_MOVE = 5;
  private static final ObjectKey MOVED_KEY = ObjectKey.of(1, "moved");
  private static final List<RpcMethod<?, ?>> REFILL_METHODS =
      List.of(MetadataRpc.READ, MetadataRpc.READ_LINEARIZABLE);
  private static final List<RpcMethod<?, ?>> VALIDATION_METHODS =
      List.of(
          WitnessRpc.VALIDATE,
          WitnessRpc.RELAY_VALIDATE,
          WitnessRpc.READ_MARKERS,
          WitnessRpc.READ_GROUP_MARKERS,
          MetadataRpc.CONFIRM);

  private final Simulator simulator = new Simulator(1, false);
  private final Cluster cluster =
      new Cluster(simulator, new SimulatedNetwork(simulator, (_, _, _) -> _ -> {}));

  /** The range of the keys that are read stays where it is. */
  @ParameterizedTest
  @CsvSource({"300, false", "300, true", "500, false", "500, true"})
  void finishesReadsWhoseRefillsTakeLongerThanAnEpoch(int maxMillis, boolean delaysValidations) {
    cluster.start();
    simulator.runFor(8_000);
    GatewayNode gateway = cluster.getGateways().getFirst();
    List<RpcMethod<?, ?>> methods = new ArrayList<>(REFILL_METHODS);
    methods.addAll(delaysValidations ? VALIDATION_METHODS : List.of());
    cluster
        .getNetwork()
        .setCallDelay(gateway, methods, () -> simulator.drawInt(maxMillis / 3, maxMillis));
    List<CompletableFuture<Long>> latenciesMillis = new ArrayList<>();

    for (int moveIndex = 0; moveIndex < 60; moveIndex++) {
      requestMove();
      for (int count = 0; count < READS_PER_MOVE; count++) {
        ObjectKey key = ObjectKey.of(1, "remaining" + latenciesMillis.size());
        long startMillis = simulator.getMillis();
        latenciesMillis.add(
            gateway
                .sendRequest(client -> client.getObject(key, Requester.ALWAYS_WAITING))
                .thenApply(_ -> simulator.getMillis() - startMillis));
        simulator.runFor(MOVE_PERIOD_MILLIS / READS_PER_MOVE);
      }
    }
    simulator.runFor(P4_LIMIT_MILLIS);

    assertThat(cluster.getGroup(1).getRecord().epoch()).isGreaterThan(50);
    assertThat(latenciesMillis)
        .allSatisfy(latency ->
            assertThat(latency).isCompletedWithValueMatching(millis -> millis <= P4_LIMIT_MILLIS));
  }

  /** Moves the range between the groups 1 and 2. */
  private void requestMove() {
    SimulatedGroup source = cluster.getGroup(cluster.findOwnerId(MOVED_KEY));
    StorageNode leader = source.getLeader().getNode();
    Scheduler thread = leader.getProcess().getServerThread();
    var request =
        new MoveRpc.MoveRequest(
            source.getId(), KeyRange.ofKey(MOVED_KEY), source.getId() == 1 ? 2 : 1);
    thread.execute(() ->
        leader
            .createClient(thread)
            .call(leader.getAddress(), MoveRpc.MOVE_RANGE, request, P4_LIMIT_MILLIS));
  }
}
