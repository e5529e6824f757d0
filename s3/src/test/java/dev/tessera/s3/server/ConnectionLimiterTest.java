package dev.tessera.s3.server;

import static dev.tessera.s3.server.ConnectionLimiter.AUTHENTICATION_TIMEOUT_MILLIS;
import static dev.tessera.s3.server.ConnectionSlot.MIN_PROGRESS_BYTES;
import static dev.tessera.s3.server.ConnectionSlot.STALL_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  static final int MAX_CONNECTIONS = 16;

  long nowMillis;
  ConnectionLimiter limiter =
      new ConnectionLimiter(MAX_CONNECTIONS, MAX_CONNECTIONS, () -> nowMillis);
  final List<String> evictedNames = new ArrayList<>();

  ConnectionSlot connect(String name) {
    return limiter.tryAcquireSlot(() -> evictedNames.add(name));
  }

  ConnectionSlot startRequest(String name) {
    ConnectionSlot slot = connect(name);
    slot.recordAuthentication();
    return slot;
  }

  ConnectionSlot startUpload(String name) {
    ConnectionSlot slot = startRequest(name);
    slot.setWaitingForClient(true);
    return slot;
  }

  void startRequests(int count) {
    for (int index = 0; index < count; index++) {
      startRequest("busy");
    }
  }

  @Test
  void evictsNothingBelowTheLimit() {
    connect("unauthenticated");
    startUpload("stalled");
    startRequest("closed").release();
    nowMillis += 100 * STALL_TIMEOUT_MILLIS;

    startRequests(MAX_CONNECTIONS - 2);

    assertThat(evictedNames).isEmpty();
  }

  @Test
  void evictsUnauthenticatedThenIdleThenStalledConnections() {
    startUpload("stalled");
    nowMillis++;
    startRequest("idle").finishResponse();
    ConnectionSlot unauthenticated = connect("unauthenticated");
    startRequests(MAX_CONNECTIONS - 3);
    nowMillis += AUTHENTICATION_TIMEOUT_MILLIS - 1;
    assertThat(connect("early")).isNull();
    nowMillis += STALL_TIMEOUT_MILLIS;
    unauthenticated.setWaitingForClient(true);
    unauthenticated.addReceivedBytes(MIN_PROGRESS_BYTES);
    unauthenticated.finishResponse();

    startRequests(3);

    assertThat(evictedNames).containsExactly("unauthenticated", "idle", "stalled");
    assertThat(connect("excess")).isNull();
    unauthenticated.recordAuthentication();
    assertThat(unauthenticated.isEvicted()).isTrue();
  }

  @Test
  void keepsASlowUploadAndEvictsATricklingOne() {
    ConnectionSlot slow = startUpload("slow");
    ConnectionSlot trickling = startUpload("trickling");
    startRequests(MAX_CONNECTIONS - 2);

    for (int second = 0; second < 100; second++) {
      nowMillis += 1_000;
      slow.addReceivedBytes(1 << 10);
      trickling.addReceivedBytes(100);
      ConnectionSlot admitted = connect("new");
      if (admitted != null) {
        admitted.recordAuthentication();
      }
    }

    assertThat(evictedNames).containsExactly("trickling");
  }

  @Test
  void doesNotCountTheServersDelayAgainstAnUpload() {
    ConnectionSlot delayed = startUpload("delayed");
    startRequests(MAX_CONNECTIONS - 1);
    delayed.setWaitingForClient(false);
    nowMillis += 2 * STALL_TIMEOUT_MILLIS;
    assertThat(connect("first")).isNull();

    delayed.setWaitingForClient(true);
    nowMillis += STALL_TIMEOUT_MILLIS - 1;

    assertThat(connect("second")).isNull();
  }

  @Test
  void keepsAConnectionThatResumedAfterTheScan() {
    startRequest("idle").finishResponse();
    nowMillis++;
    ConnectionSlot resumed = startRequest("resumed");
    resumed.finishResponse();
    startRequests(MAX_CONNECTIONS - 2);
    nowMillis += STALL_TIMEOUT_MILLIS;
    startRequests(1);

    resumed.recordAuthentication();

    assertThat(connect("excess")).isNull();
    assertThat(evictedNames).containsExactly("idle");
  }

  @Test
  void admitsAClientAmongUnauthenticatedOnesThatReconnect() {
    startRequest("idle").finishResponse();
    nowMillis += STALL_TIMEOUT_MILLIS;

    for (int count = 0; count < 100; count++) {
      assertThat(connect("flood")).isNotNull();
    }
    startRequest("new");

    assertThat(evictedNames).containsOnly("flood");
  }

  @Test
  void reservesActivePermitsForNewConnections() {
    limiter = new ConnectionLimiter(2 * MAX_CONNECTIONS, MAX_CONNECTIONS, () -> nowMillis);
    ConnectionSlot idle = startRequest("idle");
    idle.finishResponse();
    idle.deactivate();
    startRequests(MAX_CONNECTIONS - 1);

    assertThat(idle.tryActivate()).isFalse();
    assertThat(connect("new")).isNotNull();
  }

  @Test
  void evictsOnlyActiveConnectionsAtTheActiveLimit() {
    limiter = new ConnectionLimiter(MAX_CONNECTIONS, 2, () -> nowMillis);
    List<ConnectionSlot> idle = new ArrayList<>();
    for (int index = 0; index < MAX_CONNECTIONS - 3; index++) {
      idle.add(startRequest("idle"));
      idle.getLast().finishResponse();
      idle.getLast().deactivate();
    }
    startUpload("stalled");
    ConnectionSlot busy = startRequest("busy");
    assertThat(idle.get(0).tryActivate()).isFalse();
    assertThat(connect("excess")).isNull();

    nowMillis += STALL_TIMEOUT_MILLIS;
    assertThat(idle.get(0).tryActivate()).isTrue();
    idle.get(0).recordAuthentication();
    assertThat(idle.get(1).tryActivate()).isFalse();
    assertThat(evictedNames).containsExactly("stalled");

    busy.release();
    busy.release();
    assertThat(busy.tryActivate()).isFalse();
    assertThat(idle.get(1).tryActivate()).isTrue();
    idle.get(1).recordAuthentication();
    assertThat(idle.get(2).tryActivate()).isFalse();
  }
}
