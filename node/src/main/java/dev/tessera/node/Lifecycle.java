package dev.tessera.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tessera.command.logging.Logging;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Readiness and orderly shutdown of a node process. */
final class Lifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(Lifecycle.class);

  /** Every node is safe to kill, so a shutdown that hangs ends as a crash. */
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(45);

  private static final int EXIT_DEFECT = 70;

  private final Deque<AutoCloseable> shutdownSteps = new ArrayDeque<>();
  private volatile BooleanSupplier readiness = () -> false;

  /** Adds a step that runs before those added earlier. Called during start-up only. */
  void addShutdownStep(AutoCloseable step) {
    shutdownSteps.push(step);
  }

  void setReadiness(BooleanSupplier condition) {
    readiness = condition;
  }

  boolean isReady() {
    return readiness.getAsBoolean();
  }

  /** Blocks until SIGTERM or SIGINT has shut the node down. */
  void runUntilSignal() throws InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::shutDown, "shutdown"));
    Thread.currentThread().join();
  }

  private void shutDown() {
    LOG.info("Shutting down");
    readiness = () -> false;
    try {
      CompletableFuture.runAsync(
              this::runShutdownSteps, task -> new Thread(task, "shutdown-steps").start())
          .orTimeout(SHUTDOWN_TIMEOUT.toSeconds(), SECONDS)
          .join();
    } catch (CompletionException exception) {
      haltOnDefect(Thread.currentThread(), exception);
    }
    LOG.info("Stopped");
    haltProcess(0);
  }

  private void runShutdownSteps() {
    for (AutoCloseable step : shutdownSteps) {
      try {
        step.close();
      } catch (Exception exception) {
        throw new CompletionException(exception);
      }
    }
  }

  /** Ends the process: after an uncaught exception, its memory may break an invariant. */
  static void haltOnDefect(Thread thread, Throwable defect) {
    try {
      LOG.error("Halting after an uncaught exception in thread={}", thread.getName(), defect);
    } finally {
      haltProcess(EXIT_DEFECT);
    }
  }

  static void haltProcess(int exitStatus) {
    try {
      Logging.flushAndStop();
    } finally {
      Runtime.getRuntime().halt(exitStatus);
    }
  }
}
