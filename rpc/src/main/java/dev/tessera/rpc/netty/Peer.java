package dev.tessera.rpc.netty;

import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the connection to one address and lane.
 *
 * <p>After a partition heals, TCP's exponential backoff can keep a connection silent for a long
 * time. So when a call times out on a silent connection, the peer pings it and, if it stays silent,
 * opens a replacement. The old connection is dropped only once the replacement has authenticated: a
 * paused or overloaded server answers neither, and keeps its connection and calls.
 */
final class Peer implements ClientConnection.Listener {
  private static final long RECONNECT_BACKOFF_MILLIS = 50;
  private static final long PING_TIMEOUT_MILLIS = 100;
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;

  private final String address;
  private final NettyScheduler scheduler;
  private final ClusterCredentials credentials;
  private final ThrottledLog log;
  private final Runnable onIdle;
  private @Nullable ClientConnection connection;
  private @Nullable ClientConnection replacement;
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
    ClientConnection opened = new ClientConnection(address, scheduler, this);
    scheduler.execute(() -> opened.connect(credentials));
    return opened;
  }

  @Override
  public void onSilent(ClientConnection silent) {
    scheduler.schedule(PING_TIMEOUT_MILLIS, this::openReplacement);
  }

  private void openReplacement() {
    if (connection != null && connection.isSilent() && replacement == null) {
      replacement = openConnection();
    }
  }

  @Override
  public void onAuthenticated(ClientConnection authenticated) {
    if (authenticated == replacement) {
      // A server that resumes answers both connections, in either order.
      scheduler.schedule(PING_TIMEOUT_MILLIS, () -> adoptReplacement(authenticated));
    }
  }

  private void adoptReplacement(ClientConnection authenticated) {
    if (authenticated != replacement) {
      return;
    }
    replacement = null;
    ClientConnection previous = connection;
    if (previous != null && !previous.isSilent()) {
      authenticated.close("the replacement is not needed");
      return;
    }
    connection = authenticated;
    if (previous != null) {
      previous.close("the connection was silent and has been replaced");
    }
  }

  @Override
  public void onClosed(ClientConnection closed, RpcException failure, boolean needsOperator) {
    if (needsOperator) {
      log.warn("{}", String.valueOf(failure.getMessage()));
    }
    if (closed == replacement) {
      replacement = null;
      scheduler.schedule(RECONNECT_BACKOFF_MILLIS, this::openReplacement);
    } else if (closed == connection) {
      connection = null;
      lastFailure = failure;
      reconnectAtMillis = scheduler.getMillis() + RECONNECT_BACKOFF_MILLIS;
    }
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
    if (replacement != null) {
      replacement.close("the client closed the connection");
    }
    if (connection != null) {
      connection.close("the client closed the connection");
    }
  }
}
