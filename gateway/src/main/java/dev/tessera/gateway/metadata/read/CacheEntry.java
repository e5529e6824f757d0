package dev.tessera.gateway.metadata.read;

import dev.tessera.protocol.metadata.QueryResult;

/** The result of a query, and a version of its group at which that result is known to hold. */
public record CacheEntry(long asOf, QueryResult result) {}
