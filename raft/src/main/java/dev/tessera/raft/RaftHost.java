package dev.tessera.raft;

import dev.tessera.rpc.NodeRef;
import java.util.List;

/** The Raft replicas of one process. */
public interface RaftHost extends AutoCloseable {
  /** Returns the identity that every replica of this process has in its group. */
  NodeRef getSelf();

  /** Returns the names of the replicas on disk, whether open or not. Blocks. */
  List<String> listGroups();

  /**
   * Starts the replica of {@code groupName}, and creates it if it is not on disk. Blocks.
   *
   * @param groupName a letter, followed by letters, digits, {@code -} and {@code _}
   * @param initialVoters the group's first voters, the same on every node. They become the
   *     replica's configuration only if this node is one of them and has never created this group
   *     before. Any other new replica is empty, and waits for the leader's {@link
   *     ReplicatedLog#addVoter}.
   */
  <R> RaftReplica<R> openReplica(
      String groupName, List<NodeRef> initialVoters, StateMachine<R> stateMachine);

  /** Stops awaiting the voters of the closed replica of {@code groupName} until it opens again. */
  void suspendVerification(String groupName);

  /** Closes every open replica. Blocks. */
  @Override
  void close();
}
