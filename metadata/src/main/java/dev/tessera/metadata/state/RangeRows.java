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
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc.BlobOwner;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import dev.tessera.protocol.metadata.MetadataRpc.ScanRequest;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bulk access to the rows of a key range, in pages of bounded size. A key may have any number of
 * versions, uploads and parts, so a page may end among them.
 */
public final class RangeRows {
  private static final int MAX_PAGE_BYTES = 256 << 10;
  private static final int MAX_CHUNK_BYTES = 1 << 20;
  private static final int MAX_PAGE_UPLOAD_COUNT = 16;

  /** Limits the parts of one key in a scan page, for as long as the page cannot end among them. */
  private static final int MAX_UNSPLIT_BLOB_COUNT = 500_000;

  private RangeRows() {}

  /** A stored row. */
  public record Row(byte[] key, byte[] value) {}

  /**
   * Rows to store after the objects and uploads of {@code replacedKeys}, and {@code removedRows},
   * have been removed.
   */
  public record Chunk(List<ObjectKey> replacedKeys, List<Row> rows, List<byte[]> removedRows) {
    public Chunk(List<ObjectKey> replacedKeys, List<Row> rows) {
      this(replacedKeys, rows, List.of());
    }

    /** Returns a chunk with the effects of both, which must come from one snapshot. */
    public Chunk merge(Chunk other) {
      return new Chunk(
          Stream.concat(replacedKeys.stream(), other.replacedKeys.stream()).toList(),
          Stream.concat(rows.stream(), other.rows.stream()).toList(),
          Stream.concat(removedRows.stream(), other.removedRows.stream()).toList());
    }

    /** Returns chunks that each fit a log entry, and in sequence have the effect of this one. */
    public List<Chunk> splitBySize() {
      List<Chunk> chunks =
          new ArrayList<>(List.of(new Chunk(replacedKeys, new ArrayList<>(), removedRows)));
      long byteCount =
          replacedKeys.stream().mapToLong(key -> key.bytes().length).sum()
              + removedRows.stream().mapToLong(row -> row.length).sum();
      for (Row row : rows) {
        int rowBytes = row.key().length + row.value().length;
        if (byteCount + rowBytes > MAX_CHUNK_BYTES) {
          chunks.add(new Chunk(List.of(), new ArrayList<>()));
          byteCount = 0;
        }
        chunks.getLast().rows().add(row);
        byteCount += rowBytes;
      }
      return chunks;
    }
  }

  /** The uploads and parts of {@code range} that follow the row {@code lastRow}. */
  public record UploadPosition(KeyRange range, byte[] lastRow) {}

  /**
   * The objects, uploads and parts of the keys before {@code end}.
   *
   * @param rest if not null, {@link #readUploadPage} has more rows of these keys
   */
  public record Page(ObjectKey end, Chunk chunk, @Nullable UploadPosition rest) {}

  public static Page readPage(KeyValueView view, KeyRange range) {
    List<Row> rows = new ArrayList<>();
    KeyRange page = readObjectRows(view, range, rows);
    RowCollector uploads = new RowCollector(view, MAX_CHUNK_BYTES);
    UploadPosition rest = uploads.addUploads(page, null);
    rows.addAll(uploads.getRows());
    return new Page(page.end(), new Chunk(List.of(), rows), rest);
  }

  public static Page readUploadPage(KeyValueView view, UploadPosition position) {
    RowCollector uploads = new RowCollector(view, MAX_CHUNK_BYTES);
    UploadPosition rest = uploads.addUploads(position.range(), position.lastRow());
    return new Page(position.range().end(), new Chunk(List.of(), uploads.getRows()), rest);
  }

  /**
   * Returns the next bucket rows, call rows and version rows of {@code range} after {@code
   * afterRow}. The page's {@code end} is that of {@code range} if no row follows, else its start.
   */
  public static Page readVersionPage(
      KeyValueView view, KeyRange range, byte @Nullable [] afterRow) {
    RowCollector page = new RowCollector(ExpiringRows.wrapView(view), MAX_PAGE_BYTES);
    if (afterRow == null || afterRow[0] == RowKeys.BUCKET_FENCES) {
      page.addRows(RowKeys.getBucketFenceRows(range).startAfter(afterRow));
    }
    if (afterRow == null || afterRow[0] <= RowKeys.CALLS) {
      page.addRows(RowKeys.getCallRows(range).startAfter(afterRow));
    }
    page.addRows(RowKeys.getVersionRows(range).startAfter(afterRow));
    return new Page(
        page.isFull() ? range.start() : range.end(),
        new Chunk(List.of(), exportRows(view, page.getRows())),
        null);
  }

  /** Returns the current state of as many of the first {@code rowKeys} as fit a chunk. */
  public static Chunk readVersionRows(KeyValueView view, List<byte[]> rowKeys) {
    RowCollector page = new RowCollector(ExpiringRows.wrapView(view), MAX_CHUNK_BYTES);
    List<byte[]> removedRows = new ArrayList<>();
    for (int index = 0; index < rowKeys.size() && !page.isFull(); index++) {
      if (!page.addRow(rowKeys.get(index))) {
        removedRows.add(rowKeys.get(index));
      }
    }
    return new Chunk(List.of(), exportRows(view, page.getRows()), removedRows);
  }

  /** The clocks of two groups are unrelated, so a call moves with its remaining lifetime. */
  private static List<Row> exportRows(KeyValueView view, List<Row> rows) {
    return CallHistory.shiftExpiries(rows, -GroupState.readFrom(view).clockMillis());
  }

