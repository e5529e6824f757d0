package dev.tessera.gateway.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.PartRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins the validated segments of a listing of uploads, or of one upload's parts. */
final class Listings {
  private final MetadataClient reads;

  Listings(MetadataClient reads) {
    this.reads = reads;
  }

  CompletableFuture<List<Upload>> listUploads(
      ObjectKey prefix,
      ObjectKey start,
      String afterUploadId,
      int maxEntries,
      Requester requester) {
    KeyRange range = getRemainingRange(prefix, start);
    if (range.isEmpty()) {
      return checkBucketOpen(prefix).thenApply(_ -> List.of());
    }
    return reads
        .readQuery(
            new Query.ListUploads(
                prefix, range, start.isBefore(prefix) ? "" : afterUploadId, maxEntries),
            requester)
        .thenCompose(result -> {
          QueryResult.UploadSegment segment = (QueryResult.UploadSegment) result;
          if (segment.end().equals(range.end()) || segment.uploads().size() == maxEntries) {
            return completedFuture(segment.uploads());
          }
          return listUploads(
                  prefix,
                  segment.end(),
                  "",
                  maxEntries - segment.uploads().size(),
                  requester.addRetainedBytes(segment.estimateBytes()))
              .thenApply(later -> concatenateLists(segment.uploads(), later));
        });
  }

  /** Continues {@code earlier}, if any, with the result of {@code query} and all later parts. */
  CompletableFuture<Optional<Upload>> readUpload(
      Query.GetUpload query,
      @Nullable Upload earlier,
      UnaryOperator<List<PartRecord>> selectParts) {
    return reads
        .readQuery(
            query,
            Requester.ALWAYS_WAITING.addRetainedBytes(
                earlier == null ? 0 : earlier.estimateBytes()))
        .thenCompose(result -> {
          QueryResult.UploadSegment segment = (QueryResult.UploadSegment) result;
          if (segment.uploads().isEmpty()) {
            return completedFuture(Optional.empty());
          }
          Upload page = segment.uploads().getFirst();
          List<PartRecord> parts =
              earlier == null ? page.parts() : concatenateLists(earlier.parts(), page.parts());
          Upload upload = new Upload(page.key(), page.record(), selectParts.apply(parts));
          return segment.hasMoreParts()
              ? readUpload(
                  new Query.GetUpload(
                      query.key(), query.uploadId(), true, page.parts().getLast().number()),
                  upload,
                  selectParts)
              : completedFuture(Optional.of(upload));
        });
  }

  /** An empty range needs no scan, but a deleted bucket must still fail. */
  private CompletableFuture<?> checkBucketOpen(ObjectKey prefix) {
    return reads.readQuery(new Query.GetObject(prefix), Requester.ALWAYS_WAITING);
  }

  static KeyRange getRemainingRange(ObjectKey prefix, ObjectKey start) {
    return new KeyRange(start.isBefore(prefix) ? prefix : start, prefix.getPrefixEnd());
  }

  private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
