package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.MeteredView;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.metadata.ReferenceRpc.Reference;
import dev.tessera.protocol.metadata.ReferenceRpc.ReferencePage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the {@link BackReferences} of one snapshot, which has {@code state}. */
public record ReferenceQueries(KeyValueView view, GroupState state) {
  /** A lookup starts no further key once it has read this much of their rows. */
  private static final long MAX_PAGE_READ_BYTES = 16 << 20;

  /** The blobs of a key whose rows exceed this count as referenced while they have a row. */
  private static final long MAX_OWNER_READ_BYTES = 128 << 20;

  /** A page, and the requested blobs whose rows are stale although the group owns their keys. */
  public record Lookup(ReferencePage page, List<BlobRef> staleBlobs) {}

  /** The blobs of released ranges among some rows, and the blob of the next row, if any. */
  public record ReleasedBlobs(List<BlobRef> blobs, @Nullable BlobRef next) {}

  /** Reads up to {@code maxRowCount} rows, and returns those whose keys the group owns. */
  public ReferencePage listReferences(List<BlobSpan> spans, int maxRowCount) {
    List<Reference> references = new ArrayList<>();
    BlobRef next =
        visitRows(
            isComplete() ? spans : List.of(),
            maxRowCount,
            (blob, owner) -> {
              if (isOwned(owner)) {
                references.add(new Reference(blob, owner.getBucketId()));
              }
            });
    return createPage(references, next);
  }

  /** Like {@link #listReferences}, but checks each row as {@link #findReferences} does. */
  public Lookup listVerifiedReferences(List<BlobSpan> spans, int maxRowCount) {
    ReferencePage listed = listReferences(spans, maxRowCount);
    Lookup lookup = findReferences(listed.references().stream().map(Reference::blob).toList());
    return lookup.page().next() != null
        ? lookup
        : new Lookup(createPage(lookup.page().references(), listed.next()), lookup.staleBlobs());
  }

  /** Checks the row of each of the sorted {@code blobs} against the rows of its key. */
  public Lookup findReferences(List<BlobRef> blobs) {
    List<Reference> references = new ArrayList<>();
    List<BlobRef> staleBlobs = new ArrayList<>();
    MeteredView meteredView = new MeteredView(view);
    Map<Long, Boolean> isClosedByBucketId = new HashMap<>();
    for (var entry :
        BackReferences.groupByOwner(isComplete() ? blobs : List.of(), view).entrySet()) {
      ObjectKey owner = entry.getKey();
      if (meteredView.getByteCount() >= MAX_PAGE_READ_BYTES) {
        return new Lookup(createPage(references, entry.getValue().getFirst()), staleBlobs);
      }
      if (isOwned(owner)) {
        Set<BlobRef> unreferenced =
            new LinkedHashSet<>(
                BlobRows.findUnreferenced(
                    owner,
                    entry.getValue(),
                    meteredView,
                    meteredView.getByteCount() + MAX_OWNER_READ_BYTES));
        staleBlobs.addAll(unreferenced);
        // A recovery can leave objects in a closed bucket, which no abort removes.
        boolean isInClosedUpload =
            isClosedByBucketId.computeIfAbsent(
                    owner.getBucketId(), id -> BucketFence.readFrom(view, id).closed())
                && RowKeys.getUploadRows(KeyRange.ofKey(owner)).hasRows(view);
        entry.getValue().stream()
            .filter(blob -> !unreferenced.contains(blob))
            .forEach(
                blob -> references.add(new Reference(blob, owner.getBucketId(), isInClosedUpload)));
      }
    }
    return new Lookup(createPage(references, null), staleBlobs);
  }

  /** Reads up to {@code maxRowCount} rows from {@code start} on. */
  public ReleasedBlobs listReleasedBlobs(BlobRef start, int maxRowCount) {
    List<KeyRange> storedRanges = state.listStoredRanges();
    List<BlobRef> blobs = new ArrayList<>();
    BlobRef next =
        visitRows(
            List.of(BlobSpan.ALL.startAt(start)),
            maxRowCount,
            (blob, owner) -> {
              if (storedRanges.stream().noneMatch(range -> range.contains(owner))) {
                blobs.add(blob);
              }
            });
    return new ReleasedBlobs(blobs, next);
  }

  private boolean isComplete() {
    return ReferenceState.isComplete(state.references());
  }

  private boolean isOwned(ObjectKey owner) {
    return state.record().ownsRange(KeyRange.ofKey(owner));
  }

  /** Returns the blob of the first row that exceeds {@code maxRowCount}, or null. */
  private @Nullable BlobRef visitRows(
      List<BlobSpan> spans, int maxRowCount, BiConsumer<BlobRef, ObjectKey> visitor) {
    int rowCount = 0;
    for (BlobSpan span : spans) {
      if (span.isEmpty()) {
        continue;
      }
      try (KeyValueView.Cursor cursor =
          view.openCursor(
              BackReferences.encodeRowKey(span.start()), BackReferences.encodeRowKey(span.end()))) {
        for (; cursor.isValid(); cursor.next()) {
          byte[] value = cursor.getValue();
          BlobRef blob = BackReferences.decodeBlob(cursor.getKey(), value);
          if (rowCount++ == maxRowCount) {
            return blob;
          }
          visitor.accept(blob, BackReferences.decodeOwner(value));
        }
      }
    }
    return null;
  }

  private ReferencePage createPage(List<Reference> references, @Nullable BlobRef next) {
    return new ReferencePage(
        isComplete(),
        state.record().epoch(),
        state.minGeneration(),
        state.record().ranges().stream().map(OwnedRange::range).toList(),
        references,
        next);
  }
}
