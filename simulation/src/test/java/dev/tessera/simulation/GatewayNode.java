package dev.tessera.simulation;

import dev.tessera.cache.BlobCache;
import dev.tessera.gateway.blob.BlobClient;
import dev.tessera.gateway.blob.BlobQueues;
import dev.tessera.gateway.blob.ReplicatedBlobClient;
import dev.tessera.gateway.blob.VolumeDirectory;
import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.client.MetadataQueues;
import dev.tessera.gateway.metadata.client.ValidatingMetadataClient;
import dev.tessera.gateway.metadata.directory.GroupDirectory;
import dev.tessera.gateway.metadata.read.CacheEntry;
import dev.tessera.gateway.metadata.read.MetadataCache;
import dev.tessera.gateway.pool.OwnerTasks;
import dev.tessera.gateway.pool.PoolMembership;
import dev.tessera.gateway.pool.PoolQueues;
import dev.tessera.gateway.pool.PoolServer;
import dev.tessera.gateway.pool.PooledBlobClient;
import dev.tessera.gateway.pool.ReceivedBlobs;
import dev.tessera.gateway.pool.WriteRelayClient;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.pool.PoolRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.BatchPolicy;
import dev.tessera.rpc.batch.FixedBatchPolicy;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * A gateway without HTTP: two event loops, their shared cache and batch loop, and the clients'
 * connections.
 */
final class GatewayNode extends Node {
  /** Small enough that the ring buffers wrap around. */
  private static final long CACHE_BYTES = 64 << 10;

  /** Large enough that no blob is evicted during a read. */
  private static final long BLOB_CACHE_BYTES = 1 << 20;

  private static final int LOOP_COUNT = 2;

  private record EventLoop(Scheduler scheduler, MetadataClient client) {}

  /** Idle, with the witness confirming epochs, and with two delays on the shared loop. */
  static final List<BatchPolicy> POLICIES =
      List.of(
          FixedBatchPolicy.IDLE,
          new FixedBatchPolicy(0, false),
          new FixedBatchPolicy(0, false),
          new FixedBatchPolicy(1_000_000, false),
          new FixedBatchPolicy(3_000_000, false));

  static final List<BatchPolicy> DELAYING_POLICIES =
      POLICIES.stream().filter(policy -> policy.getDelayNanos() > 0).toList();

  private static final int FILLER_BYTES = 512;

  private BatchPolicy policy;
  private int nodeId;
  private MetadataCache cache;
  private BlobCache blobCache;

  /** Empty unless the cluster has blobs. */
  private final Map<MetadataClient, BlobClient> blobClients = new HashMap<>();

  private Scheduler sharedScheduler;

  private final List<EventLoop> loops = new ArrayList<>();
  private final List<CompletableFuture<?>> pendingResponses = new ArrayList<>();
  private GroupDirectory directory;
  private int connectionGeneration;
  private boolean listening;

  GatewayNode(Cluster cluster, String address, BatchPolicy policy) {
    super(cluster, address);
    this.policy = policy;
  }

  @Override
  void startServices() {
    Scheduler control = getProcess().createThread();
    directory =
        new GroupDirectory(control, createClient(control), this::getMap, this::closeConnections);
    directory.start();
    long cacheBytes = cluster.getCacheScale() * CACHE_BYTES;
    blobCache = new BlobCache(Math.max(BLOB_CACHE_BYTES, 2 * cacheBytes), Arena.ofAuto());
    cache = new MetadataCache(cacheBytes, blobCache, Arena.ofAuto(), cluster.getMetrics());
    BatchPolicy currentPolicy =
        new BatchPolicy() {
          @Override
          public long getDelayNanos() {
            return policy.getDelayNanos();
          }

          @Override
          public boolean areCallsCheap() {
            return policy.areCallsCheap();
          }
        };
    sharedScheduler = getProcess().createThread();
    BatchLoop sharedLoop =
        BatchLoop.createShared(sharedScheduler, currentPolicy, cluster.getMetrics());
    PoolQueues pool = cluster.getPoolSize() == 0 ? null : createPoolQueues(sharedLoop);
    MetadataQueues shared =
        createQueues(
            sharedLoop, pool == null ? createClient(sharedScheduler) : new WriteRelayClient(pool));
    Function<BatchLoop, ReplicatedBlobClient> createBlobClient =
        cluster.hasBlobs() ? createBlobQueues(sharedLoop) : _ -> null;
    loops.clear();
    for (int index = 0; index < LOOP_COUNT; index++) {
      Scheduler loop = getProcess().createThread();
      BatchLoop local = BatchLoop.createLocal(loop, currentPolicy, cluster.getMetrics());
      ValidatingMetadataClient client = createMetadataClient(local, shared);
      ReplicatedBlobClient blobs = createBlobClient.apply(local);
      if (blobs != null) {
        blobClients.put(
            client, pool == null ? blobs : new PooledBlobClient(local, pool, directory, blobs));
      }
      if (pool != null) {
        client.joinPool(pool, new ReceivedBlobs(blobCache, BLOB_CACHE_BYTES));
      }
      loops.add(new EventLoop(loop, client));
    }
    if (pool != null) {
      BatchLoop local =
          BatchLoop.createLocal(
              getProcess().getServerThread(), currentPolicy, cluster.getMetrics());
      startPoolServer(pool, createMetadataClient(local, shared), createBlobClient.apply(local));
    }
  }

