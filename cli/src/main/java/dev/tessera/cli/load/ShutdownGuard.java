package dev.tessera.cli.load;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** On SIGINT or SIGTERM, interrupts a run and delays the exit until the run has cleaned up. */
final class ShutdownGuard implements AutoCloseable {
  private static final long CLEANUP_TIMEOUT_SECONDS = 60;

  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  ShutdownGuard(Runnable interrupt) {
    Runnable hook =
        () -> {
          if (!closed.isDone()) {
            interrupt.run();
            closed.completeOnTimeout(false, CLEANUP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "interrupt-run"));
  }

  @Override
  public void close() {
    closed.complete(true);
  }
}
