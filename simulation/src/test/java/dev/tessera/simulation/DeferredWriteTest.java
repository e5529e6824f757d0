package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.witness.WitnessRpc;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The leader collects the single writes of paced gateways, in virtual time. */
class DeferredWriteTest {
  private static final int WRITE_COUNT = 50;

  @Test
  void waitsForTheTickOnlyWithWritesOfPacedGateways() {
    double unpacedMillis = measureMeanDelayMillis(/* busy= */ false);
    double pacedMillis = measureMeanDelayMillis(/* busy= */ true);

    // The mean wait is half of the 10 ms tick.
    assertThat(pacedMillis - unpacedMillis).isBetween(2.5, 7.5);
  }

  /**
   * Returns the time from a write's arrival at the leader to that of its advance at the witness.
   */
  private static double measureMeanDelayMillis(boolean busy) {
    Simulator simulator = new Simulator(1, false);
    LongSummaryStatistics writeMillis = new LongSummaryStatistics();
    LongSummaryStatistics advanceMillis = new LongSummaryStatistics();
    SimulatedNetwork network =
        new SimulatedNetwork(
            simulator,
            (_, _, request) -> {
              if (request instanceof MetadataRpc.WriteCall) {
                writeMillis.accept(simulator.getMillis());
              } else if (request instanceof WitnessRpc.AdvanceRequest advance
                  && advance.hashes().length > 0) {
                advanceMillis.accept(simulator.getMillis());
              }
              return _ -> {};
            });
    Cluster cluster = new Cluster(simulator, network);
    cluster.start();
    GatewayNode gateway = cluster.getGateways().getFirst();
    gateway.restart(busy);
    simulator.runFor(8_000);
    for (int index = 0; index < WRITE_COUNT; index++) {
      Mutation mutation = new Mutation.DeleteObject(ObjectKey.of(1, "key" + index), Condition.NONE);
      CompletableFuture<?> write =
          gateway.sendRequest(client ->
              client.writeMutation(
                  mutation,
                  new WriteSource(client.createDeadline(), ClientConnection.ALWAYS_OPEN, null)));
      simulator.runFor(103);
      assertThat(write).isCompleted();
    }
    assertThat(advanceMillis.getCount()).isEqualTo(writeMillis.getCount()).isEqualTo(WRITE_COUNT);
    return advanceMillis.getAverage() - writeMillis.getAverage();
  }
}
