package dev.tessera.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.VirtualScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One gateway sends requests for many prefixes to a first-in, first-out cluster, in virtual time.
 */
class ClusterOverloadTest {
  private static final int LOOP_COUNT = 8;
  private static final int CAPACITY_PER_MILLI = 12;

  enum RequestType {
    READ,
    WRITE
  }

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<CompletableFuture<Boolean>> backlog = new ArrayDeque<>();
  private final Admission.GatewayLoad gatewayLoad = new Admission.GatewayLoad();
  private long busyNanos;
  private final List<Admission> loops =
      Stream.generate(() ->
              new Admission(scheduler, () -> busyNanos, gatewayLoad, new SimpleMeterRegistry()))
          .limit(LOOP_COUNT)
          .toList();
  private int activeLoopCount = LOOP_COUNT;
  private long busyNanosPerMilli = 700_000;
  private int shedCount;
  private int finishedCount;
  private long longestMillis;

  @ParameterizedTest
  @EnumSource
  void boundsTheQueueAtTwiceTheCapacityAndRecovers(RequestType type) {
    runLoad(type, 5_000, () -> 2 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);

    runLoad(type, 10_000, () -> 2 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);

    assertThat(finishedCount).isEqualTo(10_000 * CAPACITY_PER_MILLI);
    assertThat(longestMillis).isLessThan(400);
    runLoad(type, 2_000, () -> CAPACITY_PER_MILLI * 2 / 3, CAPACITY_PER_MILLI);
    runLoad(type, 1_000, () -> CAPACITY_PER_MILLI * 2 / 3, CAPACITY_PER_MILLI);
    assertThat(shedCount).isZero();
    assertThat(longestMillis).isLessThan(10);
  }

  @ParameterizedTest
  @EnumSource
  void shedsOnlyWhileTheEventLoopsHaveIdleTime(RequestType type) {
    busyNanosPerMilli = 1_000_000;
    runLoad(type, 3_000, () -> 12_000 - backlog.size(), CAPACITY_PER_MILLI);
    assertThat(shedCount).isZero();

    busyNanosPerMilli = 700_000;
    runLoad(type, 1_000, () -> 12_000 - backlog.size(), CAPACITY_PER_MILLI);
    assertThat(backlog).hasSizeLessThanOrEqualTo(Admission.MIN_GATEWAY_LIMIT);
  }

