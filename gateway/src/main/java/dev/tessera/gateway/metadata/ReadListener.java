package dev.tessera.gateway.metadata;

import dev.tessera.protocol.metadata.QueryResult;

/** Receives the outcome of {@link MetadataClient#startRead}. */
public interface ReadListener extends Requester {
  void onReadCompleted(QueryResult result);

  void onReadFailed(RuntimeException failure);
}
