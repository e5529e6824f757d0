package dev.tessera.protocol.metadata;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.tenant.ChangePosition;
import dev.tessera.protocol.tenant.KeyChange;
import dev.tessera.protocol.tenant.TenantUsage;
import dev.tessera.rpc.Tag;
import java.util.List;
import java.util.Optional;

/**
 * A replica's response to a {@link Query}. Cached results stay encoded, and are decoded for each
 * use: one array costs the collector and the CPU caches far less than the dozens of objects that it
 * stands for.
 */
public sealed interface QueryResult {
  /** About the heap of a change or a tenant's usage, apart from its name. */
  int ENTRY_BYTES = 200;

  /** Returns the object of a {@link FoundObject}, and nothing for any other result. */
  default Optional<ObjectRecord> findObject() {
    return this instanceof FoundObject found ? Optional.of(found.decodeObject()) : Optional.empty();
  }

  /** Returns about the size on the heap. */
  default long estimateBytes() {
    return switch (this) {
      case FoundObject found -> found.encodedObject().length;
      case ObjectSegment segment -> segment.encodedPage().length;
      case UploadSegment segment ->
          segment.uploads().stream().mapToLong(Upload::estimateBytes).sum();
      case VersionSegment segment ->
          segment.entries().stream().mapToLong(VersionEntry::estimateBytes).sum();
      case SettingsSegment segment -> segment.settings().encodedRules().length;
      case ChangePage page ->
          page.changes().stream().mapToLong(change -> ENTRY_BYTES + change.name().length).sum();
      case UsageSegment segment ->
          segment.entries().stream()
              .mapToLong(entry -> ENTRY_BYTES + entry.tenant().bytes().length)
              .sum();
      case Absent _,
          BucketClosed _,
          WrongRange _,
          LastChange _,
          Uncounted _,
          ChangesExpired _,
          QuotaCheck _,
          Unchanged _ ->
          0;
    };
  }

  /** The key has this object. */
  @Tag(1)
  record FoundObject(byte[] encodedObject) implements QueryResult {
    public ObjectRecord decodeObject() {
      return ObjectRecord.CODEC.decode(encodedObject);
    }
  }

  /** The key has no object. */
  @Tag(2)
  record Absent() implements QueryResult {}

  /** A listing of the positions before {@code end}. */
  @Tag(3)
  record ObjectSegment(byte[] encodedPage, ObjectKey end) implements QueryResult {
    public ObjectPage decodePage() {
      return ObjectPage.CODEC.decode(encodedPage);
    }
  }

  /**
   * The uploads at positions before {@code end}.
   *
   * @param hasMoreParts whether the upload has parts after the returned ones; needs wire version 3
   */
  @Tag(4)
  record UploadSegment(List<Upload> uploads, ObjectKey end, boolean hasMoreParts)
      implements QueryResult {
    public UploadSegment(List<Upload> uploads, ObjectKey end) {
      this(uploads, end, false);
    }
  }

  /** The bucket is closed in this group. */
  @Tag(5)
  record BucketClosed() implements QueryResult {}

  /** The group did not own the query's range at the version that was read. */
  @Tag(6)
  record WrongRange() implements QueryResult {}

  /** The versions at positions before {@code end}. */
  @Tag(7)
  record VersionSegment(List<VersionEntry> entries, ObjectKey end) implements QueryResult {}

  /** The settings that apply at positions before {@code end}. */
  @Tag(8)
  record SettingsSegment(BucketSettings settings, ObjectKey end) implements QueryResult {}

  /** The group has not counted the tenants' older rows yet, or has no tenants in that bucket. */
  @Tag(9)
  record Uncounted() implements QueryResult {}

  /** The position of a client that has applied all changes of a tenant. */
  @Tag(10)
  record LastChange(ChangePosition position) implements QueryResult {}

  /** Changes in the order of their commits, and the position after them. */
  @Tag(11)
  record ChangePage(List<KeyChange> changes, ChangePosition next, boolean isTruncated)
      implements QueryResult {}

  /** The tenants that start before {@code end}. */
  @Tag(12)
  record UsageSegment(List<TenantUsage> entries, ObjectKey end) implements QueryResult {}

  /** Some of the changes after the position are purged, or were lost in a forced recovery. */
  @Tag(13)
  record ChangesExpired() implements QueryResult {}

  /** {@code isExceeded} is false if the key has no counted tenant. */
  @Tag(14)
  record QuotaCheck(boolean isExceeded) implements QueryResult {}

  /** Replaces a result that has the {@link MetadataRpc.KnownResult} digest of its query. */
  @Tag(80)
  record Unchanged() implements QueryResult {}
}
