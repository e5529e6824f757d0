package dev.tessera.gateway.metadata;

import dev.tessera.gateway.trace.Traceable;
import dev.tessera.protocol.metadata.MutationResult;

/** Receives the outcome of {@link MetadataClient#startWrite}. */
public interface WriteListener extends Traceable {
  void onWriteCompleted(MutationResult result);

  void onWriteFailed(RuntimeException failure);
}