  @ParameterizedTest
  @EnumSource
  void shedsNothingDuringShortDropsOfASaturatedLoopsUtilization(RequestType type) {
    busyNanosPerMilli = 1_000_000;
    runLoad(type, 3_000, () -> 12_000 - backlog.size(), CAPACITY_PER_MILLI);

    for (int count = 0; count < 5; count++) {
      busyNanosPerMilli = 600_000;
      runLoad(type, 200, () -> 12_000 - backlog.size(), CAPACITY_PER_MILLI);
      assertThat(shedCount).isZero();
      busyNanosPerMilli = 1_000_000;
      runLoad(type, 500, () -> 12_000 - backlog.size(), CAPACITY_PER_MILLI);
      assertThat(shedCount).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void shedsNothingWhileTheBacklogOfAFailoverDrains(RequestType type) {
    runLoad(type, 1_000, () -> CAPACITY_PER_MILLI * 2 / 3, CAPACITY_PER_MILLI);
    runLoad(type, 1_000, () -> CAPACITY_PER_MILLI * 2 / 3, 0);
    assertThat(backlog).hasSizeGreaterThan(Admission.MIN_GATEWAY_LIMIT);
    assertThat(shedCount).isZero();

    runLoad(type, 3_000, () -> CAPACITY_PER_MILLI * 2 / 3, CAPACITY_PER_MILLI);

    assertThat(shedCount).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void shedsNothingOfAClosedLoopOnASlowCluster(RequestType type) {
    activeLoopCount = 2;

    runLoad(type, 20_000, () -> Admission.MIN_GATEWAY_LIMIT - backlog.size(), 2);

    assertThat(longestMillis).isGreaterThan(1_000);
    assertThat(shedCount).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void shedsNothingWhileAnUnavailableGroupTimesOut(RequestType type) {
    runLoad(type, 1_000, () -> CAPACITY_PER_MILLI, 0);
    for (int count = 0; count < 2_000 * CAPACITY_PER_MILLI; count++) {
      scheduler.advanceClock(count % CAPACITY_PER_MILLI == 0 ? 1 : 0);
      backlog
          .remove()
          .completeExceptionally(new RpcException(RpcException.Code.UNAVAILABLE, "no leader"));
      assertThat(offerRequest(type, "album-" + count)).isTrue();
    }
  }

  @Test
  void shedsNoOtherPrefixDuringAFloodOfOne() {
    runLoad(
        RequestType.WRITE,
        10_000,
        () -> {
          for (int count = 0; count < 60; count++) {
            offerRequest(RequestType.WRITE, "viral");
          }
          return 1;
        },
        CAPACITY_PER_MILLI);

    assertThat(shedCount).isZero();
  }

  /** The other users together take a quarter of the capacity. */
  @ParameterizedTest
  @EnumSource
  void shedsOnlyTheUserWhoseFloodIsSpreadOverManyPrefixes(RequestType type) {
    runLoad(type, 5_000, () -> 2 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);

    runLoad(
        type,
        5_000,
        () -> {
          for (int count = 0; count < CAPACITY_PER_MILLI / 4; count++) {
            int user = 1 + random.nextInt(100);
            assertThat(offerRequest(type, "user-" + user, user, 1)).as("user=%d", user).isTrue();
          }
          return 2 * CAPACITY_PER_MILLI;
        },
        CAPACITY_PER_MILLI);

    assertThat(finishedCount).isEqualTo(5_000 * CAPACITY_PER_MILLI);
    assertThat(longestMillis).isLessThan(400);
  }

  @Test
  void weighsTheShareOfAUserByTheCostOfItsRequests() {
    int[] acceptedCounts = new int[2];
    runLoad(
        RequestType.READ,
        20_000,
        () -> {
          for (int count = 0; count < 4 * CAPACITY_PER_MILLI; count++) {
            int user = count % 2;
            acceptedCounts[user] += offerRequest(RequestType.READ, "", user, 1 + 7 * user) ? 1 : 0;
          }
          return 0;
        },
        CAPACITY_PER_MILLI);

    assertThat(acceptedCounts[0]).isGreaterThan(4 * acceptedCounts[1]);
  }

  private void runLoad(
      RequestType type, int durationMillis, IntSupplier offeredPerMilli, int finishedPerMilli) {
    shedCount = 0;
    finishedCount = 0;
    longestMillis = 0;
    for (int step = 0; step < durationMillis; step++) {
      scheduler.advanceClock(1);
      busyNanos += busyNanosPerMilli;
      for (int count = 0; count < finishedPerMilli && !backlog.isEmpty(); count++) {
        backlog.remove().complete(true);
      }
      for (int count = offeredPerMilli.getAsInt(); count > 0; count--) {
        shedCount += offerRequest(type, "album-" + random.nextInt(100_000)) ? 0 : 1;
      }
    }
  }

  private boolean offerRequest(RequestType type, String prefix) {
    return offerRequest(type, prefix, 0, 1);
  }

  private boolean offerRequest(RequestType type, String prefix, int user, int cost) {
    Admission loop = loops.get(random.nextInt(activeLoopCount));
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Caller caller = TestCaller.ofUser(user);
    Permit permit =
        type == RequestType.WRITE
            ? loop.admitWrite(caller, ObjectKey.of(1, prefix + "/IMG_1.jpg"), cost)
            : loop.admitRead(caller, cost);
    if (permit == null) {
      return false;
    }
    permit.beginWait();
    result.whenComplete((_, failure) -> permit.release(failure));
    long startMillis = scheduler.getMillis();
    result.thenRun(() -> {
      finishedCount++;
      longestMillis = Math.max(longestMillis, scheduler.getMillis() - startMillis);
    });
    return backlog.add(result);
  }
}
