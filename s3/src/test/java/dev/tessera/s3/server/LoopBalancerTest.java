package dev.tessera.s3.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopBalancerTest {
  private static final int LOOP_COUNT = 8;

  private final LoopBalancer balancer = new LoopBalancer(LOOP_COUNT);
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
    balancer.addSample(new LoopBalancer.Sample(new double[LOOP_COUNT], 2_000, 0, 10_000, 1));
    assertThat(balancer.getPacingLevel()).isZero();
  }

  /** Offers {@code coreCount} cores of work, which the active loops share. */
  private void runLoad(double coreCount, int connectionCount, int periodCount) {
    for (int period = 0; period < periodCount; period++) {
      long activeCount = countActiveLoops();
      double[] utilizations =
          IntStream.range(0, LOOP_COUNT)
              .mapToDouble(index -> index < activeCount ? Math.min(1, coreCount / activeCount) : 0)
              .toArray();
      balancer.addSample(
          new LoopBalancer.Sample(
              utilizations, requestsPerSecond, writesPerSecond, connectionCount, pendingCount));
    }
  }

  private long countActiveLoops() {
    return IntStream.range(0, 1_000)
        .map(hash -> balancer.selectLoop(hash % LOOP_COUNT, hash / LOOP_COUNT))
        .distinct()
        .count();
  }
}
