package dev.tessera.metadata.leader.expiry;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.LifecycleRule;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** What the enabled lifecycle rules of one bucket expire at {@code nowMillis}. */
public final class ExpiryRules {
  /** Tests shorten a day with this system property, which makes objects expire early. */
  public static final long DAY_MILLIS =
      Long.getLong("tessera.test.lifecycleDayMillis", Duration.ofDays(1).toMillis());

  private record ScopedRule(KeyRange range, LifecycleRule rule) {}

  private final List<ScopedRule> rules;
  private final long nowMillis;

  ExpiryRules(long bucketId, BucketSettings settings, long nowMillis) {
    this.rules =
        settings.decodeRules().stream()
            .filter(LifecycleRule::enabled)
            .map(rule -> new ScopedRule(rule.filter().getRange(bucketId), rule))
            .toList();
    this.nowMillis = nowMillis;
  }

  /** Returns the ranges in which a version can expire, in order and without overlaps. */
  List<KeyRange> listRanges() {
    List<KeyRange> ranges = new ArrayList<>();
    rules.stream()
        .filter(scoped -> scoped.rule().expiresVersions())
        .map(ScopedRule::range)
        .sorted(Comparator.comparing(KeyRange::start))
        .forEachOrdered(range -> {
          // The ranges of two prefixes are nested or disjoint.
          if (ranges.isEmpty() || !ranges.getLast().overlaps(range)) {
            ranges.add(range);
          }
        });
    return ranges;
  }

  /**
   * If a rule expires {@code version}, returns the number of newer noncurrent versions on which
   * that depends.
   *
   * @param newerCount the number of newer noncurrent versions that are not delete markers
   * @param isOldest whether the key has no older version
   */
  OptionalInt findExpiry(ObjectKey key, ObjectRecord version, long newerCount, boolean isOldest) {
    VersionInfo info = version.getVersion();
    Stream<LifecycleRule> matching = findRules(key).filter(rule -> rule.filter().matches(version));
    if (!info.isLatest()) {
      return version.getLock().isLockedAt(nowMillis)
          ? OptionalInt.empty()
          : matching
              .filter(rule -> hasElapsed(info.noncurrentSinceMillis(), rule.noncurrentDays()))
              .mapToInt(LifecycleRule::newerNoncurrentCount)
              .filter(count -> count <= newerCount)
              .min();
    }
    boolean expired =
        (isOldest || !info.deleteMarker())
            && matching.anyMatch(rule ->
                (info.deleteMarker() && rule.expiresDeleteMarkers())
                    || (rule.expirationDateMillis() > 0 && rule.expirationDateMillis() <= nowMillis)
                    || hasElapsed(version.summary().lastModifiedMillis(), rule.expirationDays()));
    return expired ? OptionalInt.of(0) : OptionalInt.empty();
  }

  /** Returns the age in days at which a rule aborts an upload of {@code key}, if one does. */
  OptionalInt findUploadDays(ObjectKey key) {
    return findRules(key).mapToInt(LifecycleRule::uploadDays).filter(days -> days > 0).min();
  }

  /** As on Amazon S3, a period ends at the next midnight UTC. One of 0 days never ends. */
  boolean hasElapsed(long startMillis, int days) {
    return days > 0 && (Math.ceilDiv(startMillis, DAY_MILLIS) + days) * DAY_MILLIS <= nowMillis;
  }

  private Stream<LifecycleRule> findRules(ObjectKey key) {
    return rules.stream().filter(scoped -> scoped.range().contains(key)).map(ScopedRule::rule);
  }
}
