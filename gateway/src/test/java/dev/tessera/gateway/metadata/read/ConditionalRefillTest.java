package dev.tessera.gateway.metadata.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.metadata.state.query.KnownResults;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a cached entry is refilled without a validation, and what that carries. Virtual time. */
class ConditionalRefillTest extends MockGroup {
  private static final Query BUSY_QUERY = new Query.GetObject(ObjectKey.of(1, "busy"));
  private static final Query IDLE_QUERY = new Query.GetObject(ObjectKey.of(1, "idle"));
  private static final int READ_COUNT = 1_000;

  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final MetadataCache cache = new MetadataCache(8 << 20, Arena.ofAuto(), metrics);
  private final MetadataClient client = createClient(cache, metrics);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Query, Long> writeVersions = new HashMap<>();
  private final Map<Query, Integer> refillCounts = new HashMap<>();
  private long version = Versions.getOpenVersion(1);
  private long floor;
  private long refillMillis = 1;
  private Query currentQuery = BUSY_QUERY;
  private Runnable onRefill = () -> {};
  private boolean isBusy;
  private int sentResultCount;

  @BeforeEach
  void setWireVersion() {
    wireVersion = WireVersions.VERSION_4;
  }

  @Test
  void readsAnOftenStaleEntryInOneRoundTripAndGetsOnlyItsChanges() {
    int writeCount = readBusyKey(/* writeProbability= */ 0.5);

    assertThat(countSecondRoundTrips()).isLessThan(READ_COUNT / 30);
    assertThat(sentResultCount).isBetween(writeCount, writeCount + 1);
  }

  @Test
  void validatesARarelyStaleEntry() {
    int writeCount = readBusyKey(/* writeProbability= */ 0.05);

    assertThat(refillCounts.get(BUSY_QUERY)).isLessThan(2 * writeCount);
  }

  @Test
  void validatesAnUnchangingKeyBesideAnOftenStaleOne() {
    for (int count = 0; count < READ_COUNT; count++) {
      writeVersions.put(BUSY_QUERY, ++version);
      readKey(BUSY_QUERY);
      readKey(IDLE_QUERY);
    }

    // Audits refill about one of 100 hits.
    assertThat(refillCounts.get(IDLE_QUERY)).isLessThan(READ_COUNT / 30);
  }

  @Test
  void returnsToValidationsWhenTheWritesEnd() {
    readBusyKey(/* writeProbability= */ 1);
    refillCounts.clear();
    readBusyKey(/* writeProbability= */ 0);

    assertThat(refillCounts.get(BUSY_QUERY)).isLessThan(READ_COUNT / 30);
  }

  @Test
  void validatesWhileTheReplicasAreSlow() {
    refillMillis = 8;
    int writeCount = readBusyKey(/* writeProbability= */ 0.5);

    assertThat(refillCounts.get(BUSY_QUERY)).isLessThan(writeCount + READ_COUNT / 30);
  }

  @Test
  void sparesABusyLeaderUnlessTheEntryIsAlmostAlwaysStale() {
    isBusy = true;
    int writeCount = readBusyKey(/* writeProbability= */ 0.5);
    assertThat(refillCounts.get(BUSY_QUERY)).isLessThan(writeCount + READ_COUNT / 30);

    int earlierCount = countSecondRoundTrips();
    readBusyKey(/* writeProbability= */ 1);
    assertThat(countSecondRoundTrips() - earlierCount).isLessThan(READ_COUNT / 10);
  }

  @Test
  void validatesEveryEntryBeforeTheUpgradeIsFinalized() {
    wireVersion = WireVersions.VERSION_3;
    readBusyKey(/* writeProbability= */ 1);

    assertThat(countSecondRoundTrips()).isEqualTo(READ_COUNT - 1);
  }

  @Test
  void makesAnEntryValidAgainWithoutItsBytesAfterAWitnessLostItsHistory() {
    readKey(IDLE_QUERY);
    floor = ++version;
    readKey(IDLE_QUERY);
    readKey(IDLE_QUERY);

    assertThat(refillCounts.get(IDLE_QUERY)).isEqualTo(2);
    assertThat(sentResultCount).isOne();
  }

  @Test
  void asksAgainIfTheConfirmedResultHasLeftTheCache() {
    readKey(IDLE_QUERY);
    floor = ++version;
    onRefill = () -> cache.putEntry(IDLE_QUERY, 1, new CacheEntry(1, new QueryResult.Absent()));
    readKey(IDLE_QUERY);

    assertThat(refillCounts.get(IDLE_QUERY)).isEqualTo(3);
    assertThat(sentResultCount).isEqualTo(2);
  }

  /** Returns the number of writes. */
  private int readBusyKey(double writeProbability) {
    int writeCount = 0;
    for (int count = 0; count < READ_COUNT; count++) {
      if (random.nextDouble() < writeProbability) {
        writeVersions.put(BUSY_QUERY, ++version);
        writeCount++;
      }
      readKey(BUSY_QUERY);
    }
    return writeCount;
  }

  private void readKey(Query query) {
    currentQuery = query;
    CompletableFuture<QueryResult> result = client.readQuery(query, Requester.ALWAYS_WAITING);
    scheduler.advanceClock(20);
    assertThat(((QueryResult.FoundObject) result.resultNow()).encodedObject())
        .isEqualTo(createResult(query).encodedObject());
  }

  private int countSecondRoundTrips() {
    return (int) metrics.get("tessera.cache.misses.validated").counter().count();
  }

  private QueryResult.FoundObject createResult(Query query) {
    return new QueryResult.FoundObject(
        ByteBuffer.allocate(Long.BYTES).putLong(writeVersions.getOrDefault(query, 0L)).array());
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    if (request instanceof ReadRequest read) {
      Query query = read.queries().getFirst();
      refillCounts.merge(query, 1, Integer::sum);
      onRefill.run();
      List<QueryResult> results = new ArrayList<>(List.of(createResult(query)));
      KnownResults.omitKnownResults(results, read.knownResults());
      sentResultCount += results.getFirst() instanceof QueryResult.Unchanged ? 0 : 1;
      scheduler.schedule(
          refillMillis,
          () -> response.complete(new ReadResponse(version, results, true, List.of(), isBusy)));
    } else {
      long[] markers = {writeVersions.getOrDefault(currentQuery, 0L)};
      scheduler.schedule(
          1, () -> response.complete(new ValidateResponse(version, markers, floor, version)));
    }
  }
}
