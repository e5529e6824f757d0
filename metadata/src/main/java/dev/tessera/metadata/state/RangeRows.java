package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.period.ExpiringRows;
import dev.tessera.metadata.state.query.QueryEvaluator;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.RowCodecs;
import dev.tessera.metadata.state.row.RowDeleter;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.RowKeys.RowRange;
import dev.tessera.metadata.state.row.VersionCursor;
import dev.tessera.metadata.state.tenant.CountedRanges;
import dev.tessera.metadata.state.tenant.TenantRows;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc.BlobOwner;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import dev.tessera.protocol.metadata.MetadataRpc.ScanRequest;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.ObjectRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bulk access to the rows of a key range, in pages of bounded size. A key may have any number of
 * versions, uploads and parts, so a page may end among them.
 */
public final class RangeRows {
  private static final int MAX_PAGE_BYTES = 256 << 10;
  private static final int MAX_PAGE_PART_BYTES = 1 << 20;
  private static final int MAX_PAGE_UPLOAD_COUNT = 16;

  private RangeRows() {}

  /** A stored row. */
  public record Row(byte[] key, byte[] value) {}

  /** The row keys from {@code start}, inclusive, to {@code end}, exclusive. */
  public record RemovedRange(byte[] start, byte[] end) {}

  /**
   * Rows to store after the removal of {@code removedRows} and {@code removedRanges}.
   *
   * @param replacedKeys keys whose objects and uploads are removed too; only releases before wire
   *     version 4 send any
   * @param removedRanges empty before wire version 4
   */
  public record Chunk(
      List<ObjectKey> replacedKeys,
      List<Row> rows,
      List<byte[]> removedRows,
      List<RemovedRange> removedRanges) {}

  /** Returns the rows that move with {@code range}, in the order of their keys. */
  static List<RowRange> listRowRanges(KeyRange range) {
    List<RowRange> rowRanges = new ArrayList<>();
    rowRanges.add(RowKeys.getBucketFenceRows(range));
    rowRanges.add(RowKeys.getCallRows(range));
    rowRanges.add(RowKeys.getObjectRows(range));
    rowRanges.add(RowKeys.getPartRows(range));
    rowRanges.add(RowKeys.getUploadRows(range));
    rowRanges.add(RowKeys.getVersionRows(range));
    rowRanges.addAll(TenantRows.listRowRanges(range));
    return rowRanges;
  }

  /** Returns whether the destination removes {@code row} by its age, as the source does. */
  static boolean expiresByItself(byte[] row) {
    return row[0] == RowKeys.CALLS;
  }

  /** Reads the rows of {@code range} after {@code afterRow}. The last page is not full. */
  static RowCollector readPage(KeyValueView view, KeyRange range, byte[] afterRow, int maxBytes) {
    RowCollector page = new RowCollector(ExpiringRows.wrapView(view), maxBytes);
    for (RowRange rows : listRowRanges(range)) {
      RowRange remaining = rows.startAfter(afterRow);
      if (!remaining.isEmpty() && !page.isFull()) {
        page.addRows(remaining);
      }
    }
    return page;
  }

  /** The clocks of two groups are unrelated, so a call moves with its remaining lifetime. */
  static List<Row> exportRows(KeyValueView view, List<Row> rows) {
    return CallHistory.moveCalls(
        rows, -GroupState.readFrom(view).clockMillis(), ErasureRow.readCallOrigin(view));
  }

  /**
   * Counts the objects of one page, and collects the blob references of its versions and parts.
   *
   * <p>A completion moves blobs from the parts of a key to its latest version. So no page reads
   * that version before the key's last part, and no completion can hide a blob from the scan.
   */
  public static ScanPage scanPage(KeyValueView view, ScanRequest request, int minGeneration) {
    KeyRange page = limitUploads(view, request.range());
    ObjectKey partStart = request.sequenceLimit() == 0 ? page.start() : page.start().getSuccessor();
    List<BlobRef> blobs = new ArrayList<>();
    List<BlobOwner> owners = new ArrayList<>();
    if (request.includeBlobs()) {
      RowCollector parts = new RowCollector(view, MAX_PAGE_PART_BYTES);
      parts.addRows(getRemainingPartRows(request, partStart, page.end()));
      if (parts.isFull()) {
        byte[] lastRow = parts.getRows().getLast().key();
        ObjectKey lastKey = RowKeys.getPartKey(lastRow);
        if (!lastKey.equals(page.start())) {
          page = new KeyRange(page.start(), lastKey);
        } else {
          parts.getRows().forEach(row -> addPart(row.key(), row.value(), blobs, owners));
          return new ScanPage(lastKey, minGeneration, 0, 0, blobs, owners, 0, lastRow);
        }
      }
    }
    long objectCount = 0;
    long objectBytes = 0;
    long sequenceLimit = 0;
    try (VersionCursor cursor =
        new VersionCursor(
            view,
            page,
            request.sequenceLimit() == 0 ? VersionCursor.NO_LIMIT : request.sequenceLimit())) {
      VersionCursor.Version version;
      for (int byteCount = 0;
          (version = cursor.readNext()) != null;
          byteCount += version.byteCount()) {
        ObjectRecord object = version.object();
        if (byteCount >= MAX_PAGE_BYTES) {
          page = new KeyRange(page.start(), version.key());
          // A version keeps its sequence when it moves between the tables, so no page misses it.
          sequenceLimit =
              object.getVersion().isLatest() ? 0 : object.getVersion().id().sequence() + 1;
          break;
        }
        objectCount += object.isCurrentObject() ? 1 : 0;
        objectBytes += object.summary().size();
        if (request.includeBlobs() && blobs.addAll(object.content().blobs())) {
          owners.add(
              new BlobOwner(
                  version.key(), object.content().blobs().size(), false, object.version()));
        }
      }
    }
    if (request.includeBlobs()) {
      getRemainingPartRows(
              request, partStart, sequenceLimit == 0 ? page.end() : page.end().getSuccessor())
          .forEachRow(view, (row, value) -> addPart(row, value, blobs, owners));
    }
    return new ScanPage(
        page.end(), minGeneration, objectCount, objectBytes, blobs, owners, sequenceLimit);
  }

