package dev.tessera.s3.server;

/** Answers the requests of one event loop. */
public interface RequestHandler {
  /**
   * Starts a request. The handler must call {@link Exchange#sendResponse} once, on the same loop.
   */
  void handleRequest(Exchange exchange);
}
