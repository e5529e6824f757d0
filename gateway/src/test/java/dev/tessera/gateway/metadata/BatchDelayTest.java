package dev.tessera.gateway.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.WriteResult;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** 200 writes start every 2 ms, in virtual time. */
class BatchDelayTest extends MockGroup {
  private final MetadataClient client = createClient(new SimpleMeterRegistry());

  @ParameterizedTest
  @CsvSource({"1, true", "200, false"})
  void delaysManyClientsButNotTheEntriesOfOneRequest(int writesPerRequest, boolean isDelayed) {
    for (int round = 0; round < 200; round++) {
      for (int count = 0; count < 200; count += writesPerRequest) {
        startRequest(writesPerRequest);
      }
      scheduler.advanceClock(2);
    }

    assertThat(policy.getDelayNanos() > 0).isEqualTo(isDelayed);
  }

  private void startRequest(int writeCount) {
    WriteSource source =
        new WriteSource(client.createDeadline(), new OpenConnection(scheduler.getNanos()), null);
    for (int index = 0; index < writeCount; index++) {
      client.writeMutation(
          new Mutation.DeleteObject(ObjectKey.of(1, "key" + index), Condition.NONE), source);
    }
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    int count = ((MetadataRpc.WriteCall) request).request().mutations().size();
    WriteResult result =
        new WriteResult.Applied(1, Collections.nCopies(count, MutationResult.OK), List.of());
    scheduler.schedule(1, () -> response.complete(result));
  }

  private static final class OpenConnection implements ClientConnection {
    private final long arrivalNanos;

    OpenConnection(long arrivalNanos) {
      this.arrivalNanos = arrivalNanos;
    }

    @Override
    public long getReadNanos() {
      return arrivalNanos;
    }

    @Override
    public long pollArrivalNanos() {
      return arrivalNanos;
    }

    @Override
    public long getEarliestSendNanos() {
      return arrivalNanos;
    }

    @Override
    public long getHeldNanos() {
      return 0;
    }

    @Override
    public long solicitFin() {
      return 0;
    }
  }
}
