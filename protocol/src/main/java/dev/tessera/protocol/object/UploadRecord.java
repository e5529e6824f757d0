package dev.tessera.protocol.object;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A multipart upload in progress.
 *
 * @param uploadId unique printable ASCII; a key's uploads are listed in the order of their IDs
 * @param key null unless the parts are encrypted
 */
public record UploadRecord(
    String uploadId,
    long initiatedMillis,
    List<Attribute> headers,
    List<Attribute> tags,
    @Nullable String checksumAlgorithm,
    @Nullable String checksumType,
    @Nullable ObjectLock lock,
    @Nullable WrappedKey key) {
  /** Creates an upload that requests neither a lock nor encryption. */
  public UploadRecord(
      String uploadId,
      long initiatedMillis,
      List<Attribute> headers,
      List<Attribute> tags,
      @Nullable String checksumAlgorithm,
      @Nullable String checksumType) {
    this(uploadId, initiatedMillis, headers, tags, checksumAlgorithm, checksumType, null, null);
  }

  /** Returns this upload without its headers and tags. */
  public UploadRecord withoutAttributes() {
    return new UploadRecord(
        uploadId,
        initiatedMillis,
        List.of(),
        List.of(),
        checksumAlgorithm,
        checksumType,
        lock,
        key);
  }

  public UploadRecord withKey(WrappedKey newKey) {
    return new UploadRecord(
        uploadId, initiatedMillis, headers, tags, checksumAlgorithm, checksumType, lock, newKey);
  }
}
