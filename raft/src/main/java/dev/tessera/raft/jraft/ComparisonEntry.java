package dev.tessera.raft.jraft;

import dev.tessera.rpc.Codec;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.Tag;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log entry of the comparison of replicas. It changes no row, and the state machine does not get
 * it. Needs wire format version 3.
 */
sealed interface ComparisonEntry {
  /** The first byte of such an entry, and of no other. */
  byte PREFIX = (byte) 0xff;

  Codec<ComparisonEntry> CODEC = Codec.of(ComparisonEntry.class);

  /**
   * Each replica hashes its rows from {@code startKey}, and reports that to {@code leader}.
   *
   * @param cursor from wire version 4, where another leader may continue the pass
   */
  @Tag(1)
  record HashPage(
      long requestId,
      NodeRef leader,
      byte[] startKey,
      int maxBytes,
      @Nullable ComparisonCursor cursor)
      implements ComparisonEntry {}

  /**
   * The result of a complete pass.
   *
   * @param equalStoreIds all stores if they are equal, or a majority of equal ones, or none
   * @param otherStoreIds the other stores, which are outvoted if there is such a majority
   */
  @Tag(2)
  record PassResult(List<Long> equalStoreIds, List<Long> otherStoreIds) implements ComparisonEntry {
    boolean hasDifference() {
      return !otherStoreIds.isEmpty();
    }

    boolean lacksMajority() {
      return equalStoreIds.isEmpty();
    }
  }

  static ComparisonEntry decodeEntry(byte[] entry) {
    return CODEC.decode(Arrays.copyOfRange(entry, 1, entry.length));
  }

  default ByteBuffer encodeEntry() {
    byte[] encoded = CODEC.encode(this);
    return ByteBuffer.allocate(1 + encoded.length).put(PREFIX).put(encoded).flip();
  }
}
