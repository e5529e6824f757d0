package dev.tessera.raft.jraft;

import com.alipay.sofa.jraft.entity.PeerId;
import dev.tessera.rpc.NodeRef;

/** A node's ID is the index of its peer ID, so a new ID at an old address is another replica. */
final class PeerIds {
  private PeerIds() {}

  static PeerId toPeerId(NodeRef node) {
    PeerId peer = PeerId.parsePeer(node.address() + ":" + node.id());
    if (peer == null || peer.getIdx() != node.id()) {
      throw new IllegalArgumentException("Expected host:port, but address=" + node.address());
    }
    return peer;
  }

  static NodeRef toNodeRef(PeerId peer) {
    return new NodeRef(peer.getIdx(), peer.getEndpoint().toString());
  }

  /** Returns the node ID in the text form of a peer ID. */
  static int parseNodeId(String peerId) {
    return Integer.parseInt(peerId, peerId.lastIndexOf(':') + 1, peerId.length(), 10);
  }
}
