package dev.tessera.coordinator.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.CommitMark;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.CoordinatorRpc.StateVersion;
import dev.tessera.protocol.cluster.PendingRevocations;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import java.util.concurrent.CompletableFuture;

/**
 * Serves a storage node's two copies of the {@link ClusterState}. The node and gateways use the
 * <i>published</i> copy. The coordinator leader writes each version to the <i>recovery</i> copy
 * before it publishes that version, and only a new leader reads it. Confined to a scheduler.
 */
final class StateCopyService {
  /** Returns the revocations that wait for a storage quorum. Needs wire version 3. */
  static final RpcMethod<StateVersion, PendingRevocations> READ_REVOCATIONS =
      RpcMethod.of(114, "storage.readRevocations", StateVersion.class, PendingRevocations.class);

  private final LocalState published;
  private final LocalState recovery;
  private final CommitMarkStore marks;

  StateCopyService(LocalState published, LocalState recovery, CommitMarkStore marks) {
    this.marks = marks;
    this.published = published;
    this.recovery = recovery;
  }

  void registerHandlers(RpcServer server, Scheduler scheduler) {
    server.register(
        CoordinatorRpc.SYNC_FROM_STORAGE,
        scheduler,
        caller -> readState(published.getState(), caller));
    server.register(
        CoordinatorRpc.READ_RECOVERY_COPY,
        scheduler,
        caller -> readState(getNewestState(), caller));
    server.register(CoordinatorRpc.WRITE_RECOVERY_COPY, scheduler, this::writeRecoveryCopy);
    server.register(CoordinatorRpc.RAISE_COMMIT_MARK, scheduler, this::raiseMark);
    server.register(READ_REVOCATIONS, scheduler, this::readRevocations);
  }

  /** A later state may have granted again what a node that is behind considers revoked. */
  private CompletableFuture<PendingRevocations> readRevocations(StateVersion caller) {
    ClusterState state = published.getState();
    caller.checkSameCluster(state);
    PendingRevocations pending = published.getPendingRevocations();
    // A deferred revocation has no version yet, and is in the next state that is published.
    long version = pending.version() == Long.MAX_VALUE ? state.version() + 1 : pending.version();
    return completedFuture(
        state.version() < caller.version()
            ? PendingRevocations.NONE
            : new PendingRevocations(version, pending.deletedKeyIds(), pending.narrowedKeys()));
  }

  private CompletableFuture<CommitMark> raiseMark(CommitMark mark) {
    new StateVersion(mark.clusterId(), mark.version()).checkSameCluster(getNewestState());
    return marks.raiseMark(mark);
  }

  private ClusterState getNewestState() {
    return recovery.getState().version() > published.getState().version()
        ? recovery.getState()
        : published.getState();
  }

  private static CompletableFuture<StateDelta> readState(ClusterState state, StateVersion caller) {
    caller.checkSameCluster(state);
    return completedFuture(
        state.version() > caller.version() ? state.toSnapshot() : state.toEmptyDelta());
  }

  private CompletableFuture<StateVersion> writeRecoveryCopy(StateDelta delta) {
    new StateVersion(delta.clusterId(), delta.version()).checkSameCluster(getNewestState());
    // The base must match exactly: this copy may have a change that restored coordinators lack.
    boolean hasBase =
        delta.baseVersion() == 0
            || delta.baseVersion() == recovery.getNewestVersion().version()
            || delta.baseVersion() == recovery.getSavedVersion().version();
    return hasBase
        ? recovery.applyDelta(delta).thenApply(_ -> recovery.getSavedVersion())
        : completedFuture(recovery.getSavedVersion());
  }
}
