package dev.tessera.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.coordinator.client.SharedRound;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.CommitMark;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.CoordinatorRpc.StateVersion;
import dev.tessera.protocol.cluster.PendingRevocations;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes each committed state to a {@link StorageQuorum}, and only then publishes it to nodes and
 * clients. So {@link StateRecovery} finds every state that was acknowledged or acted on. Only
 * {@link PendingRevocations} are enforced earlier. Confined to the scheduler.
 */
final class StatePublisher {
  private static final long WRITE_TIMEOUT_MILLIS = 2_000;
  private static final long RETRY_DELAY_MILLIS = 500;

  private final Scheduler scheduler;
  private final RpcClient client;
  private final CoordinatorStateMachine machine;
  private final SharedRound publication = new SharedRound(this::writeToQuorum);
  private @Nullable ClusterState published;
  private CommitMark savedMark = CommitMark.NONE;
  private @Nullable String waitReason;
  private PendingRevocations pendingRevocations = PendingRevocations.NONE;
  private long nextRetryMillis = Long.MIN_VALUE;

  StatePublisher(Scheduler scheduler, RpcClient client, CoordinatorStateMachine machine) {
    this.scheduler = scheduler;
    this.client = client;
    this.machine = machine;
  }

  /** Throws {@code OVERLOADED} until this leader has published a state. */
  ClusterState getPublishedState() {
    if (published == null) {
      checkNotWaiting();
      throw new RpcException(
          RpcException.Code.OVERLOADED, "The new coordinator leader is publishing its state");
    }
    return published;
  }

  /** Returns an empty map until this leader has published a state. */
  ClusterMap getPublishedMap() {
    return published == null ? ClusterMap.EMPTY : published.map();
  }

  PendingRevocations getPendingRevocations() {
    return pendingRevocations;
  }

  /** Returns why the last round failed, or null if it succeeded. */
  @Nullable String getWaitReason() {
    return waitReason;
  }

  /** Throws {@code OVERLOADED}, which makes a caller retry at this leader, after a failed round. */
  void checkNotWaiting() {
    if (waitReason != null) {
      throw new RpcException(RpcException.Code.OVERLOADED, waitReason);
    }
  }

  /** Starts to publish a change that no request waits for, or repeats a failed round. */
  void startRound() {
    if (!publication.isRunning() && scheduler.getMillis() >= nextRetryMillis) {
      publication.joinNextRound();
    }
  }

  /** Completes when the committed {@code version}, or a later one, is published. */
  CompletableFuture<Empty> publishVersion(long version) {
    if (published != null && published.version() >= version) {
      return completedFuture(Empty.INSTANCE);
    }
    checkNotWaiting();
    return publication.joinNextRound();
  }

  /** Completes when every bucket and key change that was committed before the call is published. */
  private CompletableFuture<Empty> publishBucketsAndKeys() {
    ClusterState state = machine.getState();
    if (published != null
        && published.buckets().equals(state.buckets())
        && published.accessKeys().equals(state.accessKeys())) {
      return completedFuture(Empty.INSTANCE);
    }
    checkNotWaiting();
    return publication.joinNextRound();
  }

  /**
   * Like {@link #publishBucketsAndKeys}, but skips key changes that wait for a quorum. None of them
   * was acknowledged, and one revocation must not block every bucket lookup.
   */
  CompletableFuture<Empty> publishForRead() {
    return waitReason != null
            && published != null
            && published.buckets().equals(machine.getState().buckets())
        ? completedFuture(Empty.INSTANCE)
        : publishBucketsAndKeys();
  }

  /** Completes when a new leader would notice the loss of any audit record that is committed. */
  CompletableFuture<Empty> saveCommitMark() {
    if (!machine.getCommitMark(machine.getState()).isAfter(savedMark)) {
      return completedFuture(Empty.INSTANCE);
    }
    checkNotWaiting();
    return publication.joinNextRound();
  }

