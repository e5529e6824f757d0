package dev.tessera.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last state with groups that a storage node has given up for a resumed state.
 *
 * @param version the version of that state; the states of a later resume have higher ones
 * @param groupIds its groups that the resumed state lacked
 */
public record LostHistory(long version, List<Integer> groupIds) {
  /** Returns null if {@code nextGroupIds} has all {@code groupIds} of the state {@code version}. */
  public static @Nullable LostHistory findLostGroups(
      long version, List<Integer> groupIds, List<Integer> nextGroupIds) {
    List<Integer> lostIds = groupIds.stream().filter(id -> !nextGroupIds.contains(id)).toList();
    return lostIds.isEmpty() ? null : new LostHistory(version, lostIds);
  }
}
