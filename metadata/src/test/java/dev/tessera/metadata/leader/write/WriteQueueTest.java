package dev.tessera.metadata.leader.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.metadata.leader.write.WriteQueue.PendingWrite;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
  private final WriteQueue queue = new WriteQueue();

  @Test
  void queuesARepeatedRequestOnlyAfterItsResult() {
    var first = queue.addRequest(createRequest(1), /* deferrable= */ false);
    var whileQueued = queue.addRequest(createRequest(1), /* deferrable= */ false);
    var other = queue.addRequest(createRequest(2), /* deferrable= */ false);
    List<PendingWrite> batch = queue.takeBatch();
    assertThat(batch).map(write -> write.request().id().sequence()).containsExactly(1L, 2L);

    var whileProposed = queue.addRequest(createRequest(1), /* deferrable= */ false);
    assertThat(queue.isEmpty()).isTrue();

    WriteQueue.failWrites(batch.subList(0, 1), "The proposal failed");
    assertThat(List.of(first, whileQueued, whileProposed))
        .allMatch(result -> result.isCompletedExceptionally());
    assertThat(other).isNotDone();
    assertThat(queue.addRequest(createRequest(1), /* deferrable= */ false)).isNotDone();
    assertThat(queue.takeBatch()).hasSize(1);
  }

  @Test
  void rejectsOnlyTheRequestThatNoLogEntryCanHold() {
    Mutation deletion =
        new Mutation.DeleteObject(
            ObjectKey.of(1, "key"), new Condition("e".repeat(3_500_000), false));
    WriteRequest oversized =
        new WriteRequest(1, new WriteRequest.Id(7, 1), 5_000, Collections.nCopies(3, deletion));

    assertThat(queue.addRequest(oversized, /* deferrable= */ false)).isCompletedExceptionally();
    assertThat(queue.addRequest(createRequest(2), /* deferrable= */ false)).isNotDone();
    assertThat(queue.takeBatch()).map(write -> write.request().id().sequence()).containsExactly(2L);
  }

  private static WriteRequest createRequest(long sequence) {
    return new WriteRequest(1, new WriteRequest.Id(7, sequence), 5_000, List.of());
  }
}
