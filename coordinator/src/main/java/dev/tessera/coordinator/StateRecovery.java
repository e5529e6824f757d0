package dev.tessera.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.coordinator.StorageCopies.Copy;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.CoordinatorRpc.Heartbeat;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a new leader's state with the storage nodes' copies, and adopts a newer one. Raft cannot
 * detect that all of its replicas have old or empty disks, but a majority of the storage nodes has
 * every acknowledged command. See journal/coordinator-recovery.md. Confined to the scheduler.
 */
final class StateRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(StateRecovery.class);

  /**
   * Added to an adopted version once a quorum has no newer one. A node that was not read may have
   * later, unacknowledged versions, and must get a snapshot instead of deltas that reuse their
   * numbers.
   */
  private static final long SKIPPED_VERSION_COUNT = 1_000_000;

  private final StorageCopies storage;
  private final CoordinatorStateMachine machine;
  private final StateWriter writer;
  private final int expectedStorageCount;
  private final Set<String> reportedAddresses = new HashSet<>();
  private List<String> missingAddresses;
  private @Nullable String newerCopyAddress;
  private boolean reading;
  private boolean adopted;
  private boolean complete;

  StateRecovery(
      StorageCopies storage,
      CoordinatorStateMachine machine,
      StateWriter writer,
      int expectedStorageCount) {
    this.storage = storage;
    this.machine = machine;
    this.writer = writer;
    this.expectedStorageCount = expectedStorageCount;
    this.missingAddresses = listMemberAddresses(machine.getState());
  }

  boolean isComplete() {
    return complete;
  }

  /** Throws {@code OVERLOADED}, which makes a caller retry at this leader, unless complete. */
  void checkComplete() {
    if (complete) {
      return;
    }
    throw new RpcException(
        RpcException.Code.OVERLOADED,
        machine.getState().map().groups().isEmpty()
            ? "The coordinators wait for a storage node that has the cluster state, or for expected-storage-nodes=%d empty ones to form a new cluster. Start the storage nodes"
                .formatted(expectedStorageCount)
            : "The coordinators wait to compare their state with the storage nodes at addresses=%s. Start those nodes, with an empty data directory if the disk is lost"
                .formatted(missingAddresses));
  }

  /** Learns of storage nodes that an old or empty state does not list. */
  void recordHeartbeat(Heartbeat heartbeat) {
    if (complete || heartbeat.node().role() != NodeInfo.Role.STORAGE) {
      return;
    }
    String address = heartbeat.node().ref().address();
    if (heartbeat.state().version() > machine.getState().version()) {
      newerCopyAddress = address;
    } else if (reportedAddresses.size() < expectedStorageCount) {
      reportedAddresses.add(address);
    }
  }

  /** Starts a round of reads, unless one is running. */
  void startRound() {
    if (reading) {
      return;
    }
    reading = true;
    ClusterState state = machine.getState();
    List<String> addresses =
        newerCopyAddress == null ? listMemberAddresses(state) : List.of(newerCopyAddress);
    newerCopyAddress = null;
    storage
        .readCopies(addresses, state)
        .thenCompose(copies -> evaluateCopies(state, copies))
        .whenComplete((recovered, failure) -> {
          complete = failure == null && recovered;
          reading = false;
        });
  }

  /** Returns whether the recovery is complete. */
  private CompletableFuture<Boolean> evaluateCopies(ClusterState state, List<Copy> copies) {
    StateDelta newest =
        copies.stream()
            .map(Copy::delta)
            .max(Comparator.comparingLong(StateDelta::version))
            .orElseGet(state::toEmptyDelta);
    if (newest.version() > state.version()) {
      LOG.warn(
          "The coordinators have lost data: replacing stateVersion={} with a storage node's stateVersion={}",
          state.version(),
          newest.version());
      adopted = true;
      // The next round reads the members of the adopted state, which may have a newer one still.
      return writer
          .replaceState(ClusterState.EMPTY.apply(newest), newest.version())
          .thenApply(_ -> false);
    }
    List<String> members = listMemberAddresses(state);
    List<String> responded = copies.stream().map(Copy::address).toList();
    missingAddresses = members.stream().filter(address -> !responded.contains(address)).toList();
    long savedCount =
        copies.stream()
            .filter(copy -> copy.delta().version() > 0 && members.contains(copy.address()))
            .count();
    boolean hasQuorum =
        members.isEmpty()
            ? reportedAddresses.size() >= expectedStorageCount
            : savedCount > members.size() / 2 || missingAddresses.isEmpty();
    if (!hasQuorum || newerCopyAddress != null) {
      return completedFuture(false);
    }
    return adopted
        ? writer.replaceState(state, state.version() + SKIPPED_VERSION_COUNT)
        : completedFuture(true);
  }

  private static List<String> listMemberAddresses(ClusterState state) {
    return StorageCopies.listMembers(state).stream().map(NodeRef::address).toList();
  }
}
