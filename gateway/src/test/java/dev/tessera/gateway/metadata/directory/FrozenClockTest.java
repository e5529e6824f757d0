package dev.tessera.gateway.metadata.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MockGroup;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FrozenClockTest extends MockGroup {
  private int freezeCount;

  @Test
  void reportsAFreezeOnceAtTheNextPoll() {
    directory.setFreezeListener(() -> freezeCount++);
    scheduler.advanceClock(5_000);
    assertThat(freezeCount).isZero();

    frozenMillis = 2_000;
    scheduler.advanceClock(260);
    assertThat(freezeCount).isOne();
    scheduler.advanceClock(5_000);
    assertThat(freezeCount).isOne();
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    throw new AssertionError("Unexpected request=" + request);
  }
}
