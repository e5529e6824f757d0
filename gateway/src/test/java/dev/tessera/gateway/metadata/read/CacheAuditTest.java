package dev.tessera.gateway.metadata.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.ExpectedFailure;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One event loop reads from a mock group whose witness returns the same marker for every key. */
class CacheAuditTest extends MockGroup {
  private static final long VERSION = Versions.getOpenVersion(1) + 10;
  private static final int CYCLE_LENGTH = 4;
  private static final MetadataRpc.GroupEpoch EXPECTED_REPORT = new MetadataRpc.GroupEpoch(1, 1);

  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final MetadataCache cache = new MetadataCache(1 << 20, Arena.ofAuto(), metrics);
  private final MetadataClient reads = createClient(cache, metrics);
  private final List<Object> reports = new ArrayList<>();
  private long marker = VERSION;
  private long floor;
  private EpochRecord record = RECORD;
  private boolean endsEpochAtNextRead;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void findsAStaleEntryAtAnyIndexOfACycleOfReads(int staleIndex) {
    for (int index = 0; index < CYCLE_LENGTH; index++) {
      QueryResult result =
          index == staleIndex
              ? new QueryResult.FoundObject(new byte[] {1})
              : new QueryResult.Absent();
      cache.putEntry(createQuery(index), 1, new CacheEntry(VERSION, result));
    }

    for (int count = 0; count < 10_000; count++) {
      reads.readQuery(createQuery(count % CYCLE_LENGTH), Requester.ALWAYS_WAITING);
      scheduler.advanceClock(5);
    }

    assertThat(reports).containsExactly(EXPECTED_REPORT);
    assertThat(metrics.get("tessera.audit.mismatches").counter().count()).isOne();
  }

  @Test
  void reportsAMarkerAboveHighWatermarkOnceForConcurrentReadsAndRetriesThem() {
    marker = VERSION + 1;

    List<CompletableFuture<QueryResult>> results =
        IntStream.range(0, 100)
            .mapToObj(index -> reads.readQuery(createQuery(index), Requester.ALWAYS_WAITING))
            .toList();
    scheduler.advanceClock(1_000);

    assertThat(reports).containsExactly(EXPECTED_REPORT);
    assertThat(results).allMatch(read -> read.resultNow() instanceof QueryResult.Absent);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAnAuditInTheNextEpoch(boolean successorIsCold) {
    cacheStaleEntry();
    endsEpochAtNextRead = true;
    for (int count = 0; count < 1_000 && endsEpochAtNextRead; count++) {
      readKey();
    }
    // A cold successor knows nothing of the deletion, which may have followed the hit.
    floor = successorIsCold ? VERSION + 1 : 0;
    scheduler.advanceClock(1_000);

    assertThat(reports)
        .isEqualTo(successorIsCold ? List.of() : List.of(new MetadataRpc.GroupEpoch(1, 2)));
  }

  @Test
  @ExpectedFailure(
      value = "A table that is wrong although its checksums match validates stale entries",
      message = "the result of the read")
  void servesNoStaleEntryForAWitnessThatHasLostAWrite() {
    cacheStaleEntry();

    assertThat(readKey()).as("the result of the read").isInstanceOf(QueryResult.Absent.class);
  }

  private void cacheStaleEntry() {
    cache.putEntry(
        createQuery(0), 1, new CacheEntry(VERSION, new QueryResult.FoundObject(new byte[] {1})));
  }

  private QueryResult readKey() {
    CompletableFuture<QueryResult> result =
        reads.readQuery(createQuery(0), Requester.ALWAYS_WAITING);
    scheduler.advanceClock(5);
    return result.resultNow();
  }

  @Override
  public EpochRecord getRecord() {
    return record;
  }

  private static Query createQuery(int index) {
    return new Query.GetObject(ObjectKey.of(1, "key" + index));
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    switch (request) {
      case MetadataRpc.ReadRequest _ when endsEpochAtNextRead -> {
        endsEpochAtNextRead = false;
        record =
            new EpochRecord(
                2, false, 1, RECORD.leader(), RECORD.ranges(), RECORD.witness(), RECORD.fenceSet());
      }
      case MetadataRpc.ReadRequest read -> {
        List<QueryResult> results =
            Collections.nCopies(read.queries().size(), new QueryResult.Absent());
        scheduler.schedule(
            1, () -> response.complete(new MetadataRpc.ReadResponse(VERSION, results, true)));
      }
      case ValidateRequest validation -> {
        long[] markers = new long[validation.hashes().length / ValidateRequest.HASHES_PER_READ];
        Arrays.fill(markers, marker);
        scheduler.schedule(
            1,
            () ->
                response.complete(
                    new ValidateResponse(Math.max(VERSION, floor), markers, floor, VERSION)));
      }
      default -> {
        reports.add(request);
        scheduler.schedule(
            50,
            () -> {
              marker = VERSION;
              response.complete(Empty.INSTANCE);
            });
      }
    }
  }
}
