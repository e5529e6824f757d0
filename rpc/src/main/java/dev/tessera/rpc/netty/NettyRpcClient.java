package dev.tessera.rpc.netty;

import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcException.Code;
import dev.tessera.rpc.RpcMethod;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** An {@link RpcClient} on one event loop, with one connection for each address and lane. */
public final class NettyRpcClient implements RpcClient, AutoCloseable {
  private final NettyScheduler scheduler;
  private final ClusterCredentials credentials;
  private final LongSupplier batchDelayNanos;
  private final ThrottledLog log = new ThrottledLog(NettyRpcClient.class);
  private final Map<RpcMethod.Lane, Map<String, Peer>> peers = new EnumMap<>(RpcMethod.Lane.class);
  private boolean isClosed;

  public NettyRpcClient(NettyScheduler scheduler, ClusterCredentials credentials) {
    this(scheduler, credentials, () -> 0);
  }

  /** Servers may hold a response for about {@code batchDelayNanos}, to send it with later ones. */
  public NettyRpcClient(
      NettyScheduler scheduler, ClusterCredentials credentials, LongSupplier batchDelayNanos) {
    this.batchDelayNanos = batchDelayNanos;
    this.scheduler = scheduler;
    this.credentials = credentials;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    if (!scheduler.getEventLoop().inEventLoop()) {
      throw new IllegalStateException(
          method.name()
              + " was called on "
              + Thread.currentThread()
              + ", not on the client's event loop");
    }
    try {
      if (isClosed) {
        throw new RpcException(Code.DISCONNECTED, "The client is closed");
      }
      return getPeer(address, method.lane())
          .call(method, request, timeoutMillis, batchDelayNanos.getAsLong());
    } catch (RpcException exception) {
      CompletableFuture<R> result = new CompletableFuture<>();
      scheduler.execute(() -> result.completeExceptionally(exception));
      return result;
    }
  }

  private Peer getPeer(String address, RpcMethod.Lane lane) {
    Map<String, Peer> lanePeers = peers.computeIfAbsent(lane, _ -> new HashMap<>());
    Peer peer = lanePeers.get(address);
    if (peer == null) {
      peer = new Peer(address, scheduler, credentials, log, () -> lanePeers.remove(address));
      lanePeers.put(address, peer);
    }
    return peer;
  }

  /** Closes every connection and fails its calls. Callable from any thread. */
  @Override
  public void close() {
    scheduler.execute(() -> {
      isClosed = true;
      peers.values().forEach(lanePeers -> List.copyOf(lanePeers.values()).forEach(Peer::close));
    });
  }
}
