package dev.tessera.gateway.metadata.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.gateway.metadata.MockGroup;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.rpc.Empty;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Counts the polls that slow calls cause, in virtual time. The regular ones are 4 a second. */
class GroupCallsTest extends MockGroup {
  private long latencyMillis;

  @Test
  void pollsNoMoreWhileAllCallsAreSlow() {
    latencyMillis = 150;
    sendCalls(2_000);

    assertThat(sendCalls(1_000)).isEqualTo(4);
  }

  @Test
  void pollsOftenOnceCallsTakeMuchLongerThanUsual() {
    latencyMillis = 2;
    sendCalls(2_000);
    latencyMillis = 4_000;

    assertThat(sendCalls(300)).isGreaterThanOrEqualTo(19);
  }

  /** Returns the number of polls meanwhile. */
  private int sendCalls(int durationMillis) {
    int previousCount = pollCount;
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
      calls.callInTerm(
          1,
          RECORD,
          RECORD.leader(),
          MetadataRpc.REPORT_CORRUPT_WITNESS,
          new MetadataRpc.GroupEpoch(1, 1));
      scheduler.advanceClock(5);
    }
    return pollCount - previousCount;
  }

  @Override
  public void handleRequest(Object request, CompletableFuture<Object> response) {
    scheduler.schedule(latencyMillis, () -> response.complete(Empty.INSTANCE));
  }
}
