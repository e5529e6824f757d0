package dev.tessera.metadata.leader.tenant;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.leader.epoch.EpochSupervisor;
import dev.tessera.metadata.leader.move.BoundaryMover;
import dev.tessera.metadata.leader.move.RangeMover;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.row.BucketFence;
import dev.tessera.metadata.state.tenant.TenantRows;
import dev.tessera.metadata.state.tenant.TenantScan;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.tenant.TenantSettings;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The leader's background work for tenants, one bounded page at a time. It reunites the tenants
 * that a range boundary divides, counts their older rows, and purges their expired deletions.
 */
public final class TenantMaintenance {
  private static final long STEP_DELAY_MILLIS = 10;
  private static final long IDLE_DELAY_MILLIS = 250;

  /** New settings and new ranges start a round at once. */
  private static final long ROUND_PERIOD_MILLIS = 5_000;

  private static final long MAX_PURGE_PERIOD_MILLIS = 3_600_000;

  /** A bucket with tenants, of which the group owns a part. */
  private record OwnedBucket(long id, TenantSettings settings, boolean isCounted) {}

  /** The work that a bucket needs next. */
  private sealed interface Step {}

  private record Finish() implements Step {}

  private record Count(int epoch, TenantScan.Page page) implements Step {}

  private record Purge(TenantScan.Page page) implements Step {}

  /** A scan of a bucket for deletions before {@code beforeMillis}, from {@code position}. */
  private record PurgeScan(ObjectKey position, long beforeMillis) {}

  private final LeaderTerm term;
  private final BoundaryMover boundaries;
  private final Function<List<Mutation>, CompletableFuture<List<MutationStatus>>> writer;

  /** The buckets that may need a step. They take turns. */
  private final SequencedSet<Long> pendingBucketIds = new LinkedHashSet<>();

  private final Map<Long, PurgeScan> purgeScans = new HashMap<>();
  private final Map<Long, Long> lastPurgeMillis = new HashMap<>();
  private long nextRoundMillis = Long.MIN_VALUE;
  private boolean isReuniting;

  public TenantMaintenance(
      LeaderTerm term,
      RangeMover mover,
      EpochSupervisor epochs,
      Function<List<Mutation>, CompletableFuture<List<MutationStatus>>> writer) {
    this.term = term;
    this.boundaries = new BoundaryMover(term, mover, epochs);
    this.writer = writer;
  }

  public void start() {
    term.repeatTask(IDLE_DELAY_MILLIS, "The tenant maintenance", this::runSteps);
  }

  /** The group may have other ranges. */
  public void onEpochOpened() {
    nextRoundMillis = Long.MIN_VALUE;
  }

  /** {@code requests} may have changed the settings of a bucket. */
  public void onBatchFinished(List<WriteRequest> requests) {
    for (WriteRequest request : requests) {
      // Every change of settings ends with a copy to each range.
      for (Mutation mutation : request.mutations()) {
        if (mutation instanceof Mutation.CopySettings copy && copy.settings().tenants() != null) {
          nextRoundMillis = Long.MIN_VALUE;
        }
      }
    }
  }

  /** Completes when no bucket needs a step. */
  private CompletableFuture<?> runSteps() {
    CompletableFuture<Empty> finished = new CompletableFuture<>();
    continueSteps(finished);
    return finished;
  }

  private void continueSteps(CompletableFuture<Empty> finished) {
    boolean isRoundDue = term.getMillis() >= nextRoundMillis;
    if ((!isRoundDue && pendingBucketIds.isEmpty())
        || term.isRestarting()
        || term.getLog().isDiskExhausted()) {
      finished.complete(Empty.INSTANCE);
      return;
    }
    Futures.onComplete(
        (isRoundDue ? startRound() : completedFuture(Empty.INSTANCE)).thenCompose(_ -> runStep()),
        _ -> term.schedule(STEP_DELAY_MILLIS, () -> continueSteps(finished)),
        finished::completeExceptionally);
  }

  private CompletableFuture<Empty> startRound() {
    nextRoundMillis = term.getMillis() + ROUND_PERIOD_MILLIS;
    return term.scanSnapshot(TenantMaintenance::listBuckets)
        .thenApply(buckets -> {
          for (OwnedBucket bucket : buckets) {
            addPurgeIfDue(bucket.id, bucket.settings);
            if (!bucket.isCounted || purgeScans.containsKey(bucket.id)) {
              pendingBucketIds.add(bucket.id);
            }
          }
          return Empty.INSTANCE;
        });
  }

