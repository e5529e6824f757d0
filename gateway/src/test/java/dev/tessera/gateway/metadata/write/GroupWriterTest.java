package dev.tessera.gateway.metadata.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupWriterTest extends MockGroup implements ClientConnection {
  private static final long OPEN_VERSION = Versions.getOpenVersion(RECORD.epoch());

  private final GroupWriter writer =
      new GroupWriter(1, calls, 1, (_, _, _, _) -> {}, new SimpleMeterRegistry().counter("probes"));
  private long leaderLatencyMillis;
  private int requestCount;
  private boolean connected = true;
  private boolean disconnectsAtRequest;
  private boolean finLost;
  private long proofNanos;
  private int probeCount;
  private int maxProbeCount = Integer.MAX_VALUE;
  private long probeRoundTripMillis;

  private boolean hasContinuousProofs;

  /** As in a recreated bucket, an earlier proof does not count. */
  private long minProofNanos = NO_PROOF;

  private final List<WriteRequest.Origin> origins = new ArrayList<>();
  private MutationStatus rejection = MutationStatus.STALE_STAMP;
  private int wrongRangeRequestNumber;
  private int staleCount;
  private WriteRequest lastRequest;

  @ParameterizedTest
  @ValueSource(ints = {1_200, 3_000})
  void getsResultsFromASlowLeaderWithoutRepeatingEachRequest(int latencyMillis) {
    leaderLatencyMillis = latencyMillis;
    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    requestCount = 0;

    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(requestCount).isOne();
  }

  /** The probes of other mutations of the same request provide the proofs. */
  @Test
  void stampsAStaleWriteAgain() {
    hasContinuousProofs = true;
    leaderLatencyMillis = 1;
    staleCount = 2;
    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(getLastStamp()).isEqualTo(OPEN_VERSION + 12);
    assertThat(lastRequest.origins().getFirst().firstVersion()).isEqualTo(OPEN_VERSION + 11);
    assertThat(probeCount).isZero();
  }

  @Test
  void probesOnceForEachNewStamp() {
    commitAroundProof();
    leaderLatencyMillis = 1;
    staleCount = 2;
    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(origins)
        .containsExactly(
            new WriteRequest.Origin(0, null, OPEN_VERSION + 1),
            new WriteRequest.Origin(OPEN_VERSION + 11, null, OPEN_VERSION + 11),
            new WriteRequest.Origin(OPEN_VERSION + 11, null, OPEN_VERSION + 12));
    assertThat(probeCount).isEqualTo(2);
  }

  @Test
  void repeatsAWriteThatDidNotFitItsBatchWithItsStampAndFirstVersion() {
    commitAroundProof();
    rejection = MutationStatus.BATCH_FULL;
    staleCount = 10;
    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(origins.subList(1, origins.size()))
        .hasSize(10)
        .containsOnly(new WriteRequest.Origin(OPEN_VERSION + 11, null, OPEN_VERSION + 1));
    assertThat(probeCount).isZero();
  }

  @Test
  void dropsAWriteToARecreatedBucketWhoseFinWasLost() {
    commitAroundProof();
    minProofNanos = scheduler.getNanos();
    connected = false;
    finLost = true;

    assertThat(writeAndWait()).isCompletedExceptionally();
    assertThat(requestCount).isZero();
  }

  @Test
  void probesBeforeTheFirstRequestOfAWriteToARecreatedBucket() {
    commitAroundProof();
    minProofNanos = scheduler.getNanos();

    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(origins).containsExactly(new WriteRequest.Origin(0, null, OPEN_VERSION + 2));
    assertThat(probeCount).isOne();
  }

  @Test
  void dropsAStaleWriteWhoseClientHasDisconnected() {
    staleCount = 1;
    disconnectsAtRequest = true;
    assertThat(writeAndWait()).isCompletedExceptionally();
    assertThat(requestCount).isOne();
  }

  @Test
  void stampsAWriteOnAnIdleConnectionWithAVersionFromBeforeItsProof() {
    commitAroundProof();
    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(getLastStamp()).isEqualTo(OPEN_VERSION + 1);
    assertThat(probeCount).isZero();
  }

  @Test
  void probesTheClientOfAStaleWriteWhoseProofHasExpired() {
    commitAroundProof();
    staleCount = 1;
    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(getLastStamp()).isEqualTo(OPEN_VERSION + 11);
    assertThat(probeCount).isOne();
  }

  @Test
  void dropsAStaleWriteWhoseFinWasLost() {
    commitAroundProof();
    staleCount = 1;
    connected = false;
    finLost = true;
    assertThat(writeAndWait()).isCompletedExceptionally();
    assertThat(requestCount).isOne();
  }

  @Test
  void dropsAWriteWithoutAProofWhoseFinWasLost() {
    commitAroundProof();
    proofNanos = NO_PROOF;
    connected = false;
    finLost = true;

    assertThat(writeAndWait()).isCompletedExceptionally();
    assertThat(requestCount).isZero();
  }

  @Test
  void stampsTheWriteOfADistantClientWithTheVersionOfItsRejection() {
    commitAroundProof();
    staleCount = 1;
    probeRoundTripMillis = 300;

    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(getLastStamp()).isEqualTo(OPEN_VERSION + 11);
  }

  @Test
  void trustsNoVersionThatFollowsARecentProof() {
    commitAroundProof();
    proofNanos = scheduler.getNanos();
    scheduler.advanceClock(1);
    directory.observeCommit(1, OPEN_VERSION + 3);

    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(getLastStamp()).isEqualTo(OPEN_VERSION + 2);
  }

  @Test
  void needsAtMostFiveProbesWhileTheLeaderHoldsAWriteBack() {
    commitAroundProof();
    leaderLatencyMillis = 10;
    staleCount = 300;

    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(probeCount).isLessThanOrEqualTo(5);
  }

  /** The mock group is both the source and the destination of the move. */
  @Test
  void needsAtMostFiveProbesForAContendedWriteWhoseRangeMoves() {
    commitAroundProof();
    maxProbeCount = 5;
    leaderLatencyMillis = 10;
    staleCount = 30;
    wrongRangeRequestNumber = 15;

    CompletableFuture<MutationResult> result =
        new RoutedWrites(
                calls, new SplittableRandom(1), (_, _, _, _) -> {}, new SimpleMeterRegistry())
            .writeMutation(
                new Mutation.DeleteObject(ObjectKey.of(1, "key"), Condition.NONE),
                new WriteSource(directory.getClocks(), this, null));
    scheduler.advanceClock(10_000);

    assertThat(result).isCompletedWithValue(MutationResult.OK);
  }

  private void commitAroundProof() {
    directory.observeCommit(1, OPEN_VERSION + 1);
    scheduler.advanceClock(1_000);
    proofNanos = scheduler.getNanos();
    directory.observeCommit(1, OPEN_VERSION + 2);
    scheduler.advanceClock(1_000);
  }

  private long getLastStamp() {
    return lastRequest.origins().getFirst().stamp();
  }

  @Override
  public long pollProofNanos() {
    if (hasContinuousProofs) {
      proofNanos = scheduler.getNanos() + 1;
    }
    long validProofNanos = proofNanos < minProofNanos ? NO_PROOF : proofNanos;
    return connected || finLost ? validProofNanos : DISCONNECTED;
  }

  @Override
  public CompletableFuture<Boolean> probeClient() {
    if (++probeCount > maxProbeCount) {
      return CompletableFuture.completedFuture(false);
    }
    if (connected) {
      proofNanos = scheduler.getNanos() + 1; // The virtual clock stands still during a task.
    }
    CompletableFuture<Boolean> acknowledged = new CompletableFuture<>();
    scheduler.schedule(probeRoundTripMillis, () -> acknowledged.complete(connected));
    return acknowledged;
  }

  private CompletableFuture<MutationResult> writeAndWait() {
    CompletableFuture<MutationResult> status =
        writer.writeMutation(
            new Mutation.DeleteObject(ObjectKey.of(1, "key"), Condition.NONE),
            new WriteSource(directory.getClocks(), this, null),
            new GroupWriter.ProbeState());
    scheduler.advanceClock(10_000);
    return status;
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    requestCount++;
    lastRequest =
        request instanceof MetadataRpc.WriteCall call ? call.request() : (WriteRequest) request;
    origins.add(lastRequest.origins().getFirst());
    connected &= !disconnectsAtRequest;
    MutationStatus status =
        requestCount == wrongRangeRequestNumber
            ? MutationStatus.WRONG_RANGE
            : staleCount-- > 0 ? rejection : MutationStatus.OK;
    scheduler.schedule(
        leaderLatencyMillis,
        () ->
            response.complete(
                new WriteResult.Applied(
                    OPEN_VERSION + 10 + requestCount,
                    List.of(MutationResult.of(status)),
                    List.of())));
  }
}
