package dev.tessera.raft;

import java.util.concurrent.CompletableFuture;

/** A running replica, as its owner sees it. */
public interface RaftReplica<R> extends ReplicatedLog<R>, AutoCloseable {
  /**
   * Completes, on an arbitrary thread, when a storage error or a state machine exception has
   * stopped this replica. The owner then closes it and, after a delay, opens it again with a new
   * state machine. A replica that was corrupt reopens empty and is rebuilt from its peers.
   */
  CompletableFuture<Throwable> getFailure();

  /** Returns false while the replica rejects all messages, because its disk may be an old copy. */
  boolean isDiskVerified();

  /** Stops the replica and keeps its files. Blocks; never call it from the state machine. */
  @Override
  void close();

  /**
   * Stops the replica and deletes its files. Call it only after the group has committed this
   * replica's removal. Blocks; never call it from the state machine.
   */
  void destroy();
}
