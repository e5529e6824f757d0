package dev.tessera.gateway.operation.request;

import dev.tessera.s3.server.S3Response;

/** Turns the outcome of a request into its response. Neither method throws. */
public interface Responder {
  void sendResponse(Request request, S3Response response);

  void sendError(Request request, Throwable failure);
}
