package dev.tessera.metadata.leader.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.leader.epoch.EpochSupervisor;
import dev.tessera.metadata.leader.move.BoundaryMover;
import dev.tessera.metadata.leader.move.RangeMover;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.ErasureRow;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.KeptRanges;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.RangeBoundaries;
import dev.tessera.metadata.state.ReferenceQueries;
import dev.tessera.metadata.state.ReferenceState;
import dev.tessera.metadata.state.tenant.TenantRows;
import dev.tessera.metadata.state.tenant.TenantScan;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's erasure passes (docs/erasure.md). Whenever the cutoff has risen, a pass
 *
 * <ol>
 *   <li>moves the boundaries that may name a removed key, and erases deleted buckets;
 *   <li>commits its start, and waits until the calls and queued blobs from before that are gone;
 *   <li>removes stale back references, and the tenants' deletions from before the cutoff;
 *   <li>commits its end, upon which each replica rewrites its files.
 * </ol>
 *
 * A new leader continues a pass, and repeats only its scans.
 */
public final class GroupErasure {
  private static final long IDLE_PAUSE_MILLIS = 2_000;
  private static final long PAGE_PAUSE_MILLIS = 25;
  private static final long MAX_BUCKET_PERIOD_MILLIS = 60_000;
  private static final int REFERENCE_PAGE_ROW_COUNT = 512;
  private static final int MAX_PAGE_RANGE_COUNT = 64;

  /** What one snapshot says about the pass. */
  private record Survey(
      ErasureRow row, GroupState state, boolean hasEarlierRows, boolean keepsHashes) {}

  /** The next page of tenants, or null at the end. */
  private record TenantPage(TenantScan.@Nullable Page page, boolean isCounting) {}

  private final LeaderTerm term;
  private final EpochSupervisor epochs;
  private final BoundaryMover boundaries;
  private final BucketErasure buckets;
  private final Function<List<Mutation>, CompletableFuture<List<MutationStatus>>> writer;

  private long nextBucketMillis = Long.MIN_VALUE;
  private @Nullable BlobRef referenceCursor = BlobSpan.ALL.start();
  private ObjectKey tenantCursor = ObjectKey.MIN;

  /** The group's last imports when {@link #tenantCursor} started. */
  private List<MoveState.MoveId> scannedImports = List.of();

  private boolean isPassDue;
  private long passCount;
  private int failureCount;
  private String failure = "";

  public GroupErasure(
      LeaderTerm term,
      RangeMover mover,
      EpochSupervisor epochs,
      Function<List<Mutation>, CompletableFuture<List<MutationStatus>>> writer) {
    this.term = term;
    this.epochs = epochs;
    this.writer = writer;
    boundaries = new BoundaryMover(term, mover, epochs);
    buckets = new BucketErasure(term, writer);
  }

  public void start() {
    scheduleStep(IDLE_PAUSE_MILLIS);
  }

  public TaskStatus getStatus() {
    return new TaskStatus(
        "erase-rows-" + term.getGroupId(),
        0,
        passCount,
        failureCount,
        failure,
        new TaskStatus.Backlog(isPassDue ? 1 : 0, "passes"),
        0);
  }

  private void scheduleStep(long delayMillis) {
    term.schedule(
        delayMillis,
        () ->
            Futures.onComplete(
                runStep(),
                continues -> {
                  failureCount = 0;
                  failure = "";
                  scheduleStep(continues ? PAGE_PAUSE_MILLIS : IDLE_PAUSE_MILLIS);
                },
                cause -> {
                  if (failureCount++ == 0) {
                    term.logFailure("The erasure", cause);
                  }
                  failure = String.valueOf(cause.getMessage());
                  // Neighbors that fail because of each other's moves must not retry in step.
                  scheduleStep(
                      term.getNode().random().nextLong(IDLE_PAUSE_MILLIS, 2 * IDLE_PAUSE_MILLIS));
                }));
  }

