package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A DeleteObjects request waits behind another one that takes the whole budget, on any heap. */
class QueuedBatchDeletionTest extends GatewayFixture {
  @Test
  void startsItsDeadlineAfterTheWait() throws IOException {
    assertThat(deleteAfterWait(10_000)).isEqualTo("200");
    assertThat(metadata.objects).isEmpty();
    assertThat(metadata.writeDeadlines.getLast().localClockMillis()).isEqualTo(10_000);
  }

  @Test
  void deletesNothingAfterAWaitThatExceedsTheLimit() throws IOException {
    assertThat(deleteAfterWait(10_001)).isEqualTo("503 SlowDown");
    assertThat(metadata.objects).hasSize(1);
  }

  private String deleteAfterWait(long waitMillis) throws IOException {
    assertThat(getOutcome(sign("PUT", "/photos/key", "content"))).isEqualTo("200");
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    metadata.duringNextDeletion = released::join;
    try (RawConnection first = new RawConnection(address);
        RawConnection second = new RawConnection(address)) {
      first.send(signDeletion("other", 33_000));
      await().until(() -> metadata.duringNextDeletion == null);
      int deadlineCount = metadata.deadlineCount.get();
      second.send(signDeletion("key", 100));
      await().until(() -> metadata.deadlineCount.get() > deadlineCount);
      // The task that has read the last byte also requests the reservation.
      loops.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
      metadata.localClockMillis = waitMillis;
      released.complete(true);

      assertThat(first.receive().getOutcome()).isEqualTo("200");
      return second.receive().getOutcome();
    } finally {
      released.complete(true);
    }
  }

  private String signDeletion(String key, int paddingElementCount) {
    return sign(
        "POST",
        "/photos?delete",
        "<Delete><Object><Key>%s</Key></Object>%s</Delete>"
            .formatted(key, "<Quiet>true</Quiet>".repeat(paddingElementCount)));
  }
}