  private static RowRange getRemainingPartRows(
      ScanRequest request, ObjectKey start, ObjectKey end) {
    return RowKeys.getPartRows(new KeyRange(start, end)).startAfter(request.lastPartRow());
  }

  /** The parts of one key share an owner. */
  private static void addPart(
      byte[] row, byte[] value, List<BlobRef> blobs, List<BlobOwner> owners) {
    List<BlobRef> partBlobs = RowCodecs.PART.decode(value).blobs();
    if (!blobs.addAll(partBlobs)) {
      return;
    }
    ObjectKey key = RowKeys.getPartKey(row);
    int blobCount = partBlobs.size();
    if (!owners.isEmpty() && owners.getLast().part() && owners.getLast().key().equals(key)) {
      blobCount += owners.removeLast().blobCount();
    }

    owners.add(new BlobOwner(key, blobCount, true, null));
  }

  public static long estimateSize(KeyValueStore store, EpochRecord record) {
    return record.ranges().stream().mapToLong(owned -> estimateSize(store, owned.range())).sum();
  }

  public static long estimateSize(KeyValueStore store, KeyRange range) {
    RowRange rows = RowKeys.getObjectRows(range);
    RowRange versions = RowKeys.getVersionRows(range);
    return store.estimateSize(rows.start(), rows.end())
        + store.estimateSize(versions.start(), versions.end());
  }

  /** Returns the first key in {@code range}, or null if it has no version. */
  public static @Nullable ObjectKey findFirstKey(KeyValueView view, KeyRange range) {
    try (VersionCursor cursor = new VersionCursor(view, range, VersionCursor.NO_LIMIT)) {
      VersionCursor.Version first = cursor.readNext();
      return first == null ? null : first.key();
    }
  }

  static void writeChunk(Chunk chunk, KeyRange range, KeyValueView view, WriteSet changes) {
    chunk.removedRanges().forEach(removed -> changes.deleteRange(removed.start(), removed.end()));
    chunk.removedRows().forEach(changes::delete);
    chunk.replacedKeys().forEach(key -> changes.delete(RowKeys.getObjectRow(key)));
    // Most ranges have no upload, and one seek for the range saves two for each key.
    if (!chunk.replacedKeys().isEmpty() && RowKeys.getUploadRows(range).hasRows(view)) {
      RowDeleter deleter = new RowDeleter(view, changes);
      for (ObjectKey key : chunk.replacedKeys()) {
        deleter.deleteRows(RowKeys.getUploadRows(KeyRange.ofKey(key)));
        deleter.deleteRows(RowKeys.getPartRows(KeyRange.ofKey(key)));
      }
    }
    long originMillis = Math.min(ErasureRow.readCallOrigin(view), ErasureRow.UNKNOWN_ORIGIN_MILLIS);
    for (Row row :
        CallHistory.moveCalls(
            chunk.rows(), GroupState.readFrom(view).clockMillis(), originMillis)) {
      if (row.key()[0] == RowKeys.BUCKET_FENCES) {
        BucketFence merged =
            BucketFence.readFrom(view, row.key()).merge(BucketFence.CODEC.decode(row.value()));
        changes.put(row.key(), BucketFence.CODEC.encode(merged));
      } else if (CountedRanges.isRow(row.key())) {
        CountedRanges.importRow(row.key(), row.value(), range, view, changes);
      } else {
        changes.put(row.key(), row.value());
      }
    }
  }

  /** Removes the rows of a range that the group does not own. Its blobs belong to the owner. */
  static void clearRange(KeyRange range, KeyValueView view, WriteSet changes) {
    TenantRows.clearRange(range, view, changes);
    for (RowRange rows :
        List.of(
            RowKeys.getObjectRows(range),
            RowKeys.getVersionRows(range),
            RowKeys.getCallRows(range),
            RowKeys.getUploadRows(range),
            RowKeys.getPartRows(range))) {
      changes.deleteRange(rows.start(), rows.end());
    }
  }

  /** Returns the first part of {@code range} that has about one page of uploads. */
  private static KeyRange limitUploads(KeyValueView view, KeyRange range) {
    List<Upload> uploads = QueryEvaluator.listUploads(view, range, "", MAX_PAGE_UPLOAD_COUNT);
    return uploads.size() < MAX_PAGE_UPLOAD_COUNT
        ? range
        : new KeyRange(range.start(), uploads.getLast().key().getSuccessor());
  }
}
