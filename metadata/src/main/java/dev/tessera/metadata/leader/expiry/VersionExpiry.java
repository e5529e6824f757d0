package dev.tessera.metadata.leader.expiry;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.LifecycleCursors;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.row.VersionCursor;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.BucketSettings;
import dev.tessera.protocol.metadata.LifecycleRule;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.object.ObjectRecord;
import dev.tessera.protocol.object.VersionId;
import dev.tessera.protocol.object.VersionInfo;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.WireVersions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies lifecycle rules to the versions in a group's ranges, one bounded page at a time. Only the
 * bucket of the current page has its rules in memory.
 */
public final class VersionExpiry {
  /** With the limits of a page, at most 20,000 versions are read and 2,000 expired per second. */
  private static final long STEP_DELAY_MILLIS = 50;

  private static final int MAX_PAGE_VERSION_COUNT = 1_000;
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_PAGE_EXPIRY_COUNT = 100;

  /** Bounds the rows that the state machine reads for {@link Mutation.ExpireVersion#newerIds}. */
  private static final int MAX_PAGE_NEWER_ID_COUNT = 1_000;

  /** Below the shortest age in a rule, so an object that replaces an expired one never passes. */
  private static final long TIME_TOLERANCE_MILLIS = ExpiryRules.DAY_MILLIS / 2;

  /** The buckets with rules and the stored cursors, from one snapshot. */
  private record Buckets(
      Map<Long, Long> revisionsById, Map<Long, LifecycleCursors.Cursor> cursorsById) {}

  /**
   * What remains of a range.
   *
   * @param sequenceLimit see {@link VersionCursor}
   * @param newerIds the newest noncurrent versions of the first key that earlier pages have kept
   */
  record Scan(
      ExpiryRules rules,
      long revision,
      KeyRange range,
      long sequenceLimit,
      List<VersionId> newerIds) {}

  /**
   * What remains of a bucket: the rule prefixes from {@code position}.
   *
   * @param sequenceLimit see {@link Scan}
   * @param newerIds see {@link Scan}
   */
  record BucketScan(
      long revision,
      long nowMillis,
      ObjectKey position,
      long sequenceLimit,
      List<VersionId> newerIds) {
    static BucketScan startScan(long bucketId, long revision, long nowMillis) {
      return new BucketScan(
          revision, nowMillis, ObjectKey.of(bucketId, ""), VersionCursor.NO_LIMIT, List.of());
    }
  }

  /** The expired versions of one page of a bucket. {@code rest} is null after the last page. */
  record BucketPage(List<Mutation> expirations, @Nullable BucketScan rest) {}

  /** What the ranges of one page have read and expired so far. */
  private static final class PageUsage {
    private final List<Mutation> expirations = new ArrayList<>();
    private int versionCount;
    private int byteCount;
    private int newerIdCount;

    boolean isFull() {
      return versionCount >= MAX_PAGE_VERSION_COUNT
          || byteCount >= MAX_PAGE_BYTES
          || newerIdCount >= MAX_PAGE_NEWER_ID_COUNT
          || expirations.size() >= MAX_PAGE_EXPIRY_COUNT;
    }
  }

  /** The expired versions of one page. {@code rest} is null after the last page. */
  record Page(List<Mutation> expirations, @Nullable Scan rest) {}

  private final LeaderTerm term;
  private final Function<List<Mutation>, CompletableFuture<List<MutationStatus>>> writer;
  private final LifecycleSchedule schedule = new LifecycleSchedule();
  private long pageCount;

  public VersionExpiry(
      LeaderTerm term, Function<List<Mutation>, CompletableFuture<List<MutationStatus>>> writer) {
    this.term = term;
    this.writer = writer;
  }

  public void start() {
    term.repeatTask(
        Math.min(5_000, LifecycleSchedule.SCAN_PERIOD_MILLIS),
        "The lifecycle planning",
        this::planScans);
    term.repeatTask(STEP_DELAY_MILLIS, "The lifecycle scan", this::runStep);
  }

  public TaskStatus getStatus() {
    return new TaskStatus(
        "lifecycle-" + term.getGroupId(),
        0,
        pageCount,
        0,
        "",
        new TaskStatus.Backlog(schedule.countScans(), "buckets"),
        0);
  }

  private CompletableFuture<?> planScans() {
    return term.readSnapshot(view ->
            new Buckets(BucketFence.readRuleRevisions(view), LifecycleCursors.readCursors(view)))
        .thenCompose(buckets -> {
          if (!term.getWallClock().isAgreed()) {
            return completedFuture(Empty.INSTANCE);
          }
          schedule.planScans(
              buckets.revisionsById(),
              buckets.cursorsById(),
              term.getWallClock().getMinMillis(),
              term.getMillis());
          return saveCursors(schedule.listChanges(buckets.cursorsById()));
        });
  }

