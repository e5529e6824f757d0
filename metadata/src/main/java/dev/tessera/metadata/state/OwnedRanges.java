package dev.tessera.metadata.state;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.OwnedRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Operations on a group's sorted list of ranges. */
final class OwnedRanges {
  private OwnedRanges() {}

  static List<OwnedRange> addRange(List<OwnedRange> ranges, KeyRange added, long arrivalVersion) {
    return Stream.concat(ranges.stream(), Stream.of(new OwnedRange(added, arrivalVersion)))
        .sorted(Comparator.comparing(owned -> owned.range().start()))
        .toList();
  }

  static List<OwnedRange> removeRange(List<OwnedRange> ranges, KeyRange removed) {
    return ranges.stream()
        .flatMap(owned ->
            owned.range().subtract(removed).stream()
                .map(part -> new OwnedRange(part, owned.arrivalVersion())))
        .toList();
  }

  /** Joins adjacent ranges. The later arrival version is safe for both. */
  static List<OwnedRange> mergeAdjacent(List<OwnedRange> ranges) {
    List<OwnedRange> merged = new ArrayList<>();
    for (OwnedRange owned : ranges) {
      if (!merged.isEmpty() && merged.getLast().range().end().equals(owned.range().start())) {
        OwnedRange previous = merged.removeLast();
        merged.add(
            new OwnedRange(
                new KeyRange(previous.range().start(), owned.range().end()),
                Math.max(previous.arrivalVersion(), owned.arrivalVersion())));
      } else {
        merged.add(owned);
      }
    }
    return merged;
  }
}
