package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.ResponseDetails;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.protocol.metadata.WriteResult;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallHistoryTest {
  private static final Mutation PUT = createPut("key", "first");
  private static final Mutation DELETE =
      new Mutation.DeleteObject(createKey("key"), Condition.NONE);
  private static final Mutation CHECK = new Mutation.CheckAttempt(createKey("key"));
  private static final long SIGNATURE_LIFETIME_MILLIS = 30 * 60_000;

  private final TestGroup group = new TestGroup(KeyRange.ofBucket(TestGroup.BUCKET_ID));

  @ParameterizedTest
  @CsvSource({
    "1, 2, OK",
    "2, 1, ATTEMPT_ABORTED",
    "2, 3, OK",
    "0, 0, OK",
    "1, 999999, OK",
    "999999, 1, ATTEMPT_ABORTED"
  })
  void appliesACallOnceWhileASignatureCanBeValid(
      int firstNumber, int secondNumber, MutationStatus expectedStatus) {
    sendAttempt(group, PUT, firstNumber);
    group.write(DELETE);
    expireCalls(group, SIGNATURE_LIFETIME_MILLIS);
    group.restart();

    WriteResult.Applied second = sendAttempt(group, PUT, secondNumber);

    assertThat(second.getStatuses()).containsExactly(expectedStatus);
    assertThat(second.supersededIndexes()).as("not cached").contains(0);
    assertThat(group.findEtag("key")).isNull();
  }

  /**
   * An assumption of docs/guarantees.md. Without its row, the retry equals one whose first attempt
   * never arrived.
   */
  @Test
  void appliesARetryAgainThatFollowsTheRetention() {
    sendAttempt(group, PUT, 1);
    group.write(DELETE);
    expireCalls(group, Invocation.RETENTION_MILLIS + 1);

    sendAttempt(group, PUT, 2);

    assertThat(group.findEtag("key")).isNotNull();
  }

  @Test
  void givesARetryTheResultOfItsConditionalFirstAttempt() {
    Mutation put =
        new Mutation.PutObject(createKey("key"), createObject("first"), new Condition(null, true));
    sendAttempt(group, put, 1);
    assertThat(sendAttempt(group, put, 2).getStatuses()).containsExactly(MutationStatus.OK);
  }

  @Test
  void givesARepeatedRequestOfARetryTheResponseOfTheFirstAttempt() {
    ResponseDetails expectedResponse = new ResponseDetails(0, null, "first");
    group.applyRequest(createUploadAttempt("first", 1));
    WriteRequest retry = createUploadAttempt("second", 2);
    group.applyRequest(retry);
    group.restart();

    WriteResult.Applied repeated = (WriteResult.Applied) group.applyRequest(retry);

    assertThat(repeated.results().getFirst().earlierResponse()).isEqualTo(expectedResponse);
  }

  private WriteRequest createUploadAttempt(String uploadId, int attemptNumber) {
    WriteRequest request = group.createRequest(TestGroup.createUpload("key", uploadId));
    ResponseDetails response = new ResponseDetails(0, null, uploadId);
    Invocation invocation =
        new Invocation(7, attemptNumber, 8, Invocation.Kind.WRITE, false, response, 0);
    return new WriteRequest(
        1,
        request.id(),
        request.deadlineMillis(),
        request.mutations(),
        List.of(new WriteRequest.Origin(0, invocation, 0)));
  }

  @Test
  void appliesANewCallThatReusesTheIdAndAttemptNumber() {
    sendAttempt(group, PUT, 1);
    group.write(DELETE);
    sendAttempt(group, PUT, 1);
    assertThat(group.findEtag("key")).isEqualTo("first");
  }

  @Test
  void givesTheRetriesOfANewCallNoResultOfThePreviousOne() {
    sendAttempt(group, PUT, 1);
    sendAttempt(group, PUT, 3);
    group.write(DELETE);

    assertThat(sendAttempt(group, PUT, 1).getStatuses())
        .containsExactly(MutationStatus.ATTEMPT_ABORTED);
    assertThat(sendAttempt(group, PUT, 2).getStatuses())
        .containsExactly(MutationStatus.ATTEMPT_ABORTED);
    assertThat(sendAttempt(group, PUT, 3).getStatuses()).containsExactly(MutationStatus.OK);
    assertThat(group.findEtag("key")).isEqualTo("first");
  }

  @Test
  void boundsTheRowsOfDeletionsOfMissingKeysOnAFullDisk() {
    group.diskFull = true;
    int deletionCount = 10_000;
    for (int index = 0; index < deletionCount; index++) {
      sendAttempt(group, new Mutation.DeleteObject(createKey("key" + index), Condition.NONE), 1);
    }
    assertThat(group.countCallRows()).isLessThan(deletionCount);
  }

  @Test
  void refusesOnlyTheCallsThatFreeNoSpaceUntilTheBudgetOfAFullDiskReturns() {
    group.write(PUT);
    group.diskFull = true;
    for (int index = 0; index < 10_000; index++) {
      sendAttempt(group, new Mutation.DeleteObject(createKey("key" + index), Condition.NONE), 1);
    }
    group.restart();
    int rowCount = group.countCallRows();
    Mutation missing = new Mutation.DeleteObject(createKey("missing"), Condition.NONE);
    Mutation rejected = new Mutation.DeleteObject(createKey("key"), new Condition("other", false));
    for (Mutation mutation : List.of(missing, rejected, CHECK)) {
      assertThat(sendAttempt(group, mutation, 2).getStatuses())
          .containsExactly(MutationStatus.ATTEMPT_ABORTED);
    }
    assertThat(group.countCallRows()).isEqualTo(rowCount);
    assertThat(sendAttempt(group, CHECK, 1).getStatuses()).containsExactly(MutationStatus.OK);
    assertThat(sendAttempt(group, DELETE, 1).getStatuses()).containsExactly(MutationStatus.OK);

    group.apply(new GroupCommand.Tick(1_000));
    assertThat(sendAttempt(group, missing, 3).getStatuses()).containsExactly(MutationStatus.OK);
  }

  @Test
  void limitsTheRejectionsOfAFullDiskApartFromItsDeletions() {
    group.diskFull = true;
    WriteRequest.Origin origin =
        new WriteRequest.Origin(
            0,
            new WriteRequest.Invocation(
                6, 1, 8, WriteRequest.Invocation.Kind.REJECTION, false, null, 9),
            0);
    int recordedCount = 0;
    for (int index = 0; index < 20_000; index++) {
      WriteRequest request =
          group.createRequest(new Mutation.CheckAttempt(createKey("k".repeat(1000) + index)));
      WriteResult result =
          group.applyRequest(
              new WriteRequest(
                  1, request.id(), request.deadlineMillis(), request.mutations(), List.of(origin)));
      if (((WriteResult.Applied) result).getStatuses().contains(MutationStatus.OK)) {
        recordedCount++;
      }
    }
    group.restart();

    assertThat(sendAttempt(group, CHECK, 2).getStatuses()).containsExactly(MutationStatus.OK);
    assertThat(sendAttempt(group, DELETE, 3).getStatuses()).containsExactly(MutationStatus.OK);
    assertThat(recordedCount).isBetween(15_000, 16_000);
  }

  @Test
  void leavesNoRowInTheSourceOfAMove() {
    sendAttempt(group, PUT, 1);
    assertThat(group.countCallRows()).isOne();
    group.apply(new GroupCommand.StartMove(2, KeyRange.ofBucket(TestGroup.BUCKET_ID)));
    group.changeEpoch(new RangeChange.HandOff(group.getState().moves().outgoing().number()));
    assertThat(group.countCallRows()).isZero();
  }

  @Test
  void abortsOnlyTheAttemptsBeforeARejection() {
    assertThat(sendAttempt(group, CHECK, 2).getStatuses()).containsExactly(MutationStatus.OK);
    assertThat(sendAttempt(group, PUT, 1).getStatuses())
        .containsExactly(MutationStatus.ATTEMPT_ABORTED);
    assertThat(sendAttempt(group, PUT, 3).getStatuses()).containsExactly(MutationStatus.OK);
    assertThat(sendAttempt(group, CHECK, 4).getStatuses())
        .containsExactly(MutationStatus.CALL_APPLIED);
  }

  @Test
  void forgetsNoCallBecauseOfOthers() {
    sendAttempt(group, PUT, 2);
    for (long first = 100; first < RetryHistory.MAX_RESULT_COUNT + 100; first += 1_000) {
      WriteRequest request = group.createRequest();
      group.applyRequest(
          new WriteRequest(
              1,
              request.id(),
              request.deadlineMillis(),
              Collections.nCopies(1_000, DELETE),
              LongStream.range(first, first + 1_000)
                  .mapToObj(hash -> createOrigin(hash, 2, hash))
                  .toList()));
    }
    sendAttempt(group, PUT, 1);
    assertThat(group.findEtag("key")).isNull();
  }

  @Test
  void movesACallWithItsRemainingLifetime() {
    sendAttempt(group, PUT, 1);
    group.write(new Mutation.DeleteObject(PUT.key(), Condition.NONE));
    group.apply(new GroupCommand.Tick(60_000));
    TestGroup destination = new TestGroup(new KeyRange[0]);
    long clockOffsetMillis = 100 * Invocation.RETENTION_MILLIS;
    destination.apply(new GroupCommand.Tick(clockOffsetMillis + 60_000));
    MoveState.MoveId id = new MoveState.MoveId(1, 1);
    destination.apply(new GroupCommand.BeginImport(id, KeyRange.ALL));
    destination.apply(new GroupCommand.ImportChunk(id, 0, group.exportRows(KeyRange.ALL)));
    destination.changeEpoch(new RangeChange.Adopt(id, 0, List.of()));

    expireCalls(destination, clockOffsetMillis + Invocation.RETENTION_MILLIS);
    assertThat(sendAttempt(destination, PUT, 0).getStatuses()).containsExactly(MutationStatus.OK);
    assertThat(destination.findEtag("key")).isNull();

    expireCalls(destination, clockOffsetMillis + Invocation.RETENTION_MILLIS + 1);
    assertThat(destination.countRows(RowKeys.CALLS)).isZero();
  }

  private static void expireCalls(TestGroup target, long clockMillis) {
    target.apply(new GroupCommand.Tick(clockMillis));
    CallHistory.Page page = CallHistory.readPage(target.store, new byte[0]);
    int rowCount = target.countRows(RowKeys.CALLS);
    target.apply(new GroupCommand.ExpireCalls(new byte[0], page.lastRow()));
    assertThat(page.hasExpiredRows()).isEqualTo(target.countRows(RowKeys.CALLS) < rowCount);
  }

  private static WriteResult.Applied sendAttempt(
      TestGroup target, Mutation mutation, int attemptNumber) {
    WriteRequest request = target.createRequest(mutation);
    return (WriteResult.Applied)
        target.applyRequest(
            new WriteRequest(
                1,
                request.id(),
                request.deadlineMillis(),
                request.mutations(),
                List.of(createOrigin(mutation.equals(CHECK) ? 6 : 7, attemptNumber, 8))));
  }

  private static WriteRequest.Origin createOrigin(long hash, int attemptNumber, long callHash) {
    return new WriteRequest.Origin(
        0,
        new Invocation(
            hash, attemptNumber, callHash, Invocation.Kind.WRITE, attemptNumber == 0, null, 0),
        0);
  }
}
