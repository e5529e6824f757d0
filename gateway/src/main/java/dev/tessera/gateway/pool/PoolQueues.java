package dev.tessera.gateway.pool;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.hedge.PeerLatencies;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.batch.BatchLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The queues to the other members of the pool on one shared {@link BatchLoop}. Thread-safe. */
public final class PoolQueues {
  /** An exchange is not overdue before this time. */
  private static final long MIN_HEDGE_MILLIS = 50;

  final PoolMembership membership;
  final OwnerChannel.Context context;

  private final Map<NodeRef, OwnerChannel> channels = new HashMap<>();
  private long nextSessionId;

  /** {@code rpc} belongs to {@code loop}. {@code random} makes the session IDs unique. */
  public PoolQueues(
      BatchLoop loop,
      RpcClient rpc,
      PoolMembership membership,
      RandomGenerator random,
      MeterRegistry metrics) {
    this.membership = membership;
    this.nextSessionId = random.nextLong();
    this.context =
        new OwnerChannel.Context(
            loop,
            rpc,
            new HedgePolicy(loop.getScheduler(), rpc.getFailureDetector(), MIN_HEDGE_MILLIS),
            new PeerLatencies(loop.getScheduler()),
            new PoolMetrics(metrics));
  }

  /** Returns a channel for each member of {@code layout}. Those of others finish their tasks. */
  synchronized List<OwnerChannel> listChannels(PoolLayout layout) {
    channels.keySet().removeIf(node -> !layout.containsMember(node));
    List<OwnerChannel> listed = new ArrayList<>();
    for (int index = 0; index < layout.getMemberCount(); index++) {
      listed.add(
          channels.computeIfAbsent(
              layout.getMember(index), owner -> new OwnerChannel(context, owner, nextSessionId++)));
    }
    return listed;
  }
}
