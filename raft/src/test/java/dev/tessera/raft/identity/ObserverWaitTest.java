package dev.tessera.raft.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.RpcException;
import org.junit.jupiter.api.Test;

class ObserverWaitTest {
  private final ObserverWait wait = new ObserverWait();
  private RpcException.Code failureCode = RpcException.Code.DISCONNECTED;

  @Test
  void needsHalfOfTheObserversInOneRound() {
    assertThat(runRound(1, 3)).isFalse();
    assertThat(runRound(1, 3)).isFalse();
    assertThat(runRound(2, 2)).isTrue();
  }

  @Test
  void awaitsAPausedMinority() {
    failureCode = RpcException.Code.TIMEOUT;
    for (int round = 0; round < 50; round++) {
      assertThat(runRound(3, 2)).isFalse();
    }
  }

  private boolean runRound(int responseCount, int failureCount) {
    for (int index = 0; index < responseCount; index++) {
      wait.recordOutcome(new GenerationExchange.Response(null, null), null);
    }
    for (int index = 0; index < failureCount; index++) {
      wait.recordOutcome(null, new RpcException(failureCode, "No response"));
    }
    return wait.finishRound();
  }
}
