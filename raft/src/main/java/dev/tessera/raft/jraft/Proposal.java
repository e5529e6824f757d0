package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import dev.tessera.raft.jraft.support.Statuses;
import java.util.concurrent.CompletableFuture;

/** Carries the result of an entry from the state machine to the proposer. */
final class Proposal<R> implements Closure {
  final CompletableFuture<R> result = new CompletableFuture<>();

  /** JRaft calls this only for an entry that this replica will not apply as its leader. */
  @Override
  public void run(Status status) {
    result.completeExceptionally(Statuses.toException(status));
  }
}
