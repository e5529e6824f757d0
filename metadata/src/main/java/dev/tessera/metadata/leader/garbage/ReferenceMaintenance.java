package dev.tessera.metadata.leader.garbage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.metadata.state.ReferenceQueries;
import dev.tessera.metadata.state.ReferenceState;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobSpan;
import dev.tessera.protocol.metadata.ReferenceRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Builds the group's back references for the rows of earlier releases, and prunes those of the
 * ranges that it has given up. Both go page by page, with a pause after each.
 */
public final class ReferenceMaintenance {
  private static final long IDLE_PAUSE_MILLIS = 500;
  private static final long PAGE_PAUSE_MILLIS = 25;

  /** The stale rows of a page are removed on the thread that applies clients' writes. */
  private static final int PRUNE_PAGE_ROW_COUNT = 512;

  /** A pruning reads all back references of the group, so one serves the moves of a long time. */
  private static final int PAUSE_PER_PRUNING_TIME = 20;

  /** A group gives up ranges when it is overloaded, and stale rows only take space. */
  static final long PRUNING_DELAY_MILLIS = 60_000;

  private final LeaderTerm term;
  private long nextPruningMillis;

  /** The first blob of the next page, or null between two prunings. */
  private @Nullable BlobRef pruneCursor;

  private long pruningStartMillis;
  private long pruningReleaseCount;

  public ReferenceMaintenance(LeaderTerm term) {
    this.term = term;
    nextPruningMillis = term.getMillis() + PRUNING_DELAY_MILLIS;
  }

  public void start() {
    scheduleStep(IDLE_PAUSE_MILLIS);
  }

  private void scheduleStep(long delayMillis) {
    term.schedule(
        delayMillis,
        () ->
            Futures.onComplete(
                runStep(),
                hasWorked -> scheduleStep(hasWorked ? PAGE_PAUSE_MILLIS : IDLE_PAUSE_MILLIS),
                failure -> {
                  term.logFailure("The maintenance of back references", failure);
                  scheduleStep(IDLE_PAUSE_MILLIS);
                }));
  }

  /** Returns whether there was work. */
  private CompletableFuture<Boolean> runStep() {
    GroupState state = term.getState();
    ReferenceState references = state.references();
    if (references == null || references.buildPosition() != null) {
      return canBuild(state)
          ? term.propose(new GroupCommand.BuildReferences()).thenApply(_ -> true)
          : completedFuture(false);
    }
    if (references.releaseCount() == references.prunedReleaseCount()) {
      nextPruningMillis = Math.max(nextPruningMillis, term.getMillis() + PRUNING_DELAY_MILLIS);
    } else if (pruneCursor == null && term.getMillis() >= nextPruningMillis) {
      pruneCursor = BlobSpan.ALL.start();
      pruningStartMillis = term.getMillis();
      pruningReleaseCount = references.releaseCount();
    }
    return pruneCursor == null || term.getLog().isDiskExhausted()
        ? completedFuture(false)
        : prunePage(pruneCursor);
  }

  private boolean canBuild(GroupState state) {
    return term.getNode().clusterMap().get().allowsWireVersion(ReferenceRpc.BACK_REFERENCES_VERSION)
        && !state.record().sealed()
        && (state.references() != null || state.moves().incoming() == null)
        && !term.isRestarting()
        && !term.getLog().isDiskFull();
  }

  private CompletableFuture<Boolean> prunePage(BlobRef start) {
    return term.scanSnapshot(view ->
            new ReferenceQueries(view, GroupState.readFrom(view))
                .listReleasedBlobs(start, PRUNE_PAGE_ROW_COUNT))
        .thenCompose(page -> {
          long prunedCount = page.next() == null ? pruningReleaseCount : 0;
          CompletableFuture<?> pruned =
              page.blobs().isEmpty() && prunedCount == 0
                  ? completedFuture(Empty.INSTANCE)
                  : term.propose(new GroupCommand.PruneReferences(page.blobs(), prunedCount));
          return pruned.thenApply(_ -> {
            pruneCursor = page.next();
            nextPruningMillis =
                term.getMillis() + PAUSE_PER_PRUNING_TIME * (term.getMillis() - pruningStartMillis);
            return true;
          });
        });
  }
}
