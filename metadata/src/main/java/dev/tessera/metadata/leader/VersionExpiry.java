package dev.tessera.metadata.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.BucketFence;
import dev.tessera.metadata.state.VersionCursor;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.rpc.Empty;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies lifecycle rules to the versions in a group's ranges, one bounded page at a time. A bucket
 * is scanned once an hour, and after each change of its settings.
 */
final class VersionExpiry {
  /** With the limits of a page, at most 20,000 versions are read and 2,000 expired per second. */
  private static final long STEP_DELAY_MILLIS = 50;

  private static final int MAX_PAGE_VERSION_COUNT = 1_000;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_PAGE_EXPIRY_COUNT = 100;
  private static final long SCAN_PERIOD_MILLIS = ExpiryRules.DAY_MILLIS / 24;

  /** The settings that a scan used, and its start on the scheduler's clock. */
  private record LastScan(long revision, long startMillis) {}

  /**
   * What remains of a range.
   *
   * @param sequenceLimit see {@link VersionCursor}
   * @param newerCount the noncurrent versions of the first key that earlier pages have counted
   */
  record Scan(
      ExpiryRules rules, long revision, KeyRange range, long sequenceLimit, long newerCount) {}

  /** The expired versions of one page. {@code rest} is null after the last page. */
  record Page(List<Mutation> expirations, @Nullable Scan rest) {}

  private final LeaderTerm term;
  private final Function<List<Mutation>, CompletableFuture<List<MutationStatus>>> writer;
  private final Map<Long, LastScan> lastScans = new HashMap<>();
  private final Deque<Scan> scans = new ArrayDeque<>();

  VersionExpiry(
      LeaderTerm term, Function<List<Mutation>, CompletableFuture<List<MutationStatus>>> writer) {
    this.term = term;
    this.writer = writer;
  }

  void start() {
    term.repeatTask(Math.min(5_000, SCAN_PERIOD_MILLIS), "The lifecycle planning", this::planScans);
    term.repeatTask(STEP_DELAY_MILLIS, "The lifecycle scan", this::runStep);
  }

  private CompletableFuture<?> planScans() {
    return term.readSnapshot(BucketFence::readSettingsWithRules)
        .thenAccept(settingsById -> {
          Set<Long> scanningIds = new HashSet<>();
          scans.removeIf(scan -> {
            BucketSettings settings = settingsById.get(scan.range().start().getBucketId());
            return settings == null || settings.revision() != scan.revision();
          });
          scans.forEach(scan -> scanningIds.add(scan.range().start().getBucketId()));
          lastScans.keySet().retainAll(settingsById.keySet());
          settingsById.forEach((bucketId, settings) -> {
            if (!scanningIds.contains(bucketId) && isDue(bucketId, settings)) {
              addScans(bucketId, settings);
            }
          });
        });
  }

  private boolean isDue(long bucketId, BucketSettings settings) {
    LastScan last = lastScans.get(bucketId);
    return term.getWallClock().getMinMillis() != 0
        && (last == null
            || last.revision() != settings.revision()
            || term.getMillis() - last.startMillis() >= SCAN_PERIOD_MILLIS);
  }

  private void addScans(long bucketId, BucketSettings settings) {
    lastScans.put(bucketId, new LastScan(settings.revision(), term.getMillis()));
    ExpiryRules rules = new ExpiryRules(bucketId, settings, term.getWallClock().getMinMillis());
    for (KeyRange range : rules.listRanges()) {
      for (OwnedRange owned : term.getState().record().ranges()) {
        if (owned.range().overlaps(range)) {
          scans.add(
              new Scan(
                  rules,
                  settings.revision(),
                  range.intersect(owned.range()),
                  VersionCursor.NO_LIMIT,
                  0));
        }
      }
    }
  }

  /** Scans take turns, so a large bucket delays no other. A failed page is repeated. */
  private CompletableFuture<?> runStep() {
    Scan scan = scans.peek();
    if (scan == null) {
      return completedFuture(Empty.INSTANCE);
    }
    return term.readSnapshot(view -> readPage(view, scan))
        .thenCompose(page ->
            writer
                .apply(page.expirations())
                .thenAccept(statuses -> {
                  term.getNode()
                      .metrics()
                      .counter("tessera.lifecycle.expirations")
                      .increment(Collections.frequency(statuses, MutationStatus.OK));
                  if (scans.remove(scan) && page.rest() != null) {
                    scans.add(page.rest());
                  }
                }));
  }

  static Page readPage(KeyValueView view, Scan scan) {
    List<Mutation> expirations = new ArrayList<>();
    long newerCount = scan.newerCount();
    try (VersionCursor cursor = new VersionCursor(view, scan.range(), scan.sequenceLimit())) {
      VersionCursor.Version version = cursor.readNext();
      if (version != null && !version.key().equals(scan.range().start())) {
        newerCount = 0;
      }
      for (int count = 0, byteCount = 0; version != null; count++) {
        ObjectKey key = version.key();
        ObjectRecord object = version.object();
        VersionInfo info = object.getVersion();
        if (count == MAX_PAGE_VERSION_COUNT
            || byteCount >= MAX_PAGE_BYTES
            || expirations.size() == MAX_PAGE_EXPIRY_COUNT) {
          KeyRange rest = new KeyRange(key, scan.range().end());
          return new Page(
              expirations,
              new Scan(scan.rules(), scan.revision(), rest, info.id().sequence() + 1, newerCount));
        }
        byteCount += version.byteCount();
        version = cursor.readNext();
        boolean isOldest = version == null || !version.key().equals(key);
        if (scan.rules().isExpired(key, object, newerCount, isOldest)) {
          expirations.add(
              new Mutation.ExpireVersion(
                  key, info.id(), object.computeFingerprint(), scan.revision()));
        }
        if (isOldest || info.isLatest()) {
          newerCount = 0;
        } else if (!info.deleteMarker()) {
          newerCount++;
        }
      }
    }
    return new Page(expirations, null);
  }
}
