package dev.tessera.gateway.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.VirtualScheduler;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One event loop reads from a mock group with a cold cache, in virtual time. */
class ValidatedReadsTest implements RpcClient {
  private static final long REFILL_MILLIS = 100;
  private static final int READ_COUNT = 5_000;
  private static final NodeRef REPLICA = new NodeRef(1, "replica");
  private static final EpochRecord RECORD =
      new EpochRecord(
          1,
          false,
          1,
          REPLICA,
          List.of(new OwnedRange(new KeyRange(ObjectKey.of(1, ""), ObjectKey.MAX), 0)),
          new WitnessIdentity(new NodeRef(2, "witness"), 1),
          List.of(REPLICA));
  private static final ClusterMap MAP =
      new ClusterMap(
          1,
          List.of(),
          List.of(new GroupPlacement(1, List.of(REPLICA), List.of(), List.of(REPLICA), 0)),
          List.of());

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final GroupDirectory directory =
      new GroupDirectory(scheduler, this, () -> MAP, () -> completedFuture(Empty.INSTANCE));
  private final ValidatedReads reads =
      new ValidatedReads(
          new GroupCalls(scheduler, this, directory),
          new MetadataCache(8 << 20, Arena.ofAuto(), metrics),
          metrics);
  private boolean witnessAvailable = true;
  private boolean clientsWaiting = true;
  private int refilledQueryCount;

  @BeforeEach
  void startDirectory() {
    directory.start();
    scheduler.advanceClock(10);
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
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    CompletableFuture<R> result = new CompletableFuture<>();
    if (request instanceof ValidateRequest && !witnessAvailable) {
      scheduler.schedule(
          1,
          () ->
              result.completeExceptionally(
                  new RpcException(RpcException.Code.UNAVAILABLE, "Injected failure")));
    } else {
      @SuppressWarnings("unchecked")
      R response = (R) createResponse(request);
      scheduler.schedule(
          request instanceof MetadataRpc.ReadRequest ? REFILL_MILLIS : 1,
          () -> result.complete(response));
    }
    return result;
  }

  private Object createResponse(Object request) {
    return switch (request) {
      case ValidateRequest validation ->
          new ValidateResponse(
              1, new long[validation.hashes().length / ValidateRequest.HASHES_PER_READ]);
      case MetadataRpc.ReadRequest read -> {
        refilledQueryCount += read.queries().size();
        yield new MetadataRpc.ReadResponse(
            1, Collections.nCopies(read.queries().size(), new QueryResult.Absent()));
      }
      default ->
          new MetadataRpc.GroupStatuses(
              List.of(new GroupStatus(1, RECORD, 1, 0, true, true, List.of(), false, 0, 0, 0)));
    };
  }
}
