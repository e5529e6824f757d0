package dev.tessera.coordinator.client;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.CoordinatorRpc.HeartbeatResponse;
import dev.tessera.protocol.cluster.CoordinatorRpc.StateVersion;
import dev.tessera.protocol.cluster.CoordinatorRpc.SyncRequest;
import dev.tessera.protocol.cluster.PendingRevocations;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Downloads changes into a {@link LocalState}, and holds the lease on its access keys. Confined to
 * a scheduler, except for {@link #isKeySetCurrent} and {@link #getPendingRevocations}.
 */
final class StateSync {
  private static final long KEY_LEASE_MILLIS =
      CoordinatorClient.REVOCATION_BOUND_MILLIS - CoordinatorClient.LEADER_LEASE_MILLIS;
  private static final long STORAGE_SYNC_AGE_MILLIS = 3_000;
  private static final long STORAGE_SYNC_PERIOD_MILLIS = 500;
  private static final long OUTAGE_READ_TIMEOUT_MILLIS = 500;
  private static final long READ_TIMEOUT_MILLIS = 2_500;
  private static final long DOWNLOAD_TIMEOUT_MILLIS = 20_000;

  private final Scheduler scheduler;
  private final CoordinatorConnection connection;
  private final LocalState local;
  private final SharedRound download;
  private final SharedRound linearizableSync;
  private final SharedRound outageSync;
  private final SharedRound storageSync;
  private volatile long keyLeaseEndMillis = Long.MIN_VALUE;
  private long heartbeatRequestMillis = Long.MIN_VALUE;

  /** The responses to earlier requests may be much older than the clock shows. */
  private long minRequestMillis = Long.MIN_VALUE;

  StateSync(
      Scheduler scheduler,
      CoordinatorConnection connection,
      LocalState local,
      StorageQuorumSync storage) {
    this.scheduler = scheduler;
    this.connection = connection;
    this.local = local;
    this.download = new SharedRound(() -> syncState(false, DOWNLOAD_TIMEOUT_MILLIS));
    this.linearizableSync =
        new SharedRound(() -> renewKeyLease(() -> syncState(true, READ_TIMEOUT_MILLIS)));
    this.outageSync = new SharedRound(() -> renewKeyLease(this::syncStateOnce));
    this.storageSync = new SharedRound(() -> renewKeyLease(storage::syncState));
  }

  /** Renews the lease from storage nodes whenever heartbeats do not. */
  void startStorageFallback() {
    scheduler.scheduleRepeating(STORAGE_SYNC_PERIOD_MILLIS, this::syncFromStorageIfDue);
  }

  /** Keeps the revocations current that this storage node passes on to gateways. */
  void startRevocationPolling() {
    SharedRound poll = new SharedRound(this::fetchRevocations);
    scheduler.scheduleRepeating(STORAGE_SYNC_AGE_MILLIS, poll::joinNextRound);
  }

  PendingRevocations getPendingRevocations() {
    return local.getPendingRevocations();
  }

  boolean isKeySetCurrent() {
    return scheduler.getMillis() < keyLeaseEndMillis;
  }

  void expireKeyLease() {
    keyLeaseEndMillis = Long.MIN_VALUE;
    heartbeatRequestMillis = Long.MIN_VALUE;
    minRequestMillis = scheduler.getMillis();
  }

  /** Completes once the local state includes every change committed before the call. */
  CompletableFuture<Empty> syncFromLeader() {
    return linearizableSync.joinNextRound();
  }

  /** Falls back to storage nodes; after a single round of coordinators if {@code inOutage}. */
  CompletableFuture<Empty> syncFromAnySource(boolean inOutage) {
    return (inOutage ? outageSync : linearizableSync)
        .joinNextRound()
        .exceptionallyCompose(_ -> storageSync.joinNextRound());
  }

  /** Applies the response to a heartbeat that was sent at {@code requestMillis}. */
  void followLeader(HeartbeatResponse response, long requestMillis) {
    // A revocation leaves the response when it is published, so the download comes first.
    Runnable confirmKeys =
        () -> {
          local.setPendingRevocations(response.revocations());
          heartbeatRequestMillis = Math.max(heartbeatRequestMillis, requestMillis);
          extendKeyLease(requestMillis);
        };
    if (response.published().version() <= local.getSavedVersion().version()) {
      confirmKeys.run();
    } else if (!download.isRunning()) {
      download.joinNextRound().thenRun(confirmKeys);
    }
  }

  /** Notes that no leader has responded to the heartbeat that was sent at {@code requestMillis}. */
  void recordMissingLeader(long requestMillis) {
    heartbeatRequestMillis = Math.max(heartbeatRequestMillis, requestMillis);
  }

  private CompletableFuture<Empty> syncState(boolean linearizable, long timeoutMillis) {
    SyncRequest request = new SyncRequest(local.getNewestVersion(), linearizable);
    return connection
        .call(CoordinatorRpc.SYNC, request, timeoutMillis)
        .thenCompose(local::applyDelta);
  }

  /** A leader may have returned since the last heartbeat, and created a key that only it has. */
  private CompletableFuture<Empty> syncStateOnce() {
    SyncRequest request = new SyncRequest(local.getNewestVersion(), true);
    return connection
        .callOnce(CoordinatorRpc.SYNC, request, OUTAGE_READ_TIMEOUT_MILLIS)
        .thenCompose(local::applyDelta);
  }

  private void syncFromStorageIfDue() {
    long dueMillis = scheduler.getMillis() + KEY_LEASE_MILLIS - STORAGE_SYNC_AGE_MILLIS;
    if (keyLeaseEndMillis < dueMillis && !storageSync.isRunning()) {
      storageSync.joinNextRound();
    }
  }

  private CompletableFuture<?> renewKeyLease(Supplier<CompletableFuture<Empty>> sync) {
    long requestMillis = scheduler.getMillis();
    return sync.get()
        .thenCompose(_ -> fetchRevocations())
        .thenRun(() -> extendKeyLease(requestMillis));
  }

  /**
   * A published state lacks the revocations that wait for a storage quorum, and only heartbeat
   * responses carry them. Never fails, because requests continue without the coordinators.
   */
  private CompletableFuture<Empty> fetchRevocations() {
    ClusterState state = local.getState();
    if (hasRecentHeartbeat()) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    return connection
        .callOnce(
            CoordinatorRpc.READ_COMMITTED_KEYS, StateVersion.of(state), OUTAGE_READ_TIMEOUT_MILLIS)
        .handle((committed, failure) -> {
          if (failure == null && committed.version() > 0 && !hasRecentHeartbeat()) {
            local.setPendingRevocations(
                PendingRevocations.between(
                    state,
                    committed.keys().stream().collect(Collectors.toMap(AccessKey::id, key -> key)),
                    committed.version()));
          }
          return Empty.INSTANCE;
        });
  }

  /** Returns whether a recent heartbeat has brought the revocations, or has found no leader. */
  private boolean hasRecentHeartbeat() {
    return heartbeatRequestMillis > scheduler.getMillis() - STORAGE_SYNC_AGE_MILLIS;
  }

  /**
   * The lease counts from the request, so a response that waited through a pause renews nothing.
   */
  private void extendKeyLease(long requestMillis) {
    if (requestMillis >= minRequestMillis) {
      keyLeaseEndMillis = Math.max(keyLeaseEndMillis, requestMillis + KEY_LEASE_MILLIS);
    }
  }
}