  private CompletableFuture<Empty> writeToQuorum() {
    ClusterState state = machine.getState();
    CommitMark mark = machine.getCommitMark(state);
    boolean isPublished = published != null && published.version() == state.version();
    if (isPublished && !mark.isAfter(savedMark)) {
      return completedFuture(Empty.INSTANCE);
    }
    ClusterState base = published == null ? state : published;
    // Coordinators that are restored to the old placement read a quorum of that placement.
    List<StorageQuorum> quorums =
        List.of(StorageQuorum.of(state.map()), StorageQuorum.of(base.map(), state.map()));
    StateDelta delta = machine.getDelta(base.version(), state);
    // The mark comes first, so that no node has a version of which a quorum knows nothing.
    CompletableFuture<Empty> marked =
        mark.equals(CommitMark.NONE)
            ? completedFuture(Empty.INSTANCE)
            : callQuorums(quorums, address -> raiseMark(address, mark));
    return marked
        .thenCompose(_ ->
            isPublished
                ? completedFuture(Empty.INSTANCE)
                : callQuorums(
                    quorums,
                    address ->
                        writeState(address, delta, state)
                            .thenApply(saved -> saved.version() == state.version())))
        .thenApply(_ -> {
          published = state;
          savedMark = mark;
          waitReason = null;
          if (state.version() >= pendingRevocations.version()) {
            pendingRevocations = PendingRevocations.NONE;
          }
          return Empty.INSTANCE;
        });
  }

  /** Completes as soon as {@code save} has returned true for each of {@code quorums}. */
  private CompletableFuture<Empty> callQuorums(
      List<StorageQuorum> quorums, Function<String, CompletableFuture<Boolean>> save) {
    Set<String> missingAddresses = new TreeSet<>();
    quorums.forEach(quorum -> missingAddresses.addAll(quorum.listAddresses()));
    Set<String> savedAddresses = new HashSet<>();
    CompletableFuture<Empty> result = new CompletableFuture<>();
    Runnable completeIfSaved =
        () -> {
          if (!result.isDone()
              && quorums.stream().allMatch(quorum -> quorum.isReachedBy(savedAddresses))) {
            result.complete(Empty.INSTANCE);
          }
        };
    List<CompletableFuture<Void>> writes =
        List.copyOf(missingAddresses).stream()
            .map(address ->
                save.apply(address)
                    .thenAccept(isSaved -> {
                      if (isSaved) {
                        savedAddresses.add(address);
                        missingAddresses.remove(address);
                        completeIfSaved.run();
                      }
                    }))
            .toList();
    completeIfSaved.run();
    Futures.onComplete(
        Futures.collectSuccesses(writes),
        _ -> {
          if (!result.isDone()) {
            result.completeExceptionally(recordFailure(missingAddresses));
          }
        },
        result::completeExceptionally);
    return result;
  }

  private CompletableFuture<Boolean> raiseMark(String address, CommitMark mark) {
    return client
        .call(address, CoordinatorRpc.RAISE_COMMIT_MARK, mark, WRITE_TIMEOUT_MILLIS)
        .thenApply(saved -> !mark.isAfter(saved));
  }

  private RpcException recordFailure(Set<String> missingAddresses) {
    nextRetryMillis = scheduler.getMillis() + RETRY_DELAY_MILLIS;
    if (published != null) {
      pendingRevocations = PendingRevocations.between(published, machine.getState());
    }
    String reason =
        "Bucket, key and placement changes wait, because the storage nodes at addresses=%s have not saved the cluster state. Start them and check their disks, or decommission those that are lost. A change that was already accepted takes effect then.%s"
            .formatted(
                missingAddresses,
                published == null
                    ? ""
                    : " Gateways that reach the coordinators already enforce revocations.");
    waitReason = reason;
    return new RpcException(RpcException.Code.OVERLOADED, reason);
  }

  /** Returns the node's saved version. A node that lacks the base of {@code delta} gets another. */
  private CompletableFuture<StateVersion> writeState(
      String address, StateDelta delta, ClusterState state) {
    return writeDelta(address, delta)
        .thenCompose(saved ->
            saved.version() >= state.version()
                ? completedFuture(saved)
                : writeDelta(address, machine.getDelta(saved.version(), state)));
  }

  private CompletableFuture<StateVersion> writeDelta(String address, StateDelta delta) {
    return client.call(address, CoordinatorRpc.WRITE_RECOVERY_COPY, delta, WRITE_TIMEOUT_MILLIS);
  }
}
