package dev.tessera.metadata.leader.fence;

import static dev.tessera.metadata.state.TestGroup.BUCKET_ID;
import static dev.tessera.metadata.state.TestGroup.createKey;
import static dev.tessera.metadata.state.TestGroup.createObject;
import static dev.tessera.metadata.state.TestGroup.createPut;
import static dev.tessera.protocol.metadata.MutationStatus.OK;
import static dev.tessera.protocol.metadata.MutationStatus.OVERTAKEN;
import static dev.tessera.protocol.metadata.MutationStatus.PRECONDITION_FAILED;
import static dev.tessera.protocol.metadata.MutationStatus.STALE_STAMP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.MovedWrites;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.metadata.state.TestGroup;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Arrival;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.object.ObjectRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rule of arrival times, with the real state machine. Every client seems to be connected. */
class ArrivalOrderTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long FOLLOWER_OFFSET_NANOS = -77_000 * MILLISECOND;
  private static final int LEADER_ID = 1;
  private static final int CLOCK_ID = 7;

  private TestGroup group = new TestGroup();
  private long nowNanos = 1_000_000 * MILLISECOND;
  private long followerDelayNanos = MILLISECOND;
  private long followerEntryAgeNanos;
  private RecentWrites leader = new RecentWrites(() -> nowNanos);
  private final RecentWrites follower =
      new RecentWrites(() -> nowNanos + FOLLOWER_OFFSET_NANOS + followerDelayNanos);
  private WriteFence fence;
  private long requestSequence;

  /** A write that arrives when it is created. */
  private final class Write {
    final Mutation mutation;
    long arrivalNanos = nowNanos;
    long stamp = -1;
    long firstVersion;
    long unreadNanos;
    long heldNanos;
    long earlierVersion;
    int leaderId = LEADER_ID;
    int clockId = CLOCK_ID;
    int processingMillis;
    boolean isCheckOnly;
    boolean isCopy;
    Invocation invocation;

    Write(Mutation mutation) {
      this.mutation = mutation;
    }

    Write(String etag) {
      this(createPut("key", etag));
    }

    /** A batch takes 1 ms. */
    MutationStatus send() {
      long version = group.getState().version() + 1;
      Arrival arrival =
          new Arrival(
              leaderId,
              clockId,
              arrivalNanos,
              unreadNanos,
              earlierVersion,
              firstVersion,
              processingMillis,
              isCheckOnly,
              heldNanos);
      List<WriteRequest> requests =
          List.of(
              new WriteRequest(
                  1,
                  new WriteRequest.Id(2, isCopy ? requestSequence : ++requestSequence),
                  Long.MAX_VALUE,
                  List.of(mutation),
                  List.of(
                      new WriteRequest.Origin(
                          firstVersion, invocation, stamp < 0 ? version - 1 : stamp, arrival))));
      WriteFence.Decisions decisions = fence.decideBatch(requests, version, nowNanos);
      GroupCommand batch =
          new GroupCommand.Batch(
              version,
              0,
              new int[0],
              requests,
              false,
              decisions.staleIndexes(),
              0,
              0,
              true,
              true,
              nowNanos,
              decisions.overtakenIndexes(),
              decisions.overwrittenIndexes(),
              true);
      advanceClock(1);
      List<WriteResult> results = applyCommand(batch).writeResults();
      fence.finishBatch(version, results);
      firstVersion = firstVersion == 0 ? version : firstVersion;
      stamp = -1;
      return ((WriteResult.Applied) results.getFirst()).getStatuses().getFirst();
    }
  }

  @BeforeEach
  void startTerm() {
    leader.startTerm(group.getState().record().term());
    fence = new WriteFence(leader, LEADER_ID, CLOCK_ID);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 101})
  void refusesAWriteAfterOneThatArrivedBeyondTheTolerance(int gapMillis) {
    Write delayed = new Write("delayed");
    advanceClock(gapMillis);
    assertThat(new Write("later").send()).isEqualTo(OK);

    assertThat(delayed.send()).isEqualTo(gapMillis > 100 ? OVERTAKEN : OK);
    assertThat(readEtag()).isEqualTo(gapMillis > 100 ? "later" : "delayed");
  }

  @ParameterizedTest
  @CsvSource({"10, 2000, OK", "11, 2000, OVERTAKEN", "70, 500, OK", "70, 501, OVERTAKEN"})
  void givesADelayedWriteAlmostNoTolerance(int gapMillis, int ageMillis, MutationStatus expected) {
    Write delayed = new Write("delayed");
    advanceClock(gapMillis);
    assertThat(new Write("later").send()).isEqualTo(OK);
    nowNanos = delayed.arrivalNanos + ageMillis * MILLISECOND;

    assertThat(delayed.send()).isEqualTo(expected);
    assertThat(readEtag()).isEqualTo(expected == OK ? "delayed" : "later");
  }

  @Test
  void passesADelayedWriteWhoseKeyWasWrittenOnlyBeforeIt() {
    new Write("earlier").send();
    Write delayed = new Write("delayed");
    advanceClock(5_000);
    new Write(createPut("other", "later")).send();

    assertThat(delayed.send()).isEqualTo(OK);
    assertThat(readEtag()).isEqualTo("delayed");
  }

  @Test
  void refusesAWriteThatWasOverwrittenWhileItWaitedInItsSocket() {
    Write delayed = new Write("delayed");
    advanceClock(10);
    new Write("later").send();
    delayed.unreadNanos = 15 * MILLISECOND;

    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
  }

  @Test
  void comparesAHeldBodyByItsEarliestArrivalAndFencesByItsLatest() {
    Write delayed = new Write("delayed");
    advanceClock(500);
    Write later = new Write("later");
    later.heldNanos = 1_000 * MILLISECOND;
    assertThat(later.send()).isEqualTo(OK);
    advanceClock(500);
    Write held = new Write("held");
    held.heldNanos = 1_000 * MILLISECOND;

    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
    assertThat(held.send()).isEqualTo(OVERTAKEN);
  }

  @Test
  void passesEachMutationOfARequestWhoseBodyWasHeld() {
    Write first = new Write("first");
    first.heldNanos = 1_000 * MILLISECOND;
    first.arrivalNanos += MILLISECOND / 2;
    Write second = new Write("second");
    second.heldNanos = first.heldNanos;
    second.arrivalNanos = first.arrivalNanos;

    assertThat(first.send()).isEqualTo(OK);
    assertThat(second.send()).isEqualTo(OK);
  }

  @Test
  void acknowledgesAnOvertakenWriteOnlyAfterAProvablyConcurrentOverwrite() {
    Write delayed = new Write(createPut("key", "delayed", 7));
    advanceClock(500);
    new Write("later").send();
    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
    assertThat(delayed.send()).as("a wrong clock could have caused that").isEqualTo(OVERTAKEN);
    new Write("concurrent").send();
    assertThat(group.getState().garbage().endIndex()).isZero();

    assertThat(delayed.send()).isEqualTo(OK);
    assertThat(readEtag()).isEqualTo("concurrent");
    assertThat(group.getState().garbage().endIndex()).as("the blob's deletion").isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "other"})
  void takesNoConditionalWriteForAnOverwrite(String ifMatch) {
    new Write("initial").send();
    Write delayed = overtakeWrite(createPut("key", "delayed"));

    assertThat(new Write(createConditionalPut(ifMatch)).send())
        .isEqualTo(ifMatch.equals("*") ? OK : PRECONDITION_FAILED);
    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
  }

  /** The call has applied before the delayed write began, and must not count a second time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesNoPossibleRetryForAnOverwrite(boolean isDeletion) {
    new Write("initial").send();
    Mutation mutation =
        isDeletion
            ? new Mutation.DeleteObject(createKey("key"), Condition.NONE)
            : createPut("key", "retried");
    assertThat(createReusedIdAttempt(mutation, 1).send()).isEqualTo(OK);
    Write delayed = new Write("delayed");
    advanceClock(500);
    assertThat(createReusedIdAttempt(mutation, 2).send()).isEqualTo(OK);
    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
    assertThat(createReusedIdAttempt(mutation, 3).send()).isEqualTo(OK);

    assertThat(delayed.send()).isEqualTo(OVERTAKEN);

    createReusedIdAttempt(createPut("key", "new call"), 3).send();
    assertThat(delayed.send()).isEqualTo(OK);
    assertThat(readEtag()).isEqualTo("new call");
  }

  @Test
  void acknowledgesNoConditionalWriteWithoutAnEffect() {
    Write delayed = overtakeWrite(createConditionalPut("*"));
    new Write("concurrent").send();

    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
  }

  @Test
  void acknowledgesNoWriteWithoutAVersionInAVersionedBucket() {
    group.write(
        new Mutation.ChangeSettings(
            createKey(""),
            BucketSettings.INITIAL.withVersioning(BucketSettings.Versioning.ENABLED)));
    Write delayed = overtakeWrite(createPut("key", "delayed"));
    new Write("concurrent").send();

    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
  }

  /** Each attempt waits 300 ms in its gateway, while a faster gateway writes the key. */
  @Test
  void passesARetryThroughASlowGatewayInAVersionedBucket() {
    group.write(
        new Mutation.ChangeSettings(
            createKey(""),
            BucketSettings.INITIAL.withVersioning(BucketSettings.Versioning.ENABLED)));
    MutationStatus status = OVERTAKEN;
    for (int attempt = 0; attempt < 16 && status != OK; attempt++) {
      Write slow = new Write("slow");
      advanceClock(200);
      new Write("fast").send();
      advanceClock(100);
      status = slow.send();
    }

    assertThat(status).isEqualTo(OK);
  }

  @Test
  void holdsBackNoWriteOnceTheSlowGatewayHasHadTimeForItsRetry() {
    overtakeTwoWrites();
    assertThat(new Write("early").send()).isEqualTo(STALE_STAMP);

    advanceClock(2_500);

    assertThat(new Write("next").send()).isEqualTo(OK);
  }

  @Test
  void holdsBackNoWriteOfAKeyWithManyWriters() {
    overtakeTwoWrites();
    List<Write> writes = new ArrayList<>();
    for (int count = 0; count < 40; count++) {
      writes.add(new Write("early"));
      writes.getLast().send();
    }

    assertThat(writes.getFirst().send()).isEqualTo(OK);
  }

  /** The stale write returns at an age of 900 ms, when it has a tolerance of 10 ms. */
  @Test
  void holdsBackAWriteWithinTheToleranceOfASlowStaleOne() {
    Write slow = new Write("slow");
    slow.stamp = group.getState().version();
    new Write("concurrent").send();
    advanceClock(50);
    Write newer = new Write("newer");
    advanceClock(250);
    assertThat(slow.send()).isEqualTo(STALE_STAMP);
    advanceClock(550);
    assertThat(newer.send()).isEqualTo(STALE_STAMP);
    advanceClock(50);

    assertThat(slow.send()).isEqualTo(OK);
    assertThat(newer.send()).isEqualTo(OK);
  }

  @Test
  void holdsBackTheWritesThatWouldOvertakeAStaleOne() {
    Write stale = new Write("stale");
    stale.stamp = group.getState().version();
    new Write("concurrent").send();
    assertThat(stale.send()).isEqualTo(STALE_STAMP);
    advanceClock(300);
    Write newer = new Write("newer");

    assertThat(newer.send()).isEqualTo(STALE_STAMP);
    assertThat(stale.send()).isEqualTo(OK);
    assertThat(newer.send()).isEqualTo(OK);
  }

  @Test
  void keepsAReservationWhenAHedgeOfItsRequestArrives() {
    long stamp = group.getState().version();
    new Write("concurrent").send();
    Write stale = new Write("stale");
    for (boolean isCopy : List.of(false, true)) {
      stale.stamp = stamp;
      stale.isCopy = isCopy;
      assertThat(stale.send()).isEqualTo(STALE_STAMP);
    }
    advanceClock(300);

    assertThat(new Write("newer").send()).isEqualTo(STALE_STAMP);
  }

  @Test
  void holdsBackNoWriteForAStaleOneWhoseGatewayHasReleasedTheKey() {
    Write stale = new Write("stale");
    stale.stamp = group.getState().version();
    new Write("concurrent").send();
    assertThat(stale.send()).isEqualTo(STALE_STAMP);
    advanceClock(300);

    fence.releaseKey(createKey("key"), stale.arrivalNanos);

    assertThat(new Write("newer").send()).isEqualTo(OK);
  }

  @Test
  void rejectsATimeOnTheClockOfAnotherNode() {
    Write write = new Write("etag");
    write.leaderId = LEADER_ID + 1;

    assertThat(write.send()).isEqualTo(STALE_STAMP);
  }

  @Test
  void fencesNothingByACheck() {
    Write delayed = new Write("delayed");
    advanceClock(500);
    Write check = new Write(new Mutation.CheckAttempt(createKey("key")));
    check.isCheckOnly = true;

    assertThat(check.send()).isEqualTo(OK);
    assertThat(delayed.send()).isEqualTo(OK);
  }

  /** The follower learns of the last commit only after the election. */
  @Test
  void comparesWithTheWritesOfThePreviousLeader() {
    Write delayed = new Write("delayed");
    advanceClock(500);
    new Write(createPut("other", "first")).send();
    followerDelayNanos = 600 * MILLISECOND;
    new Write("later").send();
    Write next = new Write("next");

    followerDelayNanos = 0;
    leader = follower;
    fence = new WriteFence(follower, LEADER_ID, CLOCK_ID);
    delayed.arrivalNanos += FOLLOWER_OFFSET_NANOS;
    next.arrivalNanos += FOLLOWER_OFFSET_NANOS;
    nowNanos += FOLLOWER_OFFSET_NANOS + 600 * MILLISECOND;

    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
    assertThat(next.send()).isEqualTo(OK);
  }

  /** The follower receives the term's only write within 1 ms, and applies it after the election. */
  @Test
  void passesTheWriteThatFollowsTheOnlyOneOfThePreviousLeader() {
    Write delayed = new Write("delayed");
    advanceClock(30);
    followerDelayNanos = 600 * MILLISECOND;
    followerEntryAgeNanos = 599 * MILLISECOND;
    new Write("first").send();
    advanceClock(2);
    Write next = new Write("next");

    followerDelayNanos = 0;
    followerEntryAgeNanos = 0;
    leader = follower;
    fence = new WriteFence(follower, LEADER_ID, CLOCK_ID);
    delayed.arrivalNanos += FOLLOWER_OFFSET_NANOS;
    next.arrivalNanos += FOLLOWER_OFFSET_NANOS;
    nowNanos += FOLLOWER_OFFSET_NANOS + 600 * MILLISECOND;

    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
    assertThat(next.send()).isEqualTo(OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void comparesWithTheWritesOfThePreviousOwner(boolean hasMovedWrites) {
    Write delayed = new Write("delayed");
    Write unrelated = new Write(createPut("other", "etag"));
    advanceClock(500);
    new Write("later").send();
    KeyRange range = KeyRange.ofBucket(BUCKET_ID);
    MovedWrites moved = hasMovedWrites ? leader.exportWrites(range) : null;

    group = new TestGroup(KeyRange.ofBucket(BUCKET_ID + 1));
    leader = new RecentWrites(() -> nowNanos);
    startTerm();
    MoveState.MoveId id = new MoveState.MoveId(2, 1);
    applyCommand(new GroupCommand.BeginImport(id, range));
    EpochRecord sealed = applyCommand(new GroupCommand.Seal()).state().record();
    applyCommand(
        new GroupCommand.Open(
            sealed.epoch() + 1,
            sealed.leader(),
            sealed.witness(),
            sealed.fenceSet(),
            new RangeChange.Adopt(id, 0, List.of(), 0, 0, 0, List.of(), moved, 0)
                .withReceivedNanos(nowNanos)));

    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
    assertThat(unrelated.send()).isEqualTo(hasMovedWrites ? OK : OVERTAKEN);
  }

  @Test
  void passesAWriteAtARestartedLeaderIfNothingHasCommittedSinceItsArrival() {
    new Write("earlier").send();
    Write delayed = new Write("delayed");
    long version = group.getState().version();
    advanceClock(3_000);
    leader = new RecentWrites(() -> nowNanos);
    leader.recordRestore(version);
    startTerm();
    assertThat(delayed.send()).isEqualTo(OVERTAKEN);

    delayed.earlierVersion = version;
    assertThat(delayed.send()).isEqualTo(OK);
  }

  @ParameterizedTest
  @CsvSource({"1000, OVERTAKEN", "400, OK"})
  void refusesABodyThatWasHeldSinceBeforeTheLeadersRestart(
      int heldMillis, MutationStatus expected) {
    advanceClock(200);
    new Write("later").send();
    advanceClock(300);
    leader = new RecentWrites(() -> nowNanos);
    leader.recordRestore(group.getState().version());
    startTerm();
    advanceClock(500);
    Write held = new Write("held");
    held.heldNanos = heldMillis * MILLISECOND;

    assertThat(held.send()).isEqualTo(expected);
  }

  @Test
  void refusesATimeFromBeforeTheLeadersMachineWasFrozen() {
    Write delayed = new Write("delayed");
    delayed.arrivalNanos += 3_600_000 * MILLISECOND;

    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
  }

  /** The later write's gateway last sampled the node's previous machine, with a lower uptime. */
  @Test
  void keepsALaterWriteWhoseTimeIsFromTheLeadersPreviousMachine() {
    new Write("earlier").send();
    long version = group.getState().version();
    leader = new RecentWrites(() -> nowNanos);
    leader.recordRestore(version);
    startTerm();
    Write delayed = new Write("delayed");
    advanceClock(500);
    Write later = new Write("later");
    later.arrivalNanos -= 10_000 * MILLISECOND;
    later.earlierVersion = version;
    later.clockId = CLOCK_ID - 1;
    assertThat(later.send()).isEqualTo(OVERTAKEN);
    later.arrivalNanos += 10_000 * MILLISECOND;
    later.clockId = CLOCK_ID;
    assertThat(later.send()).isEqualTo(OK);

    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
    assertThat(readEtag()).isEqualTo("later");
  }

  @Test
  void refusesAWriteThatIsOlderThanTheTableUnlessItsGatewayWasWorkingOnIt() {
    Write delayed = new Write("delayed");
    Write copy = new Write("copy");
    advanceClock(500);
    for (int index = 0; index < 10_000; index++) {
      new Write(createPut("other" + index, "etag")).send();
    }
    advanceClock(60_000);
    applyCommand(new GroupCommand.Tick(0));
    copy.processingMillis = 70_000;

    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
    assertThat(copy.send()).isEqualTo(OK);
  }

  private void overtakeTwoWrites() {
    overtakeWrite(createConditionalPut("*"));
    overtakeWrite(createConditionalPut("*"));
  }

  private Write overtakeWrite(Mutation mutation) {
    Write delayed = new Write(mutation);
    advanceClock(500);
    new Write("later").send();
    assertThat(delayed.send()).isEqualTo(OVERTAKEN);
    return delayed;
  }

  private Write createReusedIdAttempt(Mutation mutation, int attemptNumber) {
    Write write = new Write(mutation);
    write.invocation =
        new Invocation(
            mutation.hashCode(),
            attemptNumber,
            /* callHash= */ 1,
            Invocation.Kind.WRITE,
            /* hasUniqueId= */ false,
            /* response= */ null,
            /* signatureHash= */ 2L * attemptNumber,
            /* mayReuseId= */ true);
    return write;
  }

  private static Mutation createConditionalPut(String ifMatch) {
    return new Mutation.PutObject(
        createKey("key"), createObject("conditional"), new Condition(ifMatch, false));
  }

  private ApplyResult applyCommand(GroupCommand command) {
    ApplyResult result = group.apply(command);
    leader.recordCommand(command, result, /* ageNanos= */ 0);
    follower.recordCommand(command, result, followerEntryAgeNanos);
    return result;
  }

  private String readEtag() {
    byte[] row = group.store.get(RowKeys.getObjectRow(createKey("key")));
    return ObjectRecord.CODEC.decode(row).summary().etag();
  }

  private void advanceClock(long millis) {
    nowNanos += millis * MILLISECOND;
  }
}
