package dev.tessera.protocol.cluster;

import dev.tessera.protocol.metadata.WriteRequest.Invocation;

/**
 * One attempt of the SDK call behind a bucket command. Needs wire version 3.
 *
 * @param hash equal for all attempts of the call
 * @param attemptNumber from 1, or 0 if the SDK has unique IDs and does not count its attempts
 * @param signatureHash see {@link Invocation}
 * @param mayReuseId see {@link Invocation}
 */
public record BucketCall(long hash, int attemptNumber, long signatureHash, boolean mayReuseId) {
  public BucketCall(long hash, int attemptNumber, long signatureHash) {
    this(hash, attemptNumber, signatureHash, false);
  }

  /** Any other request is a new call that reuses the ID. */
  public boolean isRetryOf(BucketCall earlier) {
    return attemptNumber == 0
        || attemptNumber > earlier.attemptNumber
        || (hash == earlier.hash
            && attemptNumber == earlier.attemptNumber
            && Invocation.isRepetition(earlier.signatureHash, signatureHash, mayReuseId));
  }
}
