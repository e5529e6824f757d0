package dev.tessera.metadata.state.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.cache.CachedView;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.MeteredView;
import dev.tessera.metadata.state.row.RowCodecs;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.ValueBuffer;
import dev.tessera.metadata.state.row.VersionCursor;
import dev.tessera.metadata.state.row.VersionRows;
import dev.tessera.metadata.state.tenant.TenantQueries;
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

  private final @Nullable CachedView cachedView;
  private final MeteredView view;
  private final EpochRecord record;
  private final Map<Long, BucketFence> fences = new HashMap<>();

  /** {@code record} must come from the same snapshot, so that ownership matches the rows. */
  public QueryEvaluator(KeyValueView view, EpochRecord record) {
    this.cachedView = view instanceof CachedView cached ? cached : null;
    this.view = new MeteredView(view);
    this.record = record;
  }

  /**
   * Returns the results of the first queries, up to the one with which the rows that were read, or
   * the results, reach the limit.
   */
  public List<QueryResult> evaluateQueries(List<Query> queries, ReadLimits limits) {
    List<QueryResult> results = new ArrayList<>(queries.size());
    long resultBytes = 0;
    for (Query query : queries) {
      results.add(evaluateQuery(query, limits.partBytes()));
      resultBytes += results.getLast().estimateBytes();
      if (Math.max(resultBytes, view.getByteCount()) >= limits.responseBytes()) {
        break;
      }
    }
    return results;
  }

  private QueryResult evaluateQuery(Query query, int maxPartBytes) {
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
        byte[] objectValue = view.get(RowKeys.getObjectRow(get.key()));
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
      case Query.GetUpload get -> getUpload(get, maxPartBytes);
      case Query.GetLastChange get -> createTenantQueries(fence).getLastChange(get);
      case Query.ListChanges list -> createTenantQueries(fence).listChanges(list);
      case Query.ListUsage list -> createTenantQueries(fence).listUsage(list);
      case Query.CheckQuota check ->
          createTenantQueries(fence)
              .checkQuota(check.key(), check.byteCount() - readReplacedBytes(check));
      case Query.ListUploads list ->
          new QueryResult.UploadSegment(
              listUploads(view, list.range(), list.afterUploadId(), list.maxEntries()),
              list.range().end());
    };
  }

  private TenantQueries createTenantQueries(BucketFence fence) {
    return new TenantQueries(view, record, fence.getSettings().tenants());
  }

  /** Returns at least the size of what the write of {@code query} would replace. */
  private long readReplacedBytes(Query.CheckQuota query) {
    ObjectKey key = query.key();
    if (query.uploadId() != null) {
      if (view.get(RowKeys.getUploadRow(key, query.uploadId())) == null) {
        return query.byteCount();
      }
      byte[] part = view.get(RowKeys.getPartRow(key, query.uploadId(), query.partNumber()));
      return part == null ? 0 : RowCodecs.PART.decode(part).summary().size();
    }
    // A current object of this size may come from a repetition of the same request.
    byte[] current = view.get(RowKeys.getObjectRow(key));
    if (current != null
        && Codec.readFirstComponent(RowCodecs.SUMMARY, current).size() == query.byteCount()) {
      return query.byteCount();
    }
    ObjectRecord nullVersion = findVersion(key, VersionId.NULL);
    return nullVersion == null ? 0 : nullVersion.summary().size();
  }

  private byte[] readPage(Query.ListObjects query) {
    return cachedView != null
        ? cachedView.readPage(query, () -> listObjects(query))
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
    return new VersionRows(view, ValueBuffer.createWithoutSpilling())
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

  /** Without the position of a removed null version, its key is listed again in full. */
  private long findSequenceLimit(Query.ListVersions query) {
    VersionId after = query.afterVersion();
    if (after != null && after.isNull()) {
      ObjectRecord version = findVersion(query.getStart(), after);
      after =
          version == null
              ? new VersionRows(view, ValueBuffer.createWithoutSpilling())
                  .findNullIndex(query.getStart())
              : version.getVersion().id();
    }
    return after == null ? VersionCursor.NO_LIMIT : after.sequence();
  }

  private QueryResult getUpload(Query.GetUpload query, int maxPartBytes) {
    byte[] value = view.get(RowKeys.getUploadRow(query.key(), query.uploadId()));
    if (value == null) {
      return new QueryResult.UploadSegment(List.of(), query.range().end());
    }
    List<PartRecord> parts = new ArrayList<>();
    boolean hasMoreParts = query.includeParts() && collectParts(query, maxPartBytes, parts);
    return new QueryResult.UploadSegment(
        List.of(new Upload(query.key(), RowCodecs.UPLOAD.decode(value).record(), parts)),
        query.range().end(),
        hasMoreParts);
  }

  /** Adds the next parts of an upload to {@code parts}, and returns whether more remain. */
  private boolean collectParts(Query.GetUpload query, int maxPartBytes, List<PartRecord> parts) {
    RowKeys.RowRange rows =
        RowKeys.getPartRows(query.key(), query.uploadId())
            .startAfter(RowKeys.getPartRow(query.key(), query.uploadId(), query.afterPartNumber()));
    try (KeyValueView.Cursor cursor = rows.openCursor(view)) {
      for (long byteCount = 0; cursor.isValid(); cursor.next()) {
        if (byteCount >= maxPartBytes) {
          return true;
        }

        byte[] part = cursor.getValue();
        parts.add(RowCodecs.PART.decode(part));
        byteCount += part.length;
      }
    }
    return false;
  }

  /**
   * Lists the uploads in {@code range}, skipping those of its first key up to {@code
   * afterUploadId}. They have no headers or tags, which no listing shows.
   */
  public static List<Upload> listUploads(
      KeyValueView view, KeyRange range, String afterUploadId, int maxEntries) {
    byte[] skippedRow = RowKeys.getUploadRow(range.start(), afterUploadId);
    List<Upload> uploads = new ArrayList<>();
    try (KeyValueView.Cursor cursor =
        view.openCursor(
            Arrays.copyOf(skippedRow, skippedRow.length + 1), RowKeys.getUploadRows(range).end())) {
      for (; cursor.isValid() && uploads.size() < maxEntries; cursor.next()) {
        Upload upload = RowCodecs.UPLOAD.decode(cursor.getValue());
        uploads.add(new Upload(upload.key(), upload.record().withoutAttributes(), List.of()));
      }
    }
    return uploads;
  }
}
