package dev.tessera.gateway.pool;

import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.WriteCall;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.pool.PoolRpc.RelayWrite;
import dev.tessera.protocol.pool.PoolRpc.TaskResult;
import dev.tessera.protocol.pool.PoolRpc.WriteRelayed;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import java.util.concurrent.CompletableFuture;

/**
 * A shared loop's client, whose writes travel through their owners. A request keeps its ID,
 * deadline, stamps and arrival times, so to the group an owner is only a slower network. A bypass
 * sends the same request again, which the group applies at most once.
 */
public final class WriteRelayClient implements RpcClient {
  private static final int MAX_RELAYED_BYTES = 128 << 10;

  private final OwnerChannel.Context context;
  private final OwnerSelector selector;

  public WriteRelayClient(PoolQueues queues) {
    this.context = queues.context;
    this.selector = new OwnerSelector(queues);
  }

  @Override
  @SuppressWarnings("unchecked") // The method determines R.
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    return request instanceof WriteCall write && selector.isEnabled()
        ? (CompletableFuture<R>) relayWrite(address, write, timeoutMillis)
        : context.rpc().call(address, method, request, timeoutMillis);
  }

  @Override
  public FailureDetector getFailureDetector() {
    return context.rpc().getFailureDetector();
  }

  private CompletableFuture<WriteResult> relayWrite(
      String address, WriteCall write, long timeoutMillis) {
    RelayWrite relay = new RelayWrite(write);
    OwnerChannel channel =
        relay.estimateBytes() > MAX_RELAYED_BYTES
            ? null
            : selector.selectChannel(
                write.request().groupId(), write.request().mutations().getFirst().key());
    if (channel == null) {
      return context.rpc().call(address, MetadataRpc.WRITE, write, timeoutMillis);
    }
    CompletableFuture<WriteResult> response = new CompletableFuture<>();
    channel.addTask(
        new ForwardedTask(relay, context.loop().getScheduler()) {
          @Override
          void onResult(TaskResult result) {
            if (result instanceof WriteRelayed relayed) {
              response.complete(relayed.result());
            } else {
              Futures.onComplete(
                  context.rpc().call(address, MetadataRpc.WRITE, relay.call(), timeoutMillis),
                  response::complete,
                  response::completeExceptionally);
            }
          }
        });
    return response;
  }
}
