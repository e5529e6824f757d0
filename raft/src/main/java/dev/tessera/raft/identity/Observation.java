package dev.tessera.raft.identity;

/** The highest position that a node or replica has reported, and the run that reported it. */
public record Observation(long incarnation, Position position) {}
