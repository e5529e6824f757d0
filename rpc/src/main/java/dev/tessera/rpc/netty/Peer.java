package dev.tessera.rpc.netty;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.netty.AuthenticatedChannels.ReplacementRequest;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the connection to one address and lane on demand, and closes it when it is idle.
 *
 * <p>It replaces a connection without failing or reordering a call: the successor takes new calls
 * once the server has accepted it, and sends them once the server has the earlier ones.
 */
final class Peer {
  private static final long RECONNECT_BACKOFF_MILLIS = 50;

  private static final long IDLE_TIMEOUT_MILLIS = 60_000;

  private final String address;
  private final NettyScheduler scheduler;
  private final ClusterCredentials credentials;
  private final ThrottledLog log;
  private final Runnable onIdle;
  private @Nullable ClientConnection connection;

  /** The successor of {@link #connection} until the server has accepted it. */
  private @Nullable ClientConnection standby;

  /** The predecessor of {@link #connection} until its calls have ended. */
  private @Nullable ClientConnection draining;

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
  <Q, R> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, long timeoutMillis, long batchDelayNanos) {
    wasUsed = true;
    if (connection == null) {
      if (lastFailure != null && scheduler.getMillis() < reconnectAtMillis) {
        throw lastFailure;
      }
      connection = openConnection();
    }
    return connection.call(method, request, timeoutMillis, batchDelayNanos);
  }

  private ClientConnection openConnection() {
    ClientConnection opened = new ClientConnection(address, scheduler, this::onConnectionClosed);
    opened.setReplacementListener(this::openStandby);
    scheduler.execute(() -> opened.connect(credentials));
    return opened;
  }

  private void openStandby(ReplacementRequest request) {
    if (connection != null && standby == null && draining == null && request.tryAcquirePermit()) {
      ClientConnection opened = openConnection();
      standby = opened;
      Futures.onComplete(opened.confirmDelivery(), _ -> switchConnection(opened), _ -> {});
    }
  }

  private void switchConnection(ClientConnection successor) {
    draining = connection;
    connection = successor;
    standby = null;
    if (draining != null) {
      successor.suspendSending();
      Futures.onComplete(
          draining.confirmDelivery(),
          _ -> successor.resumeSending(),
          _ -> successor.resumeSending());
      draining.closeWhenDrained();
    }
  }

  private void onConnectionClosed(RpcException failure, boolean needsOperator) {
    if (needsOperator) {
      log.warn("{}", String.valueOf(failure.getMessage()));
    }
    if (connection != null && connection.isClosed()) {
      connection = null;
      lastFailure = failure;
      reconnectAtMillis = scheduler.getMillis() + RECONNECT_BACKOFF_MILLIS;
    } else if (standby != null && standby.isClosed()) {
      standby = null;
      if (connection != null) {
        connection.startProbe();
      }
    } else {
      draining = null;
    }
  }

  private void closeIfIdle() {
    if (isClosed) {
      return;
    }
    if (wasUsed || draining != null || (connection != null && connection.hasPendingCalls())) {
      wasUsed = false;
      scheduler.schedule(IDLE_TIMEOUT_MILLIS, this::closeIfIdle);
    } else {
      close();
    }
  }

  void close() {
    isClosed = true;
    onIdle.run();

    Stream.of(standby, connection, draining)
        .filter(Objects::nonNull)
        .forEach(open -> open.close("the client closed the connection"));
  }
}
