package dev.tessera.gateway.metadata.directory;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Finds the groups that claim a position. Statuses from both sides of a move may overlap. */
final class OwnerIndex {
  /** Sorted. The interval with an index starts at that boundary, and ends at the next. */
  private final ObjectKey[] boundaries;

  private final List<List<Integer>> groupIdsByInterval = new ArrayList<>();

  OwnerIndex(Collection<GroupStatus> statuses) {
    boundaries =
        Stream.concat(
                Stream.of(ObjectKey.MIN),
                statuses.stream()
                    .flatMap(status -> status.record().ranges().stream())
                    .flatMap(owned -> Stream.of(owned.range().start(), owned.range().end())))
            .distinct()
            .sorted()
            .toArray(ObjectKey[]::new);
    for (int index = 0; index < boundaries.length; index++) {
      groupIdsByInterval.add(new ArrayList<>(1));
    }
    for (GroupStatus status : statuses) {
      for (OwnedRange owned : status.record().ranges()) {
        groupIdsByInterval
            .subList(findInterval(owned.range().start()), findInterval(owned.range().end()))
            .forEach(groupIds -> groupIds.add(status.groupId()));
      }
    }
  }

  List<Integer> findOwners(ObjectKey key) {
    return groupIdsByInterval.get(findInterval(key));
  }

  /** Returns the owners of the parts of {@code range}, possibly repeatedly. */
  List<Integer> findOwners(KeyRange range) {
    List<Integer> groupIds = new ArrayList<>();
    for (int index = findInterval(range.start());
        index < boundaries.length && boundaries[index].isBefore(range.end());
        index++) {
      groupIds.addAll(groupIdsByInterval.get(index));
    }
    return groupIds;
  }

  private int findInterval(ObjectKey key) {
    int index = Arrays.binarySearch(boundaries, key);
    return index >= 0 ? index : -index - 2;
  }
}
