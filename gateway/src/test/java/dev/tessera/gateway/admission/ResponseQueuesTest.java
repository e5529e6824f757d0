package dev.tessera.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ResponseQueuesTest {
  private static final int HEAVY_USER = 1;
  private static final int OTHER_HEAVY_USER = 2;
  private static final int LIGHT_USER = 3;

  /** Each timer stands for one iteration of the event loop. */
  private final Queue<Runnable> timers = new ArrayDeque<>();

  private final Scheduler scheduler =
      new Scheduler() {
        @Override
        public long getMillis() {
          return 0;
        }

        @Override
        public Timer schedule(long delayMillis, Runnable task) {
          timers.add(task);
          return () -> {};
        }

        @Override
        public void execute(Runnable task) {
          throw new AssertionError("A plain task would run before the sockets are polled");
        }
      };
  private final UserUsage usage = new UserUsage();
  private final UserCosts queuedCosts = new UserCosts();
  private final ResponseQueues queues = new ResponseQueues(scheduler, usage, queuedCosts, () -> {});
  private final List<Integer> servedUsers = new ArrayList<>();

  @Test
  void sendsALightUsersResponseAtOnceAndOneQuantumOfAHeavyUserInEachIteration() {
    makeHeavy(HEAVY_USER, 1_000);
    offerResponses(HEAVY_USER, 100, 1);
    offerResponses(LIGHT_USER, 1, 1);
    assertThat(servedUsers).containsExactly(LIGHT_USER);

    timers.remove().run();
    assertThat(servedUsers).hasSize(1 + ResponseQueues.QUANTUM_COST);

    runAllIterations();
    assertThat(servedUsers).hasSize(101);
    assertThat(queuedCosts.getTotalCost()).isZero();
  }

  @Test
  void givesHeavyUsersAsMuchAsTheOthersHaveSent() {
    makeHeavy(HEAVY_USER, 10_000);
    offerResponses(HEAVY_USER, 500, 1);
    offerResponses(LIGHT_USER, 200, 1);

    timers.remove().run();

    assertThat(Collections.frequency(servedUsers, HEAVY_USER)).isEqualTo(200);
  }

  @Test
  void sharesByCostAmongHeavyUsers() {
    makeHeavy(HEAVY_USER, 1_000);
    makeHeavy(OTHER_HEAVY_USER, 1_000);
    offerResponses(HEAVY_USER, 100, 10);
    offerResponses(OTHER_HEAVY_USER, 1_000, 1);

    runAllIterations();

    assertThat(Collections.frequency(servedUsers.subList(0, 550), HEAVY_USER)).isBetween(49, 51);
  }

  @Test
  void delaysNoUserThatIsAloneBesideHealthChecks() {
    usage.addCost(HEAVY_USER, 10_000);
    offerResponses(Caller.ANONYMOUS_USER, 1, 1);
    offerResponses(HEAVY_USER, 100, 1);

    assertThat(timers).isEmpty();
  }

  @Test
  void delaysAFloodOfUnauthenticatedRequests() {
    offerResponses(Caller.ANONYMOUS_USER, 1_000, 1);
    assertThat(servedUsers).hasSizeLessThan(300);
  }

  @Test
  void boundsTheMemoryOfWaitingResponses() {
    makeHeavy(HEAVY_USER, 1_000);
    offerResponses(HEAVY_USER, 1_000, 64);

    assertThat(queuedCosts.getTotalCost()).isEqualTo(ResponseQueues.MAX_QUEUED_COST);
  }

  @Test
  void forgetsAUserThatHasStopped() {
    makeHeavy(HEAVY_USER, 10_000);
    usage.advancePeriods(10);

    assertThat(usage.isHeavy(HEAVY_USER)).isFalse();
  }

  private void makeHeavy(int user, int cost) {
    usage.addCost(LIGHT_USER, 1);
    usage.addCost(user, cost);
  }

  private void offerResponses(int user, int count, int cost) {
    for (int index = 0; index < count; index++) {
      if (queues.trySend(user, cost)) {
        servedUsers.add(user);
      } else {
        queues.addResponse(user, cost, () -> servedUsers.add(user));
      }
    }
  }

  private void runAllIterations() {
    while (!timers.isEmpty()) {
      assertThat(timers).hasSize(1);
      timers.remove().run();
    }
  }
}
