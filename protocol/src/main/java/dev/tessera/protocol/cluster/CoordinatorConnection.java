package dev.tessera.protocol.cluster;

import dev.tessera.protocol.cluster.CoordinatorRpc.CommandRequest;
import dev.tessera.protocol.cluster.CoordinatorRpc.CommandResult;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Calls the coordinator leader, which it finds by trying each address. Confined to a scheduler. */
final class CoordinatorConnection {
  private static final long FIRST_ATTEMPT_TIMEOUT_MILLIS = 1_000;
  private static final long RETRY_DELAY_MILLIS = 100;

  private final Scheduler scheduler;
  private final RpcClient client;
  private final RandomGenerator random;
  private final List<String> configuredAddresses;
  private List<String> addresses;
  private String leaderAddress;

  CoordinatorConnection(
      Scheduler scheduler, RpcClient client, RandomGenerator random, List<String> addresses) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("The list of coordinator addresses is empty");
    }
    this.scheduler = scheduler;
    this.client = client;
    this.random = random;
    this.configuredAddresses = List.copyOf(addresses);
    this.addresses = configuredAddresses;
    this.leaderAddress = addresses.getFirst();
  }

  /** Also tries the coordinators of {@code map}, which may have replaced the configured ones. */
  void learnAddresses(ClusterMap map) {
    Stream<String> registered =
        map.nodes().stream()
            .filter(node -> node.role() == NodeInfo.Role.COORDINATOR)
            .map(node -> node.ref().address());
    addresses = Stream.concat(configuredAddresses.stream(), registered).distinct().toList();
  }

  /** Executes {@code command} exactly once. After a failure other than INVALID, at most once. */
  CompletableFuture<CommandResult> execute(Command command, long timeoutMillis) {
    return call(
        CoordinatorRpc.EXECUTE,
        new CommandRequest(random.nextLong(1, Long.MAX_VALUE), command),
        timeoutMillis);
  }

  /** Repeats an idempotent request until the leader answers or {@code timeoutMillis} pass. */
  <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    Call<Q, R> call = new Call<>(method, request, scheduler.getMillis() + timeoutMillis);
    call.sendAttempt();
    return call.result;
  }

  private final class Call<Q, R> {
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final RpcMethod<Q, R> method;
    private final Q request;
    private final long deadlineMillis;
    private long attemptTimeoutMillis = FIRST_ATTEMPT_TIMEOUT_MILLIS;
    private int attemptCount;

    Call(RpcMethod<Q, R> method, Q request, long deadlineMillis) {
      this.method = method;
      this.request = request;
      this.deadlineMillis = deadlineMillis;
    }

    void sendAttempt() {
      String address = leaderAddress;
      long timeoutMillis =
          Math.clamp(deadlineMillis - scheduler.getMillis(), 1, attemptTimeoutMillis);
      Futures.onComplete(
          client.call(address, method, request, timeoutMillis),
          result::complete,
          failure -> handleFailure(address, failure));
    }

    private void handleFailure(String address, Throwable failure) {
      // Concurrent calls fail together; only the first of them moves on to the next address.
      if (address.equals(leaderAddress)) {
        leaderAddress = addresses.get((addresses.indexOf(address) + 1) % addresses.size());
      }
      if (RpcException.hasCode(failure, RpcException.Code.INVALID)) {
        result.completeExceptionally(failure);
      } else if (scheduler.getMillis() >= deadlineMillis) {
        result.completeExceptionally(
            new RpcException(
                RpcException.Code.UNAVAILABLE,
                "No coordinator leader answered at addresses=%s: %s"
                    .formatted(addresses, failure.getMessage())));
      } else {
        if (RpcException.hasCode(failure, RpcException.Code.TIMEOUT)) {
          attemptTimeoutMillis *= 2;
        }
        boolean triedAll = ++attemptCount % addresses.size() == 0;
        long delayMillis = triedAll ? RETRY_DELAY_MILLIS + random.nextLong(RETRY_DELAY_MILLIS) : 0;
        scheduler.schedule(delayMillis, this::sendAttempt);
      }
    }
  }
}
