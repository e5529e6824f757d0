package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.State;
import dev.tessera.raft.LogRecovery;
import dev.tessera.raft.LogRecovery.LogSummary;
import dev.tessera.raft.jraft.storage.ReplicaDisk;
import dev.tessera.raft.jraft.storage.SegmentLogStorage;
import dev.tessera.raft.jraft.support.PeerIds;
import dev.tessera.rpc.NodeRef;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements {@link LogRecovery} for one running replica. */
final class VoterReset {
  private static final Logger LOG = LoggerFactory.getLogger(VoterReset.class);

  private record Request(List<NodeRef> voters, long lastTerm, boolean replacesVoters) {}

  private final ReplicaNode node;
  private final ReplicaDisk disk;
  private final SegmentLogStorage logStorage;
  private final RollbackGuard guard;
  private final AtomicReference<@Nullable Request> pendingRequest = new AtomicReference<>();

  VoterReset(
      ReplicaNode node, ReplicaDisk disk, SegmentLogStorage logStorage, RollbackGuard guard) {
    this.node = node;
    this.disk = disk;
    this.logStorage = logStorage;
    this.guard = guard;
  }

  LogSummary summarizeLog() {
    return new LogSummary(
        disk.getLastTerm(),
        disk.getDurableIndex(),
        node.getCurrentConf().getPeers().stream().map(PeerIds::toNodeRef).toList(),
        !disk.canVote(),
        logStorage.getLastAppendAgeMillis());
  }

  long findFirstIndexAfterTerm(long term) {
    return logStorage.getTermBoundaries().findFirstIndexAfterTerm(term);
  }

  void requestReset(List<NodeRef> voters, long lastTerm) {
    pendingRequest.set(new Request(voters, lastTerm, false));
  }

  void requestReplacement(List<NodeRef> voters, long lastTerm) {
    pendingRequest.set(new Request(voters, lastTerm, true));
  }

  /** Syncs the vote file, so it runs on the replica's control thread. */
  void resetIfRequested() throws IOException {
    Request request = pendingRequest.getAndSet(null);
    // A sole voter elects itself without a message that the guard could reject.
    if (request == null || disk.getLastTerm() > request.lastTerm() || !guard.isDiskVerified()) {
      return;
    }
    LogSummary log = summarizeLog();
    if (!request.replacesVoters()) {
      // With lastTerm=0, the survivors have never received an entry.
      if (log.isIntact()
          || (request.lastTerm() == 0 && !log.abstaining() && !log.voters().isEmpty())) {
        resetVoters(log, request);
      }
    } else if (!log.abstaining() && node.getNodeState() == State.STATE_FOLLOWER) {
      // A former voter that returns may have other entries in the terms that follow.
      guard.revokeNodes(
          log.voters().stream().filter(voter -> !request.voters().contains(voter)).toList());
      resetVoters(log, request);
      node.startElection();
    }
  }

  private void resetVoters(LogSummary log, Request request) {
    if (!Set.copyOf(log.voters()).equals(Set.copyOf(request.voters()))) {
      Status status =
          node.resetPeers(
              new Configuration(request.voters().stream().map(PeerIds::toPeerId).toList()));
      LOG.warn(
          "Restarting group={} with voters={} at lastIndex={}: {}",
          node.getGroupId(),
          request.voters(),
          log.lastIndex(),
          status);
    }
  }
}
