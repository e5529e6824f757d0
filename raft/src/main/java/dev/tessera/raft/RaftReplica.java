package dev.tessera.raft;

/** A running replica, as its owner sees it. */
public interface RaftReplica<R> extends ReplicatedLog<R>, AutoCloseable {
  /** Stops the replica and keeps its files. Blocks; never call it from the state machine. */
  @Override
  void close();

  /**
   * Stops the replica and deletes its files. Call it only after the group has committed this
   * replica's removal. Blocks; never call it from the state machine.
   */
  void destroy();
}
