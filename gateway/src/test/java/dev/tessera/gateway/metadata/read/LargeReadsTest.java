package dev.tessera.gateway.metadata.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads from a replica whose responses hold one listing each, which takes 100 ms. */
class LargeReadsTest extends MockGroup {
  private static final long VERSION = Versions.getOpenVersion(1);
  private static final Query GET = new Query.GetObject(ObjectKey.of(1, "key"));

  private final MetadataClient reads = createClient(new SimpleMeterRegistry());

  @Test
  void repeatsTheQueriesThatDidNotFitAResponse() {
    List<CompletableFuture<QueryResult>> listings = startListings(40);

    scheduler.advanceClock(4_500);

    assertThat(listings)
        .map(listing -> ((QueryResult.UploadSegment) listing.resultNow()).end())
        .isEqualTo(IntStream.range(0, 40).mapToObj(LargeReadsTest::createEnd).toList());
  }

  @Test
  void servesAPointReadBeforeTheQueuedListings() {
    startListings(200);
    scheduler.advanceClock(10);

    CompletableFuture<QueryResult> read = reads.readQuery(GET, Requester.ALWAYS_WAITING);
    scheduler.advanceClock(20);

    assertThat(read).isCompletedWithValue(new QueryResult.Absent());
  }

  @Test
  void refusesAReadWhoseEarlierResultsDoNotFitUntilOthersHaveFinished() {
    Requester requester =
        Requester.ALWAYS_WAITING.addRetainedBytes(Runtime.getRuntime().maxMemory() / 10);

    CompletableFuture<QueryResult> first = reads.readQuery(GET, requester);
    CompletableFuture<QueryResult> second = reads.readQuery(GET, requester);
    CompletableFuture<QueryResult> small = reads.readQuery(GET, Requester.ALWAYS_WAITING);
    scheduler.advanceClock(20);
    CompletableFuture<QueryResult> later = reads.readQuery(GET, requester);
    scheduler.advanceClock(20);

    assertThat(RpcException.hasCode(second.exceptionNow(), RpcException.Code.OVERLOADED)).isTrue();
    assertThat(List.of(first, small, later)).allMatch(read -> read.resultNow() != null);
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    if (request instanceof ValidateRequest validation) {
      long[] markers = new long[validation.hashes().length / ValidateRequest.HASHES_PER_READ];
      scheduler.schedule(
          1, () -> response.complete(new ValidateResponse(VERSION, markers, 0, VERSION)));
      return;
    }
    Query query = ((ReadRequest) request).queries().getFirst();
    QueryResult result =
        query.equals(GET)
            ? new QueryResult.Absent()
            : new QueryResult.UploadSegment(List.of(), query.range().end());
    scheduler.schedule(
        query.equals(GET) ? 1 : 100,
        () -> response.complete(new ReadResponse(VERSION, List.of(result), true)));
  }

  private List<CompletableFuture<QueryResult>> startListings(int count) {
    ObjectKey prefix = ObjectKey.of(1, "");
    return IntStream.range(0, count)
        .mapToObj(
            index -> new Query.ListUploads(prefix, new KeyRange(prefix, createEnd(index)), "", 256))
        .map(query -> reads.readQuery(query, Requester.ALWAYS_WAITING))
        .toList();
  }

  private static ObjectKey createEnd(int index) {
    return ObjectKey.of(1, "end" + index);
  }
}
