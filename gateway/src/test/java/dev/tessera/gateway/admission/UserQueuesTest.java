package dev.tessera.gateway.admission;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.VirtualScheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/**
 * An event loop finishes ten requests per millisecond in the order of their start, in virtual time.
 */
class UserQueuesTest {
  private static final int CAPACITY_PER_MILLI = 10;
  private static final int HEAVY_USER = 0;

  private record Started(Permit permit, int user, long arrivalMillis, long readyMillis) {}

  private final VirtualScheduler scheduler = new VirtualScheduler();
  private final Queue<Started> started = new ArrayDeque<>();
  private long busyNanos;
  private final Admission admission =
      new Admission(
          scheduler, () -> busyNanos, new Admission.GatewayLoad(), new SimpleMeterRegistry());
  private long roundTripMillis = 1;
  private boolean hasOtherUser = true;
  private int heavyCount;
  private int finishedCount;
  private int deferredCount;
  private int shedCount;
  private long longestQuietMillis;

  @Test
  void keepsAQuietUserAheadOfAClosedLoopThatSaturatesTheEventLoop() {
    runLoad(3_000, 2_000);
    runLoad(10_000, 2_000);

    // In the order of their arrival, its requests would take 200 ms.
    assertThat(longestQuietMillis).isLessThanOrEqualTo(10);
    assertThat(finishedCount).isGreaterThan(9_000 * CAPACITY_PER_MILLI);
    assertThat(shedCount).isZero();
  }

  @Test
  void keepsTheEventLoopBusyDespiteALongRoundTrip() {
    roundTripMillis = 30;
    runLoad(3_000, 2_000);
    runLoad(10_000, 2_000);

    assertThat(longestQuietMillis).isLessThanOrEqualTo(50);
    assertThat(finishedCount).isGreaterThan(8_000 * CAPACITY_PER_MILLI);
  }

  @Test
  void delaysNoUserThatIsAlone() {
    hasOtherUser = false;
    runLoad(5_000, 2_000);
    assertThat(deferredCount).isZero();
  }

  @Test
  void delaysNobodyOnAnEventLoopWithIdleTime() {
    roundTripMillis = 40;
    runLoad(5_000, 300);
    assertThat(deferredCount).isZero();
  }

  @Test
  void shedsWhatWaitsTooLongAndThenEmptiesItsQueue() {
    runLoad(3_000, 2_000);
    runLoad(10_000, 40_000);
    assertThat(shedCount).isPositive();
    assertThat(longestQuietMillis).isLessThanOrEqualTo(10);

    runLoad(3_000, 0);
    assertThat(heavyCount).isZero();
  }

  private void runLoad(int durationMillis, int connectionCount) {
    finishedCount = 0;
    longestQuietMillis = 0;
    for (int step = 0; step < durationMillis; step++) {
      scheduler.advanceClock(1);
      for (int count = 0; count < CAPACITY_PER_MILLI; count++) {
        if (!started.isEmpty() && started.element().readyMillis <= scheduler.getMillis()) {
          finishRequest(started.remove());
        }
      }
      for (int count = connectionCount - heavyCount; count > 0; count--) {
        heavyCount++;
        offerRequest(HEAVY_USER);
      }
      if (hasOtherUser && step % 10 == 0) {
        offerRequest(1);
      }
      scheduler.advanceClock(0);
    }
  }

  private void finishRequest(Started request) {
    busyNanos += 1_000_000 / CAPACITY_PER_MILLI;
    finishedCount++;
    request.permit.release(null);
    if (request.user == HEAVY_USER) {
      heavyCount--;
    } else {
      longestQuietMillis =
          Math.max(longestQuietMillis, scheduler.getMillis() - request.arrivalMillis);
    }
  }

  private void offerRequest(int user) {
    Caller caller = TestCaller.ofUser(user);
    long arrivalMillis = scheduler.getMillis();
    Admission.Deferred request =
        new Admission.Deferred() {
          @Override
          public void start() {
            Permit permit = requireNonNull(admission.admitRead(caller, 1));
            started.add(
                new Started(permit, user, arrivalMillis, scheduler.getMillis() + roundTripMillis));
          }

          @Override
          public void shed() {
            assertThat(user).isEqualTo(HEAVY_USER);
            heavyCount--;
            shedCount++;
          }
        };
    if (admission.mustWait(caller)) {
      deferredCount++;
      admission.deferRequest(caller, request);
    } else {
      request.start();
    }
  }
}
