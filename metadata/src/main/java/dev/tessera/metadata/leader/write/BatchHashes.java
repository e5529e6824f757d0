package dev.tessera.metadata.leader.write;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import java.util.Arrays;
import java.util.List;

/** The hashes that a batch advances at the witness. */
final class BatchHashes {
  private int[] hashes = new int[256];
  private int count;

  private BatchHashes() {}

  /**
   * Returns each distinct hash of the keys, prefixes and bucket states that {@code requests} write.
   */
  static int[] computeHashes(List<WriteRequest> requests) {
    BatchHashes batch = new BatchHashes();
    for (WriteRequest request : requests) {
      for (Mutation mutation : request.mutations()) {
        if (mutation instanceof Mutation.CloseBucket || mutation instanceof Mutation.ReopenBucket) {
          batch.addHash(KeyHashes.hashBucketState(mutation.key().getBucketId()));
        } else {
          KeyHashes.hashWrite(mutation.key(), batch::addHash);
        }
      }
    }
    return batch.getDistinctHashes();
  }

  private void addHash(int hash) {
    if (count == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * count);
    }
    hashes[count++] = hash;
  }

  private int[] getDistinctHashes() {
    Arrays.sort(hashes, 0, count);
    int distinctCount = 0;
    for (int index = 0; index < count; index++) {
      if (distinctCount == 0 || hashes[index] != hashes[distinctCount - 1]) {
        hashes[distinctCount++] = hashes[index];
      }
    }
    return Arrays.copyOf(hashes, distinctCount);
  }
}
