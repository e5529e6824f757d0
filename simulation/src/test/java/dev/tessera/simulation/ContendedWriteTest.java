package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Clients keep deleting one key while its range moves. */
class ContendedWriteTest {
  private static final int SEED_COUNT = Integer.getInteger("simulation.seedsPerCase", 20);
  private static final int CLIENTS_PER_GATEWAY = 16;
  private static final int MOVE_COUNT = 4;
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final ObjectKey KEY = KeySpace.KEYS.getFirst();

  private final List<Throwable> failures = new ArrayList<>();
  private Simulator simulator;
  private int successCount;

  static LongStream generateSeeds() {
    return LongStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void failsNoWriteWhileTheRangeOfItsKeyMoves(long seed) {
    simulator = new Simulator(seed, false);
    Cluster cluster = new Cluster(simulator, new SimulatedNetwork(simulator, (_, _, _) -> _ -> {}));
    cluster.start();
    simulator.runFor(8_000);
    for (GatewayNode gateway : cluster.getGateways()) {
      for (int index = 0; index < CLIENTS_PER_GATEWAY; index++) {
        repeatDeletion(gateway);
      }
    }

    for (int moveIndex = 0; moveIndex < MOVE_COUNT; moveIndex++) {
      simulator.runFor(1_000);
      SimulatedGroup source = cluster.getGroup(cluster.findOwnerId(KEY));
      moveKey(source, cluster.getGroup(source.getId() == 1 ? 2 : 1));
    }
    simulator.runFor(1_000);

    assertThat(failures).isEmpty();
    assertThat(successCount).isGreaterThan(MOVE_COUNT * CLIENTS_PER_GATEWAY);
  }

  private void repeatDeletion(GatewayNode gateway) {
    SimulatedConnection connection =
        new SimulatedConnection(simulator, gateway.getProcess().getServerThread());
    connection.deliverRequest();
    Futures.onComplete(
        gateway.sendRequest(client -> {
          connection.readRequest();
          return client.writeMutation(
              new Mutation.DeleteObject(KEY, Condition.NONE),
              new WriteSource(client.createDeadline(), connection, null));
        }),
        result -> {
          if (result.status() != MutationStatus.OK) {
            failures.add(new AssertionError("A deletion got status=" + result.status()));
          }
          successCount++;
          repeatDeletion(gateway);
        },
        failures::add);
  }

  private void moveKey(SimulatedGroup source, SimulatedGroup destination) {
    KeyRange range = KeyRange.ofKey(KEY);
    StorageNode leader = source.getLeader().getNode();
    Scheduler thread = leader.getProcess().getServerThread();
    thread.execute(() ->
        leader
            .createClient(thread)
            .call(
                leader.getAddress(),
                MoveRpc.MOVE_RANGE,
                new MoveRpc.MoveRequest(source.getId(), range, destination.getId()),
                TIMEOUT_MILLIS));
    simulator.runUntil(
        Invariant.LIVENESS,
        TIMEOUT_MILLIS,
        () -> destination.getRecord().ownsRange(range) ? null : "the range has not moved");
  }
}
