package dev.tessera.raft;

import dev.tessera.rpc.NodeRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Operations on the replicas of a group that has lost its majority. Callable from any thread. */
public interface LogRecovery {
  /**
   * What a replica has on disk, whether or not it has applied it.
   *
   * @param lastTerm the term of the last entry, or 0 for an empty log
   * @param voters the newest configuration in the log
   * @param abstaining whether the replica has discarded its log and has not caught up since
   * @param lastAppendAgeMillis the time since the last append, or -1 if this run has made none
   */
  record LogSummary(
      long lastTerm,
      long lastIndex,
      List<NodeRef> voters,
      boolean abstaining,
      long lastAppendAgeMillis) {
    /** Returns whether a group can restart from this log. */
    public boolean isIntact() {
      return lastTerm > 0 && !abstaining;
    }
  }

  /** Returns null unless the replica of {@code groupName} is running. */
  @Nullable LogSummary summarizeLog(String groupName);

  /**
   * Returns the first index with a term above {@code term}, or a later index if the log has been
   * compacted. Returns 0 if there is none, or if the replica of {@code groupName} is not running.
   */
  long findFirstIndexAfterTerm(String groupName, long term);

  /**
   * Makes {@code voters} the configuration without a commit, which loses every entry that none of
   * them has. It takes effect only while the log is intact and has no term above {@code lastTerm},
   * so it can be repeated at any time. With a {@code lastTerm} of 0, the empty log of a voter that
   * does not abstain counts as intact. The former voters must never run again.
   */
  void resetVoters(String groupName, List<NodeRef> voters, long lastTerm);

  /**
   * Like {@link #resetVoters}, where the other {@code voters} have empty logs, and this replica may
   * have one too. It revokes the former voters, and starts an election. Repeat it until there is a
   * leader.
   */
  void replaceEmptyVoters(String groupName, List<NodeRef> voters, long lastTerm);

  /** Stops the replica, which starts again without its log and abstains until it has caught up. */
  void discardLog(String groupName, String reason);

  /** Gives up the node's ID. The process stops, and its next start has an empty directory. */
  void retireNode(String reason);
}