  private static List<OwnedBucket> listBuckets(KeyValueView view) {
    GroupState state = GroupState.readFrom(view);
    List<OwnedBucket> buckets = new ArrayList<>();
    TenantRows.readSettings(view, KeyRange.ALL)
        .forEach((id, settings) -> {
          if (state.record().overlaps(KeyRange.ofBucket(id))) {
            TenantScan scan =
                new TenantScan(view, state.record(), state.moves().findCopiedRange(), id, settings);
            buckets.add(
                new OwnedBucket(
                    id,
                    settings,
                    scan.findDetachedPart() == null && scan.listUncountedRanges().isEmpty()));
          }
        });
    return buckets;
  }

  private void addPurgeIfDue(long bucketId, TenantSettings settings) {
    long retentionMillis = 1_000 * settings.retentionSeconds();
    long beforeMillis = term.getWallClock().getMinMillis() - retentionMillis;
    Long lastMillis = lastPurgeMillis.get(bucketId);
    if (term.getWallClock().isAgreed()
        && beforeMillis > 0
        && !purgeScans.containsKey(bucketId)
        && (lastMillis == null
            || term.getMillis() - lastMillis
                >= Math.min(MAX_PURGE_PERIOD_MILLIS, retentionMillis / 4))) {
      lastPurgeMillis.put(bucketId, term.getMillis());
      purgeScans.put(bucketId, new PurgeScan(ObjectKey.of(bucketId, ""), beforeMillis));
    }
  }

  private CompletableFuture<Empty> runStep() {
    if (pendingBucketIds.isEmpty()) {
      return completedFuture(Empty.INSTANCE);
    }
    long bucketId = pendingBucketIds.removeFirst();
    pendingBucketIds.add(bucketId);
    PurgeScan purge = purgeScans.get(bucketId);
    // Counting adds rows, and a purge frees them.
    boolean mayCount = !term.getLog().isDiskFull();
    return term.scanSnapshot(
            view -> {
              GroupState state = GroupState.readFrom(view);
              TenantSettings settings =
                  requireNonNull(BucketFence.readFrom(view, bucketId).getSettings().tenants());
              TenantScan scan =
                  new TenantScan(
                      view, state.record(), state.moves().findCopiedRange(), bucketId, settings);
              return Map.entry(
                  findStep(scan, mayCount, purge), Optional.ofNullable(scan.findDetachedPart()));
            })
        .thenCompose(found -> {
          found.getValue().ifPresent(this::reuniteTenant);
          return applyStep(bucketId, found.getKey());
        });
  }

  private static Step findStep(TenantScan scan, boolean mayCount, @Nullable PurgeScan purge) {
    List<KeyRange> uncounted = mayCount ? scan.listUncountedRanges() : List.of();
    if (!uncounted.isEmpty()) {
      return new Count(scan.record().epoch(), scan.findUncountedTenants(uncounted.getFirst()));
    }
    for (KeyRange owned : scan.listOwnedRanges()) {
      if (purge != null && purge.position.isBefore(owned.end())) {
        return new Purge(
            scan.findPurgeableTenants(
                owned.intersect(new KeyRange(purge.position, ObjectKey.MAX)), purge.beforeMillis));
      }
    }
    return new Finish();
  }

  private CompletableFuture<Empty> applyStep(long bucketId, Step step) {
    return switch (step) {
      case Count(int epoch, TenantScan.Page page) -> {
        CompletableFuture<?> marked =
            page.passed().isEmpty()
                ? completedFuture(Empty.INSTANCE)
                : term.propose(new GroupCommand.MarkCounted(epoch, page.passed()));
        yield writer.apply(page.mutations()).thenCombine(marked, (_, _) -> Empty.INSTANCE);
      }
      case Purge(TenantScan.Page page) ->
          writer
              .apply(page.mutations())
              .thenApply(_ -> {
                purgeScans.computeIfPresent(
                    bucketId, (_, scan) -> new PurgeScan(page.passed().end(), scan.beforeMillis));
                return Empty.INSTANCE;
              });
      case Finish _ -> {
        pendingBucketIds.remove(bucketId);
        purgeScans.remove(bucketId);
        yield completedFuture(Empty.INSTANCE);
      }
    };
  }

  /**
   * Joins {@code part} with the preceding range. It runs beside the steps, because it may be long.
   */
  private void reuniteTenant(KeyRange part) {
    if (isReuniting) {
      return;
    }
    isReuniting = true;
    boundaries
        .joinPreviousRange(part)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            term.logFailure("The move of a divided tenant", Futures.unwrap(failure));
          }
          // Neighbors that fail because of each other's moves must not retry in step.
          term.schedule(
              term.getNode().random().nextLong(IDLE_DELAY_MILLIS),
              () -> {
                isReuniting = false;
                pendingBucketIds.add(part.start().getBucketId());
              });
        });
  }
}
