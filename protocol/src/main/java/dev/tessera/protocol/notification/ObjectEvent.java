package dev.tessera.protocol.notification;

import dev.tessera.protocol.object.VersionId;
import org.jspecify.annotations.Nullable;

/**
 * One committed write.
 *
 * @param name the UTF-8 bytes of the S3 key
 * @param size 0 for a {@link EventType#isRemoval removal}
 * @param etag empty for a removal
 * @param versionId null if the version is from before versioning was enabled, and still the latest
 */
public record ObjectEvent(
    EventType type,
    byte[] name,
    Sequencer sequencer,
    long size,
    String etag,
    @Nullable VersionId versionId) {}
