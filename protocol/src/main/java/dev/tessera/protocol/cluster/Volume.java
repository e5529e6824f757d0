package dev.tessera.protocol.cluster;

import dev.tessera.rpc.NodeRef;
import java.util.List;

/**
 * A set of storage nodes that hold the same blobs.
 *
 * @param membershipVersion rises with each change of {@code replicas}
 * @param writable whether gateways may add blobs
 */
public record Volume(int id, int membershipVersion, List<NodeRef> replicas, boolean writable) {}
