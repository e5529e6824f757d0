package dev.tessera.raft.identity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.RpcException;
import org.junit.jupiter.api.Test;

class ObserverWaitTest {
  private final ObserverWait wait = new ObserverWait();

  @Test
  void observerThatSawAnEarlierRunCountsOnlyAmongHalfOfTheObservers() {
    assertThat(runRound(1, 3)).isFalse();
    assertThat(runRound(1, 3)).isFalse();
    assertThat(runRound(2, 2)).isTrue();
  }

  private boolean runRound(int responseCount, int timeoutCount) {
    for (int index = 0; index < responseCount; index++) {
      wait.recordOutcome(new GenerationExchange.Response(null, null, true), null);
    }
    for (int index = 0; index < timeoutCount; index++) {
      wait.recordOutcome(null, new RpcException(RpcException.Code.TIMEOUT, "No response"));
    }
    return wait.finishRound();
  }
}
