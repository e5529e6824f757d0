package dev.tessera.loadtest.client;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One S3 request across all of its attempts. Every method runs on the client's event loop. */
public interface Call {
  /** Returns the request of an attempt, immediately before its first byte is sent. */
  HttpRequest createRequest();

  /** Returns whether the request only reads. Reads and writes use separate connections. */
  boolean isRead();

  /** Returns the session that signs all attempts, or null for the target's access key. */
  default @Nullable Credentials drawSession(RandomGenerator random) {
    return null;
  }

  /** Returns the consumer of this response's body, or null to collect the body as text. */
  default @Nullable Consumer<ByteBuffer> openBody(HttpResponse response) {
    return null;
  }

  /** Reports an attempt that the server may have executed, or may still execute. */
  default void onUnknownOutcome() {}

  /** Checks a response that is not retryable, and returns whether the request succeeded. */
  boolean onResponse(HttpResponse response);

  /** Reports that the request has failed and will not be sent again. */
  default void onFailure() {}
}
