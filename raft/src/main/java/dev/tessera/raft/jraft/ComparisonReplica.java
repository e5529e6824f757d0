package dev.tessera.raft.jraft;

import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.DurableFiles;
import dev.tessera.disk.store.PageHasher;
import dev.tessera.disk.store.RocksDbStore;
import dev.tessera.raft.StateMachine;
import dev.tessera.raft.jraft.ComparisonEntry.HashPage;
import dev.tessera.raft.jraft.ComparisonEntry.PassResult;
import dev.tessera.raft.jraft.storage.ReplicaDisk;
import dev.tessera.raft.jraft.storage.ReplicaFailure;
import dev.tessera.raft.jraft.support.Threads;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Each replica's part in the comparison of replicas. See journal/replica-comparison.md. */
final class ComparisonReplica implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ComparisonReplica.class);
  private static final SecureRandom STORE_IDS = new SecureRandom();
  private static final long REPORT_TIMEOUT_MILLIS = 5_000;

  /** The pause before the first pass, and after one that found a difference. */
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long COPY_REPORT_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A replay of the log would otherwise hash every page of the earlier passes. */
  private static final int MAX_QUEUED_PAGES = 1;

  /** A smaller store is compared after each start, even if the last pass was recent. */
  private static final long MIN_POSTPONED_TABLE_BYTES = 256 << 20;

  private final String groupName;
  private final HostResources host;
  private final RocksDbStore store;

  /** An empty file that exists while {@link PageReport#isCopy} holds. */
  private final Path copyMarker;

  private final StateMachine<?> stateMachine;
  private final ReplicaFailure failure;
  private final ExecutorService hashExecutor;
  private final ComparisonProgress progress;

  /** Confined to the apply thread. */
  private long storeId = STORE_IDS.nextLong();

  /** Confined to the control thread. */
  private long nextCopyReportNanos = System.nanoTime();

  private volatile long nextPassNanos;
  private volatile boolean lacksMajority;
  private volatile boolean isPassRequested;
  private volatile boolean isUnverifiedCopy;
  private volatile boolean hasReportedCopy;

  ComparisonReplica(
      String groupName,
      HostResources host,
      ReplicaDisk disk,
      RocksDbStore store,
      StateMachine<?> stateMachine,
      ReplicaFailure failure) {
    this.groupName = groupName;
    this.host = host;
    this.store = store;
    copyMarker = disk.getStoreDirectory().resolveSibling("unverified-copy");
    isUnverifiedCopy = !Files.notExists(copyMarker);
    this.stateMachine = stateMachine;
    this.failure = failure;
    hashExecutor = Threads.createPool("raft-compare-" + groupName, 1, MAX_QUEUED_PAGES);
    progress =
        new ComparisonProgress(copyMarker.resolveSibling("comparison"), host.allowsCursors());
    scheduleRetry();
  }

  boolean allowsCursors() {
    return host.allowsCursors().getAsBoolean();
  }

  /** Returns where a new leader continues the pass of an earlier one, or null. */
  @Nullable ComparisonCursor getCursor() {
    return progress.getState().cursor();
  }

  /** Returns the stored bytes after the cursor, or 0 without a cursor or a store. Blocks. */
  long estimateRemainingBytes() {
    ComparisonCursor cursor = getCursor();
    try {
      return cursor == null ? 0 : store.estimateSize(cursor.startKey(), new byte[] {(byte) 0xff});
    } catch (RpcException _) {
      return 0;
    }
  }

  /** Returns whether this replica should start a pass if it leads. */
  boolean isPassDue() {
    return isPassRequested || (System.nanoTime() - nextPassNanos >= 0 && !isPassPostponed());
  }

  private boolean isPassPostponed() {
    long ageMillis = System.currentTimeMillis() - progress.getState().equalMillis();
    return ageMillis >= 0
        && ageMillis < host.settings().scrubPeriod().toMillis()
        && store.getTableBytes() >= MIN_POSTPONED_TABLE_BYTES;
  }

  /**
   * Makes a pass due until the next one starts. The result of a running pass does not cancel it.
   */
  void requestPass() {
    isPassRequested = true;
  }

  void markPassStarted() {
    isPassRequested = false;
  }

  /** See {@link PageReport#isCopy}. */
  boolean isUnverifiedCopy() {
    return isUnverifiedCopy;
  }

  void recordCopyReport() {
    hasReportedCopy = true;
  }

  /** Returns whether a voter has reported itself as a copy since all replicas were last equal. */
  boolean hasReportedCopy() {
    return hasReportedCopy;
  }

  /**
   * Asks {@code leader} for a pass while this replica is an unverified copy. Until that pass, it
   * has no vote, and a second copy would replace the last independent rows. Needs the control
   * thread.
   */
  void reportCopy(NodeRef leader) {
    if (isUnverifiedCopy && System.nanoTime() - nextCopyReportNanos >= 0) {
      nextCopyReportNanos = System.nanoTime() + COPY_REPORT_PERIOD_NANOS;
      sendReport(
          leader,
          new PageReport(
              groupName,
              PageReport.UNSOLICITED_ID,
              host.identity().getSelf().id(),
              /* storeId= */ 0,
              /* isCopy= */ true,
              new PageHasher.PageDigest(new byte[0], new byte[0])));
    }
  }

  /** Returns whether the last pass found different rows and no majority of equal replicas. */
  boolean lacksMajority() {
    return lacksMajority;
  }

  void scheduleRetry() {
    nextPassNanos =
        System.nanoTime()
            + Math.min(host.settings().scrubPeriod().toNanos(), MAX_RETRY_DELAY_NANOS);
  }

  /** Call it on the apply thread before a snapshot replaces the rows. */
  void prepareSnapshotInstallation() throws IOException {
    isUnverifiedCopy = true;
    DurableFiles.replaceFile(copyMarker, new byte[0]);
    storeId = STORE_IDS.nextLong();
    progress.setState(ComparisonProgress.State.INITIAL);
    progress.saveState();
  }

  /** Needs the apply thread, and a store that holds exactly the entries before {@code entry}. */
  void applyEntry(long index, ComparisonEntry entry) throws IOException {
    switch (entry) {
      case HashPage request -> startHash(request, storeId);
      case PassResult result -> applyResult(index, result);
    }
  }

  private void startHash(HashPage request, long hashedStoreId) {
    progress.setState(new ComparisonProgress.State(request.cursor(), 0));
    PageHasher hasher = store.openHasher();
    try {
      hashExecutor.execute(() -> {
        try (hasher) {
          failure.tryRun(() -> reportPage(request, hashedStoreId, hasher));
        }
        progress.saveState();
      });
    } catch (RejectedExecutionException queueFull) {
      hasher.close(); // The leader repeats the request.
    }
  }

  private void reportPage(HashPage request, long hashedStoreId, PageHasher hasher) {
    PageReport report =
        new PageReport(
            groupName,
            request.requestId(),
            host.identity().getSelf().id(),
            hashedStoreId,
            isUnverifiedCopy,
            hasher.hashPage(request.startKey(), request.maxBytes(), stateMachine::isComparedTable));
    sendReport(request.leader(), report);
  }

  private void sendReport(NodeRef leader, PageReport report) {
    host.scheduler()
        .execute(() ->
            host.client().call(leader.address(), PageReport.SEND, report, REPORT_TIMEOUT_MILLIS));
  }

  private void applyResult(long index, PassResult result) throws IOException {
    host.meters().counter("tessera.raft.comparisons").increment();
    lacksMajority = result.lacksMajority();
    progress.setState(
        new ComparisonProgress.State(
            null, result.hasDifference() ? 0 : System.currentTimeMillis()));
    progress.saveState();
    if (!result.hasDifference()) {
      LOG.info("The replicas of group={} have equal rows", groupName);
      nextPassNanos = System.nanoTime() + host.settings().scrubPeriod().toNanos();
      hasReportedCopy = false;
      if (result.equalStoreIds().contains(storeId)) {
        Files.deleteIfExists(copyMarker);
        isUnverifiedCopy = false;
      }
      return;
    }
    host.meters().counter("tessera.raft.comparison.mismatches").increment();
    scheduleRetry();
    if (result.lacksMajority()) {
      LOG.error("The replicas of group={} have different rows, and no majority agrees", groupName);
    } else if (result.otherStoreIds().contains(storeId)) {
      throw new CorruptDataException(
          "The rows of group=" + groupName + " differ from those of a majority of its replicas");
    } else {
      LOG.warn("Another replica of group={} has different rows, and is rebuilt", groupName);
      stateMachine.onReplicaOutvoted(index);
    }
  }

  /** Waits for the pages that are being hashed. */
  @Override
  public void close() {
    hashExecutor.close();
  }
}
