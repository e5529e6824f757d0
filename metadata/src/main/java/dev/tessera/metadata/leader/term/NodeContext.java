package dev.tessera.metadata.leader.term;

import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.metadata.state.query.ReadLimits;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.raft.AcceptanceTerms;
import dev.tessera.rpc.FailFastClient;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What the metadata groups of one node need from their process.
 *
 * @param scheduler runs the leaders of all groups
 * @param rpc a client on {@code scheduler}; the accessor returns it as a {@link FailFastClient}
 * @param readExecutor runs reads of the store, which may block; its queue is bounded
 * @param listExecutor like {@code readExecutor}, for listings, which point reads must not wait
 *     behind
 * @param scanExecutor like {@code readExecutor}, for the pages of scans, which clients' reads must
 *     not wait behind
 * @param wallClock one vote on the time of retention, expiry and the gateways' timestamps
 * @param random used on {@code scheduler} only
 * @param bucketLister a linearizable read of the coordinators' buckets
 */
public record NodeContext(
    NodeRef self,
    Scheduler scheduler,
    RpcClient rpc,
    Executor readExecutor,
    Executor listExecutor,
    Executor scanExecutor,
    ObjectRowCache rowCache,
    ReadLimits readLimits,
    Supplier<ClusterMap> clusterMap,
    InstantSource wallClock,
    RandomGenerator random,
    MeterRegistry metrics,
    WebhookClient webhooks,
    Supplier<CompletableFuture<List<Bucket>>> bucketLister) {
  public NodeContext {
    rpc = FailFastClient.wrapClient(scheduler, rpc);
  }

  /** Creates a context whose listings and scans run on {@code readExecutor}, without webhooks. */
  public NodeContext(
      NodeRef self,
      Scheduler scheduler,
      RpcClient rpc,
      Executor readExecutor,
      ObjectRowCache rowCache,
      ReadLimits readLimits,
      Supplier<ClusterMap> clusterMap,
      InstantSource wallClock,
      RandomGenerator random,
      MeterRegistry metrics) {
    this(
        self,
        scheduler,
        rpc,
        readExecutor,
        readExecutor,
        readExecutor,
        rowCache,
        readLimits,
        clusterMap,
        wallClock,
        random,
        metrics,
        WebhookClient.NONE,
        NodeContext::failListing);
  }

  private static CompletableFuture<List<Bucket>> failListing() {
    return CompletableFuture.failedFuture(
        new RpcException(RpcException.Code.UNAVAILABLE, "This node has no coordinator"));
  }

  /**
   * Returns the coordinator's placement of a group, or null if the local map does not have it yet.
   */
  public @Nullable GroupPlacement findPlacement(int groupId) {
    return clusterMap.get().groups().stream()
        .filter(group -> group.id() == groupId)
        .findAny()
        .orElse(null);
  }

  /**
   * Returns whether an operator has accepted a voter's disk between the opening of {@code record}
   * and the Raft {@code term}. Other groups, gateways and returning replicas may then know of
   * entries that the log lacks.
   */
  public boolean followsAcceptance(long term, EpochRecord record) {
    return record.epoch() > 0 && AcceptanceTerms.followsAcceptance(term, record.term());
  }
}
