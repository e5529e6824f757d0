package dev.tessera.gateway.metadata;

import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.QueryResult;
import org.jspecify.annotations.Nullable;

/** Receives the outcome of {@link MetadataClient#startRead}. */
public interface ReadListener extends Requester {
  /**
   * Returns which blob of the object the listener reads next, or null for none. If that blob comes
   * with a refill, it is in the blob cache before {@link #onReadCompleted}.
   */
  default @Nullable ContentRequest getContentRequest() {
    return null;
  }

  void onReadCompleted(QueryResult result);

  void onReadFailed(RuntimeException failure);
}