  /** Returns whether the next step can follow at once. */
  private CompletableFuture<Boolean> runStep() {
    ErasureState cluster = term.getNode().clusterMap().get().erasure();
    if (cluster == null
        || term.isRestarting()
        || term.getLog().isDiskExhausted()
        || !term.getWallClock().isAgreed()
        || !ReferenceState.isComplete(term.getState().references())) {
      return completedFuture(false);
    }
    if (term.getMillis() >= nextBucketMillis) {
      // The nodes' audits find the parts of a deleted bucket's uploads only once those are aborted.
      nextBucketMillis =
          term.getMillis()
              + Math.clamp(
                  cluster.computePeriodMillis() / 4, IDLE_PAUSE_MILLIS, MAX_BUCKET_PERIOD_MILLIS);
      return buckets.eraseBuckets(/* includesMoved= */ false).thenApply(_ -> true);
    }
    return term.readSnapshot(GroupErasure::surveyGroup)
        .thenCompose(survey -> {
          ErasureRow.Pass pass = survey.row.pass();
          long cutoffMillis = cluster.computeCutoffMillis(term.getWallClock().getMinMillis());
          long cleanedMillis = survey.row.toOrigin(cluster).cleanedBeforeMillis();
          // A time in the future is from clocks that were wrong.
          isPassDue =
              pass != null
                  || cutoffMillis > cleanedMillis
                  || survey.row.cleanedBeforeMillis() > term.getWallClock().getMinMillis();
          if (pass != null) {
            return continuePass(pass, survey, cluster);
          }
          return isPassDue ? preparePass(cutoffMillis, cluster) : completedFuture(false);
        });
  }

  private static Survey surveyGroup(KeyValueView view) {
    ErasureRow row = ErasureRow.readFrom(view);
    GroupState state = GroupState.readFrom(view);
    ErasureRow.Pass pass = row.pass();
    return new Survey(
        row,
        state,
        pass != null && pass.hasEarlierRows(view, state),
        pass != null && state.changeLog().keepsHashes(pass.changeLogEndIndex(), view));
  }

  private CompletableFuture<Boolean> preparePass(long cutoffMillis, ErasureState cluster) {
    long nowMillis = term.getWallClock().getMinMillis();
    return buckets
        .eraseBuckets(/* includesMoved= */ true)
        .thenCompose(
            _ -> term.scanSnapshot(view -> planStart(view, cutoffMillis, nowMillis, cluster)))
        .thenCompose(Supplier::get);
  }

  /** Reads on the scan executor. The result runs on the scheduler. */
  private Supplier<CompletableFuture<Boolean>> planStart(
      KeyValueView view, long cutoffMillis, long nowMillis, ErasureState cluster) {
    GroupState state = GroupState.readFrom(view);
    long checkedMillis = ErasureRow.readFrom(view).toOrigin(cluster).boundariesMillis();
    List<KeyRange> parts = RangeBoundaries.listExposedParts(view, state.record());
    for (KeyRange part : parts) {
      // An operator's split of an empty bucket stays for as long as the deadline permits.
      if (checkedMillis < cutoffMillis || !KeptRanges.isKept(view, part, nowMillis)) {
        return () ->
            boundaries
                .joinPreviousRange(part)
                .thenApply(_ -> !term.getState().record().ranges().equals(state.record().ranges()));
      }
    }
    GroupCommand start =
        new GroupCommand.StartErasure(
            cutoffMillis, parts.isEmpty() ? nowMillis : checkedMillis, state.moves().lastImports());
    return () -> {
      referenceCursor = BlobSpan.ALL.start();
      tenantCursor = ObjectKey.MIN;
      return term.propose(start).thenApply(_ -> true);
    };
  }

