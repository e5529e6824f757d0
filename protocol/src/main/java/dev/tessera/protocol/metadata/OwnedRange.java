package dev.tessera.protocol.metadata;

import dev.tessera.protocol.KeyRange;

/**
 * A range that a group owns.
 *
 * @param arrivalVersion cache entries older than this version are invalid, because another group
 *     may have written the range since
 */
public record OwnedRange(KeyRange range, long arrivalVersion) {}
