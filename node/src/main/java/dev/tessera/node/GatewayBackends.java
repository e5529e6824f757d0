package dev.tessera.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.cache.BlobCache;
import dev.tessera.coordinator.client.CoordinatorClient;
import dev.tessera.gateway.blob.BlobQueues;
import dev.tessera.gateway.blob.ReplicatedBlobClient;
import dev.tessera.gateway.blob.VolumeDirectory;
import dev.tessera.gateway.metadata.client.MetadataQueues;
import dev.tessera.gateway.metadata.client.ValidatingMetadataClient;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.read.MetadataCache;
import dev.tessera.gateway.operation.Backends;
import dev.tessera.gateway.pool.OwnerTasks;
import dev.tessera.gateway.pool.PoolMembership;
import dev.tessera.gateway.pool.PoolQueues;
import dev.tessera.gateway.pool.PoolServer;
import dev.tessera.gateway.pool.PooledBlobClient;
import dev.tessera.gateway.pool.ReceivedBlobs;
import dev.tessera.gateway.pool.WriteRelayClient;
import dev.tessera.protocol.pool.PoolRpc;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.BatchPolicy;
import dev.tessera.rpc.netty.EventLoops;
import dev.tessera.rpc.netty.NettyScheduler;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates the cluster clients of a gateway's event loops, which share caches and batch loops. */
final class GatewayBackends {
  /** A request costs its S3 loop over six times the CPU time that it costs a shared loop. */
  private static final int S3_LOOPS_PER_SHARED_LOOP = 6;

  private record Queues(BatchLoop loop, MetadataQueues metadata, BlobQueues blobs) {}

  private record SharedQueues(Queues direct, PoolQueues pool) {}

  /** The clients of one event loop, which use no other gateway. */
  private record Clients(
      BatchLoop loop, ValidatingMetadataClient metadata, ReplicatedBlobClient blobs) {}

  private final Node node;
  private final CoordinatorClient coordinator;
  private final GroupDirectory directory;
  private final VolumeDirectory volumes;
  private final BatchPolicy policy;
  private final MeterRegistry meters;
  private final MetadataCache metadataCache;
  private final BlobCache blobCache;
  private final AtomicInteger uploadGeneration = new AtomicInteger();
  private final List<EventExecutor> s3Loops = new ArrayList<>();
  private final ReceivedBlobs receivedBlobs;
  private final List<SharedQueues> sharedQueues = new ArrayList<>();

  GatewayBackends(
      Node node,
      CoordinatorClient coordinator,
      GroupDirectory directory,
      PoolMembership membership,
      BatchPolicy policy,
      EventLoopGroup s3Group,
      long cacheBytes) {
    this.node = node;
    this.coordinator = coordinator;
    this.directory = directory;
    this.policy = policy;
    meters = node.getMeters();
    volumes = new VolumeDirectory(coordinator::getMap, key -> directory.getTable().findOwner(key));
    blobCache = new BlobCache(cacheBytes / 3 * 2);
    metadataCache = new MetadataCache(cacheBytes / 3, blobCache, Arena.global(), meters);
    Gauge.builder("tessera.cache.bytes", blobCache::getAllocatedBytes)
        .tag("cache", "blobs")
        .register(meters);
    receivedBlobs = new ReceivedBlobs(blobCache, cacheBytes / 3 * 2);
    s3Group.forEach(s3Loops::add);
    int sharedLoopCount = countSharedLoops(s3Loops.size());
    for (EventExecutor executor : EventLoops.createGroup("batch", sharedLoopCount)) {
      RpcLoop loop = node.wrapLoop(new NettyScheduler((EventLoop) executor), policy);
      BatchLoop batchLoop = BatchLoop.createShared(loop.scheduler(), policy, meters);
      PoolQueues pool = new PoolQueues(batchLoop, loop.client(), membership, loop.random(), meters);
      sharedQueues.add(
          new SharedQueues(createQueues(loop, batchLoop, new WriteRelayClient(pool)), pool));
    }
  }

  static int countSharedLoops(int s3LoopCount) {
    return Math.ceilDiv(s3LoopCount, S3_LOOPS_PER_SHARED_LOOP);
  }

  /** Runs other gateways' tasks on the loops of their connections, one for each shared loop. */
  void startPoolServers() {
    Map<EventExecutor, PoolServer> servers = new HashMap<>();
    for (EventExecutor executor : node.getServerLoops()) {
      RpcLoop loop = node.wrapLoop(new NettyScheduler((EventLoop) executor));
      SharedQueues shared = sharedQueues.get(servers.size());
      Clients clients = createClients(loop, shared);
      OwnerTasks tasks =
          new OwnerTasks(
              loop.scheduler(), shared.pool(), directory, clients.metadata(), clients.blobs());
      servers.put(executor, new PoolServer(loop.scheduler(), tasks));
    }
    ThreadLocal<PoolServer> currentServer =
        ThreadLocal.withInitial(() ->
            servers.get(
                servers.keySet().stream()
                    .filter(EventExecutor::inEventLoop)
                    .findAny()
                    .orElseThrow()));
    node.getServer()
        .register(
            PoolRpc.EXCHANGE, batch -> completedFuture(currentServer.get().exchangeTasks(batch)));
  }

  /**
   * Connections fill the S3 loops in their order, so a lightly loaded gateway uses one shared loop.
   */
  Backends createBackends(EventLoop eventLoop) {
    RpcLoop loop = node.wrapLoop(new NettyScheduler(eventLoop));
    SharedQueues shared = sharedQueues.get(s3Loops.indexOf(eventLoop) / S3_LOOPS_PER_SHARED_LOOP);
    Clients clients = createClients(loop, shared);
    clients.metadata().joinPool(shared.pool(), receivedBlobs);
    return new Backends(
        clients.metadata(),
        new PooledBlobClient(clients.loop(), shared.pool(), directory, clients.blobs()),
        coordinator.createBucketRegistry(loop.scheduler()),
        () -> coordinator.refreshState(loop.scheduler()),
        events -> coordinator.appendAuditEvents(loop.scheduler(), events),
        coordinator::findDeletedKey);
  }

  private Clients createClients(RpcLoop loop, SharedQueues shared) {
    Queues local =
        createQueues(loop, BatchLoop.createLocal(loop.scheduler(), policy, meters), loop.client());
    return new Clients(
        local.loop(),
        new ValidatingMetadataClient(
            local.metadata(), shared.direct().metadata(), loop.random(), meters),
        new ReplicatedBlobClient(local.blobs(), shared.direct().blobs(), blobCache, meters));
  }

  private Queues createQueues(RpcLoop loop, BatchLoop batchLoop, RpcClient metadataClient) {
    return new Queues(
        batchLoop,
        new MetadataQueues(batchLoop, metadataClient, directory, metadataCache, loop.random()),
        new BlobQueues(
            batchLoop,
            loop.client(),
            loop.random(),
            volumes,
            () -> coordinator.refreshState(loop.scheduler()),
            uploadGeneration,
            meters));
  }
}
