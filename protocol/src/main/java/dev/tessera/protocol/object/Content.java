package dev.tessera.protocol.object;

import dev.tessera.protocol.blob.BlobRef;
import java.util.List;

/** The bytes of an object or part: {@code inlineBytes}, followed by the blobs in order. */
public record Content(byte[] inlineBytes, List<BlobRef> blobs) {}
