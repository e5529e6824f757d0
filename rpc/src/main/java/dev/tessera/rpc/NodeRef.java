package dev.tessera.rpc;

/**
 * The identity and RPC address of a node.
 *
 * @param id a positive random number. It is stored with a node's data, so an empty or rolled-back
 *     disk has a new one. Witnesses and gateways draw one at each start.
 */
public record NodeRef(int id, String address) {}
