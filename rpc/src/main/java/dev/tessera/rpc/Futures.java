package dev.tessera.rpc;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Helpers for {@link CompletableFuture}. */
public final class Futures {
  private Futures() {}

  /**
   * Calls one of the two callbacks when {@code future} completes. A future would swallow an
   * exception from a callback; here it goes to the thread's uncaught exception handler, which halts
   * a node.
   */
  public static <T extends @Nullable Object> void onComplete(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    future.whenComplete((value, failure) -> {
      try {
        if (failure == null) {
          onSuccess.accept(value);
        } else {
          onFailure.accept(unwrap(failure));
        }
      } catch (RuntimeException | Error defect) {
        reportUncaught(defect);
      }
    });
  }

  /**
   * Like {@link #onComplete}, for a future that completes on a thread other than {@code executor}.
   */
  public static <T extends @Nullable Object> void onCompleteAsync(
      CompletableFuture<T> future,
      Executor executor,
      Consumer<T> onSuccess,
      Consumer<Throwable> onFailure) {
    onComplete(
        future,
        value -> executor.execute(() -> onSuccess.accept(value)),
        failure -> executor.execute(() -> onFailure.accept(failure)));
  }

  /** Like {@link #onComplete}, for a listener whose failures are unchecked exceptions. */
  public static <T> void forwardOutcome(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
    onComplete(
        future,
        onSuccess,
        failure ->
            onFailure.accept(
                failure instanceof RuntimeException unchecked
                    ? unchecked
                    : new CompletionException(failure)));
  }

  /** Starts {@code operation} on {@code executor}, and returns its outcome. */
  public static <T> CompletableFuture<T> composeAsync(
      Supplier<CompletableFuture<T>> operation, Executor executor) {
    return CompletableFuture.supplyAsync(operation, executor).thenCompose(result -> result);
  }

  /** Starts {@code operation} now. Whatever it throws fails the returned future instead. */
  public static <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
    try {
      return operation.get();
    } catch (RuntimeException | Error failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  /** Like {@code thenCompose}, but adds no stage if {@code future} has already succeeded. */
  public static <T, R> CompletableFuture<R> compose(
      CompletableFuture<T> future, Function<? super T, CompletableFuture<R>> next) {
    return future.state() == Future.State.SUCCESS
        ? startOperation(() -> next.apply(future.resultNow()))
        : future.thenCompose(next);
  }

  /** Waits for all {@code futures}, and returns their values in order, or fails if any has. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Waits for all {@code futures}, and returns the values of those that succeeded, in order. */
  public static <T> CompletableFuture<List<T>> collectSuccesses(
      List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) ->
            futures.stream()
                .filter(future -> !future.isCompletedExceptionally())
                .map(CompletableFuture::join)
                .toList());
  }

  /** Passes {@code defect} to the thread's uncaught exception handler, which halts a node. */
  public static void reportUncaught(Throwable defect) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, defect);
  }

  /** Removes the wrapper that dependent futures put around a failure. */
  public static Throwable unwrap(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
