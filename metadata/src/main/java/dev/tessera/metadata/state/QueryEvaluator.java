package dev.tessera.metadata.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.disk.KeyValueView;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.CommonPrefixes;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.ObjectPage;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.Upload;
import dev.tessera.protocol.metadata.VersionEntry;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.rpc.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Serves queries from one snapshot of a group. */
public final class QueryEvaluator {
  private static final QueryResult ABSENT = new QueryResult.Absent();

  private final KeyValueView view;
  private final EpochRecord record;
  private final Map<Long, BucketFence> fences = new HashMap<>();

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
    BucketFence fence =
        fences.computeIfAbsent(
            query.getStart().getBucketId(),
            id -> BucketFence.readFrom(view, BucketFence.getRow(id)));
    if (fence.closed()) {
      return new QueryResult.BucketClosed();
    }
    return switch (query) {
      case Query.GetObject get -> {
        byte[] latest =
            objectValue == null && fence.isVersioned()
                ? view.get(RowKeys.getMarkerRow(get.key()))
                : objectValue;
        yield latest == null ? ABSENT : new QueryResult.FoundObject(latest);
      }
      case Query.GetVersion get -> {
        ObjectRecord version = findVersion(get.key(), get.versionId());
        yield version == null
            ? ABSENT
            : new QueryResult.FoundObject(ObjectRecord.CODEC.encode(version));
      }
      case Query.ListVersions list ->
          new QueryResult.VersionSegment(listVersions(list), list.range().end());
      case Query.GetSettings get ->
          new QueryResult.SettingsSegment(fence.getSettings(), get.range().end());
      case Query.ListObjects list ->
          new QueryResult.ObjectSegment(readPage(list), list.range().end());
      case Query.GetUpload get -> new QueryResult.UploadSegment(getUpload(get), get.range().end());
      case Query.ListUploads list ->
          new QueryResult.UploadSegment(
              listUploads(view, list.range(), list.afterUploadId(), list.maxEntries()),
              list.range().end());
    };
  }

  private byte[] readPage(Query.ListObjects query) {
    return view instanceof CachedView cached
        ? cached.readPage(query, () -> listObjects(query))
        : ObjectPage.CODEC.encode(listObjects(query));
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

  private @Nullable ObjectRecord findVersion(ObjectKey key, VersionId id) {
    byte[] current = view.get(RowKeys.getObjectRow(key));
    return new VersionRows(view)
        .findVersion(key, current == null ? null : ObjectRecord.CODEC.decode(current), id);
  }

  private List<VersionEntry> listVersions(Query.ListVersions query) {
    byte[] delimiter = query.delimiter().getBytes(UTF_8);
    List<VersionEntry> entries = new ArrayList<>();
    try (VersionCursor cursor = new VersionCursor(view, query.range(), findSequenceLimit(query))) {
      VersionCursor.Version version;
      while (entries.size() < query.maxEntries() && (version = cursor.readNext()) != null) {
        ObjectKey commonPrefix =
            CommonPrefixes.findCommonPrefix(version.key(), query.prefix(), delimiter);
        if (commonPrefix == null) {
          entries.add(
              new VersionEntry(
                  version.key(), version.object().summary(), version.object().getVersion()));
        } else {
          entries.add(new VersionEntry(commonPrefix, null, VersionInfo.UNVERSIONED));
          cursor.seekTo(commonPrefix.getPrefixEnd());
        }
      }
    }
    return entries;
  }

  /** The position of a removed null version is unknown, so its key is listed again in full. */
  private long findSequenceLimit(Query.ListVersions query) {
    VersionId after = query.afterVersion();
    if (after != null && after.isNull()) {
      ObjectRecord version = findVersion(query.getStart(), after);
      after = version == null ? null : version.getVersion().id();
    }
    return after == null ? VersionCursor.NO_LIMIT : after.sequence();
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
