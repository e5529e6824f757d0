package dev.tessera.protocol.metadata;

import dev.tessera.protocol.KeyRange;

/**
 * A routing hint: a move that its source has started. It may be unfinished, aborted or outdated.
 */
public record RangeMove(KeyRange range, int destinationGroupId) {}
