package dev.tessera.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
  private static final ObjectKey HOT = ObjectKey.of(1, "viral/IMG_1.jpg");
  private static final ObjectKey OTHER = ObjectKey.of(1, "album/IMG_1.jpg");
  private static final int CAPACITY_PER_MILLI = 4;

  private long nowMillis;
  private final Queue<Permit> backlog = new ArrayDeque<>();
  private final Admission admission =
      new Admission(
          new Scheduler() {
            @Override
            public long getMillis() {
              return nowMillis;
            }

            @Override
            public Timer schedule(long delayMillis, Runnable task) {
              throw new AssertionError("unexpected timer");
            }

            @Override
            public void execute(Runnable task) {
              throw new AssertionError("unexpected task");
            }
          },
          () -> 0,
          new Admission.GatewayLoad(),
          new SimpleMeterRegistry());

  @Test
  void shedsOnlyTheHotPrefixAndKeepsTheQueueShort() {
    offerWrites(2_000, 3 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);

    int acceptedCount = offerWrites(1_000, 3 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);

    assertThat(acceptedCount).isBetween(900 * CAPACITY_PER_MILLI, 1_100 * CAPACITY_PER_MILLI);
    assertThat(backlog.size()).isLessThan(80 * CAPACITY_PER_MILLI);
    assertThat(admitWrite(OTHER)).isNotNull();
  }

  @Test
  void admitsEveryOtherPrefixWhileOneIsShed() {
    offerWrites(2_000, 3 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);
    assertThat(admitWrite(HOT)).isNull();
    for (int number = 0; number < 50_000; number++) {
      assertThat(admitWrite(ObjectKey.of(1, "album-" + number + "/IMG_1.jpg"))).isNotNull();
    }
  }

  @Test
  void admitsABurstOfAnotherPrefixWhileOneWaitsTooLong() {
    for (int step = 0; step < 1_000; step++) {
      nowMillis += 25;
      if (step >= 20) {
        backlog.remove().release(null);
      }
      for (Permit permit; backlog.size() < 32 && (permit = admitWrite(HOT)) != null; ) {
        permit.beginWait();
        backlog.add(permit);
      }
    }
    assertThat(backlog).hasSize(16);

    for (int count = 0; count < 32; count++) {
      Permit permit = admitWrite(OTHER);
      assertThat(permit).as("count=%d", count).isNotNull();
      permit.beginWait();
    }
  }

  @Test
  void detectsAQueueThatSomeWritesBypass() {
    for (int step = 0; step < 200; step++) {
      offerWrites(10, 3 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);
      backlog.remove().release(null);
      Optional.ofNullable(admitWrite(HOT))
          .ifPresent(permit -> {
            permit.beginWait();
            permit.release(null);
          });
    }
    assertThat(backlog.size()).isLessThan(512);
  }

  @Test
  void absorbsAShortPauseBelowCapacity() {
    offerWrites(1_000, 3, 2 * CAPACITY_PER_MILLI);
    assertThat(offerWrites(250, 3, 0) + offerWrites(1_000, 3, 2 * CAPACITY_PER_MILLI))
        .isEqualTo(3 * 1_250);
  }

  @Test
  void acceptsEverythingAgainAfterAnOverload() {
    offerWrites(2_000, 3 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);
    offerWrites(200, 3, CAPACITY_PER_MILLI);

    assertThat(offerWrites(1_000, 3, CAPACITY_PER_MILLI)).isEqualTo(3_000);
  }

  @Test
  void holdsWritesThroughAStallUpToTheBound() {
    assertThat(offerWrites(2_000, 8, 0)).isEqualTo(Admission.MAX_PREFIX_LIMIT);
  }

  /** Each upload takes 5 s, and then waits 20 ms for the cluster. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 20})
  void neverShedsSlowUploads(int offeredPerMilli) {
    Queue<Permit> uploads = new ArrayDeque<>();
    for (nowMillis = 0; nowMillis < 20_000; nowMillis++) {
      for (int count = 0; count < offeredPerMilli; count++) {
        Permit permit = admitWrite(HOT);
        assertThat(permit).as("nowMillis=%d", nowMillis).isNotNull();
        uploads.add(permit);
        if (nowMillis >= 5_000) {
          uploads.element().beginWait();
          backlog.add(uploads.remove());
        }
        if (nowMillis >= 5_020) {
          backlog.remove().release(null);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 100, 200})
  void acceptsAViralPrefixThatTheClusterCanTake(int latencyMillis) {
    assertThat(offerWrites(latencyMillis, 30, 0) + offerWrites(10_000, 30, 30))
        .isEqualTo(30 * (10_000 + latencyMillis));
  }

  /** A limit that stayed low would cap the rate, and so keep the queue long. */
  @Test
  void acceptsAViralPrefixWithSlowCommitsAgainAfterAFlood() {
    offerWrites(2_000, 3 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);
    offerWrites(100, 0, CAPACITY_PER_MILLI);
    Queue<Long> endMillis = new ArrayDeque<>();
    int shedCount = 0;
    for (int step = 0; step < 5_000; step++, nowMillis++) {
      for (; !endMillis.isEmpty() && endMillis.element() <= nowMillis; endMillis.remove()) {
        backlog.remove().release(null);
      }
      for (int count = 0; count < 6; count++) {
        Permit permit = admitWrite(HOT);
        if (permit != null) {
          permit.beginWait();
          backlog.add(permit);
          endMillis.add(nowMillis + 80);
        } else if (step >= 2_000) {
          shedCount++;
        }
      }
    }
    assertThat(shedCount).isZero();
  }

  @Test
  void admitsAnotherUserOfAFloodedPrefix() {
    offerWrites(2_000, 3 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);
    for (int user = 1; user <= 100; user++) {
      offerWrites(20, 3 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);
      Permit permit = admission.admitWrite(TestCaller.ofUser(user), HOT, 1);
      assertThat(permit).as("user=%d", user).isNotNull();
      permit.beginWait();
      backlog.add(permit);
    }
  }

  @Test
  void prefersTheRetryOfAnSdkToAFirstAttempt() {
    offerWrites(2_000, 3 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);
    assertThat(admission.admitWrite(new TestCaller(0, -1, 1), HOT, 1)).isNull();
    assertThat(admission.admitWrite(new TestCaller(0, -2, 2), HOT, 1)).isNotNull();
  }

  @Test
  void finishesEachWriteOfAClosedLoopBelowTheLimitInOrder() {
    assertThat(runClosedLoop(200)).isLessThanOrEqualTo(200);
  }

  /** In the order of their first attempts, each write would take 1 s. */
  @Test
  void finishesEachWriteOfAShedClosedLoopWithinFiveSeconds() {
    assertThat(runClosedLoop(1_000)).isLessThanOrEqualTo(5_000);
  }

  private Permit admitWrite(ObjectKey key) {
    return admission.admitWrite(TestCaller.ofUser(0), key, 1);
  }

  private record Attempt(ObjectKey key, long startMillis, int rejectionCount, long dueMillis) {}

  private record AdmittedWrite(Permit permit, long startMillis) {}

  /**
   * Runs {@code clientCount} clients for 60 s against a store that finishes one write per
   * millisecond. They retry with the backoff of the load generator. Returns the longest latency of
   * a write in milliseconds, including its retries.
   */
  private long runClosedLoop(int clientCount) {
    SplittableRandom random = new SplittableRandom(1);
    Queue<Attempt> attempts = new PriorityQueue<>(Comparator.comparingLong(Attempt::dueMillis));
    Queue<AdmittedWrite> admittedWrites = new ArrayDeque<>();
    long maxLatencyMillis = 0;
    for (int keyCount = 0; nowMillis < 60_000; nowMillis++) {
      AdmittedWrite finished = admittedWrites.poll();
      if (finished != null) {
        finished.permit().release(null);
        maxLatencyMillis = Math.max(maxLatencyMillis, nowMillis - finished.startMillis());
      }
      while (attempts.size() + admittedWrites.size() < clientCount) {
        attempts.add(new Attempt(ObjectKey.of(1, "viral/" + keyCount++), nowMillis, 0, nowMillis));
      }
      while (!attempts.isEmpty() && attempts.element().dueMillis() <= nowMillis) {
        Attempt attempt = attempts.remove();
        Permit permit =
            admission.admitWrite(new TestCaller(0, attempt.key().hashCode(), 0), attempt.key(), 1);
        if (permit == null) {
          long maxBackoffMillis = Math.min(500, 20L << Math.min(attempt.rejectionCount(), 5));
          attempts.add(
              new Attempt(
                  attempt.key(),
                  attempt.startMillis(),
                  attempt.rejectionCount() + 1,
                  nowMillis + 1 + random.nextLong(maxBackoffMillis)));
        } else {
          permit.beginWait();
          admittedWrites.add(new AdmittedWrite(permit, attempt.startMillis()));
        }
      }
    }
    return maxLatencyMillis;
  }

  /**
   * Runs a first-in, first-out store for {@code durationMillis}, and returns the admitted writes.
   */
  private int offerWrites(int durationMillis, int offeredPerMilli, int finishedPerMilli) {
    int acceptedCount = 0;
    for (int step = 0; step < durationMillis; step++) {
      nowMillis++;
      for (int count = 0; count < finishedPerMilli && !backlog.isEmpty(); count++) {
        backlog.remove().release(null);
      }
      for (int count = 0; count < offeredPerMilli; count++) {
        Permit permit = admitWrite(HOT);
        if (permit != null) {
          permit.beginWait();
          backlog.add(permit);
          acceptedCount++;
        }
      }
    }
    return acceptedCount;
  }
}
