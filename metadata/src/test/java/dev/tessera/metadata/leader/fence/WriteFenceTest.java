package dev.tessera.metadata.leader.fence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.protocol.object.PartRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rule of stamps, for writes without an arrival time. */
class WriteFenceTest {
  private static final long OPEN_VERSION = 100;
  private static final ObjectSummary SUMMARY = new ObjectSummary(1, 0, "etag");
  private static final Mutation DELETE =
      new Mutation.DeleteObject(ObjectKey.of(1, "key"), Condition.NONE);

  private final RecentWrites recentWrites = new RecentWrites(() -> 0);
  private final WriteFence fence =
      new WriteFence(recentWrites, /* leaderId= */ 1, /* clockId= */ 1);

  private final Map<Long, WriteRequest> requestsByVersion = new HashMap<>();
  private long requestSequence;

  @BeforeEach
  void restoreReplica() {
    recentWrites.recordRestore(OPEN_VERSION);
  }

  @Test
  void rejectsAStampFromBeforeTheReplicaWasRestored() {
    assertThat(passes("key", OPEN_VERSION - 1, 0, 101)).isFalse();
    assertThat(passes("key", 101, 101, 102)).isTrue();
  }

  @Test
  void rejectsOnlyTheKeysThatWereWrittenSinceTheStamp() {
    assertThat(passes("key", OPEN_VERSION, 0, 101)).isTrue();
    assertThat(passes("key", OPEN_VERSION, 0, 102)).isFalse();
    assertThat(passes("other", OPEN_VERSION, 0, 103)).isTrue();
  }

  @Test
  void passesAllWritesThatOneBatchHasRejected() {
    for (int count = 0; count < 5; count++) {
      assertThat(passes("key", 101, 101, 102)).isTrue();
    }
  }

  /** Two near gateways and a distant one each overwrite the key in every batch. */
  @Test
  void distantGatewayDoesNotStarveOnAHotKey() {
    record Write(int roundTrip, long firstVersion) {}
    Map<Long, List<Write>> arrivals = new HashMap<>();
    long longestWait = 0;
    int passedCount = 0;
    for (long version = 200; version < 20_400; version++) {
      List<Write> writes = arrivals.computeIfAbsent(version, _ -> new ArrayList<>());
      if (version < 20_200) {
        writes.addAll(List.of(new Write(1, 0), new Write(2, 0), new Write(7, 0)));
      }
      for (Write write : writes) {
        long firstVersion = write.firstVersion == 0 ? version : write.firstVersion;
        if (passes("key", version - write.roundTrip, write.firstVersion, version)) {
          passedCount++;
          longestWait = Math.max(longestWait, version - firstVersion);
        } else {
          arrivals
              .computeIfAbsent(version + write.roundTrip, _ -> new ArrayList<>())
              .add(new Write(write.roundTrip, firstVersion));
        }
      }
    }
    assertThat(passedCount).isEqualTo(60_000);
    assertThat(longestWait).as("in batches").isLessThanOrEqualTo(10 * 7);
  }

  @Test
  void reservationOutlastsTheRoundTripOfADistantGateway() {
    assertThat(passes("key", 102, 0, 103)).isTrue();
    assertThat(passes("key", 101, 101, 104)).isFalse();

    assertThat(passes("key", 399, 0, 400)).as("a newer write").isFalse();
    assertThat(passes("key", 104, 101, 404)).isTrue();
  }

  @Test
  void rejectsAnAbortAfterALaterPartOfItsUpload() {
    ObjectKey key = ObjectKey.of(1, "key");
    assertThat(passes(createPart(key, "upload", 1), OPEN_VERSION, 0, 101)).isTrue();
    assertThat(passes(createPart(key, "upload", 2), OPEN_VERSION, 0, 102)).isTrue();

    assertThat(passes(new Mutation.AbortUpload(key, "upload"), 101, 0, 103)).isFalse();
    assertThat(passes(createCompletion(key, "upload"), 101, 0, 104)).isFalse();
    assertThat(passes(createCompletion(key, "other"), 101, 0, 105)).isTrue();
    assertThat(passes(createCompletion(key, "upload"), 105, 104, 106)).isTrue();
  }

  @Test
  void rejectsNoKeyBecauseOfThousandsOfOtherKeys() {
    for (int index = 0; index < 16_000; index++) {
      assertThat(passes("key" + index, OPEN_VERSION, 0, 101 + index))
          .as("index=%d", index)
          .isTrue();
    }
  }

