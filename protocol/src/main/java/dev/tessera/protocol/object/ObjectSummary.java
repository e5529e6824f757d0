package dev.tessera.protocol.object;

/**
 * What a listing shows of an object or part.
 *
 * @param etag the entity tag without quotes
 */
public record ObjectSummary(long size, long lastModifiedMillis, String etag) {}
