package dev.tessera.protocol.metadata;

/**
 * One record of a group's change log: the hashes that consecutive batches up to {@code version}
 * advanced, or none for an {@code Open}.
 *
 * @param previousVersion the version of the preceding record, by which a reader detects a gap
 */
public record ChangeRecord(long version, long previousVersion, int[] hashes) {}
