package dev.tessera.gateway.operation.request;

import dev.tessera.gateway.metadata.MetadataClient;
import dev.tessera.gateway.metadata.WriteSource;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Keeps an SDK write from outlasting the row that another attempt of its call has left. That row's
 * retention covers the attempt's signature, and five minutes more, but an upload can take hours.
 */
public record CallRenewal(Store store, long periodMillis) {
  public static final long DEFAULT_PERIOD_MILLIS = 60_000;
  private static final int MAX_UNRENEWED_PERIOD_COUNT = 4;

  /**
   * Renews the row of the authorized {@code request} until its response, or limits its duration.
   */
  public void startRenewal(Request request) {
    if (!Invocations.hasCallRow(request, store.metadata())) {
      return;
    }
    // These have their rows at other keys, or no body to wait for.
    boolean isRenewable =
        !request.head.key().isEmpty() && !request.head.method().equals(HttpMethod.DELETE);
    Future<?> timer =
        isRenewable
            ? store
                .transfers()
                .loop()
                .scheduleWithFixedDelay(
                    () -> renewRow(request), periodMillis, periodMillis, TimeUnit.MILLISECONDS)
            : store
                .transfers()
                .loop()
                .schedule(
                    () -> request.hasExceededDuration = true,
                    MAX_UNRENEWED_PERIOD_COUNT * periodMillis,
                    TimeUnit.MILLISECONDS);
    request.responseReady.thenRun(() -> timer.cancel(false));
  }

  /** The next period repeats a renewal that fails. A longer outage closes the connection. */
  private void renewRow(Request request) {
    MetadataClient metadata = store.metadata();
    Invocation renewal =
        new Invocation(0, 0, Invocations.computeCallHash(request), Invocation.Kind.RENEWAL);
    store
        .buckets()
        .withBucket(
            request.head.bucket(),
            bucket ->
                metadata.writeMutation(
                    new Mutation.CheckAttempt(ObjectKey.of(bucket.id(), request.head.key())),
                    new WriteSource(metadata.createDeadline(), null, renewal)));
  }
}
