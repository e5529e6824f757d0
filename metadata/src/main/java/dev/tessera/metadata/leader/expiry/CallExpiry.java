package dev.tessera.metadata.leader.expiry;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.CallHistory;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.period.CallPeriods;
import dev.tessera.protocol.metadata.CallRetention;
import dev.tessera.protocol.metadata.WriteRequest.Invocation;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.WireVersions;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and drops the {@link CallPeriods} of a leader's group. */
public record CallExpiry(LeaderTerm term) {
  private static final int CALL_PERIODS_VERSION = WireVersions.VERSION_4;
  private static final Logger LOGGER = LoggerFactory.getLogger(CallExpiry.class);

  private static final long RETENTION_MILLIS = CallRetention.MILLIS;

  /** Shorter periods would keep fewer expired rows, and a lookup would search more periods. */
  static final GroupCommand.RotateCalls ROTATION =
      new GroupCommand.RotateCalls(RETENTION_MILLIS / 2, RETENTION_MILLIS);

  private static final long ROTATION_CHECK_MILLIS = 2_000;
  static final long SCAN_PERIOD_MILLIS = 120_000;

  /** Starts the tasks for the rest of the term. */
  public void start(long firstScanDelayMillis) {
    if (RETENTION_MILLIS < Invocation.RETENTION_MILLIS) {
      LOGGER.warn(
          "tessera.test.callRetentionMillis={} lets a late retry undo later writes",
          RETENTION_MILLIS);
    }
    term.repeatTask(
        ROTATION_CHECK_MILLIS,
        "The call rotation",
        () ->
            allowsPeriods() && hasDiskSpace() ? rotatePeriods() : completedFuture(Empty.INSTANCE));
    term.repeatTask(
        firstScanDelayMillis,
        SCAN_PERIOD_MILLIS,
        "The call expiry",
        () -> !allowsPeriods() && hasDiskSpace() ? expireCalls() : completedFuture(Empty.INSTANCE));
  }

  private boolean allowsPeriods() {
    return term.getNode().clusterMap().get().allowsWireVersion(CALL_PERIODS_VERSION);
  }

  private boolean hasDiskSpace() {
    return !term.getLog().isDiskExhausted();
  }

  CompletableFuture<Empty> rotatePeriods() {
    return term.readSnapshot(CallPeriods::readFrom)
        .thenCompose(periods -> {
          CallPeriods rotated =
              periods.rotatePeriods(
                  ROTATION.periodMillis(),
                  ROTATION.retentionMillis(),
                  term.getState().clockMillis());
          return rotated.equals(periods)
              ? completedFuture(Empty.INSTANCE)
              : term.propose(ROTATION).thenApply(_ -> Empty.INSTANCE);
        });
  }

  /** Until an upgrade is finalized, the rows have no periods, and only a scan can expire them. */
  CompletableFuture<Empty> expireCalls() {
    return expireAfter(new byte[0]);
  }

  private CompletableFuture<Empty> expireAfter(byte[] afterRow) {
    return term.readSnapshot(view -> Optional.ofNullable(CallHistory.readPage(view, afterRow)))
        .thenCompose(found ->
            found.map(page -> expirePage(afterRow, page)).orElse(completedFuture(Empty.INSTANCE)));
  }

  private CompletableFuture<Empty> expirePage(byte[] afterRow, CallHistory.Page page) {
    CompletableFuture<?> expired =
        page.hasExpiredRows()
            ? term.propose(new GroupCommand.ExpireCalls(afterRow, page.lastRow()))
            : completedFuture(Empty.INSTANCE);
    return expired.thenCompose(_ -> expireAfter(page.lastRow()));
  }
}
