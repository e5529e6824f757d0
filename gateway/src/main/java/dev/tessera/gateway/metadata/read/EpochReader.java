package dev.tessera.gateway.metadata.read;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.metadata.ContentRequest;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.ResultDigest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A read that waits in an {@link EpochChannel}, which may be on another thread. Its callbacks run
 * on its own executor.
 */
abstract class EpochReader {
  final Query query;
  final Executor executor;

  /** Asks for the object's blob with a refill. Set before the first request to the channel. */
  @Nullable ContentRequest contentRequest;

  /** That of the cached result, which makes a refill conditional. Set between requests. */
  @Nullable ResultDigest knownDigest;

  /** Whether the last refill has confirmed the result with {@link #knownDigest}. */
  boolean isUnchanged;

  private final int primaryHash;
  private final int secondaryHash;
  private final int bucketHash;

  EpochReader(Query query, Executor executor) {
    this.query = query;
    this.executor = executor;
    this.primaryHash = query.getPrimaryHash();
    this.secondaryHash = query.getSecondaryHash();
    this.bucketHash = KeyHashes.hashBucketState(query.getStart().getBucketId());
  }

  /** Stores the hashes of the read with {@code readIndex} in a {@link ValidateRequest}. */
  final void writeHashes(int[] hashes, int readIndex) {
    int offset = readIndex * ValidateRequest.HASHES_PER_READ;
    hashes[offset] = primaryHash;
    hashes[offset + 1] = secondaryHash;
    hashes[offset + 2] = bucketHash;
  }

  /** Receives a marker of an epoch that was confirmed after the request. */
  abstract void onValidated(long marker, ValidateResponse response);

  /** Replaces {@link #onValidated} if the reader has asked only for a confirmation. */
  void onConfirmed() {
    throw new IllegalStateException("The reader of query=" + query + " needs a marker");
  }

  /** An entry that is not {@code fromLeader} is not in the cache yet. */
  abstract void onRefilled(CacheEntry entry, boolean fromLeader);

  abstract void onFailure();

  /** Called, possibly repeatedly, when the validation is overdue or has failed. */
  void onValidationDelayed() {}

  /**
   * Returns true if the reader needs no response any more. It may then get {@link #onFailure}
   * instead. Called on the channel's thread.
   */
  boolean isObsolete() {
    return false;
  }
}
