package dev.tessera.coordinator;

import dev.tessera.raft.RaftHost;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * What a coordinator takes from its process.
 *
 * @param client belongs to {@code scheduler}
 * @param blockingExecutor runs file operations
 * @param wallClock dates new buckets, and expires commands
 * @param addresses the RPC addresses of the founding coordinators; for a later one, of the current
 */
public record CoordinatorContext(
    Scheduler scheduler,
    RpcClient client,
    Executor blockingExecutor,
    RandomGenerator random,
    InstantSource wallClock,
    RaftHost raftHost,
    List<String> addresses,
    CoordinatorSettings settings) {
  private static final int REDUNDANT_COORDINATOR_COUNT = 3;

  NodeRef getSelf() {
    return raftHost.getSelf();
  }

  /** Returns the number of live coordinators below which none is removed. */
  int getMinCoordinatorCount() {
    return Math.min(REDUNDANT_COORDINATOR_COUNT, addresses.size());
  }
}
