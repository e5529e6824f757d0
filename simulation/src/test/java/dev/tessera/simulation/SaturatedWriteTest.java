package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteOrderRpc;
import dev.tessera.rpc.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Clients of two gateways write one key while each message of a write waits for hundreds of
 * milliseconds. Their writes have a condition, so none can succeed without an effect. Other clients
 * disconnect early.
 */
class SaturatedWriteTest {
  private static final int P4_LIMIT_MILLIS = 5_000;
  private static final int RETRY_DELAY_MILLIS = 100;
  private static final int MAX_PAUSE_MILLIS = 2_000;
  private static final int MAX_SEED = 50;
  private static final Mutation MUTATION =
      new Mutation.DeleteObject(KeySpace.KEYS.getFirst(), new Condition("*", false));

  private Simulator simulator = new Simulator(1, false);
  private final List<Long> latenciesMillis = new ArrayList<>();

  /** Beside a fast gateway, a slow one must be overtaken twice before the other waits for it. */
  @ParameterizedTest
  @CsvSource({"500, 500, 2, 100", "150, 150, 8, 100", "500, 10, 2, 99"})
  void finishesWritesWithTheirRetriesWithinTheLimit(
      int firstDelayMillis, int secondDelayMillis, int clientsPerGateway, int percentile) {
    startClients(firstDelayMillis, secondDelayMillis, clientsPerGateway);
    simulator.runFor(300_000);

    checkLatency(percentile);
  }

  /** Few seeds exceed the limit, and any change of the random numbers selects other ones. */
  @Test
  @ExpectedFailure(
      value = "A slow gateway's write is overtaken repeatedly before a fast one waits for it",
      message = "the latency of writes")
  void finishesEveryWriteOfASlowGatewayBesideAFastOneWithinTheLimit() {
    for (int seed = 1; seed <= MAX_SEED; seed++) {
      simulator = new Simulator(seed, false);
      latenciesMillis.clear();
      startClients(500, 10, /* clientsPerGateway= */ 2);
      simulator.runFor(300_000);

      checkLatency(/* percentile= */ 100);
    }
  }

  @Test
  @ExpectedFailure(
      value = "Too many writes wait to pass in the order of their arrival",
      message = "the latency of writes")
  void finishesTheWritesOfManyClientsWithinTheLimit() {
    startClients(150, 150, /* clientsPerGateway= */ 30);
    simulator.runFor(20_000);

    checkLatency(/* percentile= */ 100);
  }

  /** Under saturation, the gateway's repetition would cost a long round trip in each epoch. */
  @Test
  void commitsABatchInTheNextEpochIfItsWitnessFails() {
    List<Object> responses = new ArrayList<>();
    Cluster cluster =
        new Cluster(
            simulator,
            new SimulatedNetwork(
                simulator,
                (_, method, _) -> method.equals(MetadataRpc.WRITE) ? responses::add : _ -> {}));
    cluster.start();
    simulator.runFor(8_000);
    GatewayNode gateway = cluster.getGateways().getFirst();
    List<CompletableFuture<MutationStatus>> results = new ArrayList<>();

    for (int millis = 0; millis < 200; millis++) {
      if (millis == 100) {
        cluster.getWitnesses().forEach(Node::crash);
      }
      results.add(sendWrite(gateway, createConnection(gateway)));
      simulator.runFor(1);
    }
    simulator.runFor(P4_LIMIT_MILLIS);

    assertThat(results).allMatch(CompletableFuture::isDone);
    assertThat(responses).isNotEmpty().doesNotContainNull();
  }

  private void startClients(int firstDelayMillis, int secondDelayMillis, int clientsPerGateway) {
    SimulatedNetwork network = new SimulatedNetwork(simulator, (_, _, _) -> _ -> {});
    Cluster cluster = new Cluster(simulator, network);
    cluster.start();
    simulator.runFor(8_000);
    for (GatewayNode gateway : cluster.getGateways()) {
      int maxMillis =
          gateway.equals(cluster.getGateways().getFirst()) ? firstDelayMillis : secondDelayMillis;
      network.setCallDelay(
          gateway,
          List.of(MetadataRpc.WRITE, MetadataRpc.RELAY_WRITE, WriteOrderRpc.RELEASE_KEY),
          () -> simulator.drawInt(maxMillis / 3, maxMillis));
      for (int index = 0; index < clientsPerGateway; index++) {
        scheduleWrite(gateway);
      }
      abandonWrites(gateway);
    }
  }

  private void checkLatency(int percentile) {
    latenciesMillis.sort(null);
    assertThat(latenciesMillis).hasSizeGreaterThan(100);
    assertThat(latenciesMillis.get((latenciesMillis.size() - 1) * percentile / 100))
        .as("the latency of writes")
        .isLessThanOrEqualTo(P4_LIMIT_MILLIS);
  }

  private void scheduleWrite(GatewayNode gateway) {
    simulator.scheduleWithin(
        0, MAX_PAUSE_MILLIS, () -> sendAttempt(gateway, simulator.getMillis()));
  }

  private void sendAttempt(GatewayNode gateway, long startMillis) {
    sendWrite(gateway, createConnection(gateway))
        .whenComplete((status, _) -> {
          if (status == MutationStatus.NO_SUCH_KEY) {
            latenciesMillis.add(simulator.getMillis() - startMillis);
            scheduleWrite(gateway);
          } else {
            simulator.scheduleMicros(
                1_000 * RETRY_DELAY_MILLIS, () -> sendAttempt(gateway, startMillis));
          }
        });
  }

  private void abandonWrites(GatewayNode gateway) {
    SimulatedConnection connection = createConnection(gateway);
    sendWrite(gateway, connection);
    simulator.scheduleWithin(3, 300, connection::disconnect);
    simulator.scheduleWithin(0, 2 * MAX_PAUSE_MILLIS, () -> abandonWrites(gateway));
  }

  private SimulatedConnection createConnection(GatewayNode gateway) {
    return new SimulatedConnection(simulator, gateway.getProcess().getServerThread());
  }

  private CompletableFuture<MutationStatus> sendWrite(
      GatewayNode gateway, SimulatedConnection connection) {
    connection.deliverRequest();
    return gateway.sendRequest(client -> {
      connection.readRequest();
      return client
          .writeMutation(MUTATION, new WriteSource(client.createDeadline(), connection, null))
          .thenApply(MutationResult::status);
    });
  }
}
