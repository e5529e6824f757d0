package dev.tessera.gateway.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tessera.blob.BlobSettings;
import dev.tessera.blob.reference.BucketLister;
import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.DeleteBlobs;
import dev.tessera.protocol.blob.BlobRpc.ReadBlobs;
import dev.tessera.protocol.blob.BlobRpc.ReadResult;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.ResumedVersions;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.WireVersions;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.BatchPolicy;
import dev.tessera.rpc.batch.FixedBatchPolicy;
import dev.tessera.rpc.netty.ClusterCredentials;
import dev.tessera.rpc.netty.EventLoops;
import dev.tessera.rpc.netty.NettyRpcClient;
import dev.tessera.rpc.netty.NettyRpcServer;
import dev.tessera.rpc.netty.NettyScheduler;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Storage nodes and blob clients in one process. The test takes the coordinator's role. */
final class BlobCluster implements AutoCloseable {
  static final long NEVER_MILLIS = Duration.ofDays(1).toMillis();
  private static final ClusterCredentials CREDENTIALS = ClusterCredentials.generate();

  final BlobSettings settings;
  final List<FaultyNode> nodes = new ArrayList<>();
  volatile BucketLister bucketLister = () -> CompletableFuture.completedFuture(List.of());
  private final EventLoopGroup loops = EventLoops.createGroup("blob-test", 2);
  private final List<AutoCloseable> resources = new CopyOnWriteArrayList<>();
  private final Map<Integer, Volume> volumes = new TreeMap<>();
  private final Set<Integer> downNodeIds = new HashSet<>();
  private List<GroupPlacement> groups = List.of();
  private int wireVersion = WireVersions.SUPPORTED.max();
  private ErasureState erasure;
  private volatile ClusterMap map = ClusterMap.EMPTY;
  private volatile boolean isMapHidden;

  BlobCluster(Path directory, int nodeCount, BlobSettings settings) throws IOException {
    this.settings = settings;

    for (int id = 1; id <= nodeCount; id++) {
      nodes.add(new FaultyNode(this, id, directory.resolve("node-" + id)));
    }
  }

  /** Returns settings with small segments and a short grace period. */
  static BlobSettings createSettings(long scrubIntervalMillis, long orphanIntervalMillis) {
    return new BlobSettings(
        0,
        Long.MAX_VALUE,
        1 << 20,
        1 << 30,
        1 << 30,
        scrubIntervalMillis,
        orphanIntervalMillis,
        200);
  }

  FaultyNode getNode(int id) {
    return nodes.get(id - 1);
  }

  ClusterMap getMap() {
    return isMapHidden ? ClusterMap.EMPTY : map;
  }

  /** Publishes the next membership of a volume. */
  void setVolume(int volumeId, int... nodeIds) {
    int version = volumes.containsKey(volumeId) ? volumes.get(volumeId).membershipVersion() + 1 : 1;
    List<NodeRef> replicas = Arrays.stream(nodeIds).mapToObj(id -> getNode(id).ref).toList();
    volumes.put(volumeId, new Volume(volumeId, version, replicas, true));
    publishMap();
  }

  /** Publishes a membership in which {@code nodeIds} have joined the present replicas. */
  void addReplicas(int volumeId, Integer... nodeIds) {
    Volume volume = volumes.get(volumeId);
    List<NodeRef> replicas = new ArrayList<>(volume.replicas());
    Arrays.stream(nodeIds).forEach(id -> replicas.add(getNode(id).ref));
    volumes.put(
        volumeId,
        new Volume(volumeId, volume.membershipVersion() + 1, replicas, false, List.of(nodeIds)));
    publishMap();
  }

  /** Publishes the membership in which {@code nodeIds} replace the stores that they have lost. */
  void readmitReplicas(int volumeId, Integer... nodeIds) {
    Volume volume = volumes.get(volumeId);
    volumes.put(
        volumeId,
        new Volume(
            volumeId,
            volume.membershipVersion() + 1,
            volume.replicas(),
            false,
            List.of(nodeIds),
            List.of(nodeIds)));
    publishMap();
  }

  /** Ends a readmission, which keeps the membership version. */
  void finishReadmission(int volumeId) {
    Volume volume = volumes.get(volumeId);
    volumes.put(
        volumeId, new Volume(volumeId, volume.membershipVersion(), volume.replicas(), true));
    publishMap();
  }

