package dev.tessera.s3.server;

/** Serves the requests of one event loop. */
public interface RequestHandler {
  /**
   * Starts a request. The handler must call {@link Exchange#sendResponse} once, on the same loop.
   */
  void handleRequest(Exchange exchange);

  /**
   * Reports a {@code failure} of this server that closed a connection. A client can repeat it at
   * any rate. {@code requestId} is {@code -} between requests.
   */
  void reportFailure(String requestId, Throwable failure);
}
