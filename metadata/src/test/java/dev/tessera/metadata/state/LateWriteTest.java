package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateWriteTest {
  private static final Mutation PUT = createPut("key", "first", 1);
  private static final Mutation DELETE =
      new Mutation.DeleteObject(createKey("key"), Condition.NONE);

  private final TestGroup group = new TestGroup(KeyRange.ofBucket(TestGroup.BUCKET_ID));

  @ParameterizedTest
  @CsvSource({"2, 1", "5, 3", "0, 0", "12, 1", "100, 50", "999999, 1", "999999, 999998"})
  void earlierAttemptChangesNothingAfterItsRetry(int retryNumber, int lateNumber) {
    sendAttempt(group, retryNumber);
    group.write(DELETE);
    group.restart();

    WriteResult.Applied late = sendAttempt(group, lateNumber);

    assertThat(late.getStatuses()).containsExactly(MutationStatus.OK);
    assertThat(late.supersededIndexes()).contains(0);
    assertThat(group.findEtag("key")).isNull();
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "7, 8", "12, 13", "3, 100"})
  void laterAttemptAppliesAfterARetry(int retryNumber, int laterNumber) {
    sendAttempt(group, retryNumber);
    group.write(DELETE);
    sendAttempt(group, laterNumber);
    assertThat(group.findEtag("key")).isNotNull();
  }

  @Test
  void firstAttemptStoresNothingAndRetriesExpire() {
    sendAttempt(group, 1);
    assertThat(group.countRows(RowKeys.RETRY_HISTORY)).isZero();
    sendAttempt(group, 2);
    assertThat(group.countRows(RowKeys.RETRY_HISTORY)).isOne();
    group.apply(new GroupCommand.Tick(61_000));
    group.write(DELETE);
    assertThat(group.countRows(RowKeys.RETRY_HISTORY)).isZero();
  }

  @Test
  void retriesMoveWithTheirRange() {
    sendAttempt(group, 2);
    TestGroup destination = new TestGroup(new KeyRange[0]);
    MoveState.MoveId id = new MoveState.MoveId(1, 1);
    destination.apply(new GroupCommand.BeginImport(id, KeyRange.ALL));
    destination.changeEpoch(
        new RangeChange.Adopt(id, 0, RetryHistory.readNewestResults(group.store)));

    assertThat(sendAttempt(destination, 1).getStatuses()).containsExactly(MutationStatus.OK);
    assertThat(destination.findEtag("key")).isNull();
  }

  @Test
  void movesNeitherMultiplyResultsNorExtendTheirRetention() {
    TestGroup other = new TestGroup(new KeyRange[0]);
    sendAttempt(group, 2);
    for (int second = 10; second <= 100; second += 10) {
      group.apply(new GroupCommand.Tick(second * 1000L));
      other.apply(new GroupCommand.Tick(500_000 + second * 1000L));
      if (second == 50) {
        sendAttempt(group, 3);
      }
      other.adoptRetries(group);
      group.adoptRetries(other);

      assertThat(RetryHistory.readNewestResults(group.store))
          .as("second=%d", second)
          .hasSize(second == 50 || second == 60 ? 4 : 2);
    }
  }

  @Test
  void dropsTheOldestRetriesAboveTheLimit() {
    RetryHistory history = new RetryHistory();
    int callCount = RetryHistory.MAX_RESULT_COUNT / 2 + 1;
    for (int call = 1; call <= callCount; call++) {
      history.addResult(new WriteRequest.Invocation(call, 2, -call), PUT, MutationResult.OK, 0);
      history.saveBatch(call, 0, new WriteSet());
    }
    assertThat(history.findResult(new WriteRequest.Invocation(1, 1, -1))).isNull();
    assertThat(history.findResult(new WriteRequest.Invocation(2, 1, -2))).isNotNull();
  }

  @Test
  void staleMutationKeepsItsBlobsForTheNextStamp() {
    List<WriteRequest> requests =
        List.of(group.createRequest(createPut("other", "other")), group.createRequest(PUT));
    ApplyResult result =
        group.apply(
            new GroupCommand.Batch(
                group.getState().version() + 1, 0, new int[0], requests, false, new int[] {1}, 0));

    assertThat(result.writeResults())
        .extracting(applied -> ((WriteResult.Applied) applied).getStatuses().getFirst())
        .containsExactly(MutationStatus.OK, MutationStatus.STALE_STAMP);
    assertThat(group.findEtag("key")).isNull();
    assertThat(group.getGarbageIds()).isEmpty();
  }

  @Test
  void storesTheTimesOfAWireVersion1BatchAsTheyWereSent() {
    group.write(createPutAt(9_000));
    group.write(createPutAt(5_000));

    assertThat(
            group
                .evaluate(new Query.GetObject(createKey("key")))
                .findObject()
                .orElseThrow()
                .summary()
                .lastModifiedMillis())
        .isEqualTo(5_000);
  }

  @Test
  void lastModifiedNeverDecreases() {
    group.minWallClockMillis = 1;
    group.write(createPutAt(9_000));
    WriteResult.Applied result =
        (WriteResult.Applied) group.applyRequest(group.createRequest(createPutAt(5_000)));

    QueryResult.FoundObject found =
        (QueryResult.FoundObject) group.evaluate(new Query.GetObject(createKey("key")));
    assertThat(found.decodeObject().summary().etag()).isEqualTo("at5000");
    assertThat(found.decodeObject().summary().lastModifiedMillis()).isEqualTo(9_000);
    assertThat(result.supersededIndexes()).as("not cached as sent").containsExactly(0);
  }

  private static Mutation createPutAt(long millis) {
    return new Mutation.PutObject(
        createKey("key"), createObject("at" + millis).withLastModified(millis), Condition.NONE);
  }

  private static WriteResult.Applied sendAttempt(TestGroup target, int attemptNumber) {
    WriteRequest request = target.createRequest(PUT);
    return (WriteResult.Applied)
        target.applyRequest(
            new WriteRequest(
                1,
                new WriteRequest.Id(attemptNumber + 100, request.id().sequence()),
                request.deadlineMillis(),
                request.mutations(),
                List.of(
                    new WriteRequest.Origin(
                        0, new WriteRequest.Invocation(7, attemptNumber, 8), 0))));
  }
}
