package dev.tessera.gateway.metadata.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.gateway.metadata.WriteListener;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteOrderRpc;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteRequest.Origin;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoutedWritesTest extends MockGroup implements ClientConnection {
  private static final long OPEN_VERSION = Versions.getOpenVersion(RECORD.epoch());
  private static final long MILLISECOND = 1_000_000;
  private static final long ROUND_TRIP_MILLIS = 80;

  private final WriteQueues queues = new WriteQueues(calls, new SplittableRandom(1));
  private final RoutedWrites writes =
      new RoutedWrites(queues, queues, (_, _, _, _) -> {}, new SimpleMeterRegistry());
  private final List<Origin> origins = new ArrayList<>();
  private final List<Long> releasedArrivals = new ArrayList<>();
  private MutationResult success = MutationResult.OK;
  private long leaderLatencyMillis = 1;
  private MutationStatus rejection = MutationStatus.STALE_STAMP;
  private int rejectionCount;

  private long arrivalNanos;
  private long readNanos;
  private long earliestSendNanos;
  private long finNanos = Long.MAX_VALUE;
  private boolean hasFinInTransit;

  /** The gateway has seen version 1 two seconds ago, and version 2 one second ago. */
  @BeforeEach
  void receiveRequest() {
    wireVersion = WireVersions.VERSION_4;
    for (int sequence = 1; sequence <= 2; sequence++) {
      directory.observeCommit(1, OPEN_VERSION + sequence);
      scheduler.advanceClock(1_000);
    }
    arrivalNanos = scheduler.getNanos();
    readNanos = arrivalNanos;
    earliestSendNanos = arrivalNanos;
  }

  @ParameterizedTest
  @ValueSource(ints = {1_200, 3_000})
  void getsResultsFromASlowLeaderWithoutRepeatingEachRequest(int latencyMillis) {
    leaderLatencyMillis = latencyMillis;
    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    origins.clear();

    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(origins).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"STALE_STAMP", "BATCH_FULL"})
  void stampsARejectedWriteAgainButKeepsItsArrivalTime(MutationStatus status) {
    rejection = status;
    rejectionCount = 2;
    leaderLatencyMillis = 150;

    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(origins)
        .extracting(origin -> origin.stamp() - OPEN_VERSION)
        .containsExactly(2L, 11L, 12L);
    assertThat(origins)
        .extracting(Origin::firstVersion)
        .containsExactly(0L, OPEN_VERSION + 11, OPEN_VERSION + 11);
    assertThat(origins)
        .extracting(origin -> origin.arrival().nanos())
        .containsOnly(origins.getFirst().arrival().nanos());
  }

  @Test
  void datesAWriteByItsArrivalInTheSocketOnTheClockOfTheLeader() {
    arrivalNanos -= 700 * MILLISECOND;
    earliestSendNanos = arrivalNanos;

    writeAndWait();

    long expectedNanos = arrivalNanos + LEADER_CLOCK_OFFSET_MILLIS * MILLISECOND;
    assertThat(origins.getFirst().arrival().nanos())
        .isBetween(expectedNanos, expectedNanos + 2 * MILLISECOND);
    assertThat(origins.getFirst().arrival().unreadNanos()).isEqualTo(700 * MILLISECOND);
  }

  @Test
  void dropsAStaleWriteWhoseClientHasDisconnected() {
    rejectionCount = 1;
    finNanos = arrivalNanos + MILLISECOND;

    assertThat(writeAndWait()).isCompletedExceptionally();
    assertThat(origins).hasSize(1);
    assertThat(releasedArrivals).containsExactly(origins.getFirst().arrival().nanos());
  }

  @Test
  void givesUpAnOvertakenWriteAlthoughItsConnectionIsOpen() {
    rejection = MutationStatus.OVERTAKEN;
    rejectionCount = Integer.MAX_VALUE;
    scheduler.advanceClock(1);

    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.of(MutationStatus.OVERTAKEN));
    assertThat(origins).hasSize(5);
    assertThat(origins.getLast().arrival().laterVersion()).isEqualTo(OPEN_VERSION + 11);
  }

  @Test
  void failsAnOvertakenWriteOfAVersionedBucketAtOnceIfTheLeaderIsSlow() {
    success = new MutationResult(MutationStatus.OK, VersionInfo.UNVERSIONED);
    writeAndWait();
    origins.clear();
    rejection = MutationStatus.OVERTAKEN;
    rejectionCount = Integer.MAX_VALUE;
    leaderLatencyMillis = 150;

    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.of(MutationStatus.OVERTAKEN));
    assertThat(origins).hasSize(1);
    assertThat(origins.getFirst().arrival().earlierVersion()).isEqualTo(OPEN_VERSION + 2);
  }

  @Test
  void repeatsAnOvertakenWriteOnlyOnceIfTheLeaderIsSlow() {
    rejection = MutationStatus.OVERTAKEN;
    rejectionCount = Integer.MAX_VALUE;
    leaderLatencyMillis = 600;

    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.of(MutationStatus.OVERTAKEN));
    assertThat(origins)
        .extracting(Origin::firstVersion)
        .containsOnly(0L, origins.getLast().firstVersion());
    assertThat(origins.stream().distinct()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForTheFinBehindARequestThatMayBeOlderThanAWriteOfItsKey(boolean hasFin) {
    earliestSendNanos -= 1_500 * MILLISECOND;
    hasFinInTransit = hasFin;
    rejectionCount = 1;

    assertThat(writeAndWait().isCompletedExceptionally()).isEqualTo(hasFin);
    assertThat(origins.getFirst().stamp()).isEqualTo(OPEN_VERSION + 1);
    assertThat(origins).hasSize(hasFin ? 1 : 2);
  }

  @Test
  void stampsWithNoVersionFromAfterTheToleranceBeforeTheUpgradeIsFinalized() {
    wireVersion = WireVersions.VERSION_3;
    leaderLatencyMillis = 60;
    rejectionCount = Integer.MAX_VALUE;

    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.of(MutationStatus.OVERTAKEN));
    assertThat(origins).extracting(Origin::arrival).containsOnlyNulls();
    assertThat(origins.getFirst().stamp()).isEqualTo(OPEN_VERSION + 2);
    assertThat(origins.subList(1, origins.size()))
        .extracting(Origin::stamp)
        .containsOnly(OPEN_VERSION + 11);
    assertThat(origins.getLast().firstVersion()).as("which would reserve the key").isZero();
  }

  @Override
  public long getReadNanos() {
    return readNanos;
  }

  @Override
  public long pollArrivalNanos() {
    return scheduler.getNanos() >= finNanos ? DISCONNECTED : arrivalNanos;
  }

  @Override
  public long getEarliestSendNanos() {
    return earliestSendNanos;
  }

  @Override
  public long getHeldNanos() {
    return 0;
  }

  @Override
  public long solicitFin() {
    if (hasFinInTransit) {
      finNanos = scheduler.getNanos() + ROUND_TRIP_MILLIS * MILLISECOND;
    }
    return ROUND_TRIP_MILLIS * MILLISECOND;
  }

  private CompletableFuture<MutationResult> writeAndWait() {
    CompletableFuture<MutationResult> outcome = new CompletableFuture<>();
    writes.startWrite(
        new Mutation.DeleteObject(ObjectKey.of(1, "key"), Condition.NONE),
        new WriteSource(directory.getClocks(), this, null),
        new WriteListener() {
          @Override
          public void onWriteCompleted(MutationResult result) {
            outcome.complete(result);
          }

          @Override
          public void onWriteFailed(RuntimeException failure) {
            outcome.completeExceptionally(failure);
          }
        });
    scheduler.advanceClock(10_000);
    return outcome;
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    if (request instanceof WriteOrderRpc.ReleaseRequest release) {
      releasedArrivals.add(release.arrivalNanos());
      return;
    }
    WriteRequest write =
        request instanceof MetadataRpc.WriteCall call ? call.request() : (WriteRequest) request;
    origins.add(write.origins().getFirst());
    MutationResult result = rejectionCount-- > 0 ? MutationResult.of(rejection) : success;
    long version = OPEN_VERSION + 10 + origins.size();
    scheduler.schedule(
        leaderLatencyMillis,
        () -> response.complete(new WriteResult.Applied(version, List.of(result), List.of())));
  }
}
