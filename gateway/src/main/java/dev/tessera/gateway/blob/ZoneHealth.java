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
import java.util.function.Consumer;
import java.util.function.Predicate;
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
 *
 * <p>Probes also fail when this gateway is overloaded. Each round therefore probes other zones as a
 * control. It finds no failure unless nearly all of those answer, and its timeout is a multiple of
 * their latency.
 */
final class ZoneHealth {
  private static final int SAMPLE_SIZE = 5;
  private static final long MIN_PROBE_TIMEOUT_MILLIS = 600;
  private static final int CONTROL_LATENCY_FACTOR = 4;
  private static final long TIMEOUT_STEP_MILLIS = 50;
  private static final long RPC_TIMEOUT_MILLIS = 10_000;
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
    Set<Integer> reachableIds = failedZones.getOrDefault(zone, Set.of());
    List<NodeRef> sample =
        drawSample(node ->
            directory.getZone(node).equals(zone)
                && node.id() != failedNode.id()
                && !reachableIds.contains(node.id()));
    List<NodeRef> controls =
        drawSample(node -> !directory.getZone(node).equals(zone) && !isAvoided(node));
    if (sample.isEmpty() || controls.isEmpty()) {
      endSampling(zone);
      return;
    }
    Round round = new Round(zone, failedNode, sample.size(), controls.size());
    sample.forEach(node -> sendProbe(node, reachable -> round.recordProbe(node, reachable)));
    controls.forEach(node -> sendProbe(node, round::recordControl));
  }

  private List<NodeRef> drawSample(Predicate<NodeRef> filter) {
    List<NodeRef> nodes = new ArrayList<>(directory.listReplicas());
    nodes.removeIf(filter.negate());
    Collections.shuffle(nodes, random);
    return nodes.subList(0, Math.min(nodes.size(), SAMPLE_SIZE));
  }

  /** An empty read needs no disk access, so a busy disk does not fail the probe. */
  private void sendProbe(NodeRef node, Consumer<Boolean> onReachability) {
    Futures.onComplete(
        client.call(
            node.address(), BlobRpc.READ_SMALL_BLOBS, new ReadBlobs(List.of()), RPC_TIMEOUT_MILLIS),
        result -> {
          result.payload().release();
          onReachability.accept(true);
        },
        failure ->
            onReachability.accept(RpcException.hasCode(failure, RpcException.Code.OVERLOADED)));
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
    private final long startMillis = scheduler.getMillis();
    private final int probeCount;
    private final int maxFailureCount;
    private final Set<Integer> reachableIds = new HashSet<>();
    private int failureCount;
    private int awaitedControlCount;
    private int spareControlCount;
    private boolean decided;

    Round(String zone, NodeRef failedNode, int probeCount, int controlCount) {
      this.zone = zone;
      this.failedNode = failedNode;
      this.probeCount = probeCount;
      // The stricter limit for recovery keeps a partly failed zone from flapping.
      maxFailureCount = failedZones.containsKey(zone) ? 0 : probeCount / 2;
      spareControlCount = controlCount / 4;
      awaitedControlCount = controlCount - spareControlCount;
    }

    void recordProbe(NodeRef node, boolean reachable) {
      if (reachable) {
        reachableIds.add(node.id());
      } else {
        failureCount++;
      }
      decideRound();
    }

    void recordControl(boolean reachable) {
      if (!reachable) {
        spareControlCount--;
      } else if (--awaitedControlCount == 0) {
        long elapsedMillis = scheduler.getMillis() - startMillis;
        scheduleTimeout(
            Math.max(MIN_PROBE_TIMEOUT_MILLIS, CONTROL_LATENCY_FACTOR * elapsedMillis)
                - elapsedMillis);
      }
      decideRound();
    }

    /** Counts in steps, so that a stall of this event loop does not use up the timeout. */
    private void scheduleTimeout(long remainingMillis) {
      if (remainingMillis <= 0) {
        failureCount = probeCount - reachableIds.size();
        decideRound();
      } else if (!decided) {
        scheduler.schedule(
            TIMEOUT_STEP_MILLIS, () -> scheduleTimeout(remainingMillis - TIMEOUT_STEP_MILLIS));
      }
    }

    private void decideRound() {
      if (!decided && reachableIds.size() >= probeCount - maxFailureCount) {
        decided = true;
        endSampling(zone);
      } else if (!decided && spareControlCount < 0) {
        scheduleNextRound();
      } else if (!decided && awaitedControlCount <= 0 && failureCount > maxFailureCount) {
        markFailed();
        scheduleNextRound();
      }
      Set<Integer> zoneReachableIds = failedZones.get(zone);
      if (zoneReachableIds != null && zoneReachableIds.addAll(reachableIds)) {
        changeCount++;
      }
    }

    private void scheduleNextRound() {
      decided = true;
      scheduler.schedule(ROUND_INTERVAL_MILLIS, () -> startRound(zone, failedNode));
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
