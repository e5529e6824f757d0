package dev.tessera.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.command.CommandException;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.tenant.TenantSettings;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes the ranges of {@code tessera bucket split}, and their groups. */
final class SplitPlan {
  static final String HEX_DIGITS = "0123456789abcdef";

  private static final int MAX_KEY_BYTES = 1_024;

  /** Boundaries get enough characters for ranges that are equal to within one part of this. */
  private static final int MIN_NAMES_PER_RANGE = 32;

  private SplitPlan() {}

  /**
   * Returns the boundaries of {@code count} ranges with equal shares of the keys that continue
   * {@code prefix} with random {@code characters}.
   */
  static List<String> divideEvenly(String prefix, String characters, int count, int groupCount) {
    checkRangeCount(count, groupCount);
    // UTF-8 has the order of the code points.
    int[] digits = characters.codePoints().sorted().distinct().toArray();
    if (digits.length < 2 || characters.contains("/")) {
      throw new CommandException("--characters needs at least 2 different characters, and no /");
    }
    long nameCount = 1;
    while (nameCount < (long) MIN_NAMES_PER_RANGE * count) {
      nameCount *= digits.length;
    }
    List<String> boundaries = new ArrayList<>();
    for (int index = 1; index < count; index++) {
      StringBuilder boundary = new StringBuilder(prefix);
      long remainder = nameCount * index / count;
      for (long unit = nameCount / digits.length; remainder > 0; unit /= digits.length) {
        boundary.appendCodePoint(digits[(int) (remainder / unit)]);
        remainder %= unit;
      }
      boundaries.add(boundary.toString());
    }
    return boundaries;
  }

  /** Moves each boundary inside a tenant to the start of that tenant. */
  static List<String> alignBoundaries(List<String> boundaries, @Nullable TenantSettings tenants) {
    return tenants == null
        ? boundaries
        : boundaries.stream()
            .map(name -> new String(tenants.alignBoundary(ObjectKey.of(0, name)).getName(), UTF_8))
            .toList();
  }

  /** Returns the parts of a bucket between {@code boundaries}, which may be in any order. */
  static List<KeyRange> listRanges(long bucketId, List<String> boundaries, int groupCount) {
    for (String boundary : boundaries) {
      int byteCount = boundary.getBytes(UTF_8).length;
      if (byteCount == 0 || byteCount > MAX_KEY_BYTES) {
        throw new CommandException(
            "A boundary has byteCount=%d; it must have from 1 to %d"
                .formatted(byteCount, MAX_KEY_BYTES));
      }
    }
    List<ObjectKey> starts =
        boundaries.stream().map(name -> ObjectKey.of(bucketId, name)).sorted().distinct().toList();
    checkRangeCount(starts.size() + 1, groupCount);
    List<KeyRange> ranges = new ArrayList<>();
    KeyRange remaining = KeyRange.ofBucket(bucketId);
    for (ObjectKey start : starts) {
      ranges.add(new KeyRange(remaining.start(), start));
      remaining = new KeyRange(start, remaining.end());
    }
    ranges.add(remaining);
    return ranges;
  }

  /** Returns all group IDs from {@code firstGroupId}, so that the first ones share few nodes. */
  static List<Integer> orderGroups(List<GroupPlacement> groups, int firstGroupId) {
    List<GroupPlacement> remaining = new ArrayList<>(groups);
    Map<NodeRef, Integer> replicaCounts = new HashMap<>();
    Map<NodeRef, Integer> leaderCounts = new HashMap<>();
    List<Integer> groupIds = new ArrayList<>();
    while (!remaining.isEmpty()) {
      GroupPlacement next =
          Collections.min(
              remaining,
              Comparator.<GroupPlacement>comparingInt(
                      group -> leaderCounts.getOrDefault(group.replicas().getFirst(), 0))
                  .thenComparingInt(group ->
                      group.replicas().stream()
                          .mapToInt(node -> replicaCounts.getOrDefault(node, 0))
                          .sum())
                  // Buckets that start in different groups use different ones.
                  .thenComparing(group -> group.id() < firstGroupId)
                  .thenComparingInt(GroupPlacement::id));
      remaining.remove(next);
      leaderCounts.merge(next.replicas().getFirst(), 1, Integer::sum);
      next.replicas().forEach(node -> replicaCounts.merge(node, 1, Integer::sum));
      groupIds.add(next.id());
    }
    return groupIds;
  }

  /** Returns the URL-encoded name of {@code key}, which is safe to print. */
  static String formatName(ObjectKey key) {
    String text = key.toString();
    return text.substring(text.indexOf(':') + 1);
  }

  private static void checkRangeCount(int rangeCount, int groupCount) {
    if (rangeCount < 2 || rangeCount > groupCount) {
      throw new CommandException(
          "rangeCount=%d must be from 2 to the cluster's groupCount=%d"
              .formatted(rangeCount, groupCount));
    }
  }
}