  /** Returns whether a version row, call row or bucket row moves with {@code range}. */
  public static boolean containsVersionRow(KeyRange range, byte[] row) {
    return row[0] == RowKeys.BUCKET_FENCES
        ? RowKeys.getBucketFenceRows(range).contains(row)
        : range.contains(RowKeys.getVersionKey(row));
  }

  /**
   * Returns the current rows of as many of the first {@code keys} as fit a chunk. The rows of the
   * first and the last bucket of {@code range} are included, because an import of an adjacent range
   * changes them without a batch.
   */
  public static Page readKeys(KeyValueView view, KeyRange range, List<ObjectKey> keys) {
    RowCollector page = new RowCollector(view, MAX_CHUNK_BYTES);
    for (ObjectKey bound : List.of(range.start(), range.end())) {
      page.addRows(RowKeys.getBucketFenceRows(new KeyRange(bound, bound)));
    }
    // Most ranges have no upload, and one seek for the range saves one for each key.
    boolean hasUploads = !keys.isEmpty() && RowKeys.getUploadRows(range).hasRows(view);
    UploadPosition rest = null;
    int count = 0;
    while (count < keys.size() && (count == 0 || !page.isFull())) {
      ObjectKey key = keys.get(count++);
      page.addRow(RowKeys.getObjectRow(key));
      rest = hasUploads ? page.addUploads(KeyRange.ofKey(key), null) : null;
    }
    return new Page(range.end(), new Chunk(keys.subList(0, count), page.getRows()), rest);
  }

  /** Like the other {@code scanPage}, for a caller that cannot continue among a key's parts. */
  public static ScanPage scanPage(KeyValueView view, ScanRequest request, int minGeneration) {
    return scanPage(view, request, minGeneration, /* splitsParts= */ false);
  }

  /**
   * Counts the objects of one page, and collects the blob references of its versions and parts.
   *
   * <p>A completion moves blobs from the parts of a key to its latest version. So no page reads
   * that version before the key's last part, and no completion can hide a blob from the scan.
   */
  public static ScanPage scanPage(
      KeyValueView view, ScanRequest request, int minGeneration, boolean splitsParts) {
    KeyRange page = limitUploads(view, request.range());
    ObjectKey partStart = request.sequenceLimit() == 0 ? page.start() : page.start().getSuccessor();
    List<BlobRef> blobs = new ArrayList<>();
    List<BlobOwner> owners = new ArrayList<>();
    if (request.includeBlobs()) {
      RowCollector parts = new RowCollector(view, MAX_CHUNK_BYTES);
      parts.addRows(getRemainingPartRows(request, partStart, page.end()));
      if (parts.isFull()) {
        byte[] lastRow = parts.getRows().getLast().key();
        ObjectKey lastKey = RowKeys.getPartKey(lastRow);
        if (!lastKey.equals(page.start())) {
          page = new KeyRange(page.start(), lastKey);
        } else if (splitsParts) {
          parts.getRows().forEach(row -> addPart(row.key(), row.value(), blobs, owners));
          return new ScanPage(lastKey, minGeneration, 0, 0, blobs, owners, 0, lastRow);
        } else {
          page = KeyRange.ofKey(lastKey);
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
    if (blobCount > MAX_UNSPLIT_BLOB_COUNT) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "The uploads of key=%s have over %d blobs; a scan needs `tessera upgrade finalize`"
              .formatted(key, MAX_UNSPLIT_BLOB_COUNT));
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
    for (Row row :
        CallHistory.shiftExpiries(chunk.rows(), GroupState.readFrom(view).clockMillis())) {
      if (row.key()[0] == RowKeys.BUCKET_FENCES) {
        BucketFence merged =
            BucketFence.readFrom(view, row.key()).merge(BucketFence.CODEC.decode(row.value()));
        changes.put(row.key(), BucketFence.CODEC.encode(merged));
      } else {
        changes.put(row.key(), row.value());
      }
    }
  }

  /** Removes the rows of a range that the group does not own. Its blobs belong to the owner. */
  static void clearRange(KeyRange range, WriteSet changes) {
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

  /**
   * Adds the object rows of the first page of {@code range} to {@code rows}, and returns that page.
   */
  private static KeyRange readObjectRows(KeyValueView view, KeyRange range, List<Row> rows) {
    KeyRange page = limitUploads(view, range);
    try (KeyValueView.Cursor cursor = RowKeys.getObjectRows(page).openCursor(view)) {
      for (int byteCount = 0; cursor.isValid(); cursor.next()) {
        if (byteCount >= MAX_PAGE_BYTES) {
          return new KeyRange(page.start(), RowKeys.getObjectKey(cursor.getKey()));
        }
        Row row = new Row(cursor.getKey(), cursor.getValue());
        rows.add(row);
        byteCount += row.key().length + row.value().length;
      }
    }
    return page;
  }

  /** Returns the first part of {@code range} that has about one page of uploads. */
  private static KeyRange limitUploads(KeyValueView view, KeyRange range) {
    List<Upload> uploads = QueryEvaluator.listUploads(view, range, "", MAX_PAGE_UPLOAD_COUNT);
    return uploads.size() < MAX_PAGE_UPLOAD_COUNT
        ? range
        : new KeyRange(range.start(), uploads.getLast().key().getSuccessor());
  }
}
