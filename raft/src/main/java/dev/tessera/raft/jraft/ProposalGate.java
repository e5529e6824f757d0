package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.Task;
import java.util.ArrayList;
import java.util.List;

/** Passes proposals to JRaft in order, and can delay them. Thread-safe. */
final class ProposalGate {
  private final NodeImpl node;

  /** {@link PendingResults} limits their number. */
  private final List<Task> delayedTasks = new ArrayList<>();

  private boolean paused;

  ProposalGate(NodeImpl node) {
    this.node = node;
  }

  synchronized void submitTask(Task task) {
    if (paused) {
      delayedTasks.add(task);
    } else {
      node.apply(task);
    }
  }

  synchronized void pauseProposals() {
    paused = true;
  }

  synchronized void resumeProposals() {
    paused = false;
    delayedTasks.forEach(node::apply);
    delayedTasks.clear();
  }
}
