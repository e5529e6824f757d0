package dev.tessera.raft.jraft;

import com.google.protobuf.Message;
import dev.tessera.disk.CorruptDataException;
import dev.tessera.raft.AcceptanceTerms;
import dev.tessera.raft.identity.DiskReport;
import dev.tessera.raft.identity.NodeIdentity;
import dev.tessera.raft.identity.Observation;
import dev.tessera.raft.identity.Progress;
import dev.tessera.raft.jraft.storage.DiskHealth;
import dev.tessera.raft.jraft.storage.ReplicaDisk;
import dev.tessera.raft.jraft.storage.ReplicaFailure;
import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds this replica's disk position to each message, and checks the positions in each message that
 * it receives. No vote or acknowledgement passes between two replicas if one knows that the other
 * has lost durable state, or while one's disk is not verified.
 */
final class RollbackGuard {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackGuard.class);

  private final ReplicaNode node;
  private final String groupName;
  private final NodeRef self;
  private final NodeIdentity identity;
  private final ReplicaDisk disk;
  private final DiskHealth diskHealth;
  private final ReplicaFailure failure;
  private volatile @Nullable List<NodeRef> storedVoters;

  RollbackGuard(ReplicaNode node, HostResources host, ReplicaDisk disk, ReplicaFailure failure) {
    this.node = node;
    groupName = node.getGroupId();
    this.disk = disk;
    this.failure = failure;
    identity = host.identity();
    diskHealth = host.diskHealth();
    self = identity.getSelf();
  }

  /**
   * Compares the start position with the one in the node's identity file. The coordinators vouch
   * only for that file, so it must vouch for the replica's files.
   */
  void checkStartPosition() {
    failIfRolledBack(identity.getLedger().getObservation(self.id(), groupName), self.id());
    identity.trackReplica(groupName, disk::getProgress);
  }

  /** Starts to verify the disk with the {@code voters} of the configuration that it holds. */
  void startVerification(List<NodeRef> voters) {
    identity.verifyWithVoters(groupName, voters);
    identity.getVerification().recordOpenedGroup(groupName);
    storedVoters = voters;
    if (!isDiskVerified() && !failure.hasFailed()) {
      LOG.warn(
          "The replica of group={} waits until addresses={} confirm that its disk is current",
          groupName,
          identity.getVerification().getAwaitedAddresses());
    }
  }

  boolean isDiskVerified() {
    List<NodeRef> voters = storedVoters;
    boolean isAccepted =
        voters != null && identity.getVerification().isVerifiedForGroup(groupName, voters);
    if (isAcceptancePending()) {
      return false;
    }
    // Read second, because a node's observations are recorded before its acceptance.
    identity.visitPeerObservations(groupName, this::failIfRolledBack);
    return isAccepted && !failure.hasFailed();
  }

  /**
   * Moves the term and the position beyond those of any later run of a disk that an operator has
   * accepted. Syncs the vote file, so it runs on the replica's control thread.
   */
  void applyAcceptance() throws IOException {
    long acceptedSequence = identity.getAcceptedSequence();
    if (!isAcceptancePending() || storedVoters == null) {
      return;
    }
    // A replica without voters joins a running group, and has nothing that could be old.
    if (!node.getCurrentConf().isEmpty()) {
      long term =
          AcceptanceTerms.computeNextTerm(disk.getRecord().term(), Instant.now().getEpochSecond());
      node.raiseTerm(term);
      if (disk.getRecord().term() < term) {
        throw new IOException("Cannot store term=" + term + " after the acceptance of the disk");
      }
    }
    disk.raiseStart(acceptedSequence);
  }

  private boolean isAcceptancePending() {
    return disk.getProgress().start().sequence() < identity.getAcceptedSequence();
  }

  /** Returns once the revocation of {@code nodes} is durable. */
  void revokeNodes(List<NodeRef> nodes) throws IOException {
    nodes.forEach(identity::revokeNode);
    identity.storeLedger();
  }

  Envelope wrapMessage(Message message, int receiverId) {
    return new Envelope(
        groupName,
        self,
        receiverId,
        identity.createReport(receiverId),
        new DiskReport(
            disk.getProgress(), identity.getLedger().getObservation(receiverId, groupName)),
        diskHealth.getCondition(),
        Envelope.Payload.of(message),
        node.sampleAppliedIndex(),
        !disk.canVote());
  }

  /**
   * Returns whether this disk is verified, and both are as new as the other side remembers. Does
   * not block.
   */
  boolean admitMessage(Envelope envelope) {
    if (identity.isFromAbandonedHistory(envelope.generation())) {
      identity.revokeIfCoordinator(envelope.sender());
      return false;
    }
    if (isAcceptancePending()) {
      return false;
    }
    failIfRolledBack(envelope.replica().ofReceiver(), envelope.sender().id());
    return identity.admitReport(envelope.sender(), envelope.generation())
        && !failure.hasFailed()
        && identity
            .getLedger()
            .recordProgress(envelope.sender(), groupName, envelope.replica().progress())
        && isDiskVerified();
  }

  private void failIfRolledBack(@Nullable Observation seen, int observerId) {
    Progress own = disk.getProgress();
    if (seen != null && own.isRolledBackFrom(seen) && !failure.hasFailed()) {
      String reason =
          "group=%s started at %s, but nodeId=%d has seen %s"
              .formatted(groupName, own.start(), observerId, seen.position());
      if (own.start().sequence() < seen.position().sequence()) {
        failure.report(new IOException("The vote file has rolled back: " + reason));
        identity.retireId(reason);
      } else {
        failure.report(new CorruptDataException("The end of the log is missing: " + reason));
      }
    }
  }
}
