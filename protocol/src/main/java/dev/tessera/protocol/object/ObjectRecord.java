package dev.tessera.protocol.object;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of an object. The summary comes first, so that a listing decodes only that.
 *
 * @param headers content headers and user metadata
 * @param multipart null unless a multipart upload created the object
 */
public record ObjectRecord(
    ObjectSummary summary,
    Content content,
    List<Attribute> headers,
    List<Attribute> tags,
    @Nullable ObjectChecksum checksum,
    @Nullable Multipart multipart) {
  /** The upload that created an object, and the parts that it kept. */
  public record Multipart(String uploadId, List<Part> parts) {}

  /** One part of a completed upload. */
  public record Part(int number, long size, @Nullable ObjectChecksum checksum) {}

  public ObjectRecord withTags(List<Attribute> newTags) {
    return new ObjectRecord(summary, content, headers, newTags, checksum, multipart);
  }
}
