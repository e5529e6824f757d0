package dev.tessera.loadtest.check;

import dev.tessera.loadtest.data.Etag;
import org.jspecify.annotations.Nullable;

/**
 * An entry of ListObjectVersions.
 *
 * @param etag null for a delete marker
 */
public record ListedVersion(String id, boolean isLatest, @Nullable Etag etag, long size) {}
