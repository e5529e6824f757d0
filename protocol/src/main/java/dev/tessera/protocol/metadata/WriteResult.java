package dev.tessera.protocol.metadata;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Tag;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The committed result on a {@link WriteRequest}. */
public sealed interface WriteResult {
  /**
   * The result of each mutation.
   *
   * @param version the batch's version, or 0 if this repeats an earlier result
   * @param supersededIndexes the mutations whose object is not stored as sent after this batch
   * @param bodyBlobs the blob of each of the request's {@link Bodies}, in their order, or none if
   *     the leader has not stored them. They are durable, but an earlier result may be on others.
   */
  @Tag(1)
  record Applied(
      long version,
      List<MutationResult> results,
      List<Integer> supersededIndexes,
      List<BlobRef> bodyBlobs)
      implements WriteResult {
    public Applied(long version, List<MutationResult> results, List<Integer> supersededIndexes) {
      this(version, results, supersededIndexes, List.of());
    }

    public Applied withBodyBlobs(List<BlobRef> blobs) {
      return new Applied(version, results, supersededIndexes, blobs);
    }

    /** Returns for each mutation of {@code request} the blob of its body, or null. */
    public List<@Nullable BlobRef> matchBodyBlobs(WriteRequest request) {
      Iterator<BlobRef> blobs = bodyBlobs.iterator();
      List<@Nullable BlobRef> matched = new ArrayList<>(results.size());
      for (Mutation mutation : request.mutations()) {
        matched.add(blobs.hasNext() && Bodies.findBody(mutation) != null ? blobs.next() : null);
      }
      return matched;
    }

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
