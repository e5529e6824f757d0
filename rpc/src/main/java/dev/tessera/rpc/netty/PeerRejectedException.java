package dev.tessera.rpc.netty;

import java.io.IOException;

/** A peer that failed the handshake. */
final class PeerRejectedException extends IOException {
  static final String OTHER_CLUSTER =
      "the peer belongs to another cluster: its credentials file differs from this node's";

  PeerRejectedException(String reason) {
    super(reason);
  }
}
