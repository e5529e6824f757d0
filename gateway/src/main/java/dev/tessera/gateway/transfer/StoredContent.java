package dev.tessera.gateway.transfer;

import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectChecksum;
import dev.tessera.protocol.object.ObjectSummary;
import org.jspecify.annotations.Nullable;

/** Durable bytes that no metadata refers to yet. */
public record StoredContent(
    Content content, long size, String etag, @Nullable ObjectChecksum checksum) {
  public ObjectSummary createSummary(long lastModifiedMillis) {
    return new ObjectSummary(size, lastModifiedMillis, etag);
  }
}
