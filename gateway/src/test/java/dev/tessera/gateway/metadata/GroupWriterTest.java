package dev.tessera.gateway.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationResult;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupWriterTest extends MockGroup {
  private final GroupWriter writer = new GroupWriter(1, calls, 1, (_, _, _, _) -> {});
  private long leaderLatencyMillis;
  private int requestCount;
  private boolean connected = true;
  private boolean disconnectsAtRequest;
  private int staleCount;
  private WriteRequest lastRequest;

  @ParameterizedTest
  @ValueSource(ints = {1_200, 3_000})
  void getsResultsFromASlowLeaderWithoutRepeatingEachRequest(int latencyMillis) {
    leaderLatencyMillis = latencyMillis;
    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    requestCount = 0;

    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(requestCount).isOne();
  }

  @Test
  void stampsAStaleWriteAgain() {
    staleCount = 2;
    assertThat(writeAndWait()).isCompletedWithValue(MutationResult.OK);
    assertThat(lastRequest.stamp()).isEqualTo(12);
    assertThat(lastRequest.origins().getFirst().firstVersion()).isEqualTo(11);
  }

  @Test
  void dropsAStaleWriteWhoseClientHasDisconnected() {
    staleCount = 1;
    disconnectsAtRequest = true;
    assertThat(writeAndWait()).isCompletedExceptionally();
    assertThat(requestCount).isOne();
  }

  private CompletableFuture<MutationResult> writeAndWait() {
    CompletableFuture<MutationResult> status =
        writer.writeMutation(
            new Mutation.DeleteObject(ObjectKey.of(1, "key"), Condition.NONE),
            new WriteSource(directory.getClocks(), () -> connected, null));
    scheduler.advanceClock(10_000);
    return status;
  }

  @Override
  void handleRequest(Object request, CompletableFuture<Object> response) {
    requestCount++;
    lastRequest = (WriteRequest) request;
    connected &= !disconnectsAtRequest;
    MutationStatus status = staleCount-- > 0 ? MutationStatus.STALE_STAMP : MutationStatus.OK;
    scheduler.schedule(
        leaderLatencyMillis,
        () ->
            response.complete(
                new WriteResult.Applied(
                    10 + requestCount, List.of(MutationResult.of(status)), List.of())));
  }
}
