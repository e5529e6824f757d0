package dev.tessera.protocol.object;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Codec;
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
  public static final Codec<ObjectRecord> CODEC = Codec.of(ObjectRecord.class);

  /** The upload that created an object, and the parts that it kept. */
  public record Multipart(String uploadId, List<Part> parts) {}

  /** One part of a completed upload. */
  public record Part(int number, long size, @Nullable ObjectChecksum checksum) {}

  /** Returns about the encoded size of the variable-length fields. */
  public int estimateBytes() {
    int partBytes = multipart == null ? 0 : 64 * multipart.parts().size();
    return content.inlineBytes().length
        + BlobRef.ENCODED_BYTES * content.blobs().size()
        + Attribute.estimateBytes(headers)
        + Attribute.estimateBytes(tags)
        + partBytes;
  }

  public ObjectRecord withLastModified(long lastModifiedMillis) {
    ObjectSummary newSummary =
        new ObjectSummary(summary.size(), lastModifiedMillis, summary.etag());
    return new ObjectRecord(newSummary, content, headers, tags, checksum, multipart);
  }

  public ObjectRecord withTags(List<Attribute> newTags) {
    return new ObjectRecord(summary, content, headers, newTags, checksum, multipart);
  }
}
