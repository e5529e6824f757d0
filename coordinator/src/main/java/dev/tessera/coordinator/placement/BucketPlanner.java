package dev.tessera.coordinator.placement;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.Bucket;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Chooses the ID of a new bucket, and with it the metadata group in which the bucket starts. */
public final class BucketPlanner {
  /** Only chance keeps an ID from being used twice, so each is drawn from at least this many. */
  private static final long MIN_ID_COUNT = 1L << 54;

  private record IdRange(long start, long end, int groupBucketCount) {}

  private BucketPlanner() {}

  /** Returns a random ID that the group with the fewest of {@code buckets} owns. */
  public static long drawBucketId(
      ClusterView view, Collection<Bucket> buckets, RandomGenerator random) {
    NavigableSet<Long> usedIds = new TreeSet<>();
    buckets.forEach(bucket -> usedIds.add(bucket.id()));
    List<IdRange> candidates = new ArrayList<>();
    for (GroupPlacement group : view.getMap().groups()) {
      GroupStatus status = view.findLeaderReport(group.id());
      if (status != null) {
        candidates.addAll(listIdRanges(status.record().ranges(), usedIds));
      }
    }
    Collections.shuffle(candidates, random);
    IdRange chosen =
        candidates.stream()
            .filter(range -> range.end() - range.start() >= MIN_ID_COUNT)
            .min(Comparator.comparingInt(IdRange::groupBucketCount))
            .orElse(new IdRange(0, Long.MAX_VALUE, 0));
    return random.nextLong(chosen.start() + 1, chosen.end());
  }

  private static List<IdRange> listIdRanges(List<OwnedRange> ranges, NavigableSet<Long> usedIds) {
    int bucketCount =
        ranges.stream()
            .map(OwnedRange::range)
            .mapToInt(
                range -> usedIds.subSet(toId(range.start()), true, toId(range.end()), true).size())
            .sum();
    return ranges.stream()
        .map(owned ->
            new IdRange(toId(owned.range().start()), toId(owned.range().end()), bucketCount))
        .toList();
  }

  /** Returns the bucket ID at a range boundary, which may be shorter than an ID. */
  private static long toId(ObjectKey boundary) {
    return boundary.isBefore(ObjectKey.MAX)
        ? new ObjectKey(Arrays.copyOf(boundary.bytes(), ObjectKey.BUCKET_ID_LENGTH)).getBucketId()
        : Long.MAX_VALUE;
  }
}
