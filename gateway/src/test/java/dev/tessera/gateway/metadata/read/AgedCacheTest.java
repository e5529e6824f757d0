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
import dev.tessera.rpc.ExpectedFailure;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Counts the storage reads after a witness is replaced. The keys never change, are filled at {@code
 * FILL_VERSION}, and are last validated at {@code LATEST_VERSION}.
 */
class AgedCacheTest extends MockGroup {
  private static final int KEY_COUNT = 200;
  private static final int MAX_EXTRA_READ_COUNT = KEY_COUNT * 5 / 100;
  private static final long FILL_VERSION = Versions.getOpenVersion(1) + 10;
  private static final long LATEST_VERSION = FILL_VERSION + 5_000_000;

  private final MetadataClient reads = createClient(new SimpleMeterRegistry());
  private long version = FILL_VERSION;
  private long floor = Versions.getOpenVersion(1);
  private int storageReadCount;

  @BeforeEach
  void fillAndRenewEntries() {
    readAllKeys();
    version = LATEST_VERSION;
    commitVersion(reads, version);
    readAllKeys();
  }

  @Test
  void keepsEntriesThatTheNewTableCovers() {
    floor = FILL_VERSION;

    assertThat(readAllKeys()).isLessThanOrEqualTo(MAX_EXTRA_READ_COUNT);
  }

  @Test
  @ExpectedFailure(
      value = "An entry that was filled before the new table's floor is read again",
      message = "the extra storage reads")
  void keepsRenewedEntriesThatAreOlderThanTheNewTable() {
    floor = FILL_VERSION + 1;

    assertThat(readAllKeys())
        .as("the extra storage reads")
        .isLessThanOrEqualTo(MAX_EXTRA_READ_COUNT);
  }

  @Test
  void refillsAnOlderEntryOnlyOnce() {
    floor = FILL_VERSION + 1;
    readAllKeys();

    assertThat(readAllKeys()).isLessThanOrEqualTo(MAX_EXTRA_READ_COUNT);
  }

  /** Reads each key once, and returns the number of queries that storage received. */
  private int readAllKeys() {
    storageReadCount = 0;
    for (int index = 0; index < KEY_COUNT; index++) {
      CompletableFuture<QueryResult> result =
          reads.readQuery(
              new Query.GetObject(ObjectKey.of(1, "key" + index)), Requester.ALWAYS_WAITING);
      scheduler.advanceClock(10);
      var _ = result.resultNow(); // Throws unless the read has succeeded.
    }
    return storageReadCount;
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    Object result;
    if (request instanceof ReadRequest read) {
      int queryCount = read.queries().size();
      storageReadCount += queryCount;
      QueryResult object = new QueryResult.FoundObject(new byte[] {1});
      result = new ReadResponse(version, Collections.nCopies(queryCount, object), true);
    } else {
      result = new ValidateResponse(version, new long[] {0}, floor, version);
    }
    scheduler.schedule(1, () -> response.complete(result));
  }
}
