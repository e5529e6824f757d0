package dev.tessera.gateway.metadata;

import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The nodes that one event loop cannot reach. Requests avoid such a node until a probe gets
 * through, so a lasting partition delays them once and not at every retry.
 */
final class Reachability {
  /** Each restarted witness has a new ID, and nothing probes the previous one. */
  static final int MAX_NODE_COUNT = 4_096;

  private static final long PROBE_TIMEOUT_MILLIS = 500;
  private static final long PROBE_PERIOD_MILLIS = 100;

  private final Scheduler scheduler;
  private final RpcClient rpc;

  /** For each unreachable node, the time of its next probe. The least recently used is evicted. */
  private final Map<NodeRef, Long> probeTimes =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<NodeRef, Long> eldest) {
          return size() > MAX_NODE_COUNT;
        }
      };

  Reachability(Scheduler scheduler, RpcClient rpc) {
    this.scheduler = scheduler;
    this.rpc = rpc;
  }

  void recordFailure(NodeRef node, Throwable failure) {
    if (RpcException.hasCode(failure, RpcException.Code.TIMEOUT)
        || RpcException.hasCode(failure, RpcException.Code.DISCONNECTED)) {
      probeTimes.putIfAbsent(node, scheduler.getMillis());
    }
  }

  /** Probes only when asked, so a node that no epoch names any more costs nothing. */
  boolean isReachable(NodeRef node) {
    Long probeMillis = probeTimes.get(node);
    if (probeMillis != null && scheduler.getMillis() >= probeMillis) {
      probeTimes.put(node, Long.MAX_VALUE);
      // Storage nodes answer this too, because each can stand in for a witness.
      Futures.onComplete(
          rpc.call(node.address(), WitnessRpc.IDENTIFY, Empty.INSTANCE, PROBE_TIMEOUT_MILLIS),
          _ -> probeTimes.remove(node),
          _ -> probeTimes.put(node, scheduler.getMillis() + PROBE_PERIOD_MILLIS));
    }
    return probeMillis == null;
  }

  /** Returns the index of the first reachable node from {@code startIndex}, or else that index. */
  int findReachable(List<NodeRef> nodes, int startIndex) {
    for (int offset = 0; offset < nodes.size(); offset++) {
      int index = (startIndex + offset) % nodes.size();
      if (isReachable(nodes.get(index))) {
        return index;
      }
    }
    return startIndex;
  }
}
