package dev.tessera.s3.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
  private long requestsPerSecond = 20_000;

  @Test
  void usesAsFewLoopsAsTheLoadNeeds() {
    runLoad(1.5, 200);
    assertThat(countActiveLoops()).isEqualTo(3);
  }

  @Test
  void reachesAllLoopsInTwoPeriodsOfASurge() {
    runLoad(1.0, 200);
    runLoad(7.5, 2);
    assertThat(countActiveLoops()).isEqualTo(LOOP_COUNT);
  }

  @Test
  void keepsAllLoopsAtALowRate() {
    requestsPerSecond = 2_000;
    runLoad(0.5, 200);
    assertThat(countActiveLoops()).isEqualTo(LOOP_COUNT);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 0.1})
  void equalizesLoopsWithUnequalConnectionsAndThenRests(double probability) {
    requestProbability = probability;
    weights = index -> index % LOOP_COUNT == 0 ? 3 : 1;
    runLoad(5.6, 100);
    assertThat(Arrays.stream(loads).max().orElseThrow()).isLessThan(5.6 / LOOP_COUNT + 0.04);

    moveCount = 0;
    runLoad(5.6, 100);
    assertThat(moveCount).isLessThan(20);
  }

  @Test
  void separatesTwoHeavyConnectionsAndLeavesEachAlone() {
    requestsPerSecond = 100;
    loopIndexes = new int[2];
    runLoad(0.9, 100);
    assertThat(loopIndexes).doesNotHaveDuplicates();

    moveCount = 0;
    runLoad(0.9, 100);
    assertThat(moveCount).isZero();
  }

  /** Offers {@code coreCount} cores of work, which the connections share by their weights. */
  private void runLoad(double coreCount, int periodCount) {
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
              requestsPerSecond));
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