  @Test
  void rejectsAStaleWriteWhoseKeyWasEvicted() {
    for (int index = 0; index < 500_000; index++) {
      passes("key" + index, 100 + index, 0, 101 + index);
    }
    for (int index = 0; index < 500_000; index += 100) {
      assertThat(passes("key" + index, 100 + index, 0, 600_000)).as("index=%d", index).isFalse();
    }
  }

  @Test
  void keepsTheStampOfEveryReservationSufficient() {
    assertThat(passes("key", 104, 0, 105)).isTrue();
    assertThat(passes("key", 101, 101, 106)).isFalse();
    assertThat(passes("key", 102, 102, 107)).isFalse();
    assertThat(passes("key", 106, 101, 108)).isTrue();

    assertThat(passes("key", 108, 0, 109)).as("a newer write").isFalse();
    assertThat(passes("key", 107, 102, 110)).isTrue();
    assertThat(passes("key", 109, 109, 111)).isTrue();
  }

  @Test
  void doesNotOrderAnAttemptCheckWithTheWritesOfItsKey() {
    Mutation check = new Mutation.CheckAttempt(ObjectKey.of(1, "key"));
    assertThat(passes(check, WriteRequest.Origin.UNORDERED_STAMP, 0, 101)).isTrue();
    assertThat(passes("key", OPEN_VERSION, 0, 102)).isTrue();
  }

  @Test
  void needsNoNewStampForAWriteThatDidNotFitItsBatch() {
    assertThat(startBatch(DELETE, OPEN_VERSION, 0, 101)).isTrue();
    finishBatch(101, MutationStatus.BATCH_FULL);
    assertThat(passes("key", OPEN_VERSION, 101, 102)).isTrue();
  }

  @Test
  void rejectsAWriteThatWasOvertakenAfterItDidNotFitItsBatch() {
    startBatch(DELETE, OPEN_VERSION, 0, 101);
    assertThat(startBatch(DELETE, 101, 0, 102)).isTrue();
    finishBatch(101, MutationStatus.BATCH_FULL);

    assertThat(passes("key", OPEN_VERSION, 101, 103)).as("during batch 102").isFalse();
    finishBatch(102, MutationStatus.OK);
    assertThat(passes("key", OPEN_VERSION, 101, 104)).as("after batch 102").isFalse();
  }

  @Test
  void releasesTheKeyOfAWriteWhoseCallHadAResult() {
    assertThat(passes("key", 104, 0, 105)).isTrue();
    assertThat(startBatch(DELETE, 101, 101, 106)).isFalse();
    finishBatch(106, MutationStatus.OK);

    assertThat(passes("key", 106, 0, 107)).isTrue();
  }

  private static Mutation createPart(ObjectKey key, String uploadId, int number) {
    return new Mutation.PutPart(key, uploadId, new PartRecord(number, SUMMARY, List.of(), null));
  }

  private static Mutation createCompletion(ObjectKey key, String uploadId) {
    return new Mutation.CompleteUpload(
        key,
        new ObjectRecord(
            SUMMARY,
            new Content(new byte[0], List.of()),
            List.of(),
            List.of(),
            null,
            new ObjectRecord.Multipart(uploadId, List.of()),
            null,
            null),
        Condition.NONE);
  }

  private boolean passes(String name, long stamp, long firstVersion, long version) {
    return passes(
        new Mutation.DeleteObject(ObjectKey.of(1, name), Condition.NONE),
        stamp,
        firstVersion,
        version);
  }

  /** A batch takes 1 ms. */
  private boolean passes(Mutation mutation, long stamp, long firstVersion, long version) {
    boolean hasPassed = startBatch(mutation, stamp, firstVersion, version);
    finishBatch(version, hasPassed ? MutationStatus.OK : MutationStatus.STALE_STAMP);
    return hasPassed;
  }

  private void finishBatch(long version, MutationStatus status) {
    List<WriteResult> results =
        List.of(new WriteResult.Applied(version, List.of(MutationResult.of(status)), List.of()));
    List<WriteRequest> requests = List.of(requestsByVersion.remove(version));
    recentWrites.recordCommand(
        new GroupCommand.Batch(version, 0, new int[0], requests, false, new int[0], 0),
        new ApplyResult(true, GroupState.INITIAL, results, new int[0]),
        /* ageNanos= */ 0);
    fence.finishBatch(version, results);
  }

  private boolean startBatch(Mutation mutation, long stamp, long firstVersion, long version) {
    WriteRequest request =
        new WriteRequest(
            1,
            new WriteRequest.Id(1, ++requestSequence),
            0,
            List.of(mutation),
            List.of(new WriteRequest.Origin(firstVersion, null, stamp)));
    requestsByVersion.put(version, request);
    return fence.decideBatch(List.of(request), version, 1_000_000 * version).staleIndexes().length
        == 0;
  }
}
