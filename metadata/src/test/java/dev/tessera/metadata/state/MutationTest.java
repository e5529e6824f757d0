package dev.tessera.metadata.state;

import static dev.tessera.metadata.state.TestGroup.BUCKET_ID;
import static dev.tessera.metadata.state.TestGroup.createBlobs;
import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static dev.tessera.metadata.state.TestGroup.createPart;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static dev.tessera.metadata.state.TestGroup.createUpload;
import static dev.tessera.protocol.metadata.MutationStatus.ATTEMPT_ABORTED;
import static dev.tessera.protocol.metadata.MutationStatus.BUCKET_CLOSED;
import static dev.tessera.protocol.metadata.MutationStatus.BUCKET_NOT_EMPTY;
import static dev.tessera.protocol.metadata.MutationStatus.INVALID_PART;
import static dev.tessera.protocol.metadata.MutationStatus.NO_SUCH_UPLOAD;
import static dev.tessera.protocol.metadata.MutationStatus.OK;
import static dev.tessera.protocol.metadata.MutationStatus.PRECONDITION_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.object.ObjectRecord;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MutationTest {
  private final TestGroup group = new TestGroup();

  @ParameterizedTest
  @CsvSource({
    "false,      , false, OK",
    "false,      , true,  OK",
    "false, *,     false, NO_SUCH_KEY",
    "false, old,   false, NO_SUCH_KEY",
    "true,       , true,  PRECONDITION_FAILED",
    "true,  *,     false, OK",
    "true,  old,   false, OK",
    "true,  other, false, PRECONDITION_FAILED",
    "true,  old,   true,  PRECONDITION_FAILED"
  })
  void evaluatesConditionsAndQueuesTheUnreferencedBlob(
      boolean exists, String ifMatch, boolean ifAbsent, MutationStatus expected) {
    if (exists) {
      group.write(createPut("key", "old", 1));
    }

    assertThat(
            group.write(
                new Mutation.PutObject(
                    createKey("key"), createObject("new", 2), new Condition(ifMatch, ifAbsent))))
        .containsExactly(expected);

    if (expected == OK) {
      assertThat(group.findEtag("key")).isEqualTo("new");
      assertThat(group.getGarbageIds()).isEqualTo(exists ? List.of(1L) : List.of());
    } else {
      assertThat(group.findEtag("key")).isEqualTo(exists ? "old" : null);
      assertThat(group.getGarbageIds()).containsExactly(2L);
    }
  }

  @Test
  void appliesEachMutationOfABatchToTheResultOfTheEarlierOnes() {
    Condition absent = new Condition(null, true);
    WriteResult.Applied result =
        (WriteResult.Applied)
            group.applyRequest(
                group.createRequest(
                    new Mutation.PutObject(createKey("key"), createObject("first", 1), absent),
                    new Mutation.PutObject(createKey("key"), createObject("second", 2), absent),
                    new Mutation.DeleteObject(createKey("key"), new Condition("first", false)),
                    new Mutation.PutObject(createKey("key"), createObject("third", 3), absent)));

    assertThat(result.getStatuses()).containsExactly(OK, PRECONDITION_FAILED, OK, OK);
    assertThat(result.supersededIndexes()).contains(0).doesNotContain(3);
    assertThat(group.findEtag("key")).isEqualTo("third");
    assertThat(group.getGarbageIds()).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void completionQueuesReplacedAndUnusedPartsAndThePreviousObject() {
    group.write(createPut("key", "old", 1), createUpload("key", "u"), createPart("key", "u", 1, 2));
    group.write(createPart("key", "u", 1, 3), createPart("key", "u", 2, 4));

    assertThat(
            group.write(
                createPart("key", "u", 10_000, 5), createCompletion(List.of(1, 10_000), 3, 5)))
        .containsOnly(OK);

    assertThat(group.findEtag("key")).isEqualTo("completed");
    assertThat(group.getGarbageIds()).containsExactlyInAnyOrder(1L, 2L, 4L);
    assertThat(group.countRows((byte) 'P') + group.countRows((byte) 'U')).isZero();
  }

  @Test
  void rejectsCompletionWithAReplacedMissingOrRepeatedPart() {
    group.write(
        createUpload("key", "u"), createPart("key", "u", 1, 1), createPart("key", "u", 1, 2));

    assertThat(
            group.write(
                createCompletion(List.of(1), 1),
                createCompletion(List.of(2), 2),
                createCompletion(List.of(1, 1), 2, 2)))
        .containsOnly(INVALID_PART);

    assertThat(group.getGarbageIds()).containsExactly(1L);
    assertThat(group.write(createCompletion(List.of(1), 2), createCompletion(List.of(1), 2)))
        .containsExactly(OK, NO_SUCH_UPLOAD);
    assertThat(group.getGarbageIds()).containsExactly(1L);
  }

  @Test
  void abortQueuesOnlyThePartsOfItsUploadAndRejectsLaterOnes() {
    group.write(
        createUpload("key", "u"),
        createPart("key", "u", 1, 1),
        createUpload("key", "u2"),
        createPart("key", "u2", 1, 2));

    assertThat(
            group.write(
                new Mutation.AbortUpload(createKey("key"), "u"), createPart("key", "u", 2, 3)))
        .containsExactly(OK, NO_SUCH_UPLOAD);

    assertThat(group.getGarbageIds()).containsExactly(1L, 3L);
    assertThat(group.countRows((byte) 'P')).isEqualTo(1);
  }

  @Test
  void rejectsToCloseABucketWhoseObjectIsInTheSameBatch() {
    assertThat(group.write(createPut("key", "etag"), createClose(1)))
        .containsExactly(OK, BUCKET_NOT_EMPTY);
  }

  @Test
  void closesOnlyItsBucketAndIgnoresMessagesOfEarlierAttempts() {
    Mutation neighborPut =
        new Mutation.PutObject(
            ObjectKey.of(BUCKET_ID + 1, "key"), createObject("etag"), Condition.NONE);

    assertThat(
            group.write(
                createReopen(1),
                createClose(1),
                createClose(2),
                createReopen(1),
                createPut("key", "etag"),
                neighborPut))
        .containsExactly(OK, ATTEMPT_ABORTED, OK, OK, BUCKET_CLOSED, OK);

    assertThat(group.evaluate(new Query.GetObject(createKey("key"))))
        .isEqualTo(new QueryResult.BucketClosed());
    assertThat(group.write(createReopen(2), createPut("key", "etag"))).containsOnly(OK);
  }

  @Test
  void releasesGarbageOnlyUpToTheGivenClockAndTrimsItOnce() {
    group.write(createPut("key", "a", 1), createPut("key", "b", 2));
    group.apply(new GroupCommand.Tick(1_000));
    group.write(createPut("key", "c", 3));

    GarbageQueue.Page page = group.getState().garbage().readPage(group.store, 999);
    group.apply(new GroupCommand.TrimGarbage(page.endIndex()));
    group.apply(new GroupCommand.TrimGarbage(page.endIndex()));

    assertThat(page.blobs()).isEqualTo(createBlobs(1));
    assertThat(group.getGarbageIds()).containsExactly(2L);
    assertThat(group.countRows(RowKeys.GARBAGE)).isEqualTo(1);
  }

  private static Mutation createClose(int attempt) {
    return new Mutation.CloseBucket(createKey(""), createKey("").getPrefixEnd(), attempt);
  }

  private static Mutation createReopen(int attempt) {
    return new Mutation.ReopenBucket(createKey(""), createKey("").getPrefixEnd(), attempt);
  }

  static Mutation createCompletion(List<Integer> partNumbers, long... blobIds) {
    ObjectRecord object = createObject("completed", blobIds);
    List<ObjectRecord.Part> parts =
        partNumbers.stream().map(number -> new ObjectRecord.Part(number, 1, null)).toList();
    return new Mutation.CompleteUpload(
        createKey("key"),
        new ObjectRecord(
            object.summary(),
            object.content(),
            List.of(),
            List.of(),
            null,
            new ObjectRecord.Multipart("u", parts)),
        Condition.NONE);
  }
}
