package dev.tessera.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.FailureDetector.ZoneMember;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A follower that watches one leader, in a cluster of three zones. Seeded, in virtual time. */
class ZoneMonitorTest implements RpcClient, Scheduler {
  private static final int ZONE_SIZE = 10;
  private static final String LEADER = "0";

  private final VirtualScheduler clock = new VirtualScheduler();
  private final Map<Integer, Long> stallEndMillisById = new HashMap<>();
  private final Set<Integer> calledIds = new HashSet<>();
  private HeartbeatDetector detector;
  private Random random;
  private int zoneSize = ZONE_SIZE;
  private long timerLatenessMillis;
  private LongSupplier latencyMillis = () -> 2;
  private IntPredicate isCutOff = _ -> false;

  static LongStream generateSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void suspectsALostZoneWithoutTheMarginOfAStarvedProcess(long seed) {
    timerLatenessMillis = 6;
    startDetector(seed);
    assertThat(detector.getStarvationMarginMillis()).isGreaterThan(1_500);

    isCutOff = id -> id < ZONE_SIZE;
    clock.advanceClock(300);
    assertThat(listSuspectedIds()).isEqualTo(IntStream.range(0, ZONE_SIZE).boxed().toList());

    clock.advanceClock(8_000);
    isCutOff = _ -> false;
    clock.advanceClock(500);
    assertThat(listSuspectedIds()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void keepsTheMarginForOneSilentNode(long seed) {
    timerLatenessMillis = 6;
    startDetector(seed);
    isCutOff = id -> id == 0;
    clock.advanceClock(900);
    assertThat(listSuspectedIds()).isEmpty();
  }

  /** Each machine stalls for up to 400 ms, about a tenth of the time. */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void suspectsNoZoneWhoseMachinesStallIndependently(long seed) {
    startDetector(seed);
    latencyMillis = () -> random.nextLong(2, 40);
    for (int step = 0; step < 12_000; step++) {
      for (int id = 0; id < 3 * ZONE_SIZE; id++) {
        if (random.nextInt(200) == 0) {
          stallEndMillisById.put(id, getMillis() + random.nextInt(400));
        }
      }
      clock.advanceClock(10);
      assertThat(listSuspectedIds()).isSubsetOf(0);
    }
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void suspectsNoZoneWhenEveryCallBecomesSlow(long seed) {
    startDetector(seed);
    latencyMillis = () -> random.nextLong(100, 900);
    for (int step = 0; step < 3_000; step++) {
      clock.advanceClock(10);
      assertThat(listSuspectedIds()).isSubsetOf(0);
    }
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void suspectsNoZoneWhileThisProcessIsCutOff(long seed) {
    startDetector(seed);
    isCutOff = _ -> true;
    clock.advanceClock(5_000);
    assertThat(listSuspectedIds()).containsExactly(0);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void callsOnlySentinelsWithoutAFault(long seed) {
    startDetector(seed);
    clock.advanceClock(120_000);
    assertThat(calledIds).hasSizeBetween(12, 13);
  }

  /** Only the members that were called before respond in time. */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void probesFewMembersOfALargeZoneThatHasJustReturned(long seed) {
    zoneSize = 256;
    startDetector(seed);
    cutOffAndReconnectFirstZone();
    IntStream.range(0, zoneSize).forEach(id -> stallEndMillisById.put(id, getMillis() + 5_000));
    stallEndMillisById.keySet().removeIf(id -> id != 0 && calledIds.contains(id));
    calledIds.clear();

    for (int step = 0; step < 20; step++) {
      clock.advanceClock(100);
      detector.probeZone(LEADER);
    }

    assertThat(calledIds).hasSizeLessThan(32);
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void waitsForTheHandshakeOfAMemberOfAZoneThatHasReturned(long seed) {
    startDetector(seed);
    detector.probePeer("1");
    clock.advanceClock(100);
    cutOffAndReconnectFirstZone();
    isCutOff = id -> id == 1;

    detector.probePeer("1");

    clock.advanceClock(700);
    assertThat(listSuspectedIds()).isEmpty();
    clock.advanceClock(500);
    assertThat(listSuspectedIds()).containsExactly(1);
  }

  private void cutOffAndReconnectFirstZone() {
    isCutOff = id -> id < zoneSize;
    clock.advanceClock(8_000);
    isCutOff = _ -> false;
    clock.advanceClock(500);
  }

  private void startDetector(long seed) {
    random = new Random(seed);
    detector = new HeartbeatDetector(this, this, seed);
    detector.start();
    detector.setZones(
        IntStream.range(0, 3 * zoneSize)
            .mapToObj(id -> new ZoneMember(Integer.toString(id), "zone" + id / zoneSize, true))
            .toList());
    clock.scheduleRepeating(100, () -> detector.watchPeer(LEADER));
    clock.advanceClock(20_000 + random.nextInt(20_000));
  }

  private List<Integer> listSuspectedIds() {
    return IntStream.range(0, 3 * ZONE_SIZE)
        .filter(id -> detector.isSuspected(Integer.toString(id)))
        .boxed()
        .toList();
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    int id = Integer.parseInt(address);
    calledIds.add(id);
    CompletableFuture<R> result = new CompletableFuture<>();
    if (!isCutOff.test(id)) {
      long stallMillis = Math.max(0, stallEndMillisById.getOrDefault(id, 0L) - getMillis());
      clock.schedule(stallMillis + latencyMillis.getAsLong(), () -> result.complete((R) request));
    }
    clock.schedule(
        timeoutMillis,
        () -> {
          if (!result.isDone()) {
            result.completeExceptionally(new RpcException(RpcException.Code.TIMEOUT, "Timeout"));
          }
        });
    return result;
  }

  @Override
  public long getMillis() {
    return clock.getMillis();
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return clock.schedule(delayMillis + timerLatenessMillis, task);
  }

  @Override
  public void execute(Runnable task) {
    clock.execute(task);
  }
}
