package dev.tessera.protocol.object;

import dev.tessera.protocol.blob.BlobRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of an object or part: {@code inlineBytes}, followed by the blobs in order.
 *
 * @param encryption null if they are plaintext; otherwise they are longer than the object
 */
public record Content(byte[] inlineBytes, List<BlobRef> blobs, @Nullable Encryption encryption) {
  /** Creates plaintext content. */
  public Content(byte[] inlineBytes, List<BlobRef> blobs) {
    this(inlineBytes, blobs, null);
  }

  public @Nullable WrappedKey findKey() {
    return encryption == null ? null : encryption.key();
  }

  public Content withEncryption(@Nullable Encryption newEncryption) {
    return new Content(inlineBytes, blobs, newEncryption);
  }
}
