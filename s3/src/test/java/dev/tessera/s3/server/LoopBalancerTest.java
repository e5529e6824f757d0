package dev.tessera.s3.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopBalancerTest {
  private static final int LOOP_COUNT = 8;

  private final LoopBalancer balancer = new LoopBalancer(LOOP_COUNT);
  private int pendingCount = 120;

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
  void leavesAFewClientsOnAllLoops() {
    runLoad(1.0, 1_000, 200);
    pendingCount = 64;
    runLoad(1.0, 1_000, 60);
    assertThat(balancer.getPacingLevel()).isZero();
    assertThat(countActiveLoops()).isEqualTo(LOOP_COUNT);
  }

  @Test
  void pacesAClosedLoopOnlyWhileItIsShortOfCpu() {
    runLoad(1.0, 1_000, 200);
    pendingCount = 950;
    runLoad(1.0, 1_000, 20);
    assertThat(balancer.getPacingLevel()).isZero();
    assertThat(countActiveLoops()).isEqualTo(LOOP_COUNT);

    runLoad(7.0, 1_000, 1);
    assertThat(balancer.getPacingLevel()).isOne();
  }

  @Test
  void isNotBusyWithOneClientAmongIdleConnections() {
    balancer.addSample(new LoopBalancer.Sample(new double[LOOP_COUNT], 2_000, 10_000, 1));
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
          new LoopBalancer.Sample(utilizations, 20_000, connectionCount, pendingCount));
    }
  }

  private long countActiveLoops() {
    return IntStream.range(0, 1_000)
        .map(hash -> balancer.selectLoop(hash % LOOP_COUNT, hash / LOOP_COUNT))
        .distinct()
        .count();
  }
}
