package dev.tessera.blob.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The digests of consecutive buckets of one replica's volume, each combined with its first key.
 *
 * @param end the key after the last bucket, or null if the page extends to the end of the volume
 */
public record DigestPage(List<Digest> digests, @Nullable BatchKey end) {
  /** Matches no bucket, so a comparison lists all rows. */
  public static final DigestPage EMPTY = new DigestPage(List.of(), null);

  /**
   * Returns where a comparison continues after the response {@code batches}, or null at its end.
   */
  public @Nullable BatchKey findNextStart(List<BatchSummary> batches) {
    return batches.isEmpty() ? end : batches.getLast().key().getSuccessor();
  }
}
