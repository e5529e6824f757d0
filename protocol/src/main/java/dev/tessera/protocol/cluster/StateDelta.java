package dev.tessera.protocol.cluster;

import java.util.List;

/**
 * The changes that turn the {@link ClusterState} of {@code baseVersion} into that of {@code
 * version}. A delta with {@code baseVersion} 0 is a snapshot: it replaces any older state.
 */
public record StateDelta(
    long clusterId, long baseVersion, long version, List<StateChange> changes) {}
