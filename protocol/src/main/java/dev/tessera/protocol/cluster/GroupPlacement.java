package dev.tessera.protocol.cluster;

import dev.tessera.protocol.KeyRange;
import dev.tessera.rpc.NodeRef;
import java.util.List;

/**
 * Where the coordinator wants a metadata group. The group's leader converges to it.
 *
 * @param initialVoters the replicas that create the group; only they start with a Raft
 *     configuration
 * @param initialRanges the ranges of the first epoch
 * @param replicas the target replicas; the first is the preferred leader
 * @param preferredWitness the node ID of the witness to use while it is healthy, or 0
 */
public record GroupPlacement(
    int id,
    List<NodeRef> initialVoters,
    List<KeyRange> initialRanges,
    List<NodeRef> replicas,
    int preferredWitness) {}
