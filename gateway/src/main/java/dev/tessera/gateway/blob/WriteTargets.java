package dev.tessera.gateway.blob;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.hedge.PeerLatencies;
import dev.tessera.gateway.hedge.PeerState;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.WriteStatus;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of each storage node for one event loop's blob writes. A node that has rejected a write
 * gets disk probes until it accepts one, because a failed write leaves orphans on other replicas.
 */
final class WriteTargets {
  private static final Logger LOG = LoggerFactory.getLogger(WriteTargets.class);

  /** In an overloaded cluster, many nodes are overdue in turns. */
  private static final long OVERDUE_LOG_PERIOD_MILLIS = 30_000;

  private final Scheduler scheduler;
  private final RpcClient client;
  private final VolumeDirectory directory;
  private final HedgePolicy policy;
  private final PeerLatencies latencies;
  private final Map<Integer, PeerState> rejections = new HashMap<>();
  private long nextOverdueLogMillis = Long.MIN_VALUE;

  WriteTargets(Scheduler scheduler, RpcClient client, VolumeDirectory directory) {
    this.scheduler = scheduler;
    this.client = client;
    this.directory = directory;
    latencies = new PeerLatencies(scheduler);
    policy =
        new HedgePolicy(scheduler, client.getFailureDetector(), HedgePolicy.WRITE_HEDGE_MILLIS);
  }

  PeerState getState(NodeRef node) {
    PeerState rejection = rejections.isEmpty() ? null : rejections.get(node.id());
    return rejection == null ? policy.getState(node) : rejection;
  }

  /** Returns the latencies of the writes of small blobs. */
  PeerLatencies getLatencies() {
    return latencies;
  }

  boolean isSuspected(NodeRef node) {
    return policy.isSuspected(node);
  }

  /** Returns whether {@code node} is left out of writes, and so may lack recent blobs. */
  boolean isLagging(NodeRef node) {
    PeerState state = getState(node);
    return state != PeerState.HEALTHY && state != PeerState.FULL;
  }

  void reportOverdue(NodeRef node, CompletableFuture<?> call) {
    if (getState(node) == PeerState.HEALTHY && scheduler.getMillis() >= nextOverdueLogMillis) {
      nextOverdueLogMillis = scheduler.getMillis() + OVERDUE_LOG_PERIOD_MILLIS;
      LOG.warn("Avoiding storage node={} for blob writes: state={}", node, PeerState.OVERDUE);
    }
    policy.markOverdue(node, call);
  }

  /** {@code state} is {@code FAILING} or {@code FULL}. */
  void reportRejection(NodeRef node, PeerState state) {
    if (rejections.put(node.id(), state) == null) {
      LOG.warn("Avoiding storage node={} for blob writes: state={}", node, state);
      scheduleProbe(node.id());
    }
  }

  /** Called when {@code node} has failed a write, which the rest of its zone may do too. */
  void probeZone(NodeRef node) {
    client.getFailureDetector().probeZone(node.address());
  }

  private void scheduleProbe(int nodeId) {
    scheduler.schedule(HedgePolicy.MAX_RETRY_DELAY_MILLIS, () -> probeDisk(nodeId));
  }

  private void probeDisk(int nodeId) {
    NodeRef node = directory.getIndex().findReplica(nodeId);
    if (node == null) {
      rejections.remove(nodeId);
      return;
    }
    if (policy.isSuspected(node)) {
      // Writes wait for a full node, but continue without a dead one.
      rejections.put(nodeId, PeerState.FAILING);
      scheduleProbe(nodeId);
      return;
    }
    Futures.onComplete(
        client.call(node.address(), BlobRpc.PROBE_DISK, node, HedgePolicy.CALL_TIMEOUT_MILLIS),
        result -> {
          if (result.status() == WriteStatus.DISK_FULL) {
            rejections.put(nodeId, PeerState.FULL);
            scheduleProbe(nodeId);
          } else {
            LOG.info("Storage nodeId={} accepts blob writes again", nodeId);
            rejections.remove(nodeId);
          }
        },
        _ -> {
          rejections.put(nodeId, PeerState.FAILING);
          scheduleProbe(nodeId);
        });
  }
}
