package dev.tessera.protocol.metadata;

import dev.tessera.protocol.object.VersionId;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a copy's response that differ between the attempts of one SDK call.
 *
 * @param sourceVersionId null if the source has no version
 */
public record CopyDetails(long lastModifiedMillis, @Nullable VersionId sourceVersionId) {}
