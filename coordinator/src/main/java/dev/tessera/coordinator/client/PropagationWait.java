package dev.tessera.coordinator.client;

import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import java.util.concurrent.CompletableFuture;

/**
 * Waits until a majority of every group's storage nodes has saved a state version. {@link
 * CoordinatorClient#REVOCATION_BOUND_MILLIS} counts from then. Confined to a scheduler.
 */
final class PropagationWait {
  private static final long POLL_MILLIS = 200;
  private static final long CALL_TIMEOUT_MILLIS = 5_000;
  private static final long TIMEOUT_MILLIS = 15_000;

  private final Scheduler scheduler;
  private final CoordinatorConnection connection;
  private final long version;
  private final long deadlineMillis;
  private final CompletableFuture<Empty> result = new CompletableFuture<>();

  PropagationWait(Scheduler scheduler, CoordinatorConnection connection, long version) {
    this.scheduler = scheduler;
    this.connection = connection;
    this.version = version;
    this.deadlineMillis = scheduler.getMillis() + TIMEOUT_MILLIS;
  }

  /** Fails with {@code UNAVAILABLE} after {@link #TIMEOUT_MILLIS}. */
  CompletableFuture<Empty> start() {
    pollStatus();
    return result;
  }

  private void pollStatus() {
    connection
        .call(CoordinatorRpc.GET_STATUS, Empty.INSTANCE, CALL_TIMEOUT_MILLIS)
        .whenComplete((status, failure) -> {
          if (failure == null && status.propagatedVersion() >= version) {
            result.complete(Empty.INSTANCE);
          } else if (scheduler.getMillis() < deadlineMillis) {
            scheduler.schedule(POLL_MILLIS, this::pollStatus);
          } else {
            result.completeExceptionally(
                new RpcException(
                    RpcException.Code.UNAVAILABLE,
                    "The change is saved, but a majority of some group's storage nodes has not confirmed it."
                        + " A gateway that reaches only those nodes keeps the old rights until they reach a coordinator."));
          }
        });
  }
}