  private CompletableFuture<Boolean> continuePass(
      ErasureRow.Pass pass, Survey survey, ErasureState cluster) {
    MoveState moves = survey.state.moves();
    if (survey.hasEarlierRows || moves.isMoving()) {
      return completedFuture(false);
    }
    if (!pass.isRepeated()
        && (pass.verifiesReferences() || survey.row.hasImported())
        && referenceCursor != null) {
      return pruneReferences(referenceCursor);
    }
    if (!moves.lastImports().equals(scannedImports)) {
      scannedImports = moves.lastImports();
      tenantCursor = ObjectKey.MIN;
    }
    if (tenantCursor.isBefore(ObjectKey.MAX)) {
      return purgeTenants(tenantCursor, pass.cutoffMillis());
    }
    EpochRecord record = survey.state.record();
    if (survey.keepsHashes
        || record.ranges().stream()
            .anyMatch(owned -> BoundaryMover.hasRangeBefore(record, owned.range()))) {
      // That adds a record without hashes to the change log, and joins adjacent ranges.
      return epochs.changeEpoch("it ends an erasure pass").thenApply(_ -> true);
    }
    long cleanedMillis = survey.row.computeCleanedMillis(pass, survey.state, cluster);
    return term.propose(
            new GroupCommand.FinishErasure(pass.cutoffMillis(), cleanedMillis, scannedImports))
        .thenApply(_ -> {
          passCount++;
          return false;
        });
  }

  /** An import adds back references for objects that are removed at the source before its end. */
  private CompletableFuture<Boolean> pruneReferences(BlobRef start) {
    return term.scanSnapshot(view ->
            new ReferenceQueries(view, GroupState.readFrom(view))
                .listVerifiedReferences(
                    List.of(BlobSpan.ALL.startAt(start)), REFERENCE_PAGE_ROW_COUNT))
        .thenCompose(lookup -> {
          CompletableFuture<?> pruned =
              lookup.staleBlobs().isEmpty()
                  ? completedFuture(Empty.INSTANCE)
                  : term.propose(new GroupCommand.PruneReferences(lookup.staleBlobs(), 0));
          return pruned.thenApply(_ -> {
            referenceCursor = lookup.page().next();
            return true;
          });
        });
  }

  private CompletableFuture<Boolean> purgeTenants(ObjectKey start, long cutoffMillis) {
    return term.scanSnapshot(view -> findTenantPage(view, start, cutoffMillis))
        .thenCompose(found -> {
          TenantScan.Page page = found.page;
          if (page == null) {
            tenantCursor = found.isCounting ? start : ObjectKey.MAX;
            return completedFuture(!found.isCounting);
          }
          return writer
              .apply(page.mutations())
              .thenApply(_ -> {
                tenantCursor = page.passed().end();
                return true;
              });
        });
  }

  /** The progress of counting names a tenant, so the pass waits for its end. */
  private static TenantPage findTenantPage(KeyValueView view, ObjectKey start, long cutoffMillis) {
    EpochRecord record = GroupState.readFrom(view).record();
    KeyRange remaining = new KeyRange(start, ObjectKey.MAX);
    int rangeCount = 0;
    for (var entry : TenantRows.readSettings(view, remaining).entrySet()) {
      TenantScan scan = new TenantScan(view, record, null, entry.getKey(), entry.getValue());
      if (!scan.listUncountedRanges().isEmpty()) {
        return new TenantPage(null, /* isCounting= */ true);
      }
      for (KeyRange owned : scan.listOwnedRanges()) {
        if (owned.overlaps(remaining)) {
          TenantScan.Page page =
              scan.findPurgeableTenants(owned.intersect(remaining), cutoffMillis);
          // An import restarts the scan, so many short ranges must not take a step each.
          if (page.passed().end().isBefore(owned.end()) || ++rangeCount == MAX_PAGE_RANGE_COUNT) {
            return new TenantPage(page, /* isCounting= */ false);
          }
        }
      }
    }
    return new TenantPage(null, /* isCounting= */ false);
  }
}
