package dev.tessera.gateway.client;

import dev.tessera.cache.BlobCache;
import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.blob.BlobQueues;
import dev.tessera.gateway.blob.ReplicatedBlobClient;
import dev.tessera.gateway.blob.VolumeDirectory;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.client.MetadataQueues;
import dev.tessera.gateway.metadata.client.ValidatingMetadataClient;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.read.MetadataCache;
import dev.tessera.gateway.pool.OwnerTasks;
import dev.tessera.gateway.pool.PoolMembership;
import dev.tessera.gateway.pool.PoolQueues;
import dev.tessera.gateway.pool.PoolServer;
import dev.tessera.gateway.pool.PooledBlobClient;
import dev.tessera.gateway.pool.ReceivedBlobs;
import dev.tessera.gateway.pool.WriteRelayClient;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.BatchPolicy;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.foreign.Arena;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Creates the clients of a gateway's event loops, which share its caches. Thread-safe. */
public final class ClientFactory {
  /**
   * An event loop, and what belongs to it.
   *
   * @param mapRefresher brings the cluster map up to date, and completes on {@code scheduler}
   */
  public record Loop(
      Scheduler scheduler,
      RpcClient rpc,
      RandomGenerator random,
      Supplier<CompletableFuture<Empty>> mapRefresher) {}

  /** The queues of one shared loop. */
  public record SharedQueues(MetadataQueues metadata, BlobQueues blobs, PoolQueues pool) {}

  /** The clients of one event loop that serves S3 requests. */
  public record Clients(MetadataClient metadata, BlobClient blobs) {}

  private record DirectClients(
      BatchLoop loop, ValidatingMetadataClient metadata, ReplicatedBlobClient blobs) {}

  private final GroupDirectory directory;
  private final VolumeDirectory volumes;
  private final PoolMembership membership;
  private final BatchPolicy policy;
  private final MeterRegistry metrics;
  private final MetadataCache metadataCache;
  private final BlobCache blobCache;
  private final ReceivedBlobs receivedBlobs;
  private final AtomicInteger uploadGeneration = new AtomicInteger();

  /** The caches allocate up to {@code cacheBytes} from {@code arena}. */
  public ClientFactory(
      Supplier<ClusterMap> clusterMap,
      GroupDirectory directory,
      PoolMembership membership,
      BatchPolicy policy,
      long cacheBytes,
      Arena arena,
      MeterRegistry metrics) {
    this.directory = directory;
    this.membership = membership;
    this.policy = policy;
    this.metrics = metrics;
    volumes = new VolumeDirectory(clusterMap, key -> directory.getTable().findOwner(key));
    long blobCacheBytes = cacheBytes / 3 * 2;
    blobCache = new BlobCache(blobCacheBytes, arena);
    metadataCache = new MetadataCache(cacheBytes / 3, blobCache, arena, metrics);
    receivedBlobs = new ReceivedBlobs(blobCache, blobCacheBytes);
    Gauge.builder("tessera.cache.bytes", blobCache::getAllocatedBytes)
        .tag("cache", "blobs")
        .register(metrics);
  }

  public SharedQueues createSharedQueues(Loop loop) {
    BatchLoop batchLoop = BatchLoop.createShared(loop.scheduler(), policy, metrics);
    PoolQueues pool = new PoolQueues(batchLoop, loop.rpc(), membership, loop.random(), metrics);
    return new SharedQueues(
        new MetadataQueues(
            batchLoop, new WriteRelayClient(pool), directory, metadataCache, loop.random()),
        createBlobQueues(loop, batchLoop),
        pool);
  }

  public Clients createClients(Loop loop, SharedQueues shared) {
    DirectClients direct = createDirectClients(loop, shared);
    direct.metadata().joinPool(shared.pool(), receivedBlobs);
    return new Clients(
        direct.metadata(),
        new PooledBlobClient(direct.loop(), shared.pool(), directory, direct.blobs()));
  }

  /** Returns a server that runs the tasks of other gateways on {@code loop}. */
  public PoolServer createPoolServer(Loop loop, SharedQueues shared) {
    DirectClients direct = createDirectClients(loop, shared);
    return new PoolServer(
        loop.scheduler(),
        new OwnerTasks(
            loop.scheduler(), shared.pool(), directory, direct.metadata(), direct.blobs()));
  }

  private DirectClients createDirectClients(Loop loop, SharedQueues shared) {
    BatchLoop batchLoop = BatchLoop.createLocal(loop.scheduler(), policy, metrics);
    MetadataQueues local =
        new MetadataQueues(batchLoop, loop.rpc(), directory, metadataCache, loop.random());
    return new DirectClients(
        batchLoop,
        new ValidatingMetadataClient(local, shared.metadata(), loop.random(), metrics),
        new ReplicatedBlobClient(
            createBlobQueues(loop, batchLoop), shared.blobs(), blobCache, metrics));
  }

  private BlobQueues createBlobQueues(Loop loop, BatchLoop batchLoop) {
    return new BlobQueues(
        batchLoop,
        loop.rpc(),
        loop.random(),
        volumes,
        loop.mapRefresher(),
        uploadGeneration,
        metrics);
  }
}
