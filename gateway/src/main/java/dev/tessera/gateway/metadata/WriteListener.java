package dev.tessera.gateway.metadata;

import dev.tessera.protocol.metadata.MutationResult;

/** Receives the outcome of {@link MetadataClient#startWrite}. */
public interface WriteListener {
  void onWriteCompleted(MutationResult result);

  void onWriteFailed(RuntimeException failure);
}
