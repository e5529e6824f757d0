package dev.tessera.gateway.blob;

import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.ReadBlobs;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects the failure of a whole zone by sampling, in a time that does not depend on the zone's
 * size. {@link NodeHealth} alone would spend one failed write on each of its nodes. Confined to one
 * scheduler.
 *
 * <p>A failed write starts a round of probes to other nodes of the zone. If most of them fail, the
 * zone's nodes are avoided, except those that have answered since. Rounds repeat until no probe of
 * one fails.
 */
final class ZoneHealth {
  private static final int SAMPLE_SIZE = 5;
  private static final long PROBE_TIMEOUT_MILLIS = 600;
  private static final long ROUND_INTERVAL_MILLIS = 500;
  private static final Logger LOG = LoggerFactory.getLogger(ZoneHealth.class);

  private final Scheduler scheduler;
  private final RpcClient client;
  private final VolumeDirectory directory;
  private final RandomGenerator random;
  private final Set<String> sampledZones = new HashSet<>();

  /** For each failed zone, the IDs of the nodes that have answered since it failed. */
  private final Map<String, Set<Integer>> failedZones = new HashMap<>();

  private long changeCount;

  ZoneHealth(
      Scheduler scheduler, RpcClient client, VolumeDirectory directory, RandomGenerator random) {
    this.scheduler = scheduler;
    this.client = client;
    this.directory = directory;
    this.random = random;
  }

  /** Returns whether the zone of {@code node} has failed, and the node has not answered since. */
  boolean isAvoided(NodeRef node) {
    Set<Integer> reachableIds =
        failedZones.isEmpty() ? null : failedZones.get(directory.getZone(node));
    return reachableIds != null && !reachableIds.contains(node.id());
  }

  /** Returns a number that rises whenever {@link #isAvoided} changes for a node. */
  long getChangeCount() {
    return changeCount;
  }

  /** Samples the zone of {@code failedNode}, unless that is already in progress. */
  void checkZone(NodeRef failedNode) {
    String zone = directory.getZone(failedNode);
    if (sampledZones.add(zone)) {
      startRound(zone, failedNode);
    }
  }

  private void startRound(String zone, NodeRef failedNode) {
    List<NodeRef> nodes = new ArrayList<>(directory.listReplicasInZone(zone));
    Set<Integer> reachableIds = failedZones.getOrDefault(zone, Set.of());
    nodes.removeIf(node -> node.id() == failedNode.id() || reachableIds.contains(node.id()));
    if (nodes.isEmpty()) {
      endSampling(zone);
      return;
    }
    Collections.shuffle(nodes, random);
    List<NodeRef> sample = nodes.subList(0, Math.min(nodes.size(), SAMPLE_SIZE));
    Round round = new Round(zone, failedNode, sample.size());
    sample.forEach(round::sendProbe);
  }

  private void endSampling(String zone) {
    sampledZones.remove(zone);
    if (failedZones.remove(zone) != null) {
      LOG.info("Storage zone={} accepts blob writes again", zone);
      changeCount++;
    }
  }

  /**
   * One sample of a zone. It is decided as soon as the remaining probes cannot change the result.
   */
  private final class Round {
    private final String zone;
    private final NodeRef failedNode;
    private final int probeCount;
    private final int maxFailureCount;
    private final Set<Integer> reachableIds = new HashSet<>();
    private int failureCount;
    private boolean decided;

    Round(String zone, NodeRef failedNode, int probeCount) {
      this.zone = zone;
      this.failedNode = failedNode;
      this.probeCount = probeCount;
      // The stricter limit for recovery keeps a partly failed zone from flapping.
      maxFailureCount = failedZones.containsKey(zone) ? 0 : probeCount / 2;
    }

    /** An empty read needs no disk access, so a busy disk does not fail the probe. */
    void sendProbe(NodeRef node) {
      Futures.onComplete(
          client.call(
              node.address(),
              BlobRpc.READ_SMALL_BLOBS,
              new ReadBlobs(List.of()),
              PROBE_TIMEOUT_MILLIS),
          result -> {
            result.payload().release();
            recordProbe(node, true);
          },
          failure ->
              recordProbe(node, RpcException.hasCode(failure, RpcException.Code.OVERLOADED)));
    }

    private void recordProbe(NodeRef node, boolean reachable) {
      if (reachable) {
        reachableIds.add(node.id());
      } else {
        failureCount++;
      }
      if (!decided && reachableIds.size() >= probeCount - maxFailureCount) {
        decided = true;
        endSampling(zone);
      } else if (!decided && failureCount > maxFailureCount) {
        decided = true;
        markFailed();
        scheduler.schedule(ROUND_INTERVAL_MILLIS, () -> startRound(zone, failedNode));
      }
      Set<Integer> zoneReachableIds = failedZones.get(zone);
      if (zoneReachableIds != null && zoneReachableIds.addAll(reachableIds)) {
        changeCount++;
      }
    }

    private void markFailed() {
      if (failedZones.putIfAbsent(zone, new HashSet<>()) == null) {
        LOG.warn(
            "Avoiding storage zone={} for blob writes: failureCount={} of probeCount={}",
            zone,
            failureCount,
            probeCount);
        changeCount++;
      }
    }
  }
}
