package dev.tessera.protocol.metadata;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;

/** What a gateway tells a leader's write fence outside a write. Needs wire version 4. */
public final class WriteOrderRpc {
  /** To the leader: a stale write will not return, so newer ones need not wait for it. */
  public static final RpcMethod<ReleaseRequest, Empty> RELEASE_KEY =
      RpcMethod.of(260, "releaseKey", ReleaseRequest.class, Empty.class);

  private WriteOrderRpc() {}

  /** {@code arrivalNanos} is the {@link WriteRequest.Arrival#nanos} of the write's last attempt. */
  public record ReleaseRequest(int groupId, ObjectKey key, long arrivalNanos) {}
}
