package dev.tessera.coordinator.client;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an operation for many callers, one round at a time. Each caller gets the outcome of a round
 * that started after its call. Confined to the thread on which the operation completes.
 */
public final class SharedRound {
  private final Supplier<CompletableFuture<?>> operation;
  private @Nullable CompletableFuture<Empty> nextRound;
  private boolean running;

  public SharedRound(Supplier<CompletableFuture<?>> operation) {
    this.operation = operation;
  }

  public boolean isRunning() {
    return running;
  }

  /** Returns the outcome of the next round, and starts that round unless one is running. */
  public CompletableFuture<Empty> joinNextRound() {
    CompletableFuture<Empty> round = nextRound == null ? new CompletableFuture<>() : nextRound;
    nextRound = round;
    if (!running) {
      startRound();
    }
    return round;
  }

  private void startRound() {
    CompletableFuture<Empty> round = nextRound;
    nextRound = null;
    running = round != null;
    if (round != null) {
      Futures.onComplete(
          operation.get(),
          _ -> {
            round.complete(Empty.INSTANCE);
            startRound();
          },
          failure -> {
            round.completeExceptionally(failure);
            startRound();
          });
    }
  }
}