  private CompletableFuture<Empty> saveCursors(List<LifecycleCursors.Change> changes) {
    return changes.isEmpty()
            || !term.getNode().clusterMap().get().allowsWireVersion(WireVersions.VERSION_4)
            || term.isRestarting()
            || term.getLog().isDiskExhausted()
        ? completedFuture(Empty.INSTANCE)
        : term.propose(new GroupCommand.SaveLifecycleCursors(changes))
            .thenApply(_ -> Empty.INSTANCE);
  }

  /** A failed page is repeated. */
  private CompletableFuture<?> runStep() {
    BucketScan scan = schedule.getNextScan();
    // The delete marker of an expiry gets the time of its batch, and starts a period.
    if (scan == null || !term.getWallClock().isAgreed()) {
      return completedFuture(Empty.INSTANCE);
    }
    return term.scanSnapshot(view -> readBucketPage(view, scan))
        .thenCompose(page ->
            writer
                .apply(page.expirations())
                .thenAccept(statuses -> {
                  term.getNode()
                      .metrics()
                      .counter("tessera.lifecycle.expirations")
                      .increment(Collections.frequency(statuses, MutationStatus.OK));
                  schedule.finishPage(scan, page.rest());
                  pageCount++;
                }));
  }

  /** Reads as many rule prefixes as fit one page. Ends the scan if the settings have changed. */
  static BucketPage readBucketPage(KeyValueView view, BucketScan scan) {
    long bucketId = scan.position().getBucketId();
    BucketSettings settings = BucketFence.readOpenSettings(view, bucketId);
    if (settings.revision() != scan.revision()) {
      return new BucketPage(List.of(), null);
    }
    ExpiryRules rules = new ExpiryRules(bucketId, settings, scan.nowMillis());
    PageUsage usage = new PageUsage();
    for (KeyRange range : listRemainingRanges(view, rules, scan.position())) {
      boolean resumesKey = range.start().equals(scan.position());
      Scan rangeScan =
          new Scan(
              rules,
              scan.revision(),
              range,
              resumesKey ? scan.sequenceLimit() : VersionCursor.NO_LIMIT,
              resumesKey ? scan.newerIds() : List.of());
      Scan rest = readPage(view, rangeScan, usage).rest();
      if (rest != null) {
        return new BucketPage(
            usage.expirations,
            new BucketScan(
                scan.revision(),
                scan.nowMillis(),
                rest.range().start(),
                rest.sequenceLimit(),
                rest.newerIds()));
      }
    }
    return new BucketPage(usage.expirations, null);
  }

  /** Returns the group's parts of the rule prefixes from {@code position}, in key order. */
  private static List<KeyRange> listRemainingRanges(
      KeyValueView view, ExpiryRules rules, ObjectKey position) {
    KeyRange remaining = new KeyRange(position, ObjectKey.MAX);
    List<OwnedRange> ownedRanges = GroupState.readFrom(view).record().ranges();
    return rules.listRanges().stream()
        .map(remaining::intersect)
        .flatMap(range -> ownedRanges.stream().map(owned -> owned.range().intersect(range)))
        .filter(range -> !range.isEmpty())
        .sorted(Comparator.comparing(KeyRange::start))
        .toList();
  }

  private static Page readPage(KeyValueView view, Scan scan, PageUsage usage) {
    List<Mutation> expirations = usage.expirations;
    List<VersionId> newerIds = new ArrayList<>(scan.newerIds());
    try (VersionCursor cursor = new VersionCursor(view, scan.range(), scan.sequenceLimit())) {
      VersionCursor.Version version = cursor.readNext();
      if (version != null && !version.key().equals(scan.range().start())) {
        newerIds.clear();
      }
      for (; version != null; usage.versionCount++) {
        ObjectKey key = version.key();
        ObjectRecord object = version.object();
        VersionInfo info = object.getVersion();
        if (usage.isFull()) {
          KeyRange rest = new KeyRange(key, scan.range().end());
          return new Page(
              expirations,
              new Scan(scan.rules(), scan.revision(), rest, info.id().sequence() + 1, newerIds));
        }
        usage.byteCount += version.byteCount();
        version = cursor.readNext();
        boolean isOldest = version == null || !version.key().equals(key);
        OptionalInt newerCount = scan.rules().findExpiry(key, object, newerIds.size(), isOldest);
        if (newerCount.isPresent()) {
          usage.newerIdCount += newerCount.getAsInt();
          expirations.add(
              Mutation.ExpireVersion.of(
                  key,
                  object,
                  scan.revision(),
                  List.copyOf(newerIds.subList(0, newerCount.getAsInt())),
                  TIME_TOLERANCE_MILLIS));
        }
        if (isOldest || info.isLatest()) {
          newerIds.clear();
        } else if (newerCount.isEmpty()
            && !info.deleteMarker()
            && newerIds.size() < LifecycleRule.MAX_NEWER_NONCURRENT_COUNT) {
          newerIds.add(info.id());
        }
      }
    }
    return new Page(expirations, null);
  }
}
