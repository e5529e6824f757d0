package dev.tessera.raft.jraft;

import dev.tessera.raft.jraft.support.Threads;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link ReplicaEraser}s of a host on one thread, so that they take at most one of
 * RocksDB's compaction threads. Thread-safe.
 */
public final class HostEraser {
  /**
   * The erasure of one replica's files.
   *
   * @param erasedBeforeMillis 0 if it is unknown, as for a replica that is new or closed
   * @param limitMillis see {@link ReplicaEraser#getLimitMillis}; {@link Long#MAX_VALUE} for a
   *     replica that is new or closed
   * @param remainingBytes the tables that the running pass has yet to rewrite
   * @param passCount the passes that this process has completed
   * @param failureCount the failed steps since the last one that succeeded
   * @param failure the message of the last of those, or an empty string
   */
  public record ReplicaStatus(
      String groupName,
      long erasedBeforeMillis,
      long limitMillis,
      long remainingBytes,
      long passCount,
      int failureCount,
      String failure) {}

  private record Steps(long passCount, int failureCount, String failure) {
    static final Steps NONE = new Steps(0, 0, "");
  }

  private static final long STEP_PAUSE_MILLIS = 1_000;
  private static final Logger LOG = LoggerFactory.getLogger(HostEraser.class);

  private final Map<String, JraftReplica<?>> replicas;
  private final Supplier<List<String>> groupLister;
  private final Map<String, Steps> stepsByGroupName = new ConcurrentHashMap<>();

  /** A replica that is reopened without its time has no older files than it had before. */
  private final Map<String, Long> knownLimitsByGroupName = new ConcurrentHashMap<>();

  private final ScheduledExecutorService executor = Threads.createTimer("raft-erase");
  private volatile List<String> storedGroupNames;

  /** {@code groupLister} returns the groups with files, whether or not they are open. */
  HostEraser(Map<String, JraftReplica<?>> replicas, Supplier<List<String>> groupLister) {
    this.replicas = replicas;
    this.groupLister = groupLister;
    storedGroupNames = groupLister.get();
    executor.scheduleWithFixedDelay(
        this::runSteps, STEP_PAUSE_MILLIS, STEP_PAUSE_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns the status of each replica that has files, by name. Does not block. */
  public List<ReplicaStatus> describeReplicas() {
    Set<String> groupNames = new TreeSet<>(storedGroupNames);
    replicas.forEach((groupName, replica) -> {
      if (!replica.isClosed()) {
        groupNames.add(groupName);
      }
    });
    return groupNames.stream().map(this::describeReplica).toList();
  }

  private ReplicaStatus describeReplica(String groupName) {
    JraftReplica<?> replica = replicas.get(groupName);
    ReplicaEraser eraser = replica == null || replica.isClosed() ? null : replica.getEraser();
    Steps steps = stepsByGroupName.getOrDefault(groupName, Steps.NONE);
    return new ReplicaStatus(
        groupName,
        eraser == null ? 0 : eraser.getErasedBeforeMillis(),
        eraser == null ? Long.MAX_VALUE : updateLimit(groupName, eraser.getLimitMillis()),
        eraser == null ? 0 : eraser.getRemainingBytes(),
        steps.passCount,
        steps.failureCount,
        steps.failure);
  }

  private long updateLimit(String groupName, long limitMillis) {
    return knownLimitsByGroupName.merge(
        groupName, limitMillis, (known, current) -> current == 0 ? known : current);
  }

  private void runSteps() {
    try {
      storedGroupNames = groupLister.get();
    } catch (UncheckedIOException failure) {
      LOG.info("Cannot list the replicas: {}", failure.getMessage());
    }
    replicas.forEach(this::runStep);
  }

  /** The store reports its own failures, and no other one needs to stop the replica. */
  private void runStep(String groupName, JraftReplica<?> replica) {
    Steps steps = stepsByGroupName.getOrDefault(groupName, Steps.NONE);
    try {
      stepsByGroupName.put(
          groupName, new Steps(steps.passCount + (replica.runErasureStep() ? 1 : 0), 0, ""));
    } catch (IOException | RpcException failure) {
      if (steps.failureCount == 0) {
        LOG.info(
            "The erasure of group={} failed and will be repeated: {}",
            groupName,
            failure.toString());
      }
      stepsByGroupName.put(
          groupName, new Steps(steps.passCount, steps.failureCount + 1, failure.toString()));
    }
  }

  /** Starts no further step. Closing a replica ends its running one. */
  void stop() {
    executor.shutdown();
  }
}
