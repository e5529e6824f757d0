package dev.tessera.protocol.metadata;

import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectSummary;
import dev.tessera.rpc.Codec;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the blob of a small object together with its record. It is only a hint: a reader that
 * gets no blob reads it from its volume.
 *
 * @param knownBlobId that of a blob which the reader has cached, or 0
 * @param knownEtagHash the {@link String#hashCode} of an ETag whose content is not needed, or 0
 */
public record ContentRequest(long knownBlobId, int knownEtagHash) {
  public static final ContentRequest UNCONDITIONAL = new ContentRequest(0, 0);

  /** A record may have megabytes of references, and is then not decoded. */
  public static final int MAX_RECORD_BYTES = 16 << 10;

  private static final Codec<ObjectSummary> SUMMARY_CODEC = Codec.of(ObjectSummary.class);
  private static final Codec<Content> CONTENT_CODEC = Codec.of(Content.class);

  /** {@code etag} has no quotes. */
  public static ContentRequest unlessEtagMatches(String etag) {
    return new ContentRequest(0, etag.hashCode());
  }

  public ContentRequest withKnownBlob(BlobRef blob) {
    return new ContentRequest(blob.id(), knownEtagHash);
  }

  /** Returns a request that selects every blob which this one or {@code other} selects. */
  public ContentRequest mergeWith(ContentRequest other) {
    return equals(other)
        ? this
        : new ContentRequest(
            knownBlobId == other.knownBlobId ? knownBlobId : 0,
            knownEtagHash == other.knownEtagHash ? knownEtagHash : 0);
  }

  /**
   * Returns the blob to send with {@code result}, or null. Decodes only the start of its record.
   */
  public @Nullable BlobRef selectBlob(QueryResult result) {
    if (!(result instanceof QueryResult.FoundObject(byte[] encodedObject))
        || encodedObject.length > MAX_RECORD_BYTES) {
      return null;
    }
    ByteBuf components = Codec.skipComponentCount(encodedObject);
    ObjectSummary summary = SUMMARY_CODEC.read(components);
    List<BlobRef> blobs = CONTENT_CODEC.read(components).blobs();
    if (blobs.size() != 1) {
      return null;
    }
    BlobRef blob = blobs.getFirst();
    boolean isKnown =
        (knownBlobId != 0 && blob.id() == knownBlobId)
            || (knownEtagHash != 0 && summary.etag().hashCode() == knownEtagHash);
    return isKnown || blob.length() > AttachedBlob.MAX_LENGTH ? null : blob;
  }
}
