package dev.tessera.rpc.batch;

import static dev.tessera.rpc.batch.AdaptiveBatchPolicy.computeDelayNanos;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.VirtualScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdaptiveBatchPolicyTest {
  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final AdaptiveBatchPolicy policy = new AdaptiveBatchPolicy();
  private final RequestMeter meter = policy.createMeter();
  private int peerCount = 30;

  @BeforeEach
  void startPolicy() {
    policy.start(scheduler, () -> peerCount, new SimpleMeterRegistry());
  }

  @ParameterizedTest
  @CsvSource({"5000, 5, 1", "70000, 5, 64", "20000, 30, 64", "500, 30, 5000"})
  void hasNoDelayForFewClientsOrFewRequests(int rate, int clusterPeerCount, int pendingCount) {
    assertThat(computeDelayNanos(rate, clusterPeerCount, pendingCount, pendingCount)).isZero();
  }

  @Test
  void growsWithThePeersAndFallsWithTheRate() {
    long delayNanos = computeDelayNanos(100_000, 10, 0, 10_000);
    assertThat(computeDelayNanos(100_000, 40, 0, 10_000) / 2).isBetween(delayNanos - 1, delayNanos);
    assertThat(computeDelayNanos(400_000, 10, 0, 10_000) * 2)
        .isBetween(delayNanos - 1, delayNanos + 1);
  }

  @Test
  void collectsFourRequestsForEachPeerOfABusyFleetGateway() {
    assertThat(computeDelayNanos(30_000, 30, 0, 1_000) / 1e9 * 30_000 / 30).isBetween(4.0, 5.0);
  }

  @ParameterizedTest
  @CsvSource({"40000, 5, 256", "100000, 5, 512", "30000, 30, 2000"})
  void limitsTheDelayToASixthOfAClosedLoopsLatency(
      int rate, int clusterPeerCount, int connectionCount) {
    double latencyNanos = 1e9 * connectionCount / rate;
    assertThat(
            computeDelayNanos(rate, clusterPeerCount, connectionCount, connectionCount)
                / latencyNanos)
        .isLessThan(1 / 6.0);
  }

  @ParameterizedTest
  @CsvSource({"6000, 200", "4000, 130"})
  void delaysALightlyLoadedFleetGatewayByUpToAThirdOfItsLatency(int rate, int pendingCount) {
    assertThat(computeDelayNanos(rate, 30, pendingCount, pendingCount))
        .isBetween(6_000_000L, 1_000_000_000L * pendingCount / rate / 3);
  }

  @Test
  void growsWithTheLatencyOfACongestedNetwork() {
    assertThat(computeDelayNanos(20_000, 30, 200, 800)).isBetween(5_000_000L, 6_000_000L);
    assertThat(computeDelayNanos(20_000, 30, 700, 800)).isEqualTo(35_000_000L / 4);
  }

  @Test
  void followsTheLoadOfItsMeters() {
    runLoad(1_000, 1);
    assertThat(policy.getDelayNanos()).isZero();

    runLoad(1_000, 60);
    assertThat(policy.areCallsCheap()).isFalse();
    assertThat(policy.getDelayNanos()).isZero();

    runLoad(1_000, 500);
    assertThat(policy.getDelayNanos()).isPositive();

    scheduler.advanceClock(1_500);
    assertThat(policy.areCallsCheap()).isTrue();
    assertThat(policy.getDelayNanos()).isZero();
  }

  @Test
  void endsTheDelayOfASmallClosedLoopTwoSecondsAfterABurst() {
    peerCount = 5;
    runLoad(1_000, 2_000);
    assertThat(policy.getDelayNanos()).isPositive();

    runLoad(2_100, 60);
    assertThat(policy.getDelayNanos()).isZero();
    assertThat(policy.areCallsCheap()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"32, false", "64, false", "128, true"})
  void countsTheConcurrentRequestsOfAllEventLoops(int pendingCount, boolean expectsDelay) {
    peerCount = 5;
    List<RequestMeter> meters = Stream.generate(policy::createMeter).limit(8).toList();
    Random random = new Random(1);
    long maxDelayNanos = 0;
    for (int elapsedMillis = 0; elapsedMillis < 2_000; elapsedMillis++) {
      List<RequestMeter> usedMeters =
          random.ints(pendingCount, 0, meters.size()).mapToObj(meters::get).toList();
      usedMeters.forEach(RequestMeter::recordStart);
      usedMeters.forEach(RequestMeter::recordEnd);
      scheduler.advanceClock(1);
      maxDelayNanos = Math.max(maxDelayNanos, policy.getDelayNanos());
    }
    assertThat(maxDelayNanos > 0).as("maxDelayNanos=%d", maxDelayNanos).isEqualTo(expectsDelay);
  }

  /** Each request takes 2 ms. */
  private void runLoad(int durationMillis, int pendingCount) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 2) {
      for (int count = 0; count < pendingCount; count++) {
        meter.recordStart();
      }
      scheduler.advanceClock(2);
      for (int count = 0; count < pendingCount; count++) {
        meter.recordEnd();
      }
    }
  }
}
