package dev.tessera.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;

/** A storage node that runs only the blob service. */
final class BlobNode extends Node {
  private final NodeRef self;

  BlobNode(Cluster cluster, String address) {
    super(cluster, address);
    self = new NodeRef(cluster.allocateNodeId(), address);
  }

  NodeRef getSelf() {
    return self;
  }

  @Override
  void startServices() {
    new SimulatedBlobs(getProcess());
    getProcess().register(BlobRpc.DELETE_BLOBS, _ -> completedFuture(Empty.INSTANCE));
  }
}