  void setGroups(List<GroupPlacement> newGroups) {
    groups = newGroups;
    publishMap();
  }

  /** Publishes the version that follows a resume without a storage quorum. */
  void publishResume() {
    map =
        new ClusterMap(
            map.version() + ResumedVersions.RESUME_VERSION_GAP,
            map.nodes(),
            map.groups(),
            map.volumes(),
            wireVersion);
    publishMap();
  }

  /** Publishes a resume from a state that lacks {@code volumeId}. */
  void publishResumeWithoutVolume(int volumeId) {
    volumes.remove(volumeId);
    publishResume();
  }

  void setLive(int nodeId, boolean live) {
    if (live) {
      downNodeIds.remove(nodeId);
    } else {
      downNodeIds.add(nodeId);
    }
    publishMap();
  }

  void setWireVersion(int newWireVersion) {
    wireVersion = newWireVersion;
    publishMap();
  }

  void setErasure(ErasureState newErasure) {
    erasure = newErasure;
    publishMap();
  }

  /** Gives the nodes no map until the next change. */
  void hideMap() {
    isMapHidden = true;
  }

  private void publishMap() {
    isMapHidden = false;
    List<NodeInfo> infos =
        nodes.stream()
            .map(node ->
                new NodeInfo(
                    node.ref,
                    "storage",
                    NodeInfo.Role.STORAGE,
                    "",
                    "",
                    !downNodeIds.contains(node.ref.id()),
                    false))
            .toList();
    map =
        new ClusterMap(
            map.version() + 1,
            infos,
            groups,
            List.copyOf(volumes.values()),
            wireVersion,
            erasure,
            0);
  }

  NettyRpcServer listen(String address) throws IOException {
    NettyRpcServer server = new NettyRpcServer(loops, address, CREDENTIALS);
    resources.add(server);
    return server;
  }

  NettyScheduler createScheduler() {
    return new NettyScheduler(loops.next());
  }

  RpcClient createRpcClient(NettyScheduler scheduler) {
    return new NettyRpcClient(scheduler, CREDENTIALS);
  }

  /** Returns a client with an empty cache. */
  Client createClient() {
    return new Client(this::getMap);
  }

  /** A blob client that the test's thread can call. */
  final class Client {
    /** Small blobs go through a shared loop on another thread, and large ones do not. */
    private static final long BATCH_DELAY_NANOS = 200_000;

    final MeterRegistry metrics = new SimpleMeterRegistry();
    private final NettyScheduler scheduler = createScheduler();
    private final RpcClient rpcClient = createRpcClient(scheduler);
    private final BlobClient blobs;
    private final Random random = new Random(resources.size());

    Client(Supplier<ClusterMap> mapSupplier) {
      this(mapSupplier, () -> {});
    }

    Client(Supplier<ClusterMap> mapSupplier, Runnable refreshMap) {
      BlobCache cache = new BlobCache(0);
      resources.add(cache);
      BatchPolicy policy = new FixedBatchPolicy(BATCH_DELAY_NANOS, /* areCallsCheap= */ false);
      NettyScheduler sharedScheduler = createScheduler();
      AtomicInteger uploadGeneration = new AtomicInteger();
      BiFunction<BatchLoop, RpcClient, BlobQueues> createQueues =
          (loop, client) ->
              new BlobQueues(
                  loop,
                  client,
                  new SplittableRandom(random.nextLong()),
                  new VolumeDirectory(mapSupplier),
                  () ->
                      CompletableFuture.runAsync(refreshMap, loop.getScheduler())
                          .thenApply(_ -> Empty.INSTANCE),
                  uploadGeneration,
                  metrics);
      blobs =
          new ReplicatedBlobClient(
              createQueues.apply(BatchLoop.createLocal(scheduler, policy, metrics), rpcClient),
              createQueues.apply(
                  BatchLoop.createShared(sharedScheduler, policy, metrics),
                  createRpcClient(sharedScheduler)),
              cache,
              metrics);
    }

    <T> T runOnLoop(Function<BlobClient, CompletableFuture<T>> action) {
      return CompletableFuture.supplyAsync(() -> action.apply(blobs), scheduler)
          .thenCompose(result -> result)
          .orTimeout(60, TimeUnit.SECONDS)
          .join();
    }

