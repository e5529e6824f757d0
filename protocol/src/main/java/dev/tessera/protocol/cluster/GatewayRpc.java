package dev.tessera.protocol.cluster;

import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;
import java.util.List;

/** The administrative calls to a gateway. They need wire version 4. */
public final class GatewayRpc {
  /** Completes once the gateway's cluster state has every change from before the call. */
  public static final RpcMethod<Empty, Empty> REFRESH_STATE =
      RpcMethod.of(300, "refreshGatewayState", Empty.class, Empty.class);

  public static final RpcMethod<Empty, MasterKeyIds> LIST_MASTER_KEYS =
      RpcMethod.of(303, "listMasterKeys", Empty.class, MasterKeyIds.class);

  private GatewayRpc() {}

  /** The keys that a gateway has loaded, from the oldest. */
  public record MasterKeyIds(List<Integer> ids) {}
}
