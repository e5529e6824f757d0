package dev.tessera.protocol.metadata;

import dev.tessera.protocol.object.VersionId;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a response that differ between the attempts of one SDK call.
 *
 * @param lastModifiedMillis of a copy
 * @param sourceVersionId of a copy whose source has a version
 * @param uploadId of a new multipart upload, or else empty
 */
public record ResponseDetails(
    long lastModifiedMillis, @Nullable VersionId sourceVersionId, String uploadId) {}
