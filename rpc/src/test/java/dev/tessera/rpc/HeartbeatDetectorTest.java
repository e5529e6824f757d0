package dev.tessera.rpc;

import static dev.tessera.rpc.HeartbeatDetector.MIN_TIMEOUT_MILLIS;
import static dev.tessera.rpc.HeartbeatDetector.TICK_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.RpcException.Code;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeartbeatDetectorTest implements Scheduler, RpcClient {
  private static final String PEER = "peer:1";
  private static final RpcMethod<Empty, Empty> WORK =
      RpcMethod.of(1, "work", Empty.class, Empty.class);

  private final TreeMap<Long, List<Runnable>> timers = new TreeMap<>();
  private final HeartbeatDetector detector = new HeartbeatDetector(this, this);
  private final RpcClient client = detector.monitorClient(this);
  private final List<Boolean> notifications = new ArrayList<>();
  private long nowMillis;
  private long peerResumeMillis;
  private long workMillis;
  private long timerLatenessMillis;
  private boolean isPeerKilled;
  private final Set<String> killedAddresses = new HashSet<>();
  private int heartbeatCount;

  @BeforeEach
  void connectToPeer() {
    detector.start();
    detector.addListener(this, address -> notifications.add(detector.isSuspected(address)));
    sendRequests(100);
    advanceClock(100);
  }

  @Test
  void sendsNoHeartbeatToRespondingOrIdlePeer() {
    sendRequests(5_000);
    advanceClock(5_000);
    assertThat(heartbeatCount).isZero();
    assertThat(notifications).isEmpty();
  }

  @Test
  void suspectsKilledPeerWithoutTimeoutAndNoticesItsRestart() {
    isPeerKilled = true;
    sendRequests(10);
    assertThat(notifications).containsExactly(true);
    advanceClock(30_000);
    isPeerKilled = false;
    advanceClock(300);
    assertThat(notifications).containsExactly(true, false);
  }

  @Test
  void suspectsPausedPeerEquallyFastInEachOutage() {
    for (int outage = 0; outage < 3; outage++) {
      peerResumeMillis = nowMillis + 3_000;
      sendRequests(MIN_TIMEOUT_MILLIS - 2 * TICK_MILLIS);
      assertThat(detector.isSuspected(PEER)).isFalse();
      advanceClock(3 * TICK_MILLIS);
      assertThat(detector.isSuspected(PEER)).isTrue();
      sendRequests(4_000);
    }
  }

  @Test
  void doesNotSuspectPeerWithSlowHandler() {
    workMillis = 900;
    sendRequests(10);
    advanceClock(2_000);
    assertThat(notifications).isEmpty();
  }

  @Test
  void sendsFewHeartbeatsForASlowCall() {
    workMillis = 900;
    sendRequests(10);
    advanceClock(2_000);

    assertThat(heartbeatCount).isBetween(1, 4);
  }

  @Test
  void suspectsPeerAsFastAfterANewCallBesideASlowOne() {
    workMillis = 900;
    sendRequests(10);
    advanceClock(600);

    peerResumeMillis = nowMillis + 3_000;
    sendRequests(10);
    advanceClock(MIN_TIMEOUT_MILLIS + TICK_MILLIS);

    assertThat(detector.isSuspected(PEER)).isTrue();
  }

  @Test
  void monitorsIdlePeerOnlyWhileWatched() {
    detector.watchPeer(PEER);
    advanceClock(1_100);
    assertThat(heartbeatCount).isPositive();
    heartbeatCount = 0;
    peerResumeMillis = nowMillis + 60_000;
    advanceClock(5_000);
    assertThat(heartbeatCount).isZero();
    detector.watchPeer(PEER);
    advanceClock(200);
    assertThat(notifications).containsExactly(true);
  }

  @Test
  void doesNotCountItsOwnPause() {
    peerResumeMillis = nowMillis + 950;
    sendRequests(50);
    nowMillis += 850;
    sendRequests(1_000);
    assertThat(notifications).isEmpty();
  }

  @Test
  void suspectsRepeatedlyStallingPeerOnlyOnce() {
    for (int stall = 0; stall < 20; stall++) {
      peerResumeMillis = nowMillis + 300;
      sendRequests(3_000);
    }
    assertThat(notifications).containsExactly(true, false);
  }

  @Test
  void toleratesLongerSilenceWhileTimersAreLate() {
    timerLatenessMillis = 4;
    sendRequests(10_000);
    peerResumeMillis = nowMillis + 400;
    sendRequests(1_000);
    assertThat(notifications).isEmpty();

    peerResumeMillis = nowMillis + 5_000;
    sendRequests(1_200);
    assertThat(notifications).containsExactly(true);
  }

  @Test
  void extendsCallTimeoutsOnlyWhileTimersAreLate() {
    assertThat(detector.getCallTimeoutMillis()).isEqualTo(FailureDetector.MIN_CALL_TIMEOUT_MILLIS);
    timerLatenessMillis = 12;
    sendRequests(20_000);
    assertThat(detector.getCallTimeoutMillis()).isBetween(3_000L, 4_500L);
    peerResumeMillis = nowMillis + 2_000;
    sendRequests(3_000);
    assertThat(notifications).isEmpty();
    timerLatenessMillis = 0;
    sendRequests(20_000);
    assertThat(detector.getStarvationMarginMillis()).isZero();
  }

  @Test
  void forgetsUnusedPeer() {
    isPeerKilled = true;
    sendRequests(10);
    assertThat(detector.listSuspectedAddresses(0)).containsExactly(PEER);
    advanceClock(HeartbeatDetector.RETENTION_MILLIS + 1_000);
    heartbeatCount = 0;
    advanceClock(5_000);
    assertThat(heartbeatCount).isZero();
    assertThat(detector.listSuspectedAddresses(0)).isEmpty();
  }

  @Test
  void failsCallsOfFailFastClientWhilePeerIsSuspected() {
    RpcClient failFast = FailFastClient.wrapClient(this, client);
    peerResumeMillis = nowMillis + 2_000;
    var pending = failFast.call(PEER, WORK, Empty.INSTANCE, 10_000);
    advanceClock(MIN_TIMEOUT_MILLIS);
    assertThat(pending).isCompletedExceptionally();

    var rejected = failFast.call(PEER, WORK, Empty.INSTANCE, 10_000);
    assertThat(rejected).isNotDone();
    advanceClock(0);
    assertThat(rejected).isCompletedExceptionally();

    advanceClock(2_000);
    var accepted = failFast.call(PEER, WORK, Empty.INSTANCE, 10_000);
    advanceClock(1);
    assertThat(accepted).isCompleted();
  }

  @Test
  void limitsHeartbeatsToLostZone() {
    killZone("a", 24);
    heartbeatCount = 0;
    advanceClock(10_000);
    assertThat(heartbeatCount).isBetween(45, 55);
  }

  @Test
  void noticesReturnOfZoneWhileAnotherIsLost() {
    List<String> returning = killZone("a", 80);
    List<String> lost = killZone("b", 80);
    returning.forEach(killedAddresses::remove);
    advanceClock(1_000);
    assertThat(detector.listSuspectedAddresses(0)).hasSizeLessThan(160);
    advanceClock(9_000);
    assertThat(detector.listSuspectedAddresses(0)).containsExactlyInAnyOrderElementsOf(lost);
  }

  @Test
  void noticesReturnOfZoneAtOnePeerPerTick() {
    killZone("a", 24);
    killedAddresses.clear();
    advanceClock(250 + 24 * TICK_MILLIS);
    assertThat(detector.listSuspectedAddresses(0)).isEmpty();
  }

  @Test
  void noticesRestartOfAnotherPeerWhileZoneIsLost() {
    killZone("a", 24);
    isPeerKilled = true;
    sendRequests(5_000);
    assertThat(detector.isSuspected(PEER)).isTrue();
    isPeerKilled = false;
    advanceClock(450);
    assertThat(detector.isSuspected(PEER)).isFalse();
  }

  @Test
  void noticesReturnOfEachPeerOfLostZoneWithinOneCycle() {
    for (String address : killZone("a", 80)) {
      killedAddresses.remove(address);
      advanceClock(10_500);
      assertThat(detector.isSuspected(address)).as("address=%s", address).isFalse();
      killedAddresses.add(address);
      detector.probePeer(address);
      advanceClock(100);
      killedAddresses.forEach(detector::isSuspected);
    }
  }

  /** {@code status} names the observers that a waiting disk cannot reach from this list. */
  @Test
  void listsLostObserversAsSuspected() {
    List<String> observerAddresses = reportToLostObservers(10);
    assertThat(detector.listSuspectedAddresses(5_000)).isEqualTo(observerAddresses);
  }

  @Test
  void sendsLostObserversNoMoreHeartbeatsThanReports() {
    reportToLostObservers(5);
    heartbeatCount = 0;
    int reportCount = 10 * reportToLostObservers(10).size();
    assertThat(heartbeatCount).isLessThanOrEqualTo(reportCount);
  }

  /**
   * Calls three killed witnesses once a second, as each storage node does with its disk generation,
   * and returns their addresses. No request waits for them.
   */
  private List<String> reportToLostObservers(int durationSeconds) {
    List<String> addresses = List.of("witness:1", "witness:2", "witness:3");
    killedAddresses.addAll(addresses);
    for (int second = 0; second < durationSeconds; second++) {
      for (String address : addresses) {
        var _ = client.call(address, WORK, Empty.INSTANCE, 1_000);
      }
      advanceClock(1_000);
    }
    return addresses;
  }

  /** Returns the addresses of new peers that have been suspected for 5 s. */
  private List<String> killZone(String zone, int peerCount) {
    List<String> addresses =
        IntStream.range(0, peerCount).mapToObj(port -> zone + ":" + port).toList();
    killedAddresses.addAll(addresses);
    addresses.forEach(detector::probePeer);
    advanceClock(5_000);
    assertThat(detector.listSuspectedAddresses(0)).containsAll(addresses);
    return addresses;
  }

  private void sendRequests(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      var _ = client.call(PEER, WORK, Empty.INSTANCE, 1_000);
      advanceClock(10);
    }
  }

  private void advanceClock(long millis) {
    long endMillis = nowMillis + millis;
    while (timers.firstKey() <= endMillis) {
      nowMillis = Math.max(nowMillis, timers.firstKey());
      timers.pollFirstEntry().getValue().forEach(Runnable::run);
    }
    nowMillis = endMillis;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    boolean isHeartbeat = method.id() == HeartbeatDetector.HEARTBEAT.id();
    heartbeatCount += isHeartbeat ? 1 : 0;
    CompletableFuture<R> result = new CompletableFuture<>();
    if (isPeerKilled || killedAddresses.contains(address)) {
      schedule(1, () -> result.completeExceptionally(new RpcException(Code.DISCONNECTED, "Reset")));
    }
    schedule(
        Math.max(1, peerResumeMillis - nowMillis) + (isHeartbeat ? 0 : workMillis),
        () ->
            result.complete(method.responseCodec().decode(method.requestCodec().encode(request))));
    schedule(
        timeoutMillis,
        () -> result.completeExceptionally(new RpcException(Code.TIMEOUT, "Timeout")));
    return result;
  }

  @Override
  public long getMillis() {
    return nowMillis;
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    List<Runnable> tasks =
        timers.computeIfAbsent(
            nowMillis + delayMillis + timerLatenessMillis, _ -> new ArrayList<>());
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }
}
