package dev.tessera.raft.jraft.support;

import com.alipay.sofa.jraft.Status;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcException;
import java.util.concurrent.CompletableFuture;

/** Translates JRaft's status codes. */
public final class Statuses {
  private Statuses() {}

  public static RpcException toException(Status status) {
    return new RpcException(RpcException.Code.UNAVAILABLE, "Raft: " + status.getErrorMsg());
  }

  public static void completeFuture(CompletableFuture<Empty> future, Status status) {
    if (status.isOk()) {
      future.complete(Empty.INSTANCE);
    } else {
      future.completeExceptionally(toException(status));
    }
  }
}
