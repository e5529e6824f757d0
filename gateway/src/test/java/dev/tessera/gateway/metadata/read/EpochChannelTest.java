package dev.tessera.gateway.metadata.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochChannelTest extends MockGroup {
  private final EpochChannel channel =
      new EpochChannel(
          1,
          RECORD,
          calls,
          new EpochConfirmations(calls),
          new MarkerReads(calls),
          new MetadataCache(1 << 20, Arena.ofAuto(), new SimpleMeterRegistry()));
  private long replicaLatencyMillis;
  private int refillCount;

  @ParameterizedTest
  @ValueSource(ints = {500, 3_000})
  void getsResultsFromASlowReplica(int latencyMillis) {
    replicaLatencyMillis = latencyMillis;
    channel.requestRefill(new RepeatingReader());
    scheduler.advanceClock(30_000);
    assertThat(refillCount).isGreaterThanOrEqualTo(27_000 / latencyMillis);
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    assertThat(((ReadRequest) request).maxWaitMillis()).isLessThan(lastTimeoutMillis);
    scheduler.schedule(
        replicaLatencyMillis,
        () ->
            response.complete(
                new MetadataRpc.ReadResponse(1, List.of(new QueryResult.Absent()), true)));
  }

  /** Asks again after each result or failure. */
  private final class RepeatingReader extends EpochReader {
    RepeatingReader() {
      super(new Query.GetObject(ObjectKey.of(1, "key")), scheduler);
    }

    @Override
    public void onValidated(long marker, ValidateResponse response) {}

    @Override
    public void onRefilled(CacheEntry entry, boolean fromLeader) {
      refillCount++;
      channel.requestRefill(this);
    }

    @Override
    public void onFailure() {
      channel.requestRefill(this);
    }
  }
}
