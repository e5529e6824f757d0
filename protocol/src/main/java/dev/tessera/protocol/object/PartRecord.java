package dev.tessera.protocol.object;

import dev.tessera.protocol.blob.BlobRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An uploaded part. Its bytes are always in blobs.
 *
 * @param salt null unless the upload is encrypted; see {@link Encryption.Part}
 */
public record PartRecord(
    int number,
    ObjectSummary summary,
    List<BlobRef> blobs,
    @Nullable ObjectChecksum checksum,
    byte @Nullable [] salt) {
  /** Creates a part of an upload without encryption. */
  public PartRecord(
      int number, ObjectSummary summary, List<BlobRef> blobs, @Nullable ObjectChecksum checksum) {
    this(number, summary, blobs, checksum, null);
  }
}
