package dev.tessera.raft.jraft.storage;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import java.io.IOException;

/** JRaft's view of the term and vote. Unlike JRaft's own file, this one has a checksum. */
public final class VoteStorage implements RaftMetaStorage {
  private final ReplicaDisk disk;
  private final ReplicaFailure failure;

  public VoteStorage(ReplicaDisk disk, ReplicaFailure failure) {
    this.disk = disk;
    this.failure = failure;
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public long getTerm() {
    return disk.getRecord().term();
  }

  @Override
  public PeerId getVotedFor() {
    String votedFor = disk.getRecord().votedFor();
    return votedFor.isEmpty() ? PeerId.emptyPeer() : PeerId.parsePeer(votedFor);
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId candidate) {
    return setTermAndVotedFor(getTerm(), candidate);
  }

  @Override
  public boolean setTermAndVotedFor(long term, PeerId candidate) {
    try {
      return !failure.hasFailed()
          && disk.storeVote(term, candidate.isEmpty() ? "" : candidate.toString());
    } catch (IOException exception) {
      failure.report(exception);
      return false;
    }
  }
}
