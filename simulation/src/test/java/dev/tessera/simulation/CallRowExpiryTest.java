package dev.tessera.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.period.ExpiringRows;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A running leader removes the expired rows of SDK calls. */
class CallRowExpiryTest {
  /** A preferred replica that keeps failing ends each term of another after 40 s. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2})
  void expiresACallAlthoughHandoversKeepEndingTheTerm(long seed) {
    Simulator simulator = new Simulator(seed, false);
    Cluster cluster = new Cluster(simulator, new SimulatedNetwork(simulator, (_, _, _) -> _ -> {}));
    cluster.start();
    simulator.runFor(8_000);
    ObjectKey key = KeySpace.KEYS.getFirst();
    SimulatedGroup owner = cluster.getGroup(cluster.findOwnerId(key));
    cluster
        .getGateways()
        .getFirst()
        .sendRequest(client ->
            client.writeMutation(
                new Mutation.DeleteObject(key, Condition.NONE),
                new WriteSource(
                    client.createDeadline(),
                    ClientConnection.ALWAYS_OPEN,
                    new Invocation(1, 1, 1, Invocation.Kind.WRITE))));
    simulator.runFor(1_000);

    for (int step = 0; step < 2; step++) {
      assertThat(hasCallRows(owner)).as("step=%d", step).isTrue();
      long clockMillis = owner.getState().clockMillis() + Invocation.RETENTION_MILLIS + 1;
      owner
          .getLeader()
          .propose(GroupCommand.CODEC.encode(new GroupCommand.Tick(clockMillis)), owner.getTerm());
      simulator.runFor(100);
      owner.getLeader().transferLeadership(owner.getLeader().getSelf());
      simulator.runFor(40_000);
    }

    assertThat(hasCallRows(owner)).isFalse();
  }

  private static boolean hasCallRows(SimulatedGroup group) {
    return RowKeys.getCallRows(KeyRange.ALL).hasRows(ExpiringRows.wrapView(group.getStore()));
  }
}
