package dev.tessera.gateway.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Operations on a whole bucket of 500 ranges, in virtual time. Each call takes 20 ms. */
class ManyRangesTest extends MockGroup {
  private static final long BUCKET_ID = 1;
  private static final int RANGE_COUNT = 500;
  private static final long CALL_MILLIS = 20;
  private static final long MAX_OPERATION_MILLIS = 25 * CALL_MILLIS;
  private static final List<KeyRange> RANGES =
      IntStream.range(0, RANGE_COUNT)
          .mapToObj(index -> new KeyRange(getBoundary(index), getBoundary(index + 1)))
          .toList();

  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final MetadataClient client = createClient(metrics);
  private final Set<KeyRange> readRanges = new HashSet<>();
  private final Set<KeyRange> writtenRanges = new HashSet<>();
  private MutationStatus lastRangeStatus = MutationStatus.OK;

  @Test
  void checksThatEveryRangeIsEmpty() {
    assertThat(waitForResult(new VersionClient(client).isBucketEmpty(BUCKET_ID))).isTrue();
    assertThat(readRanges).isEqualTo(Set.copyOf(RANGES));
  }

  @ParameterizedTest
  @EnumSource(names = {"OK", "BUCKET_NOT_EMPTY"})
  void closesEveryRange(MutationStatus status) {
    lastRangeStatus = status;
    assertThat(waitForResult(client.closeBucket(BUCKET_ID, 1))).isEqualTo(status);
    assertThat(writtenRanges).isEqualTo(Set.copyOf(RANGES));
  }

  @Test
  void changesTheSettingsOfEveryRange() {
    WriteSource source = WriteSource.withoutClient(client.createDeadline());
    BucketSettings changed =
        waitForResult(
            new BucketSettingsClient(client)
                .changeSettings(
                    BUCKET_ID,
                    settings -> settings.withVersioning(BucketSettings.Versioning.ENABLED),
                    mutation -> client.writeMutation(mutation, source)));
    assertThat(changed.revision()).isOne();
    assertThat(readRanges).isEqualTo(Set.copyOf(RANGES));
    assertThat(writtenRanges).isEqualTo(Set.copyOf(RANGES));
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    scheduler.advanceClock(MAX_OPERATION_MILLIS);
    return future.resultNow();
  }

  private static ObjectKey getBoundary(int index) {
    return index == RANGE_COUNT
        ? KeyRange.ofBucket(BUCKET_ID).end()
        : ObjectKey.of(BUCKET_ID, index == 0 ? "" : "%03d/".formatted(index));
  }

  @Override
  public EpochRecord getRecord() {
    return new EpochRecord(
        1,
        false,
        1,
        RECORD.leader(),
        RANGES.stream().map(range -> new OwnedRange(range, 0)).toList(),
        RECORD.witness(),
        RECORD.fenceSet());
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    Object result =
        switch (request) {
          case MetadataRpc.ReadRequest read ->
              new MetadataRpc.ReadResponse(
                  1, read.queries().stream().map(this::evaluateQuery).toList(), true);
          case MetadataRpc.WriteCall(WriteRequest write, _) ->
              new WriteResult.Applied(
                  1, write.mutations().stream().map(this::applyMutation).toList(), List.of());
          default ->
              new ValidateResponse(
                  1,
                  new long
                      [((ValidateRequest) request).hashes().length
                          / ValidateRequest.HASHES_PER_READ],
                  0,
                  1);
        };
    scheduler.schedule(CALL_MILLIS, () -> response.complete(result));
  }

  private QueryResult evaluateQuery(Query query) {
    KeyRange range =
        RANGES.stream().filter(owned -> owned.contains(query.getStart())).findAny().orElseThrow();
    readRanges.add(range);
    return query instanceof Query.GetSettings
        ? new QueryResult.SettingsSegment(BucketSettings.INITIAL, range.end())
        : new QueryResult.VersionSegment(List.of(), range.end());
  }

  private MutationResult applyMutation(Mutation mutation) {
    if (mutation instanceof Mutation.CloseBucket close) {
      writtenRanges.add(new KeyRange(close.key(), close.end()));
    } else if (mutation instanceof Mutation.CopySettings copy) {
      writtenRanges.add(new KeyRange(copy.key(), copy.end()));
    }
    return MutationResult.of(
        RANGES.getLast().contains(mutation.key()) ? lastRangeStatus : MutationStatus.OK);
  }
}
