package dev.tessera.protocol.object;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Codec;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One version of an object. The summary comes first, so that a listing decodes only that.
 *
 * @param headers content headers and user metadata
 * @param multipart null unless a multipart upload created the object
 * @param version null unless the object was written after versioning was enabled, or has been
 *     noncurrent
 * @param lock null unless the version has had a retention or a legal hold
 * @param replacedMillis the latest date that a client may have for earlier content of the key, if
 *     that is not in an earlier second than this object's; otherwise 0
 */
public record ObjectRecord(
    ObjectSummary summary,
    Content content,
    List<Attribute> headers,
    List<Attribute> tags,
    @Nullable ObjectChecksum checksum,
    @Nullable Multipart multipart,
    @Nullable VersionInfo version,
    @Nullable ObjectLock lock,
    long replacedMillis) {
  public static final Codec<ObjectRecord> CODEC = Codec.of(ObjectRecord.class);

  public ObjectRecord(
      ObjectSummary summary,
      Content content,
      List<Attribute> headers,
      List<Attribute> tags,
      @Nullable ObjectChecksum checksum,
      @Nullable Multipart multipart,
      @Nullable VersionInfo version,
      @Nullable ObjectLock lock) {
    this(summary, content, headers, tags, checksum, multipart, version, lock, 0);
  }

  /** Creates an object without version or lock. */
  public ObjectRecord(
      ObjectSummary summary,
      Content content,
      List<Attribute> headers,
      List<Attribute> tags,
      @Nullable ObjectChecksum checksum,
      @Nullable Multipart multipart) {
    this(summary, content, headers, tags, checksum, multipart, null, null);
  }

  /** The upload that created an object, and the parts that it kept. */
  public record Multipart(String uploadId, List<Part> parts) {}

  /** One part of a completed upload. */
  public record Part(int number, long size, @Nullable ObjectChecksum checksum) {}

  /** Returns about the encoded size of the variable-length fields. */
  public int estimateBytes() {
    int partBytes = multipart == null ? 0 : 64 * multipart.parts().size();
    return content.inlineBytes().length
        + BlobRef.ENCODED_BYTES * content.blobs().size()
        + Encryption.estimateBytes(content.encryption())
        + Attribute.estimateBytes(headers)
        + Attribute.estimateBytes(tags)
        + partBytes;
  }

  public ObjectRecord withLastModified(long lastModifiedMillis) {
    ObjectSummary newSummary =
        new ObjectSummary(summary.size(), lastModifiedMillis, summary.etag());
    return new ObjectRecord(
        newSummary, content, headers, tags, checksum, multipart, version, lock, replacedMillis);
  }

  /** Returns this object with the content and the parts of {@code other}. */
  public ObjectRecord withContentOf(ObjectRecord other) {
    return new ObjectRecord(
        summary,
        other.content,
        headers,
        tags,
        checksum,
        other.multipart,
        version,
        lock,
        replacedMillis);
  }

  public ObjectRecord withContent(Content newContent) {
    return new ObjectRecord(
        summary, newContent, headers, tags, checksum, multipart, version, lock, replacedMillis);
  }

  public ObjectRecord withChecksum(@Nullable ObjectChecksum newChecksum) {
    return new ObjectRecord(
        summary, content, headers, tags, newChecksum, multipart, version, lock, replacedMillis);
  }

  public ObjectRecord withTags(List<Attribute> newTags) {
    return new ObjectRecord(
        summary, content, headers, newTags, checksum, multipart, version, lock, replacedMillis);
  }

  public ObjectRecord withVersion(@Nullable VersionInfo newVersion) {
    return new ObjectRecord(
        summary, content, headers, tags, checksum, multipart, newVersion, lock, replacedMillis);
  }

  public ObjectRecord withLock(@Nullable ObjectLock newLock) {
    return new ObjectRecord(
        summary, content, headers, tags, checksum, multipart, version, newLock, replacedMillis);
  }

  public ObjectRecord withReplacedMillis(long newMillis) {
    return new ObjectRecord(
        summary, content, headers, tags, checksum, multipart, version, lock, newMillis);
  }

  /** Returns the time for date conditions, which follows the date of any earlier content. */
  public long getChangedMillis() {
    return replacedMillis == 0 ? summary.lastModifiedMillis() : replacedMillis + 1_000;
  }

  public DateRange getDateRange() {
    return new DateRange(
        Math.max(summary.lastModifiedMillis(), replacedMillis), getChangedMillis());
  }

  public VersionInfo getVersion() {
    return version == null ? VersionInfo.UNVERSIONED : version;
  }

  public ObjectLock getLock() {
    return lock == null ? ObjectLock.NONE : lock;
  }

  public boolean isDeleteMarker() {
    return getVersion().deleteMarker();
  }

  /** Returns whether a read without a version ID returns this version's content. */
  public boolean isCurrentObject() {
    return getVersion().isLatest() && !isDeleteMarker();
  }

  /** Returns a hash that changes with any component. */
  public long computeFingerprint() {
    return UUID.nameUUIDFromBytes(CODEC.encode(this)).getLeastSignificantBits();
  }
}