    /** Writes random blobs concurrently, and returns their contents. */
    Map<BlobRef, byte[]> writeBlobs(int... lengths) {
      return runOnLoop(client -> {
        Map<BlobRef, byte[]> contents = new LinkedHashMap<>();
        List<CompletableFuture<?>> writes = new ArrayList<>();
        for (int length : lengths) {
          byte[] content = new byte[length];
          random.nextBytes(content);
          writes.add(
              client
                  .writeBlob(Unpooled.wrappedBuffer(content))
                  .thenAccept(blob -> contents.put(blob, content)));
        }
        return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> contents);
      });
    }

    /** Writes {@code smallCount} small blobs and a large one. */
    Map<BlobRef, byte[]> writeMix(int smallCount) {
      return writeBlobs(
          IntStream.concat(random.ints(smallCount, 1, 20_000), IntStream.of(1_000_000)).toArray());
    }

    byte[] readBytes(BlobRef blob, int offset, int length) {
      return runOnLoop(client ->
          client
              .readBlob(blob, offset, length)
              .thenApply(data -> {
                byte[] bytes = ByteBufUtil.getBytes(data);
                data.release();
                return bytes;
              }));
    }

    void assertReadable(Map<BlobRef, byte[]> contents) {
      assertThat(contents).isNotEmpty();
      contents.forEach((blob, expected) ->
          assertThat(Arrays.mismatch(readBytes(blob, 0, blob.length()), expected))
              .as("%s", blob)
              .isEqualTo(-1));
    }

    <Q, R> R callNode(FaultyNode node, RpcMethod<Q, R> method, Q request) {
      return runOnLoop(_ -> rpcClient.call(node.ref.address(), method, request, 30_000));
    }

    <Q, R> void callNodeConcurrently(FaultyNode node, RpcMethod<Q, R> method, List<Q> requests) {
      runOnLoop(_ ->
          CompletableFuture.allOf(
              requests.stream()
                  .map(request -> rpcClient.call(node.ref.address(), method, request, 30_000))
                  .toArray(CompletableFuture<?>[]::new)));
    }

    void deleteBlobs(Collection<BlobRef> deleted, int... nodeIds) {
      for (int id : nodeIds) {
        callNode(getNode(id), BlobRpc.DELETE_BLOBS, new DeleteBlobs(List.copyOf(deleted)));
      }
    }

    /** Returns the distinct results of reading {@code blobs} from {@code node} alone. */
    Set<ReadStatus> listStatuses(FaultyNode node, Set<BlobRef> blobs) {
      Set<ReadStatus> statuses = new HashSet<>();
      for (BlobRef blob : blobs) {
        ReadResult result =
            callNode(
                node,
                BlobRpc.READ_LARGE_BLOBS,
                new ReadBlobs(List.of(new BlobRange(blob, 0, 1)), true));
        result.payload().release();
        statuses.addAll(result.statuses());
      }
      return statuses;
    }

    void awaitStatus(FaultyNode node, Set<BlobRef> blobs, ReadStatus expected) {
      waitUntil(() -> listStatuses(node, blobs).equals(Set.of(expected)));
    }

    List<BlobRef> listLostBlobs(FaultyNode node) {
      return callNode(node, BlobRpc.LIST_LOST_BLOBS, new BlobRpc.ListLostBlobs(null)).blobs();
    }

    double getTwoCopyCount() {
      return metrics.counter("tessera.blob.two.copy.writes").count();
    }
  }

  /** Asserts that {@code node} by itself can serve {@code contents}. */
  void assertStoredOn(FaultyNode node, Map<BlobRef, byte[]> contents) {
    List<Volume> onlyNode =
        volumes.keySet().stream().map(id -> new Volume(id, 1, List.of(node.ref), false)).toList();
    new Client(() -> new ClusterMap(1, List.of(), List.of(), onlyNode)).assertReadable(contents);
  }

  static long sumLengths(Collection<BlobRef> blobs) {
    return blobs.stream().mapToLong(BlobRef::length).sum();
  }

  static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(20)).atMost(Duration.ofSeconds(60)).until(condition);
  }

  @Override
  public void close() throws Exception {
    nodes.forEach(FaultyNode::stop);
    // The thread of an open server would keep the direct buffers of all nodes reachable.
    for (AutoCloseable resource : resources) {
      if (resource instanceof NettyRpcServer) {
        resource.close();
      }
    }
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    for (AutoCloseable resource : resources) {
      if (resource instanceof BlobCache) {
        resource.close();
      }
    }
  }
}
