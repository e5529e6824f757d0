package dev.tessera.blob.store;

import dev.tessera.protocol.blob.BlobRef;

/** A blob and the location of its record. */
public record LocatedBlob(BlobRef blob, BlobLocation location) {}
