package dev.tessera.protocol.metadata;

import dev.tessera.rpc.NodeRef;

/**
 * One run of a witness service.
 *
 * @param incarnation random at each start, so that a restarted service, whose tables are empty,
 *     never accepts a delayed grant that was meant for its predecessor
 */
public record WitnessIdentity(NodeRef node, long incarnation) {}
