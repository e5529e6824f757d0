package dev.tessera.protocol.object;

import dev.tessera.protocol.blob.BlobRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An uploaded part. Its bytes are always in blobs. */
public record PartRecord(
    int number, ObjectSummary summary, List<BlobRef> blobs, @Nullable ObjectChecksum checksum) {}
