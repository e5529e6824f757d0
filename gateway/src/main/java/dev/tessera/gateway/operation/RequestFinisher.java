package dev.tessera.gateway.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.operation.bucket.Cors;
import dev.tessera.gateway.operation.object.ObjectWrites;
import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Responder;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.Router;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.server.Exchange;
import dev.tessera.s3.server.S3Response;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The last steps of every request: the record of a write's attempt, the error document, CORS
 * headers, and metrics.
 */
record RequestFinisher(Store store, ObjectWrites writes, Cors cors, RequestRecorder recorder)
    implements Responder {
  @Override
  public void sendResponse(Request request, S3Response response) {
    if (request.exchange.getRequest().mayWrite()) {
      recordWrite(request, completedFuture(response));
    } else {
      finishRequest(request, response, null);
    }
  }

  @Override
  public void sendError(Request request, Throwable failure) {
    if (request.exchange.getRequest().mayWrite()) {
      recordWrite(
          request,
          Futures.startOperation(
                  () -> {
                    routeExpiredRequest(request);
                    return writes.checkExpiredBatch(request);
                  })
              .thenCompose(_ -> failedFuture(failure)));
    } else {
      finishRequest(request, null, failure);
    }
  }

  /** Responds to an {@code exchange} whose request could not be parsed. */
  void rejectExchange(Exchange exchange, Throwable failure, long startNanos) {
    writeResponse(exchange, null, createError(exchange, failure), startNanos);
  }

  /** The operation determines the key at which an earlier attempt has its call row. */
  private static void routeExpiredRequest(Request request) {
    if (request.hasExpiredSession) {
      try {
        request.operation = Router.selectOperation(request.head);
      } catch (S3Exception unsupported) {
        request.operation = null; // No earlier attempt can have applied.
      }
    }
  }

  private void recordWrite(Request request, CompletableFuture<S3Response> outcome) {
    Futures.startOperation(() -> store.attempts().recordOutcome(request, outcome))
        .whenComplete((response, failure) -> finishRequest(request, response, failure));
  }

  private void finishRequest(
      Request request, @Nullable S3Response response, @Nullable Throwable failure) {
    Exchange exchange = request.exchange;
    try {
      request.responseReady.complete(true);
      if (response == null || !store.transfers().tryReserveDocument(response)) {
        response =
            createError(
                exchange,
                failure != null
                    ? failure
                    : Failures.createUnavailable("Too many large responses are unread."));
      }
      writeResponse(exchange, request, response, request.startNanos);
    } catch (RuntimeException | Error defect) {
      exchange.abort(defect);
    }
  }

  private static S3Response createError(Exchange exchange, Throwable failure) {
    return S3Response.ofError(
        Failures.toS3Exception(failure, exchange.getRequestId()), exchange.getRequestId());
  }

  private void writeResponse(
      Exchange exchange, @Nullable Request request, S3Response response, long startNanos) {
    try {
      if (request != null) {
        cors.addHeaders(request.head, response);
      }
      recorder.recordResponse(exchange, request, response, System.nanoTime() - startNanos);
    } catch (RuntimeException defect) {
      // The response still states the outcome of the operation.
      Failures.logDefect(defect, exchange.getRequestId());
    }
    exchange.sendResponse(response);
  }
}
