package dev.tessera.gateway.metadata.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Cached reads in virtual time. Each round trip takes 1 ms. */
class ValidationPathsTest extends MockGroup {
  private static final int KEY_COUNT = 10_000;

  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final MetadataClient reads = createClient(metrics);
  private boolean witnessPaused;
  private int readCount;

  @Test
  void confirmsBesideTheWitnessOnlyWhileAGatewayWithManyPeersIsIdle() {
    peerCount = 30;
    readFor(1_000, 10);
    confirmationCount = 0;
    readFor(1_000, 2);
    assertThat(confirmationCount).isZero();
    assertThat(readFor(1, 1).getFirst()).isCompletedWithValue(2L);

    scheduler.advanceClock(1_000);
    assertThat(readFor(1, 1).getFirst()).isCompletedWithValue(1L);
    assertThat(confirmationCount).isOne();
  }

  @Test
  void hedgesEveryReadWhileAWitnessIsReplaced() {
    readFor(10_000, 10);
    assertThat(getHedgeCount()).isZero();

    witnessPaused = true;
    assertThat(readFor(500, 10)).allMatch(latencyMillis -> latencyMillis.resultNow() <= 40);
  }

  @Test
  void hedgesATenthOfTheReadsDuringALongOutage() {
    witnessPaused = true;
    readFor(3_000, 10);
    assertThat(getHedgeCount()).isBetween(3_000.0, 5_000.0);
  }

  private double getHedgeCount() {
    return metrics.counter("tessera.metadata.hedged.reads").count();
  }

  /** Returns the latency of each read in milliseconds. */
  private List<CompletableFuture<Long>> readFor(int durationMillis, int readsPerMillisecond) {
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
      long startMillis = scheduler.getMillis();
      for (int count = 0; count < readsPerMillisecond; count++) {
        Query query = new Query.GetObject(ObjectKey.of(1, "key" + readCount++ % KEY_COUNT));
        latencies.add(
            reads
                .readQuery(query, Requester.ALWAYS_WAITING)
                .thenApply(_ -> scheduler.getMillis() - startMillis));
      }
      scheduler.advanceClock(1);
    }
    scheduler.advanceClock(50);
    return latencies;
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    if (request instanceof MetadataRpc.ReadRequest read) {
      List<QueryResult> results =
          Collections.nCopies(read.queries().size(), new QueryResult.Absent());
      MetadataRpc.ReadResponse reads = new MetadataRpc.ReadResponse(1, results, true);
      Object result =
          lastMethod.equals(MetadataRpc.READ_LINEARIZABLE)
              ? new MetadataRpc.LinearizableResponse(reads, null)
              : reads;
      scheduler.schedule(1, () -> response.complete(result));
    } else if (!witnessPaused) {
      long[] markers =
          new long[((ValidateRequest) request).hashes().length / ValidateRequest.HASHES_PER_READ];
      scheduler.schedule(
          lastMethod.equals(WitnessRpc.VALIDATE) ? 2 : 1,
          () -> response.complete(new ValidateResponse(1, markers, 0, 1)));
    }
  }
}
