package dev.tessera.gateway.metadata.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * An object is cached at sequence number 10, the gateway has seen 30 commit, and a refill finds the
 * object deleted. Each read gets a scripted response from the witness.
 */
class CacheRenewalTest extends MockGroup {
  private static final long OPEN_VERSION = Versions.getOpenVersion(1);
  private static final Query QUERY = new Query.GetObject(ObjectKey.of(1, "key"));

  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final MetadataCache cache = new MetadataCache(1 << 20, Arena.ofAuto(), metrics);
  private final MetadataClient reads = createClient(cache, metrics);
  private ValidateResponse validation = new ValidateResponse(0, new long[0], 0, 0);

  @BeforeEach
  void cacheObject() {
    cache.putEntry(
        QUERY, 1, new CacheEntry(OPEN_VERSION + 10, new QueryResult.FoundObject(new byte[] {1})));
    assertThat(isServedFromCache(10, 0, 10)).isTrue();
    commitVersion(reads, OPEN_VERSION + 30);
  }

  @Test
  void rejectsAnEntryThatAWitnessRenewedAfterLosingItsDeletion() {
    assertThat(isServedFromCache(10, 0, 30)).isTrue();

    assertThat(isServedFromCache(20, 15, 30)).isFalse();
  }

  @Test
  void rejectsAnEntryWhoseLostDeletionIsOlderThanTheSuccessorsTable() {
    isServedFromCache(10, 0, 30);

    assertThat(isServedFromCache(0, 25, 30)).isFalse();
  }

  @Test
  void ignoresAnExcessiveHighWatermark() {
    assertThat(isServedFromCache(10, 0, 1_000_000)).isTrue();

    assertThat(isServedFromCache(0, 31, 50)).isFalse();
  }

  @Test
  void acceptsAnEntryThatWasReadAtTheFloor() {
    assertThat(isServedFromCache(10, 0, 30)).isTrue();

    assertThat(isServedFromCache(0, 10, 50)).isTrue();
  }

  @Test
  void rejectsAnEntryThatWasLastRenewedBelowTheFloor() {
    assertThat(isServedFromCache(0, 11, 50)).isFalse();
  }

  private boolean isServedFromCache(long marker, long floor, long highWatermark) {
    validation =
        new ValidateResponse(
            OPEN_VERSION + highWatermark,
            new long[] {OPEN_VERSION + marker},
            OPEN_VERSION + floor,
            OPEN_VERSION + highWatermark);
    CompletableFuture<QueryResult> result = reads.readQuery(QUERY, Requester.ALWAYS_WAITING);
    scheduler.advanceClock(10);
    return result.resultNow() instanceof QueryResult.FoundObject;
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    Object result =
        request instanceof ReadRequest
            ? new ReadResponse(OPEN_VERSION + 50, List.of(new QueryResult.Absent()), true)
            : validation;
    scheduler.schedule(1, () -> response.complete(result));
  }
}
