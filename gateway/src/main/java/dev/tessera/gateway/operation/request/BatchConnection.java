package dev.tessera.gateway.operation.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.ClientConnection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The connection of a DeleteObjects attempt. A retry that is rejected before its body is parsed has
 * no record at the keys, so each proof includes a check for the record at the empty key.
 */
final class BatchConnection implements ClientConnection {
  private final ClientConnection connection;
  private final Supplier<CompletableFuture<?>> attemptCheck;
  private long checkStartNanos;
  private CompletableFuture<Boolean> lastProbe = completedFuture(false);

  /** {@code attemptCheck} fails if a later attempt has a record. */
  BatchConnection(ClientConnection connection, Supplier<CompletableFuture<?>> attemptCheck) {
    this.connection = connection;
    this.attemptCheck = attemptCheck;
  }

  /** Must succeed once before any other call. */
  CompletableFuture<?> checkAttempt() {
    long startNanos = System.nanoTime();
    return attemptCheck.get().thenRun(() -> checkStartNanos = startNanos);
  }

  @Override
  public long pollProofNanos() {
    return Math.min(connection.pollProofNanos(), checkStartNanos);
  }

  @Override
  public CompletableFuture<Boolean> probeClient() {
    if (lastProbe.isDone()) {
      lastProbe = checkAttempt().thenCompose(_ -> connection.probeClient());
    }
    return lastProbe;
  }
}
