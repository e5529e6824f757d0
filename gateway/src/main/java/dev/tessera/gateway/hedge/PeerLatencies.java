package dev.tessera.gateway.hedge;

import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.Scheduler;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the nodes that stay slower than the others for one kind of call, although their calls are
 * not overdue. Confined to one scheduler.
 */
public final class PeerLatencies {
  private static final int SLOW_TO_MEAN_RATIO = 2;

  /** A smaller difference is not worth another node's cold cache. */
  private static final long MIN_EXCESS_MILLIS = 5;

  /** An avoided node gets calls again after this time, which show whether it has recovered. */
  private static final long SAMPLE_LIFETIME_MILLIS = 1_000;

  private static final int NODE_SAMPLE_COUNT = 8;
  private static final int MEAN_SAMPLE_COUNT = 64;

  private static final class Latency {
    private double averageMillis;
    private long sampledMillis;
  }

  private final Scheduler scheduler;
  private final Map<Integer, Latency> latenciesByNodeId = new HashMap<>();
  private double meanMillis;
  private int meanSampleCount;

  public PeerLatencies(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Records a successful call. A sample is capped, so that one stall makes no node slow. */
  public void recordLatency(NodeRef node, long latencyMillis) {
    Latency latency = latenciesByNodeId.computeIfAbsent(node.id(), _ -> new Latency());
    double sampleMillis = Math.min((double) latencyMillis, 2 * getSlowMillis());
    latency.averageMillis += (sampleMillis - latency.averageMillis) / NODE_SAMPLE_COUNT;
    latency.sampledMillis = scheduler.getMillis();
    meanSampleCount = Math.min(meanSampleCount + 1, MEAN_SAMPLE_COUNT);
    meanMillis += (sampleMillis - meanMillis) / meanSampleCount;
  }

  public boolean isSlow(NodeRef node) {
    Latency latency = latenciesByNodeId.get(node.id());
    return latency != null
        && latency.averageMillis > getSlowMillis()
        && scheduler.getMillis() - latency.sampledMillis < SAMPLE_LIFETIME_MILLIS;
  }

  private double getSlowMillis() {
    return SLOW_TO_MEAN_RATIO * meanMillis + MIN_EXCESS_MILLIS;
  }
}
