package dev.tessera.rpc.netty;

import java.io.IOException;

/** A peer that failed the handshake. */
final class PeerRejectedException extends IOException {
  static final String OTHER_CLUSTER =
      "the peer belongs to another cluster: its credentials file differs from this node's";

  static final String REMOVED_KEY =
      "the connection was authenticated with a key that this node's credentials file no longer has";

  static final String TLS_MISMATCH =
      "only one side uses TLS: give both the same encrypt-loopback setting";

  PeerRejectedException(String reason) {
    super(reason);
  }
}
