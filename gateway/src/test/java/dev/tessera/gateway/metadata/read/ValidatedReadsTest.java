package dev.tessera.gateway.metadata.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.gateway.metadata.ReadAbandonedException;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One event loop reads from a mock group with a cold cache, in virtual time. */
class ValidatedReadsTest extends MockGroup {
  private static final long REFILL_MILLIS = 100;
  private static final int READ_COUNT = 5_000;

  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final MetadataClient reads = createClient(metrics);
  private boolean witnessAvailable = true;
  private boolean clientsWaiting = true;
  private int refilledQueryCount;
  private long marker;

  /** Otherwise a key that every batch writes is unreadable while commits are slow. */
  @Test
  void completesAReadWhoseMarkerIsAnUncommittedVersion() {
    marker = 2;

    CompletableFuture<QueryResult> read = reads.readQuery(createQuery(0), Requester.ALWAYS_WAITING);
    scheduler.advanceClock(2 * REFILL_MILLIS);

    assertThat(read).isCompletedWithValue(new QueryResult.Absent());
    assertThat(refilledQueryCount).isOne();
  }

  @Test
  void dropsQueuedRefillsWhoseClientsHaveDisconnected() {
    List<CompletableFuture<QueryResult>> abandoned = startReads();
    scheduler.advanceClock(REFILL_MILLIS / 2);
    int sentCount = refilledQueryCount;
    clientsWaiting = false;

    CompletableFuture<QueryResult> later =
        reads.readQuery(createQuery(READ_COUNT), Requester.ALWAYS_WAITING);
    scheduler.advanceClock(2 * REFILL_MILLIS);

    assertThat(later).isCompletedWithValue(new QueryResult.Absent());
    assertThat(refilledQueryCount).isEqualTo(sentCount + 1);
    assertThat(abandoned).allMatch(read -> read.exceptionNow() instanceof ReadAbandonedException);
  }

  @Test
  void stopsRetryingForAClientThatHasDisconnected() {
    witnessAvailable = false;
    CompletableFuture<QueryResult> read = reads.readQuery(createQuery(0), () -> clientsWaiting);
    scheduler.advanceClock(1_000);
    assertThat(read).isNotDone();

    clientsWaiting = false;
    scheduler.advanceClock(50);

    assertThat(read.exceptionNow()).isInstanceOf(ReadAbandonedException.class);
  }

  @Test
  void sendsNoRefillsForAttemptsWhoseValidationFailed() {
    witnessAvailable = false;
    List<CompletableFuture<QueryResult>> results = startReads();
    scheduler.advanceClock(500);
    witnessAvailable = true;

    scheduler.advanceClock(30_000);

    assertThat(results).allMatch(read -> read.resultNow() instanceof QueryResult.Absent);
    assertThat(refilledQueryCount).isLessThan(2 * READ_COUNT);
  }

  private List<CompletableFuture<QueryResult>> startReads() {
    return IntStream.range(0, READ_COUNT)
        .mapToObj(index -> reads.readQuery(createQuery(index), () -> clientsWaiting))
        .toList();
  }

  private static Query createQuery(int index) {
    return new Query.GetObject(ObjectKey.of(1, "key" + index));
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    if (lastMethod.equals(MetadataRpc.READ_LINEARIZABLE)) {
      rejectRequest(response);
    } else if (request instanceof MetadataRpc.ReadRequest read) {
      refilledQueryCount += read.queries().size();
      List<QueryResult> results =
          Collections.nCopies(read.queries().size(), new QueryResult.Absent());
      scheduler.schedule(
          REFILL_MILLIS, () -> response.complete(new MetadataRpc.ReadResponse(1, results, true)));
    } else if (witnessAvailable) {
      long[] markers =
          new long[((ValidateRequest) request).hashes().length / ValidateRequest.HASHES_PER_READ];
      Arrays.fill(markers, marker);
      scheduler.schedule(
          1, () -> response.complete(new ValidateResponse(Math.max(1, marker), markers, 0, 1)));
    } else {
      rejectRequest(response);
    }
  }

  private void rejectRequest(CompletableFuture<Object> response) {
    scheduler.schedule(
        1,
        () ->
            response.completeExceptionally(
                new RpcException(RpcException.Code.UNAVAILABLE, "Injected failure")));
  }
}
