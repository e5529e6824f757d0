package dev.tessera.blob.node;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.Volume;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's identity and view of the cluster, and calls to other nodes for threads that may
 * block.
 */
public record Peers(
    NodeRef self,
    Scheduler scheduler,
    RpcClient client,
    Supplier<ClusterMap> mapSupplier,
    VolumeOwnership ownership) {
  private static final long RPC_TIMEOUT_MILLIS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

  public Peers(
      NodeRef self, Scheduler scheduler, RpcClient client, Supplier<ClusterMap> mapSupplier) {
    this(self, scheduler, client, mapSupplier, VolumeOwnership.ALL);
  }

  /** Returns the view of one disk, which is a replica only of the volumes that live on it. */
  public Peers withOwnership(VolumeOwnership diskOwnership) {
    return new Peers(self, scheduler, client, mapSupplier, diskOwnership);
  }

  public ClusterMap getMap() {
    return mapSupplier.get();
  }

  public long getMillis() {
    return scheduler.getMillis();
  }

  /** Returns the other replicas of {@code volume}. */
  public List<NodeRef> listPeers(Volume volume) {
    return volume.replicas().stream().filter(node -> node.id() != self.id()).toList();
  }

  public boolean isReplica(Volume volume) {
    return isMember(volume) && ownership.findOwner(volume.id()) == VolumeOwnership.Owner.THIS_DISK;
  }

  /** Returns whether the map has this node in {@code volume}, on whichever disk. */
  public boolean isMember(Volume volume) {
    return volume.replicas().stream().anyMatch(node -> node.id() == self.id());
  }

  /** Returns the replicas of all volumes that the coordinator hears from, in the order of IDs. */
  public List<NodeRef> listLiveReplicas() {
    ClusterMap map = getMap();
    Set<Integer> replicaIds = new HashSet<>();
    map.volumes().forEach(volume -> volume.replicas().forEach(node -> replicaIds.add(node.id())));
    return map.nodes().stream()
        .filter(node -> node.live() && replicaIds.contains(node.ref().id()))
        .map(NodeInfo::ref)
        .sorted(Comparator.comparingInt(NodeRef::id))
        .toList();
  }

  /** Rejects a request for another node, whose address this one has taken over. */
  public void checkReceiver(int nodeId) {
    if (nodeId != self.id()) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "Request for nodeId=%d reached nodeId=%d".formatted(nodeId, self.id()));
    }
  }

  /** Sends a request from any thread. */
  public <Q, R> CompletableFuture<R> callNodeAsync(
      NodeRef node, RpcMethod<Q, R> method, Q request) {
    return CompletableFuture.supplyAsync(
            () -> client.call(node.address(), method, request, RPC_TIMEOUT_MILLIS), scheduler)
        .thenCompose(response -> response);
  }

  /** Sends a request and waits for the response, or throws {@link RpcException}. */
  public <Q, R> R callNode(NodeRef node, RpcMethod<Q, R> method, Q request)
      throws InterruptedException {
    return awaitResult(callNodeAsync(node, method, request));
  }

  /** Calls {@code nodes} in parallel, and returns the responses of those that responded. */
  public <Q, R> Map<NodeRef, R> callEachNode(
      Collection<NodeRef> nodes, RpcMethod<Q, R> method, Function<NodeRef, Q> requestFactory)
      throws InterruptedException {
    Map<NodeRef, CompletableFuture<R>> calls = new HashMap<>();
    nodes.forEach(node -> calls.put(node, callNodeAsync(node, method, requestFactory.apply(node))));
    Map<NodeRef, R> responses = new HashMap<>();
    for (Map.Entry<NodeRef, CompletableFuture<R>> call : calls.entrySet()) {
      try {
        responses.put(call.getKey(), awaitResult(call.getValue()));
      } catch (RpcException failure) {
        LOG.info("{} failed at node={}: {}", method.name(), call.getKey(), failure.getMessage());
      }
    }
    return responses;
  }

  /** Waits for all {@code calls}, or throws the {@link RpcException} of the first that fails. */
  public static <R> List<R> awaitResults(List<CompletableFuture<R>> calls)
      throws InterruptedException {
    List<R> results = new ArrayList<>();
    for (CompletableFuture<R> call : calls) {
      results.add(awaitResult(call));
    }
    return results;
  }

  private static <R> R awaitResult(CompletableFuture<R> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof RpcException cause) {
        throw cause;
      }
      throw new IllegalStateException("Unexpected failure of a call", failure);
    }
  }
}
