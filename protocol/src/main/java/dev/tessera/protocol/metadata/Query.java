package dev.tessera.protocol.metadata;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.tenant.ChangePosition;
import dev.tessera.rpc.Tag;
import org.jspecify.annotations.Nullable;

/** A read of one group. Queries are also cache keys. */
public sealed interface Query {
  /** Returns the positions that the result depends on. */
  KeyRange range();

  /** Returns the first position of {@link #range}, which selects the group. */
  ObjectKey getStart();

  /** Returns a hash that every write in {@link #range} advances. */
  int getPrimaryHash();

  /** Returns a second such hash. The lower of the two markers is still an upper bound. */
  int getSecondaryHash();

  /** Returns this query restricted to the positions before {@code end}. */
  Query clipTo(ObjectKey end);

  /** A query about one key. */
  sealed interface Point extends Query {
    ObjectKey key();

    @Override
    default KeyRange range() {
      return KeyRange.ofKey(key());
    }

    @Override
    default ObjectKey getStart() {
      return key();
    }

    @Override
    default int getPrimaryHash() {
      return KeyHashes.hashKey(key());
    }

    @Override
    default int getSecondaryHash() {
      return KeyHashes.hashParent(key());
    }

    @Override
    default Query clipTo(ObjectKey end) {
      return this;
    }
  }

  /** A query about a range of the keys that start with a prefix. */
  sealed interface Scan extends Query {
    ObjectKey prefix();

    @Override
    default ObjectKey getStart() {
      return range().start();
    }

    @Override
    default int getPrimaryHash() {
      return KeyHashes.hashParent(prefix());
    }

    @Override
    default int getSecondaryHash() {
      return getPrimaryHash();
    }
  }

  /**
   * The latest version, which may be a delete marker. The result is {@link QueryResult.FoundObject}
   * or {@link QueryResult.Absent}.
   */
  @Tag(1)
  record GetObject(ObjectKey key) implements Point {}

  /** The result is {@link QueryResult.ObjectSegment}. */
  @Tag(2)
  record ListObjects(ObjectKey prefix, KeyRange range, String delimiter, int maxEntries)
      implements Scan {
    @Override
    public Query clipTo(ObjectKey end) {
      return end.isBefore(range.end())
          ? new ListObjects(prefix, new KeyRange(range.start(), end), delimiter, maxEntries)
          : this;
    }
  }

  /**
   * The result is {@link QueryResult.UploadSegment}, with at most one upload.
   *
   * @param afterPartNumber 0, or the last part of a result that has more parts
   */
  @Tag(3)
  record GetUpload(ObjectKey key, String uploadId, boolean includeParts, int afterPartNumber)
      implements Point {
    public GetUpload(ObjectKey key, String uploadId, boolean includeParts) {
      this(key, uploadId, includeParts, 0);
    }
  }

  /** The result is {@link QueryResult.UploadSegment}. */
  @Tag(4)
  record ListUploads(ObjectKey prefix, KeyRange range, String afterUploadId, int maxEntries)
      implements Scan {
    @Override
    public Query clipTo(ObjectKey end) {
      return end.isBefore(range.end())
          ? new ListUploads(prefix, new KeyRange(range.start(), end), afterUploadId, maxEntries)
          : this;
    }
  }

  /** The result is {@link QueryResult.FoundObject} or {@link QueryResult.Absent}. */
  @Tag(5)
  record GetVersion(ObjectKey key, VersionId versionId) implements Point {}

  /**
   * The result is {@link QueryResult.VersionSegment}.
   *
   * @param afterVersion skips the versions of the first position down to this one; null skips none
   */
  @Tag(6)
  record ListVersions(
      ObjectKey prefix,
      KeyRange range,
      @Nullable VersionId afterVersion,
      String delimiter,
      int maxEntries)
      implements Scan {
    @Override
    public Query clipTo(ObjectKey end) {
      return end.isBefore(range.end())
          ? new ListVersions(
              prefix, new KeyRange(range.start(), end), afterVersion, delimiter, maxEntries)
          : this;
    }
  }

  /** The settings in a part of a bucket. The result is {@link QueryResult.SettingsSegment}. */
  @Tag(7)
  record GetSettings(KeyRange range) implements Scan {
    @Override
    public ObjectKey prefix() {
      return ObjectKey.of(range.start().getBucketId(), "");
    }

    @Override
    public Query clipTo(ObjectKey end) {
      return end.isBefore(range.end()) ? new GetSettings(new KeyRange(range.start(), end)) : this;
    }
  }

  /**
   * Where the changes of the tenant {@code key} end. The result is {@link QueryResult.LastChange}
   * or {@link QueryResult.Uncounted}. Needs wire version 4.
   */
  @Tag(8)
  record GetLastChange(ObjectKey key) implements Point {}

  /**
   * The changes after {@code position} of the keys of {@code tenant} that start with {@code
   * keyPrefix}. The result is {@link QueryResult.ChangePage}, {@link QueryResult.Uncounted}, or
   * {@link QueryResult.ChangesExpired}. Needs wire version 4.
   */
  @Tag(9)
  record ListChanges(ObjectKey tenant, ObjectKey keyPrefix, ChangePosition position, int maxEntries)
      implements Scan {
    @Override
    public ObjectKey prefix() {
      return tenant;
    }

    @Override
    public KeyRange range() {
      return KeyRange.ofKey(tenant);
    }

    @Override
    public Query clipTo(ObjectKey end) {
      return this;
    }
  }

  /**
   * The usage of the tenants that start in {@code range}. If that is {@link KeyRange#ofKey} of a
   * tenant, the result has it even if it stores nothing. The result is {@link
   * QueryResult.UsageSegment} or {@link QueryResult.Uncounted}. Needs wire version 4.
   */
  @Tag(10)
  record ListUsage(KeyRange range, int maxEntries) implements Scan {
    /** Returns the bucket, because the default quota is one of its settings. */
    @Override
    public ObjectKey prefix() {
      return ObjectKey.of(range.start().getBucketId(), "");
    }

    @Override
    public Query clipTo(ObjectKey end) {
      return end.isBefore(range.end())
          ? new ListUsage(new KeyRange(range.start(), end), maxEntries)
          : this;
    }
  }

  /**
   * Whether the quota of its tenant has room for {@code byteCount} bytes at {@code key}. The usage
   * and the replaced size must come from one snapshot. The result is {@link
   * QueryResult.QuotaCheck}. Needs wire version 4.
   *
   * @param uploadId null for an object; otherwise the bytes are its part {@code partNumber}
   */
  @Tag(11)
  record CheckQuota(ObjectKey key, @Nullable String uploadId, int partNumber, long byteCount)
      implements Scan {
    /** Returns the bucket, because the default quota is one of its settings. */
    @Override
    public ObjectKey prefix() {
      return ObjectKey.of(key.getBucketId(), "");
    }

    @Override
    public KeyRange range() {
      return KeyRange.ofKey(key);
    }

    @Override
    public Query clipTo(ObjectKey end) {
      return this;
    }
  }
}
