package dev.tessera.raft.identity;

import java.util.Set;

/**
 * What a run that was not verified for all groups has stored with its last minor generation.
 *
 * @param verifiedGroupNames the groups whose replicas were known to be current in that run
 * @param contactIds the nodes that had accepted that minor generation or the one before
 */
record PartialRun(Set<String> verifiedGroupNames, Set<Integer> contactIds) {
  static final PartialRun NONE = new PartialRun(Set.of(), Set.of());
}
