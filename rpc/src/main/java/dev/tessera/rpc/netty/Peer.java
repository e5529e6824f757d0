package dev.tessera.rpc.netty;

import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Opens the connection to one address and lane on demand, and closes it when it is idle. */
final class Peer {
  private static final long RECONNECT_BACKOFF_MILLIS = 50;

  private static final long IDLE_TIMEOUT_MILLIS = 60_000;

  private final String address;
  private final NettyScheduler scheduler;
  private final ClusterCredentials credentials;
  private final ThrottledLog log;
  private final Runnable onIdle;
  private @Nullable ClientConnection connection;

  private @Nullable RpcException lastFailure;
  private long reconnectAtMillis;
  private boolean wasUsed;
  private boolean isClosed;

  Peer(
      String address,
      NettyScheduler scheduler,
      ClusterCredentials credentials,
      ThrottledLog log,
      Runnable onIdle) {
    this.address = address;
    this.scheduler = scheduler;
    this.credentials = credentials;
    this.log = log;
    this.onIdle = onIdle;
    scheduler.schedule(IDLE_TIMEOUT_MILLIS, this::closeIfIdle);
  }

  /** Sends a request, or throws {@link RpcException} without sending it. */
  <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    wasUsed = true;
    if (connection == null) {
      if (lastFailure != null && scheduler.getMillis() < reconnectAtMillis) {
        throw lastFailure;
      }
      connection = openConnection();
    }
    return connection.call(method, request, timeoutMillis);
  }

  private ClientConnection openConnection() {
    ClientConnection opened = new ClientConnection(address, scheduler, this::onConnectionClosed);
    scheduler.execute(() -> opened.connect(credentials));
    return opened;
  }

  private void onConnectionClosed(RpcException failure, boolean needsOperator) {
    if (needsOperator) {
      log.warn("{}", String.valueOf(failure.getMessage()));
    }
    connection = null;
    lastFailure = failure;
    reconnectAtMillis = scheduler.getMillis() + RECONNECT_BACKOFF_MILLIS;
  }

  private void closeIfIdle() {
    if (isClosed) {
      return;
    }
    if (wasUsed || (connection != null && connection.hasPendingCalls())) {
      wasUsed = false;
      scheduler.schedule(IDLE_TIMEOUT_MILLIS, this::closeIfIdle);
    } else {
      close();
    }
  }

  void close() {
    isClosed = true;
    onIdle.run();

    if (connection != null) {
      connection.close("the client closed the connection");
    }
  }
}
