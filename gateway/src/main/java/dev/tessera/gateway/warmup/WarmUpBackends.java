package dev.tessera.gateway.warmup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.client.ClientFactory;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.Requester;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.operation.Backends;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.HeartbeatDetector;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.batch.BatchPolicy;
import dev.tessera.rpc.netty.NettyScheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.foreign.Arena;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * The backends of one event loop during the warm-up: the usual clients, on a {@link WarmUpCluster}.
 * Some reads also go to the real cluster, for a bucket ID that it does not have, which opens the
 * connections. No request waits for those.
 */
final class WarmUpBackends implements AutoCloseable {
  private static final int MAX_PENDING_CLUSTER_READS = 4;

  /** Smaller than the objects together, so that some reads miss. */
  private static final long CACHE_BYTES = 1_536 << 10;

  private final NettyScheduler scheduler;
  private final MetadataClient cluster;
  private int pendingClusterReadCount;

  /** {@code scheduler} is not shared with {@code cluster}, but has the same event loop. */
  WarmUpBackends(NettyScheduler scheduler, MetadataClient cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
  }

  Backends createBackends(Bucket bucket, MeterRegistry metrics) {
    // Compiled code is discarded when a call site sees a new class, so this is the usual wrapper.
    WarmUpCluster inMemory = new WarmUpCluster(scheduler, this::readFromCluster);
    RpcClient client = new HeartbeatDetector(scheduler, inMemory).monitorClient(inMemory);
    GroupDirectory directory =
        new GroupDirectory(scheduler, client, () -> WarmUpCluster.MAP, () -> completedFuture(true));
    directory.start();
    ClientFactory factory =
        new ClientFactory(
            () -> WarmUpCluster.MAP,
            directory,
            WarmUpCluster.createMembership(),
            new AlternatingPolicy(),
            CACHE_BYTES,
            Arena.ofAuto(),
            metrics);
    ClientFactory.Loop loop =
        new ClientFactory.Loop(
            scheduler, client, new SplittableRandom(), () -> completedFuture(Empty.INSTANCE));
    ClientFactory.SharedQueues shared = factory.createSharedQueues(loop);
    inMemory.setPoolServer(factory.createPoolServer(loop, shared));
    ClientFactory.Clients clients = factory.createClients(loop, shared);
    return new Backends(
        clients.metadata(),
        clients.blobs(),
        implementMethods(
            BucketRegistry.class,
            Map.of("getCachedBucket", _ -> bucket, "getFormerIds", _ -> List.of())),
        () -> completedFuture(true),
        _ -> completedFuture(true),
        _ -> null,
        _ -> false);
  }

  @Override
  public void close() {
    scheduler.cancelRepeatingTasks();
  }

  private void readFromCluster(ObjectKey key) {
    if (pendingClusterReadCount < MAX_PENDING_CLUSTER_READS) {
      pendingClusterReadCount++;
      cluster
          .getObject(key, Requester.ALWAYS_WAITING)
          .whenComplete((_, _) -> pendingClusterReadCount--);
    }
  }

  /** Returns a {@code type} whose methods throw unless {@code methodsByName} has them. */
  private static <T> T implementMethods(
      Class<T> type, Map<String, Function<Object[], Object>> methodsByName) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              Function<Object[], Object> implementation = methodsByName.get(method.getName());
              if (implementation == null) {
                throw new UnsupportedOperationException("The warm-up has no method=" + method);
              }
              return implementation.apply(arguments);
            }));
  }

  /** Is idle, undelayed and delayed in turns, so that the code of each gets compiled. */
  private final class AlternatingPolicy implements BatchPolicy {
    private static final long PHASE_MILLIS = 20;
    private static final long DELAY_NANOS = 200_000;

    @Override
    public long getDelayNanos() {
      return getPhase() == 0 ? DELAY_NANOS : 0;
    }

    @Override
    public boolean areCallsCheap() {
      return getPhase() == 1;
    }

    private int getPhase() {
      return Math.floorMod(scheduler.getMillis() / PHASE_MILLIS, 3);
    }
  }
}