  /** Creates the shared queues, and returns the factory of the event loops' clients. */
  private Function<BatchLoop, ReplicatedBlobClient> createBlobQueues(BatchLoop sharedLoop) {
    VolumeDirectory volumes =
        new VolumeDirectory(this::getMap, key -> directory.getTable().findOwner(key));
    AtomicInteger uploadGeneration = new AtomicInteger();
    Function<BatchLoop, BlobQueues> createQueues =
        loop ->
            new BlobQueues(
                loop,
                createClient(loop.getScheduler()),
                simulator.splitRandom(),
                volumes,
                () -> CompletableFuture.completedFuture(Empty.INSTANCE),
                uploadGeneration,
                cluster.getMetrics());
    BlobQueues shared = createQueues.apply(sharedLoop);
    return local ->
        new ReplicatedBlobClient(
            createQueues.apply(local), shared, blobCache, cluster.getMetrics());
  }

  /** Returns the blob client of the event loop that has {@code metadata}. */
  BlobClient getBlobClient(MetadataClient metadata) {
    return blobClients.get(metadata);
  }

  private PoolQueues createPoolQueues(BatchLoop sharedLoop) {
    nodeId = cluster.allocateNodeId();
    return new PoolQueues(
        sharedLoop,
        createClient(sharedScheduler),
        new PoolMembership(this::getMap, getAddress(), cluster.getPoolSize()),
        simulator.splitRandom(),
        cluster.getMetrics());
  }

  /** {@code blobs} is null unless the cluster has blobs. */
  private void startPoolServer(
      PoolQueues pool, ValidatingMetadataClient client, ReplicatedBlobClient blobs) {
    Scheduler scheduler = getProcess().getServerThread();
    PoolServer server =
        new PoolServer(scheduler, new OwnerTasks(scheduler, pool, directory, client, blobs));
    getProcess()
        .register(
            PoolRpc.EXCHANGE,
            batch -> CompletableFuture.completedFuture(server.exchangeTasks(batch)));
  }

  private ValidatingMetadataClient createMetadataClient(BatchLoop loop, MetadataQueues shared) {
    MetadataQueues local = createQueues(loop, createClient(loop.getScheduler()));
    return new ValidatingMetadataClient(
        local, shared, simulator.splitRandom(), cluster.getMetrics());
  }

  private MetadataQueues createQueues(BatchLoop loop, RpcClient rpc) {
    return new MetadataQueues(loop, rpc, directory, cache, simulator.splitRandom());
  }

  /** Only a member of a pool is in the cluster map. */
  NodeInfo describeSelf() {
    return new NodeInfo(
        new NodeRef(nodeId, getAddress()),
        getAddress(),
        NodeInfo.Role.GATEWAY,
        getAddress(),
        "",
        getProcess().isAlive(),
        false);
  }

  /** Returns the delay with which {@code scheduler} of this process flushes its calls. */
  long getBatchDelayNanos(Scheduler scheduler) {
    return scheduler.equals(sharedScheduler) ? policy.getDelayNanos() : 0;
  }

  /** Takes effect at once, also for the requests in progress. */
  void setPolicy(BatchPolicy policy) {
    this.policy = policy;
  }

  /** Fills the cache with objects that no client reads, which evicts all other objects. */
  void evictObjects() {
    for (int index = 0; index < CACHE_BYTES / FILLER_BYTES; index++) {
      cache.putEntry(
          new Query.GetObject(ObjectKey.of(1, "filler" + simulator.nextSequence())),
          /* groupId= */ 0,
          new CacheEntry(0, new QueryResult.FoundObject(new byte[FILLER_BYTES])));
    }
  }

  @Override
  void crash() {
    super.crash();
    listening = false;
    List.copyOf(pendingResponses).forEach(GatewayNode::resetConnection);
  }

  /** A gateway binds its port once it is ready. A paused one still accepts into its backlog. */
  boolean isListening() {
    listening = listening || (getProcess().isRunning() && directory.isReady());
    return listening;
  }

  OptionalLong correctTime(long localMillis) {
    return loops.getFirst().client().correctTime(localMillis);
  }

  int getPendingCount() {
    return pendingResponses.size();
  }

  /** Puts a request into a socket buffer, from which an event loop reads it when it next runs. */
  <T> CompletableFuture<T> sendRequest(Function<MetadataClient, CompletableFuture<T>> operation) {
    CompletableFuture<T> response = new CompletableFuture<>();
    if (!isListening()) {
      resetConnection(response);
      return response;
    }
    pendingResponses.add(response);
    response.whenComplete((_, _) -> pendingResponses.removeIf(CompletableFuture::isDone));
    EventLoop loop = simulator.drawElement(loops);
    int generation = connectionGeneration;
    loop.scheduler()
        .execute(() -> {
          if (generation == connectionGeneration) {
            Futures.onComplete(
                operation.apply(loop.client()),
                response::complete,
                response::completeExceptionally);
          } else {
            simulator.countPath(RarePath.BUFFERED_REQUEST_DISCARDED);
            resetConnection(response);
          }
        });
    return response;
  }

  private CompletableFuture<?> closeConnections() {
    simulator.trace(() -> this + " closes its connections");
    simulator.countPath(RarePath.CLOCK_GAP_CLOSED_CONNECTIONS);
    return CompletableFuture.runAsync(() -> connectionGeneration++, getProcess().getServerThread());
  }

  private static void resetConnection(CompletableFuture<?> response) {
    response.completeExceptionally(
        new RpcException(RpcException.Code.DISCONNECTED, "Connection reset"));
  }
}
