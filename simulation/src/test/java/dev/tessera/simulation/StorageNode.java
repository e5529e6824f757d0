package dev.tessera.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.GroupHost;
import dev.tessera.metadata.MetadataService;
import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.cache.ObjectRowCache;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.raft.RaftHost;
import dev.tessera.raft.RaftReplica;
import dev.tessera.raft.StateMachine;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import java.lang.foreign.Arena;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A storage node: metadata replicas, the fallback witness, and a recorder of blob deletions. */
final class StorageNode extends WitnessNode implements RaftHost {
  /** Small enough to evict. */
  private static final int ROW_CACHE_BYTES = 8 << 10;

  private int nodeId;

  /** The durable state of each replica, by name. It is usually behind the applied state. */
  private final Map<String, SimulatedReplica.Checkpoint> disk = new TreeMap<>();

  /** The replicas that report an unverified disk, and cannot be added to their groups. */
  private final Set<String> unverifiedGroupNames = new TreeSet<>();

  private MetadataService service;
  private GroupHost groupHost;

  StorageNode(Cluster cluster, String address) {
    super(cluster, address);
    nodeId = cluster.allocateNodeId();
  }

  static ObjectRowCache createRowCache() {
    return new ObjectRowCache(ROW_CACHE_BYTES, Arena.ofAuto());
  }

  @Override
  int selectNodeId() {
    return nodeId;
  }

  @Override
  void startServices() {
    super.startServices();
    SimulatedProcess process = getProcess();
    Scheduler scheduler = process.createThread();
    List<Scheduler> readThreads = List.of(process.createThread(), process.createThread());
    InstantSource wallClock =
        () ->
            Instant.ofEpochMilli(
                cluster.hasErasure() ? simulator.getMillis() : scheduler.getMillis());
    Executor readExecutor = task -> simulator.drawElement(readThreads).execute(task);
    service =
        new MetadataService(
            new NodeContext(
                getSelf(),
                scheduler,
                createClient(scheduler),
                readExecutor,
                readExecutor,
                readExecutor,
                new ObjectRowCache(
                    (long) cluster.getCacheScale() * ROW_CACHE_BYTES, Arena.ofAuto()),
                cluster.getReadLimits(),
                this::getMap,
                wallClock,
                simulator.splitRandom(),
                cluster.getMetrics(),
                cluster.getWebhooks(),
                // No simulated bucket is deleted for good.
                () ->
                    CompletableFuture.failedFuture(
                        new RpcException(RpcException.Code.UNAVAILABLE, "No coordinator"))));
    service.setLocalBlobs(new SimulatedBlobs(process));
    service.start(process);
    process.register(BlobRpc.DELETE_BLOBS, _ -> completedFuture(Empty.INSTANCE));
    groupHost = new GroupHost(service, this, process.createThread());
    groupHost.updatePlacement(getMap());
  }

  @Override
  public void suspendVerification(String groupName) {
    unverifiedGroupNames.remove(groupName);
  }

  GroupHost getGroupHost() {
    return groupHost;
  }

  @Override
  public List<String> listGroups() {
    return List.copyOf(disk.keySet());
  }

  @Override
  @SuppressWarnings("unchecked") // Only metadata groups are simulated.
  public <R> RaftReplica<R> openReplica(
      String groupName, List<NodeRef> initialVoters, StateMachine<R> stateMachine) {
    SimulatedGroup group =
        cluster.getGroup(Integer.parseInt(groupName.substring(groupName.lastIndexOf('-') + 1)));
    SimulatedReplica replica =
        new SimulatedReplica(group, this, groupName, (StateMachine<ApplyResult>) stateMachine);
    group.addReplica(replica);
    return (RaftReplica<R>) replica;
  }

  /** Starts the crashed node under a new identity. */
  void startWithEmptyDisk() {
    disk.clear();
    nodeId = cluster.allocateNodeId();
    start();
  }

  Set<String> getUnverifiedGroupNames() {
    return unverifiedGroupNames;
  }

  MetadataService getMetadataService() {
    return service;
  }

  Map<String, SimulatedReplica.Checkpoint> getDisk() {
    return disk;
  }

  @Override
  public void close() {
    crash();
  }
}
