package dev.tessera.s3.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoopBalancerTest {
  private static final int LOOP_COUNT = 8;

  private final LoopBalancer balancer = new LoopBalancer(LOOP_COUNT);
  private final SplittableRandom random = new SplittableRandom(1);

  /** The loop of each connection, and its relative load. */
  private int[] loopIndexes = IntStream.range(0, 1_000).map(index -> index % LOOP_COUNT).toArray();

  private IntToDoubleFunction weights = _ -> 1;

  /** The share of the periods in which a connection finishes a request. */
  private double requestProbability = 1;

  private double[] loads = new double[LOOP_COUNT];
  private final long[] drawPeriods = new long[loopIndexes.length];
  private int moveCount;
  private int pendingCount = 120;
  private long requestsPerSecond = 20_000;
  private long writesPerSecond = 2_000;

  @Test
  void usesAsFewLoopsAsTheLoadNeeds() {
    runLoad(1.5, 1_000, 200);
    assertThat(balancer.getPacingLevel()).isEqualTo(2);
    assertThat(countActiveLoops()).isEqualTo(3);
  }

  @Test
  void reachesAllLoopsInTwoPeriodsOfASurge() {
    runLoad(1.0, 1_000, 200);
    runLoad(7.5, 1_000, 2);
    assertThat(balancer.getPacingLevel()).isOne();
    assertThat(countActiveLoops()).isEqualTo(LOOP_COUNT);
  }

  @Test
  void doesNotPaceAFewClientsAmongIdleConnections() {
    runLoad(1.0, 1_000, 200);
    pendingCount = 64;
    runLoad(1.0, 1_000, 60);
    assertThat(balancer.getPacingLevel()).isZero();
    assertThat(countActiveLoops()).isEqualTo(2);
  }

  /** The main mix's rows are measurements of one of two gateways. */
  @ParameterizedTest
  @CsvSource({
    "closed loop of 192, 28000, 2800, 240, 84, false",
    "closed loop of 512, 48000, 4800, 592, 215, false",
    "closed loop of 4096, 100000, 10000, 4208, 1642, true",
    "open loop at 50000/s, 25000, 2500, 2463, 90, true",
    "open loop at 120000/s, 60000, 6000, 3355, 687, true",
    "bulk upload, 10000, 10000, 450, 250, false"
  })
  void pacesOnlyIfTheDelayIsShortForTheConnections(
      String load,
      long requestRate,
      long writeRate,
      int connectionCount,
      int meanPendingCount,
      boolean isPaced) {
    requestsPerSecond = requestRate;
    writesPerSecond = writeRate;
    pendingCount = meanPendingCount;
    for (double coreCount : new double[] {2, 7}) {
      runLoad(coreCount, connectionCount, 20);
      assertThat(balancer.getPacingLevel() > 0).as(load).isEqualTo(isPaced);
    }
  }

  @Test
  void isNotBusyWithOneClientAmongIdleConnections() {
    balancer.addSample(
        new LoopBalancer.Sample(new double[LOOP_COUNT], new long[LOOP_COUNT], 2_000, 0, 10_000, 1));
    assertThat(balancer.getPacingLevel()).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 0.1})
  void equalizesLoopsWithUnequalConnectionsAndThenRests(double probability) {
    requestProbability = probability;
    weights = index -> index % LOOP_COUNT == 0 ? 3 : 1;
    runLoad(5.6, 1_000, 100);
    assertThat(Arrays.stream(loads).max().orElseThrow()).isLessThan(5.6 / LOOP_COUNT + 0.04);

    moveCount = 0;
    runLoad(5.6, 1_000, 100);
    assertThat(moveCount).isLessThan(20);
  }

  @Test
  void separatesTwoHeavyConnectionsAndLeavesEachAlone() {
    requestsPerSecond = 100;
    loopIndexes = new int[2];
    runLoad(0.9, 2, 100);
    assertThat(loopIndexes).doesNotHaveDuplicates();

    moveCount = 0;
    runLoad(0.9, 2, 100);
    assertThat(moveCount).isZero();
  }

  /** Offers {@code coreCount} cores of work, which the connections share by their weights. */
  private void runLoad(double coreCount, int connectionCount, int periodCount) {
    double totalWeight = IntStream.range(0, loopIndexes.length).mapToDouble(weights).sum();
    for (int period = 0; period < periodCount; period++) {
      loads = new double[LOOP_COUNT];
      long[] counts = new long[LOOP_COUNT];
      for (int index = 0; index < loopIndexes.length; index++) {
        loads[loopIndexes[index]] += coreCount * weights.applyAsDouble(index) / totalWeight;
        counts[loopIndexes[index]]++;
      }
      balancer.addSample(
          new LoopBalancer.Sample(
              Arrays.stream(loads).map(load -> Math.min(1, load)).toArray(),
              Arrays.stream(counts).map(count -> Math.round(count * requestProbability)).toArray(),
              requestsPerSecond,
              writesPerSecond,
              connectionCount,
              pendingCount));
      for (int index = 0; index < loopIndexes.length; index++) {
        if (random.nextDouble() < requestProbability) {
          MovePlan plan = balancer.getPlan();
          int next = plan.selectLoop(loopIndexes[index], drawPeriods[index], random);
          drawPeriods[index] = plan.getPeriod();
          moveCount += next == loopIndexes[index] ? 0 : 1;
          loopIndexes[index] = next;
        }
      }
    }
  }

  private long countActiveLoops() {
    return Arrays.stream(loopIndexes).distinct().count();
  }
}
