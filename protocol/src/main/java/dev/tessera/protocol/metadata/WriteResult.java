package dev.tessera.protocol.metadata;

import dev.tessera.rpc.Tag;
import java.util.List;

/** The committed result on a {@link WriteRequest}. */
public sealed interface WriteResult {
  /**
   * The result of each mutation.
   *
   * @param version the batch's version, or 0 if this repeats an earlier result
   * @param supersededIndexes the mutations whose object is not stored as sent after this batch
   */
  @Tag(1)
  record Applied(long version, List<MutationResult> results, List<Integer> supersededIndexes)
      implements WriteResult {
    public List<MutationStatus> getStatuses() {
      return results.stream().map(MutationResult::status).toList();
    }

    /** Returns whether mutation {@code index} is in effect, unchanged, at {@code version}. */
    public boolean isStoredAsSent(int index) {
      return version != 0
          && results.get(index).status() == MutationStatus.OK
          && !supersededIndexes.contains(index);
    }
  }

  /** The deadline has passed. An earlier copy of the request may have been applied. */
  @Tag(2)
  record Expired() implements WriteResult {}
}
