package dev.tessera.gateway.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupWriterTest extends MockGroup {
  private final GroupWriter writer = new GroupWriter(1, calls, 1, (_, _, _) -> {});
  private long leaderLatencyMillis;
  private int requestCount;

  @ParameterizedTest
  @ValueSource(ints = {1_200, 3_000})
  void getsResultsFromASlowLeaderWithoutRepeatingEachRequest(int latencyMillis) {
    leaderLatencyMillis = latencyMillis;
    assertThat(writeAndWait()).isCompletedWithValue(MutationStatus.OK);
    requestCount = 0;

    assertThat(writeAndWait()).isCompletedWithValue(MutationStatus.OK);
    assertThat(requestCount).isOne();
  }

  private CompletableFuture<MutationStatus> writeAndWait() {
    CompletableFuture<MutationStatus> status =
        writer.writeMutation(
            new Mutation.DeleteObject(ObjectKey.of(1, "key"), Condition.NONE),
            directory.getClocks());
    scheduler.advanceClock(10_000);
    return status;
  }

  @Override
  void handleRequest(Object request, CompletableFuture<Object> response) {
    requestCount++;
    scheduler.schedule(
        leaderLatencyMillis,
        () -> response.complete(new WriteResult.Applied(1, List.of(MutationStatus.OK), List.of())));
  }
}
