package dev.tessera.protocol.metadata;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.PartRecord;
import dev.tessera.protocol.object.UploadRecord;
import java.util.List;

/** A multipart upload with its parts in ascending order. Listings of uploads omit the parts. */
public record Upload(ObjectKey key, UploadRecord record, List<PartRecord> parts) {}
