package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;

/** A JRaft node whose lock an event loop can try without waiting. */
final class ReplicaNode extends NodeImpl {
  ReplicaNode(String groupName, PeerId self) {
    super(groupName, self);
  }

  /** Runs {@code task} with the node's lock, if the lock is free. Returns whether it ran. */
  boolean tryRunLocked(Runnable task) {
    if (!writeLock.tryLock()) {
      return false;
    }
    try {
      task.run();
      return true;
    } finally {
      writeLock.unlock();
    }
  }
}
