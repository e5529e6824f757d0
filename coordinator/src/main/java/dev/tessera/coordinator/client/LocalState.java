package dev.tessera.coordinator.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.CoordinatorRpc.StateVersion;
import dev.tessera.protocol.cluster.PendingRevocations;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the {@link ClusterState}. With a store, a new state is published only after it
 * was written, so that a restart does not undo what the node did because of it. Confined to a
 * scheduler, except for {@link #getState}, {@link #getPendingRevocations} and {@link #addListener}.
 */
final class LocalState {
  private static final Logger LOG = LoggerFactory.getLogger(LocalState.class);

  private final Scheduler scheduler;
  private final List<Consumer<ClusterMap>> listeners = new ArrayList<>();
  private final SharedRound publication = new SharedRound(this::saveAndPublish);
  private Function<ClusterState, CompletableFuture<?>> save = _ -> completedFuture(Empty.INSTANCE);
  private ClusterState newest = ClusterState.EMPTY;
  private ClusterState saved = ClusterState.EMPTY;
  private volatile ClusterState published = ClusterState.EMPTY;
  private volatile PendingRevocations pendingRevocations = PendingRevocations.NONE;

  LocalState(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Loads {@code store}, which blocks, and saves later states there on {@code blockingExecutor}.
   */
  void persistTo(RecordStore<StateDelta> store, Executor blockingExecutor) {
    store.read().ifPresent(snapshot -> newest = ClusterState.EMPTY.apply(snapshot));
    saved = newest;
    published = newest;
    scheduler.execute(() -> listeners.forEach(listener -> listener.accept(published.map())));
    save =
        state ->
            CompletableFuture.runAsync(() -> store.write(state.toSnapshot()), blockingExecutor)
                .whenCompleteAsync((_, _) -> {}, scheduler);
  }

  ClusterState getState() {
    return published;
  }

  PendingRevocations getPendingRevocations() {
    return pendingRevocations;
  }

  void setPendingRevocations(PendingRevocations revocations) {
    pendingRevocations = revocations;
  }

  StateVersion getNewestVersion() {
    return StateVersion.of(newest);
  }

  StateVersion getSavedVersion() {
    return new StateVersion(newest.clusterId(), saved.version());
  }

  void addListener(Executor executor, Consumer<ClusterMap> listener) {
    scheduler.execute(() -> {
      Consumer<ClusterMap> notifier = map -> executor.execute(() -> listener.accept(map));
      listeners.add(notifier);
      notifier.accept(published.map());
    });
  }

  /** Completes when a state of at least {@code delta.version()} is published. */
  CompletableFuture<Empty> applyDelta(StateDelta delta) {
    if (newest.canApply(delta)) {
      newest = newest.apply(delta);
    } else if (newest.version() < delta.version()) {
      return failedFuture(
          new RpcException(
              RpcException.Code.UNAVAILABLE,
              "A delta from baseVersion=%d does not apply to version=%d"
                  .formatted(delta.baseVersion(), newest.version())));
    }
    return saved.version() == newest.version()
        ? completedFuture(Empty.INSTANCE)
        : publication.joinNextRound();
  }

  private CompletableFuture<?> saveAndPublish() {
    ClusterState state = newest;
    return save.apply(state)
        .handle((_, failure) -> {
          if (failure == null) {
            saved = state;
          } else {
            // A node with a full disk must still learn that it can delete a replica.
            LOG.warn("Cannot save the cluster state: {}", Futures.unwrap(failure).getMessage());
          }
          boolean mapChanged = state.map().version() != published.map().version();
          published = state;
          if (mapChanged) {
            listeners.forEach(listener -> listener.accept(state.map()));
          }
          return Empty.INSTANCE;
        });
  }
}
