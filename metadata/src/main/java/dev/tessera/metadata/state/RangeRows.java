package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.RowKeys.RowRange;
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
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bulk access to the rows of a key range, in pages. A key may have any number of version rows, so
 * those are read by row, and all others by key.
 */
public final class RangeRows {
  private static final int MAX_PAGE_BYTES = 256 << 10;
  private static final int MAX_CHUNK_BYTES = 1 << 20;
  private static final int MAX_PAGE_UPLOAD_COUNT = 16;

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

  /** The rows from the start of a range to before {@code end}. */
  public record Page(ObjectKey end, Chunk chunk) {}

  public static Page readPage(KeyValueView view, KeyRange range) {
    List<Row> rows = new ArrayList<>();
    KeyRange page = readObjectRows(view, range, rows);
    collectRows(view, RowKeys.getUploadRows(page), rows);
    collectRows(view, RowKeys.getPartRows(page), rows);
    return new Page(page.end(), new Chunk(List.of(), rows));
  }

  /** Returns the next version rows of {@code range} after {@code afterRow}, or none at its end. */
  public static Chunk readVersionPage(
      KeyValueView view, KeyRange range, byte @Nullable [] afterRow) {
    RowRange all = RowKeys.getVersionRows(range);
    List<Row> rows = new ArrayList<>();
    try (KeyValueView.Cursor cursor =
        view.openCursor(
            afterRow == null ? all.start() : Arrays.copyOf(afterRow, afterRow.length + 1),
            all.end())) {
      for (int byteCount = 0; cursor.isValid() && byteCount < MAX_PAGE_BYTES; cursor.next()) {
        Row row = new Row(cursor.getKey(), cursor.getValue());
        rows.add(row);
        byteCount += row.key().length + row.value().length;
      }
    }
    return new Chunk(List.of(), rows);
  }

  /** Returns the current state of the version rows {@code rowKeys}. */
  public static Chunk readVersionRows(KeyValueView view, List<byte[]> rowKeys) {
    Chunk chunk = new Chunk(List.of(), new ArrayList<>(), new ArrayList<>());
    for (byte[] rowKey : rowKeys) {
      byte[] value = view.get(rowKey);
      if (value == null) {
        chunk.removedRows().add(rowKey);
      } else {
        chunk.rows().add(new Row(rowKey, value));
      }
    }
    return chunk;
  }

  public static boolean containsVersionRow(KeyRange range, byte[] versionRow) {
    return range.contains(RowKeys.getVersionKey(versionRow));
  }

  /** Returns the current rows of {@code keys}, and the fences of the buckets in {@code range}. */
  public static Chunk readKeys(KeyValueView view, KeyRange range, List<ObjectKey> keys) {
    List<Row> rows = new ArrayList<>();
    List<byte[]> rowKeys = keys.stream().map(RowKeys::getObjectRow).toList();
    List<byte @Nullable []> values = view.getAll(rowKeys);
    for (int index = 0; index < keys.size(); index++) {
      byte[] value = values.get(index);
      if (value != null) {
        rows.add(new Row(rowKeys.get(index), value));
      }
    }
    rows.addAll(readUploadRows(view, range, keys));
    collectRows(view, RowKeys.getBucketFenceRows(range), rows);
    return new Chunk(keys, rows);
  }

  /** Counts the objects of one page, and collects the blob references of its versions and parts. */
  public static ScanPage scanPage(KeyValueView view, ScanRequest request, int minGeneration) {
    KeyRange page = limitUploads(view, request.range());
    List<BlobRef> blobs = new ArrayList<>();
    List<BlobOwner> owners = new ArrayList<>();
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
        if (blobs.addAll(object.content().blobs())) {
          owners.add(
              new BlobOwner(
                  version.key(), object.content().blobs().size(), false, object.version()));
        }
      }
    }
    // A completion turns parts into the latest version, so one snapshot must cover both.
    KeyRange latestKeys =
        new KeyRange(
            request.sequenceLimit() == 0 ? page.start() : page.start().getSuccessor(),
            sequenceLimit == 0 ? page.end() : page.end().getSuccessor());
    RowKeys.getPartRows(latestKeys)
        .forEachRow(
            view,
            (row, value) -> {
              List<BlobRef> partBlobs = RowCodecs.PART.decode(value).blobs();
              blobs.addAll(partBlobs);
              owners.add(new BlobOwner(RowKeys.getPartKey(row), partBlobs.size(), true, null));
            });
    return new ScanPage(
        page.end(),
        minGeneration,
        objectCount,
        objectBytes,
        request.includeBlobs() ? blobs : List.of(),
        request.includeBlobs() ? owners : List.of(),
        sequenceLimit);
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
    readUploadRows(view, range, chunk.replacedKeys()).forEach(row -> changes.delete(row.key()));
    for (Row row : chunk.rows()) {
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

  private static List<Row> readUploadRows(KeyValueView view, KeyRange range, List<ObjectKey> keys) {
    List<Row> rows = new ArrayList<>();
    // Most ranges have no upload, and one seek for the range saves two for each key.
    if (!keys.isEmpty() && RowKeys.getUploadRows(range).hasRows(view)) {
      for (ObjectKey key : keys) {
        collectRows(view, RowKeys.getUploadRows(KeyRange.ofKey(key)), rows);
        collectRows(view, RowKeys.getPartRows(KeyRange.ofKey(key)), rows);
      }
    }
    return rows;
  }

  private static void collectRows(KeyValueView view, RowRange range, List<Row> rows) {
    range.forEachRow(view, (key, value) -> rows.add(new Row(key, value)));
  }
}
