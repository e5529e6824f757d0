package dev.tessera.metadata.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.CommonPrefixes;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.raft.KeyValueView;
import dev.tessera.rpc.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers queries from one snapshot of a group. */
public final class QueryEvaluator {
  private static final QueryResult ABSENT = new QueryResult.Absent();

  private final KeyValueView view;
  private final EpochRecord record;
  private final Map<Long, Boolean> closedBuckets = new HashMap<>();

  /** {@code record} must come from the same snapshot, so that ownership matches the rows. */
  public QueryEvaluator(KeyValueView view, EpochRecord record) {
    this.view = view;
    this.record = record;
  }

  public List<QueryResult> evaluateAll(List<Query> queries) {
    List<byte[]> objectRows = new ArrayList<>();
    for (Query query : queries) {
      if (query instanceof Query.GetObject get) {
        objectRows.add(RowKeys.getObjectRow(get.key()));
      }
    }
    List<byte @Nullable []> objectValues = view.getAll(objectRows);
    List<QueryResult> results = new ArrayList<>(queries.size());
    int objectIndex = 0;
    for (Query query : queries) {
      results.add(
          evaluateQuery(
              query, query instanceof Query.GetObject ? objectValues.get(objectIndex++) : null));
    }
    return results;
  }

  private QueryResult evaluateQuery(Query query, byte @Nullable [] objectValue) {
    if (!record.ownsRange(query.range())) {
      return new QueryResult.WrongRange();
    }
    if (closedBuckets.computeIfAbsent(
        query.getStart().getBucketId(),
        id -> BucketFence.readFrom(view, BucketFence.getRow(id)).closed())) {
      return new QueryResult.BucketClosed();
    }
    return switch (query) {
      case Query.GetObject _ ->
          objectValue == null ? ABSENT : new QueryResult.FoundObject(objectValue);
      case Query.ListObjects list ->
          new QueryResult.ObjectSegment(
              ObjectPage.CODEC.encode(listObjects(list)), list.range().end());
      case Query.GetUpload get -> new QueryResult.UploadSegment(getUpload(get), get.range().end());
      case Query.ListUploads list ->
          new QueryResult.UploadSegment(
              listUploads(view, list.range(), list.afterUploadId(), list.maxEntries()),
              list.range().end());
    };
  }

  private ObjectPage listObjects(Query.ListObjects query) {
    byte[] delimiter = query.delimiter().getBytes(UTF_8);
    List<ObjectPage.Entry> entries = new ArrayList<>();
    try (KeyValueView.Cursor cursor = RowKeys.getObjectRows(query.range()).openCursor(view)) {
      while (cursor.isValid() && entries.size() < query.maxEntries()) {
        ObjectKey key = RowKeys.getObjectKey(cursor.getKey());
        ObjectKey commonPrefix = CommonPrefixes.findCommonPrefix(key, query.prefix(), delimiter);
        if (commonPrefix == null) {
          entries.add(
              new ObjectPage.Entry(
                  key.getName(), Codec.readFirstComponent(RowCodecs.SUMMARY, cursor.getValue())));
          cursor.next();
        } else {
          entries.add(new ObjectPage.Entry(commonPrefix.getName(), null));
          cursor.seek(RowKeys.getObjectRow(commonPrefix.getPrefixEnd()));
        }
      }
      return new ObjectPage(
          entries,
          cursor.isValid() ? ObjectPage.getPositionAfter(entries, query.range().start()) : null);
    }
  }

  private List<Upload> getUpload(Query.GetUpload query) {
    byte[] value = view.get(RowKeys.getUploadRow(query.key(), query.uploadId()));
    if (value == null) {
      return List.of();
    }
    List<PartRecord> parts = new ArrayList<>();
    if (query.includeParts()) {
      RowKeys.getPartRows(query.key(), query.uploadId())
          .forEachRow(view, (_, part) -> parts.add(RowCodecs.PART.decode(part)));
    }
    return List.of(new Upload(query.key(), RowCodecs.UPLOAD.decode(value).record(), parts));
  }

  /**
   * Lists the uploads in {@code range}, skipping those of its first key up to {@code
   * afterUploadId}.
   */
  public static List<Upload> listUploads(
      KeyValueView view, KeyRange range, String afterUploadId, int maxEntries) {
    byte[] skippedRow = RowKeys.getUploadRow(range.start(), afterUploadId);
    List<Upload> uploads = new ArrayList<>();
    try (KeyValueView.Cursor cursor =
        view.openCursor(
            Arrays.copyOf(skippedRow, skippedRow.length + 1), RowKeys.getUploadRows(range).end())) {
      for (; cursor.isValid() && uploads.size() < maxEntries; cursor.next()) {
        uploads.add(RowCodecs.UPLOAD.decode(cursor.getValue()));
      }
    }
    return uploads;
  }
}
