package dev.tessera.protocol.object;

import dev.tessera.protocol.blob.BlobRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bytes of an object or part: {@code inlineBytes}, followed by the blobs in order. */
public record Content(byte[] inlineBytes, List<BlobRef> blobs) {
  /** Returns this content with its bytes in {@code blob}, or without bytes if that is null. */
  public Content withOnlyBlob(@Nullable BlobRef blob) {
    return new Content(new byte[0], blob == null ? List.of() : List.of(blob));
  }
}
