package dev.tessera.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Processes in virtual time. Every message passes through its codec. */
final class SimulatedNetwork {
  private record Event(long millis, long sequence, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::millis).thenComparingLong(Event::sequence));
  private final Map<String, Host> hosts = new HashMap<>();
  private long nowMillis;
  private long sequence;

  /** Whether messages between two addresses are lost; asked in both orders. */
  BiPredicate<String, String> partition = (_, _) -> false;

  /** Whether the response to a call is lost. */
  Predicate<RpcMethod<?, ?>> responseLoss = _ -> false;

  /** Whether the request of a call to an address is lost. */
  BiPredicate<String, RpcMethod<?, ?>> requestLoss = (_, _) -> false;

  /** What an address's link adds to each message that it sends or receives. */
  final Map<String, Long> linkDelaysMillis = new HashMap<>();

  /** Receives the destination of every call. */
  Consumer<String> callObserver = _ -> {};

  Host startHost(String address) {
    Host host = new Host(address);
    hosts.put(address, host);
    return host;
  }

  void runFor(long millis) {
    long endMillis = nowMillis + millis;
    while (!events.isEmpty() && events.peek().millis <= endMillis) {
      Event event = events.remove();
      nowMillis = event.millis;
      event.task.run();
    }
    nowMillis = endMillis;
  }

  void waitUntil(long timeoutMillis, BooleanSupplier condition) {
    for (long elapsed = 0; elapsed < timeoutMillis && !condition.getAsBoolean(); elapsed += 10) {
      runFor(10);
    }
    assertThat(condition.getAsBoolean())
        .as("condition after timeoutMillis=%d", timeoutMillis)
        .isTrue();
  }

  <T> T await(CompletableFuture<T> future) {
    waitUntil(30_000, future::isDone);
    return future.join();
  }

  boolean isConnected(Host first, Host second) {
    return first.running
        && second.running
        && !partition.test(first.address, second.address)
        && !partition.test(second.address, first.address);
  }

  final class Host implements Scheduler, RpcClient, RpcServer {
    final String address;
    private final Map<Integer, Function<byte[], CompletableFuture<byte[]>>> handlers =
        new HashMap<>();
    private boolean running = true;
    private long pausedUntilMillis;
    private long frozenMillis;

    Host(String address) {
      this.address = address;
    }

    void kill() {
      running = false;
    }

    boolean isRunning() {
      return running;
    }

    boolean isPaused() {
      return nowMillis < pausedUntilMillis;
    }

    void pauseFor(long millis) {
      pausedUntilMillis = nowMillis + millis;
    }

    /** Pauses the process, whose clock has lost {@code millis} when it resumes. */
    void freezeFor(long millis) {
      pauseFor(millis);
      frozenMillis += millis;
    }

    @Override
    public long getMillis() {
      return nowMillis - frozenMillis;
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public Timer schedule(long delayMillis, Runnable task) {
      Event event =
          new Event(
              nowMillis + delayMillis,
              sequence++,
              () -> {
                if (nowMillis < pausedUntilMillis) {
                  schedule(pausedUntilMillis - nowMillis, task);
                } else if (running) {
                  task.run();
                }
              });
      events.add(event);
      return () -> events.remove(event);
    }

    @Override
    public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      handlers.put(
          method.id(),
          bytes ->
              handler
                  .apply(method.requestCodec().decode(bytes))
                  .thenApply(method.responseCodec()::encode));
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
      callObserver.accept(address);
      CompletableFuture<R> result = new CompletableFuture<>();
      schedule(
          timeoutMillis,
          () ->
              result.completeExceptionally(new RpcException(RpcException.Code.TIMEOUT, "Timeout")));
      Host server = hosts.get(address);
      if (server == null || !server.running) {
        schedule(
            1,
            () ->
                result.completeExceptionally(
                    new RpcException(RpcException.Code.DISCONNECTED, "Rejected")));
      } else if (isConnected(this, server) && !requestLoss.test(address, method)) {
        byte[] bytes = method.requestCodec().encode(request);
        long delayMillis =
            1
                + linkDelaysMillis.getOrDefault(this.address, 0L)
                + linkDelaysMillis.getOrDefault(address, 0L);
        server.schedule(
            delayMillis,
            () ->
                server
                    .handlers
                    .getOrDefault(
                        method.id(),
                        _ ->
                            CompletableFuture.failedFuture(
                                new RpcException(RpcException.Code.UNAVAILABLE, "Unknown method")))
                    .apply(bytes)
                    .whenComplete((response, failure) -> {
                      if (!responseLoss.test(method)) {
                        schedule(
                            delayMillis, () -> completeCall(result, method, response, failure));
                      }
                    }));
      }
      return result;
    }

    private static <R> void completeCall(
        CompletableFuture<R> result, RpcMethod<?, R> method, byte[] response, Throwable failure) {
      if (failure == null) {
        result.complete(method.responseCodec().decode(response));
      } else if (Futures.unwrap(failure) instanceof RpcException exception) {
        result.completeExceptionally(exception);
      } else {
        throw new AssertionError("The handler of " + method.name() + " failed", failure);
      }
    }
  }
}
