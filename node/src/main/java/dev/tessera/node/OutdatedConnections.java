package dev.tessera.node;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;

/**
 * A node's response to {@link #REPLACE}.
 *
 * @param count its open outgoing connections that were authenticated with its second cluster key
 */
public record OutdatedConnections(int count) {
  /** Starts to replace some of those connections, without failing a call. */
  public static final RpcMethod<Empty, OutdatedConnections> REPLACE =
      RpcMethod.of(145, "replaceConnections", Empty.class, OutdatedConnections.class);
}
