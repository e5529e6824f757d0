package dev.tessera.protocol.tenant;

/** The limit of a tenant's {@link Usage#getTotalBytes}. */
public record Quota(long bytes) {}
