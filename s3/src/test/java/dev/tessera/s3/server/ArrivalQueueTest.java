package dev.tessera.s3.server;

import static dev.tessera.s3.server.ArrivalQueue.MAX_STARTS_PER_ITERATION;
import static dev.tessera.s3.server.ArrivalQueue.MIN_GATEWAY_LIMIT;
import static dev.tessera.s3.server.ArrivalQueue.REJECTION_BURST_NANOS;
import static dev.tessera.s3.server.ArrivalQueue.REJECTION_INTERVAL_NANOS;
import static dev.tessera.s3.server.ArrivalQueue.TARGET_MILLIS;
import static dev.tessera.s3.server.ArrivalQueue.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.local.LocalIoHandler;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The queue of one event loop, whose iterations and time the test controls. */
class ArrivalQueueTest {
  private static final int HEAVY_USER = 1;
  private static final int LIGHT_USER = 2;
  private static final int REQUEST_BYTES = 1_000;
  private static final int MAX_WAITING_COUNT = 20_000;

  private final MockTicker ticker = Ticker.newMockTicker();
  private final ManualIoEventLoop loop =
      new ManualIoEventLoop(null, Thread.currentThread(), LocalIoHandler.newFactory(), ticker);
  private final ArrivalQueue.Totals totals =
      new ArrivalQueue.Totals((long) MAX_WAITING_COUNT * REQUEST_BYTES);
  private final ArrivalQueue queue = new ArrivalQueue(loop, totals);
  private final List<Request> started = new ArrayList<>();
  private final List<Request> rejected = new ArrayList<>();
  private int freePermitCount = Integer.MAX_VALUE;

  private final class Request implements ArrivalQueue.Client {
    ArrivalQueue.Waiter waiter;

    Request(int userHash) {
      if (queue.tryStart(this)) {
        started.add(this);
      } else if ((waiter = queue.addWaiter(this, userHash)) != null) {
        waiter.setBufferBytes(REQUEST_BYTES);
      }
    }

    @Override
    public boolean tryActivate() {
      boolean isFree = freePermitCount > 0;
      freePermitCount -= isFree ? 1 : 0;
      return isFree;
    }

    @Override
    public void startRequest(long waitNanos) {
      started.add(this);
    }

    @Override
    public void rejectRequest() {
      rejected.add(this);
    }
  }

  private List<Request> sendRequests(int userHash, int count) {
    return Stream.generate(() -> new Request(userHash)).limit(count).toList();
  }

  private void runIterationAfter(long millis) {
    ticker.advanceMillis(millis);
    loop.runNow();
  }

  @Test
  void startsABoundedNumberInEachIterationInTheOrderOfArrival() {
    List<Request> requests = sendRequests(HEAVY_USER, 4 * MAX_STARTS_PER_ITERATION);

    for (int iteration = 1; iteration <= 4; iteration++) {
      runIterationAfter(1);
      assertThat(started).isEqualTo(requests.subList(0, iteration * MAX_STARTS_PER_ITERATION));
    }
    assertThat(new Request(HEAVY_USER).waiter).isNull();
    assertThat(rejected).isEmpty();
  }

  @Test
  void neitherShedsNorDelaysALightUserBesideAFlood() {
    sendRequests(HEAVY_USER, 3 * MIN_GATEWAY_LIMIT);
    runIterationAfter(TARGET_MILLIS);
    started.clear();

    Request light = new Request(LIGHT_USER);
    Request heavy = new Request(HEAVY_USER);
    runIterationAfter(1);

    assertThat(rejected).containsExactly(heavy);
    assertThat(started.indexOf(light)).isOne();
  }

  @Test
  void shedsUsersWithOneRequestEach() {
    for (int userHash = 0; userHash < 2 * MIN_GATEWAY_LIMIT; userHash++) {
      sendRequests(userHash, 1);
    }
    runIterationAfter(TARGET_MILLIS);

    assertThat(sendRequests(-1, 1)).isEqualTo(rejected);
  }

  @Test
  void shedsNeitherABurstNorASmallClosedLoop() {
    sendRequests(HEAVY_USER, MIN_GATEWAY_LIMIT - 1);
    runIterationAfter(TARGET_MILLIS);
    sendRequests(HEAVY_USER, MAX_STARTS_PER_ITERATION);
    while (totals.getWaitingCount() > 0) {
      runIterationAfter(1);
    }
    sendRequests(HEAVY_USER, 3 * MIN_GATEWAY_LIMIT);
    runIterationAfter(TARGET_MILLIS - 1);
    sendRequests(HEAVY_USER, 1);

    assertThat(rejected).isEmpty();
  }

  @Test
  void limitsTheRateOfEarlyRejections() {
    freePermitCount = 0;
    sendRequests(HEAVY_USER, 1);
    runIterationAfter(TARGET_MILLIS);

    for (int millis = 0; millis < 1_000; millis++) {
      runIterationAfter(1);
      sendRequests(HEAVY_USER, 10);
    }

    long expectedCount = (1_000_000_000 + REJECTION_BURST_NANOS) / REJECTION_INTERVAL_NANOS;
    assertThat(totals.getShedCount()).isBetween(expectedCount - 2, expectedCount + 2);
    assertThat(totals.getWaitingCount()).isEqualTo(10_001 - rejected.size());
  }

  @Test
  void startsARequestOnceAPermitIsFreeAndRejectsOneAtTheTimeout() {
    freePermitCount = 0;
    List<Request> requests = sendRequests(HEAVY_USER, 4);
    requests.get(1).waiter.cancel();
    runIterationAfter(1);
    freePermitCount = 2;
    runIterationAfter(TIMEOUT_MILLIS - 2);
    assertThat(started).containsExactly(requests.get(0), requests.get(2));
    assertThat(rejected).isEmpty();

    runIterationAfter(1);

    assertThat(rejected).containsExactly(requests.get(3));
    assertThat(totals.getWaitingCount()).isZero();
    assertThat(queue.isMemoryLow()).isFalse();
  }

  @Test
  void endsAWaitForWhichNoMemoryIsFree() {
    freePermitCount = 0;
    sendRequests(HEAVY_USER, MAX_WAITING_COUNT);
    assertThat(queue.isMemoryLow()).isTrue();
    freePermitCount = 1;

    List<Request> requests = sendRequests(HEAVY_USER, 2);

    assertThat(started).containsExactly(requests.get(0));
    assertThat(rejected).containsExactly(requests.get(1));
  }
}
