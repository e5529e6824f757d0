package dev.tessera.raft.jraft.storage;

import com.alipay.sofa.jraft.entity.LogId;
import dev.tessera.rpc.NodeRef;
import java.util.List;

/**
 * What a node remembers about a group apart from the log and the store. It outlives the replica.
 *
 * @param sequence the number of writes of this record; its high 32 bits record an accepted disk
 * @param votedFor a peer ID, or empty
 * @param initialVoters the configuration while the log is empty; none once a log has been discarded
 * @param floorTerm with {@code floorIndex}: the replica takes no part in elections until its log
 *     has reached this log ID, because it has discarded entries that it acknowledged; else 0
 * @param hasPeers whether another voter exists from which the replica could be rebuilt
 */
public record VoteRecord(
    long sequence,
    Phase phase,
    long term,
    String votedFor,
    List<NodeRef> initialVoters,
    long floorTerm,
    long floorIndex,
    boolean hasPeers) {
  /** The state of the replica's directory. The order is part of the disk format. */
  enum Phase {
    /** The directory is absent or incomplete. */
    CREATING,
    ACTIVE,
    /** The directory is to be set aside. */
    CORRUPT,
    /** The directory is to be deleted. */
    DESTROYED
  }

  static VoteRecord create(List<NodeRef> initialVoters) {
    return new VoteRecord(1, Phase.CREATING, 0, "", initialVoters, 0, 0, initialVoters.size() != 1);
  }

  LogId getFloor() {
    return new LogId(floorIndex, floorTerm);
  }

  VoteRecord withNextSequence() {
    return withSequence(sequence + 1);
  }

  VoteRecord withSequence(long next) {
    return new VoteRecord(
        next, phase, term, votedFor, initialVoters, floorTerm, floorIndex, hasPeers);
  }

  VoteRecord withPhase(Phase next) {
    return new VoteRecord(
        sequence, next, term, votedFor, initialVoters, floorTerm, floorIndex, hasPeers);
  }

  VoteRecord withVote(long nextTerm, String candidate) {
    return new VoteRecord(
        sequence, phase, nextTerm, candidate, initialVoters, floorTerm, floorIndex, hasPeers);
  }

  VoteRecord withFloor(LogId floor) {
    return new VoteRecord(
        sequence, phase, term, votedFor, List.of(), floor.getTerm(), floor.getIndex(), hasPeers);
  }

  VoteRecord withPeers(boolean exist) {
    return new VoteRecord(
        sequence, phase, term, votedFor, initialVoters, floorTerm, floorIndex, exist);
  }
}
