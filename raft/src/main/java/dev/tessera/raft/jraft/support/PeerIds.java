package dev.tessera.raft.jraft.support;

import com.alipay.sofa.jraft.entity.PeerId;
import dev.tessera.rpc.NodeRef;

/** A node's ID is the index of its peer ID, so a new ID at an old address is another replica. */
public final class PeerIds {
  private PeerIds() {}

  public static PeerId toPeerId(NodeRef node) {
    PeerId peer = PeerId.parsePeer(node.address() + ":" + node.id());
    if (peer == null || peer.getIdx() != node.id()) {
      throw new IllegalArgumentException("Expected host:port, but address=" + node.address());
    }
    return peer;
  }

  public static NodeRef toNodeRef(PeerId peer) {
    return new NodeRef(peer.getIdx(), peer.getEndpoint().toString());
  }

  /** Returns the node ID in the text form of a peer ID. */
  public static int parseNodeId(String peerId) {
    return Integer.parseInt(peerId, peerId.lastIndexOf(':') + 1, peerId.length(), 10);
  }
}
