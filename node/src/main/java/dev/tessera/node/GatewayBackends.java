package dev.tessera.node;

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
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates the cluster clients of a gateway's event loops, which share caches and batch loops. */
final class GatewayBackends {
  /** A request costs its S3 loop over six times the CPU time that it costs a shared loop. */
  private static final int S3_LOOPS_PER_SHARED_LOOP = 6;

  private record Queues(MetadataQueues metadata, BlobQueues blobs) {}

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
  private final List<Queues> sharedQueues = new ArrayList<>();

  GatewayBackends(
      Node node,
      CoordinatorClient coordinator,
      GroupDirectory directory,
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
    s3Group.forEach(s3Loops::add);
    int sharedLoopCount = Math.ceilDiv(s3Loops.size(), S3_LOOPS_PER_SHARED_LOOP);
    for (EventExecutor executor : EventLoops.createGroup("batch", sharedLoopCount)) {
      RpcLoop loop = node.wrapLoop(new NettyScheduler((EventLoop) executor), policy);
      sharedQueues.add(
          createQueues(loop, BatchLoop.createShared(loop.scheduler(), policy, meters)));
    }
  }

  /**
   * Connections fill the S3 loops in their order, so a lightly loaded gateway uses one shared loop.
   */
  Backends createBackends(EventLoop eventLoop) {
    RpcLoop loop = node.wrapLoop(new NettyScheduler(eventLoop));
    Queues local = createQueues(loop, BatchLoop.createLocal(loop.scheduler(), policy, meters));
    Queues shared = sharedQueues.get(s3Loops.indexOf(eventLoop) / S3_LOOPS_PER_SHARED_LOOP);
    return new Backends(
        new ValidatingMetadataClient(local.metadata(), shared.metadata(), loop.random(), meters),
        new ReplicatedBlobClient(local.blobs(), shared.blobs(), blobCache, meters),
        coordinator.createBucketRegistry(loop.scheduler()),
        () -> coordinator.refreshState(loop.scheduler()),
        events -> coordinator.appendAuditEvents(loop.scheduler(), events),
        coordinator::findDeletedKey);
  }

  private Queues createQueues(RpcLoop loop, BatchLoop batchLoop) {
    return new Queues(
        new MetadataQueues(batchLoop, loop.client(), directory, metadataCache, loop.random()),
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
