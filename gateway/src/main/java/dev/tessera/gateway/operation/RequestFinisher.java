package dev.tessera.gateway.operation;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.admission.Caller;
import dev.tessera.gateway.operation.bucket.Cors;
import dev.tessera.gateway.operation.request.Failures;
import dev.tessera.gateway.operation.request.Request;
import dev.tessera.gateway.operation.request.Responder;
import dev.tessera.gateway.operation.request.Store;
import dev.tessera.gateway.trace.Stage;
import dev.tessera.s3.Operation;
import dev.tessera.s3.server.Exchange;
import dev.tessera.s3.server.S3Response;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The last steps of every request: the record of a write's attempt, the error document, CORS
 * headers, and metrics.
 */
record RequestFinisher(Store store, Cors cors, RequestRecorder recorder) implements Responder {
  private static final Set<Operation> LISTINGS =
      EnumSet.of(Operation.LIST_OBJECTS, Operation.LIST_OBJECTS_V2);
  private static final Set<Operation> OBJECT_READS =
      EnumSet.of(Operation.GET_OBJECT, Operation.HEAD_OBJECT);

  @Override
  public void sendResponse(Request request, S3Response response) {
    finishAttempt(request, response, null);
  }

  @Override
  public void sendError(Request request, Throwable failure) {
    finishAttempt(request, null, failure);
  }

  /** Responds to an {@code exchange} whose request could not be parsed. */
  void rejectExchange(Exchange exchange, Throwable failure, long startNanos) {
    writeResponse(exchange, null, createError(exchange, failure), startNanos);
  }

  private void finishAttempt(
      Request request, @Nullable S3Response response, @Nullable Throwable failure) {
    CompletableFuture<S3Response> recorded;
    try {
      recorded =
          request.exchange.getRequest().mayWrite()
              ? store.retries().finishAttempt(request, response, failure)
              : null;
    } catch (RuntimeException | Error defect) {
      recorded = failedFuture(defect);
    }
    if (recorded == null) {
      finishRequest(request, response, failure);
    } else {
      recorded.whenComplete(
          (finalResponse, finalFailure) -> finishRequest(request, finalResponse, finalFailure));
    }
  }

  private void finishRequest(
      Request request, @Nullable S3Response response, @Nullable Throwable failure) {
    Exchange exchange = request.exchange;
    try {
      request.responseReady.complete(true);
      S3Response outcome =
          response != null && store.transfers().tryReserveDocument(response)
              ? response
              : createError(
                  exchange,
                  failure != null
                      ? failure
                      : Failures.createUnavailable("Too many large responses are unread."));
      int byteCount = outcome.getBufferedLength();
      Caller caller = request.accessKey == null ? Caller.ANONYMOUS : request;
      // A page has been admitted before its XML was written.
      if ((response != null && LISTINGS.contains(request.operation))
          || store.admission().tryAdmitResponse(caller, byteCount)) {
        writeResponse(exchange, request, outcome, request.startNanos);
      } else {
        request.trace.enterStage(Stage.ADMISSION);
        store
            .admission()
            .deferResponse(
                caller,
                byteCount,
                () -> writeResponse(exchange, request, outcome, request.startNanos));
      }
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
      long elapsedNanos = System.nanoTime() - startNanos;
      if (request != null) {
        cors.addHeaders(request.head, response);
        if (request.accessKey != null
            && (OBJECT_READS.contains(request.operation) || LISTINGS.contains(request.operation))) {
          store.admission().recordReadLatency(request, elapsedNanos);
        }
      }
      recorder.recordResponse(exchange, request, response, elapsedNanos);
    } catch (RuntimeException | Error defect) {
      // The response still states the outcome of the operation.
      Failures.logDefect(defect, exchange.getRequestId());
    }
    exchange.sendResponse(response);
  }
}
