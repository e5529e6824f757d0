package dev.tessera.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.CommitMark;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.CoordinatorRpc.Heartbeat;
import dev.tessera.protocol.cluster.CoordinatorRpc.StateVersion;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.ResumedVersions;
import dev.tessera.protocol.cluster.StateChange;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a new leader's state with the storage nodes' copies, and adopts a newer one. Raft cannot
 * detect that all of its replicas have old or empty disks, but a {@link StorageQuorum} has every
 * published state. See journal/coordinator-recovery.md. Confined to the scheduler.
 */
final class StateRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(StateRecovery.class);
  private static final long READ_TIMEOUT_MILLIS = 1_000;

  /** Keeps a wrong clock from using up the numbers that a resume skips. */
  private static final long MAX_STATE_AGE_MILLIS = Duration.ofDays(5 * 365).toMillis();

  /** Exceeds the membership changes of one volume in any lost history. */
  private static final int RESUME_MEMBERSHIP_GAP = 1 << 16;

  private static final int RESUME_DELETION_ATTEMPT_GAP = 1_000_000;

  /**
   * One node's response.
   *
   * @param delta a snapshot if it is newer than the caller's state; version 0 for an empty disk
   */
  private record Copy(String address, StateDelta delta, CommitMark mark) {}

  /**
   * The newest known state, which is not adopted because another group may serve it.
   *
   * @param addresses its {@link ForeignCoordinators}
   * @param runningAddresses those of {@code addresses} that responded in the last round
   */
  private record ForeignState(
      ClusterState state, List<String> addresses, List<String> runningAddresses) {}

  private final RpcClient client;
  private final ForeignCoordinators foreignCoordinators;
  private final CoordinatorStateMachine machine;
  private final StateWriter writer;
  private final DeferredRevocations deferredRevocations;
  private final int expectedStorageCount;
  private final Set<String> emptyAddresses = new HashSet<>();
  private final Set<String> addressesWithGroups = new TreeSet<>();
  private Set<String> comparedAddresses = Set.of();
  private @Nullable String newerCopyAddress;
  private @Nullable StateDelta backup;
  private @Nullable ForeignState foreignState;
  private boolean reading;
  private boolean acceptsForeignState;
  private boolean acceptsLoss;
  private boolean lossRecorded;
  private boolean complete;

  StateRecovery(
      RpcClient client,
      ForeignCoordinators foreignCoordinators,
      CoordinatorStateMachine machine,
      StateWriter writer,
      DeferredRevocations deferredRevocations,
      int expectedStorageCount) {
    this.deferredRevocations = deferredRevocations;
    this.client = client;
    this.foreignCoordinators = foreignCoordinators;
    this.machine = machine;
    this.writer = writer;
    this.expectedStorageCount = expectedStorageCount;
  }

  boolean isComplete() {
    return complete && deferredRevocations.isEmpty();
  }

  /** Throws {@code OVERLOADED}, which makes a caller retry at this leader, unless complete. */
  void checkComplete() {
    if (!isComplete()) {
      throw new RpcException(RpcException.Code.OVERLOADED, describeWait());
    }
  }

  boolean hasForeignState() {
    return foreignState != null;
  }

  /**
   * Throws {@code UNAVAILABLE}, which makes the node try its other addresses, if it may belong to
   * another group of coordinators. Only a storage node's copy can show an empty group that it does.
   */
  void checkNodeBelongsToGroup(Heartbeat heartbeat) {
    if (hasForeignState()
        || (!complete
            && machine.getState().version() == 0
            && heartbeat.state().version() > 0
            && heartbeat.node().role() != NodeInfo.Role.STORAGE)) {
      throw new RpcException(RpcException.Code.UNAVAILABLE, describeWait());
    }
  }

  String describeWait() {
    if (complete) {
      return "The new coordinator leader is executing deferred revocations.";
    } else if (foreignState != null) {
      // Without a storage quorum, the copy may name coordinators that were decommissioned since.
      return foreignState.runningAddresses().isEmpty() && !isQuorumCompared()
          ? "%s The newest copy so far may be outdated, and belongs to the coordinators at addresses=%s."
              .formatted(describeMissingQuorum(), foreignState.addresses())
          : describeForeignState(foreignState);
    }
    if (!machine.getState().map().groups().isEmpty()) {
      return describeMissingQuorum();
    }
    return !addressesWithGroups.isEmpty()
        ? "The storage nodes at addresses=%s have data, but no running node has the cluster state. Start the others, or run 'tessera state restore'."
            .formatted(addressesWithGroups)
        : "The coordinators wait for a storage node that has the cluster state, or for expected-storage-nodes=%d empty ones to form a new cluster. Start the storage nodes."
            .formatted(expectedStorageCount);
  }

  private boolean isQuorumCompared() {
    return StorageQuorum.of(getNewestState().map()).isReachedBy(comparedAddresses);
  }

  private String describeMissingQuorum() {
    List<String> missingAddresses =
        StorageQuorum.of(getNewestState().map()).listAddresses().stream()
            .filter(address -> !comparedAddresses.contains(address))
            .toList();
    return "The coordinators wait to compare their state with the storage nodes at addresses=%s, which are down or have no copy. Start those nodes. If their copies are lost, run 'tessera state resume'."
        .formatted(missingAddresses);
  }

  private static String describeForeignState(ForeignState foreign) {
    return "These coordinators do not serve, because the cluster state belongs to the coordinators at addresses=%s. %s Exception: if those and these are one group that is being rebuilt, and those have no leader, stop all of them, empty their data directories, and start them with one --coordinators list that names all of them."
        .formatted(
            foreign.addresses(),
            foreign.runningAddresses().isEmpty()
                ? "Start those, with empty data directories if their disks are lost, and stop these. Only if those will never run again, run 'tessera state resume'."
                : "Those at addresses=%s are running. Use them in --coordinators, and stop these."
                    .formatted(foreign.runningAddresses()));
  }

  private ClusterState getNewestState() {
    return foreignState == null ? machine.getState() : foreignState.state();
  }

  /** Learns of storage nodes that an old or empty state does not list. */
  void recordHeartbeat(Heartbeat heartbeat) {
    if (complete || heartbeat.node().role() != NodeInfo.Role.STORAGE) {
      return;
    }
    String address = heartbeat.node().ref().address();
    if (heartbeat.state().version() > machine.getState().version()) {
      newerCopyAddress = address;
    } else if (emptyAddresses.size() + addressesWithGroups.size() < NodeTracker.MAX_NODE_COUNT) {
      addressesWithGroups.remove(address);
      (heartbeat.startedWithGroups() ? addressesWithGroups : emptyAddresses).add(address);
    }
  }

  /**
   * Treats {@code snapshot} as one more copy. Throws {@code OVERLOADED} until it is the newest
   * known state, and {@code INVALID} if it must not replace that, or cannot be committed.
   */
  void restoreBackup(StateDelta snapshot) {
    ClusterState state = getNewestState();
    if (state.clusterId() != 0 && state.clusterId() != snapshot.clusterId()) {
      throw Edit.createRejection(
          "The backup belongs to clusterId=%x, and the coordinators to clusterId=%x. Nothing was restored."
              .formatted(snapshot.clusterId(), state.clusterId()));
    } else if (snapshot.version() < state.version()) {
      throw Edit.createRejection(
          "The cluster has stateVersion=%d, which is newer than the backup's stateVersion=%d. Nothing was restored."
              .formatted(state.version(), snapshot.version()));
    } else if (snapshot.version() > state.version() && complete) {
      throw Edit.createRejection(
          "The coordinators and a storage quorum agree on stateVersion=%d, so the backup's stateVersion=%d does not describe these disks. Nothing was restored."
              .formatted(state.version(), snapshot.version()));
    } else if (snapshot.version() > state.version()) {
      backup = snapshot;
      throw new RpcException(RpcException.Code.OVERLOADED, "The backup is not committed yet");
    }
    checkNoForeignCoordinatorRuns();
    if (foreignState != null) {
      throw Edit.createRejection(
          """
          The backup is not saved, because it belongs to the coordinators at addresses=%s. \
          This leader has it in memory until the next election, and only a forced resume saves it. \
          Run 'tessera state resume', and use --force only if that shows stateVersion=%d or later. \
          Otherwise repeat this command.\
          """
              .formatted(foreignState.addresses(), snapshot.version()));
    }
  }

  private void checkNoForeignCoordinatorRuns() {
    if (foreignState != null && !foreignState.runningAddresses().isEmpty()) {
      throw Edit.createRejection(describeWait());
    }
  }

  /**
   * Lets the recovery complete without a quorum if {@code force}, and otherwise throws {@code
   * INVALID} with the possible loss. Throws {@code OVERLOADED} until the recovery is complete.
   */
  void resumeWithoutQuorum(boolean force) {
    checkNoForeignCoordinatorRuns();
    ClusterState state = getNewestState();
    if (complete) {
      return;
    } else if (state.map().groups().isEmpty()) {
      throw Edit.createRejection(describeWait());
    } else if (!force) {
      throw Edit.createRejection(
          """
          The newest available state has stateVersion=%d, bucketCount=%d and keyCount=%d. Any later change is lost: \
          deleted keys and revoked grants work again, later buckets are gone, and so are objects that were \
          written to later volumes and groups or moved to other nodes. \
          Restore any newer backup first. To continue with this state, repeat the command with --force.\
          """
                  .formatted(state.version(), state.buckets().size(), state.accessKeys().size())
              + (isQuorumCompared() ? "" : " " + describeMissingQuorum())
              + (foreignState == null
                  ? ""
                  : " First make sure that the coordinators at addresses=%s are stopped permanently, not only cut off: a gateway that still follows them would honor deleted keys."
                      .formatted(foreignState.addresses())));
    }
    acceptsLoss = true;
    acceptsForeignState |= hasForeignState();
    checkComplete();
  }

  /** Starts a round of reads, unless one is running. */
  void startRound() {
    if (reading) {
      return;
    }
    reading = true;
    if (complete) {
      deferredRevocations.executeAll().whenComplete((_, _) -> reading = false);
      return;
    }
    ClusterState state = getNewestState();
    StorageQuorum quorum = StorageQuorum.of(state.map());
    List<CompletableFuture<Copy>> reads =
        Stream.concat(quorum.listAddresses().stream(), Stream.ofNullable(newerCopyAddress))
            .distinct()
            .map(address -> readCopy(address, state))
            .toList();
    newerCopyAddress = null;
    Futures.collectSuccesses(reads)
        .thenCompose(copies -> evaluateCopies(state, quorum, copies))
        .whenComplete((recovered, failure) -> {
          complete = failure == null && recovered;
          reading = false;
        });
  }

  private CompletableFuture<Copy> readCopy(String address, ClusterState state) {
    CompletableFuture<CommitMark> mark =
        client.call(
            address, CoordinatorRpc.RAISE_COMMIT_MARK, CommitMark.NONE, READ_TIMEOUT_MILLIS);
    return client
        .call(
            address, CoordinatorRpc.READ_RECOVERY_COPY, StateVersion.of(state), READ_TIMEOUT_MILLIS)
        .thenCombine(mark, (delta, savedMark) -> new Copy(address, delta, savedMark));
  }

  /** Returns whether the recovery is complete. */
  private CompletableFuture<Boolean> evaluateCopies(
      ClusterState state, StorageQuorum quorum, List<Copy> copies) {
    StateDelta newest =
        Stream.concat(copies.stream().map(Copy::delta), Stream.ofNullable(backup))
            .max(Comparator.comparingLong(StateDelta::version))
            .orElseGet(state::toEmptyDelta);
    backup = null;
    if (newest.version() > state.version()) {
      // The next round reads the quorum of that state, which may have a newer one still.
      return adoptUnlessForeign(ClusterState.EMPTY.apply(newest)).thenApply(_ -> false);
    }
    comparedAddresses =
        copies.stream()
            .filter(copy -> copy.delta().version() > 0)
            .map(Copy::address)
            .collect(Collectors.toSet());
    if (hasForeignState()) {
      return adoptUnlessForeign(state).thenApply(_ -> false);
    }
    CommitMark highestMark =
        copies.stream().map(Copy::mark).max(Comparator.naturalOrder()).orElse(CommitMark.NONE);
    if (newerCopyAddress != null) {
      return completedFuture(false);
    } else if (state.map().groups().isEmpty()) {
      return completedFuture(
          emptyAddresses.size() >= expectedStorageCount && addressesWithGroups.isEmpty());
    } else if (quorum.isReachedBy(comparedAddresses) && !acceptsForeignState) {
      // A node outside this quorum may have an unpublished state with the mark's version.
      return highestMark.isAfter(machine.getCommitMark(state))
          ? writer.advanceVersion(highestMark.version(), List.of(), !lossRecorded)
          : completedFuture(true);
    } else if (acceptsLoss) {
      // The gap also keeps foreign coordinators that still run from saving a version.
      LOG.warn(
          "Resuming with stateVersion={} without {}",
          state.version(),
          acceptsForeignState ? "its coordinators" : "a storage quorum");
      // An earlier resume may have skipped the same gaps from this state, but not its age since.
      long ageMillis = Math.clamp(writer.getAgeMillis(state), 0, MAX_STATE_AGE_MILLIS);
      int ageSeconds = (int) (ageMillis / 1_000);
      // A node that returns with a later, abandoned version must get a snapshot.
      return writer.advanceVersion(
          Math.max(state.version(), highestMark.version())
              + ResumedVersions.RESUME_VERSION_GAP
              + ageMillis,
          Stream.concat(
                  state.map().volumes().stream()
                      .map(volume -> skipMembershipVersions(volume, ageSeconds)),
                  state.buckets().values().stream()
                      .map(bucket -> skipDeletionAttempts(bucket, ageSeconds)))
              .toList(),
          !lossRecorded);
    }
    return completedFuture(false);
  }

  private CompletableFuture<Void> adoptUnlessForeign(ClusterState newer) {
    List<String> addresses = foreignCoordinators.listAddresses(newer.map());
    if (addresses.isEmpty()) {
      return adoptState(newer);
    }
    return foreignCoordinators
        .findRunningAddresses(addresses)
        .thenCompose(runningAddresses -> {
          if (acceptsForeignState && runningAddresses.isEmpty()) {
            return adoptState(newer);
          }
          // The operator's confirmation did not cover these coordinators.
          acceptsForeignState = false;
          acceptsLoss = false;
          ForeignState foreign = new ForeignState(newer, addresses, runningAddresses);
          if (foreignState == null || !foreignState.addresses().equals(addresses)) {
            LOG.warn("{}", describeForeignState(foreign));
          }
          foreignState = foreign;
          return completedFuture(null);
        });
  }

  private CompletableFuture<Void> adoptState(ClusterState newer) {
    LOG.warn(
        "The coordinators have lost data: replacing stateVersion={} with a copy of stateVersion={}",
        machine.getState().version(),
        newer.version());
    return writer
        .replaceState(newer)
        .thenAccept(applied -> {
          lossRecorded |= applied;
          if (applied) {
            foreignState = null;
          }
        });
  }

  /** The groups may have closed the bucket in a lost attempt, and reopen it only in a later one. */
  private static StateChange skipDeletionAttempts(Bucket bucket, int ageSeconds) {
    return new StateChange.PutBucket(
        bucket.withDeletion(
            bucket.deletionAttempt() + RESUME_DELETION_ATTEMPT_GAP + ageSeconds,
            bucket.deleting(),
            bucket.deletionDeadlineMillis()));
  }

  /** A replica rejects writes and repairs below the highest version that it has seen. */
  private static StateChange skipMembershipVersions(Volume volume, int ageSeconds) {
    return new StateChange.PutVolume(
        new Volume(
            volume.id(),
            volume.membershipVersion() + RESUME_MEMBERSHIP_GAP + ageSeconds,
            volume.replicas(),
            volume.writable(),
            volume.incomingIds(),
            volume.lostStoreIds()));
  }
}
