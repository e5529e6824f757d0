package dev.tessera.metadata.leader.write;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ConfirmRequest;
import dev.tessera.protocol.metadata.MetadataRpc.EpochStatus;
import dev.tessera.protocol.metadata.MetadataRpc.GroupEpoch;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.Quorums;
import dev.tessera.rpc.RpcException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether a witness that reports missing confirmations is their cause. While such reports
 * arrive, the leader polls the fence set itself. If no majority responds promptly to it either, a
 * replacement would need the same replicas and stop the writes (journal/zone-suspicion.md).
 *
 * <p>No safety rule depends on this: a witness without confirmations validates nothing.
 */
final class ConfirmationMonitor {
  private static final long POLL_DELAY_MILLIS = 20;

  /** Between two prompt polls. Below the shortest silence that makes a witness suspect a node. */
  private static final long MAX_POLL_GAP_MILLIS = 70;

  /** Over a tick, in which the witness's detector notices that a replica responds again. */
  private static final long MIN_RECOVERY_MILLIS = 30;

  /** The same after a slow poll. A starved replica serves its connections at different times. */
  private static final long MAX_RECOVERY_MILLIS = 250;

  /** Ends a series of reports. Validations that time out and are retried have shorter gaps. */
  private static final long MAX_REPORT_GAP_MILLIS = 1_000;

  /** A longer series replaces the witness even if the polls are slow, which keeps P4. */
  private static final long MAX_SERIES_MILLIS = 2_000;

  private static final long UNKNOWN = Long.MAX_VALUE;

  private final LeaderTerm term;
  private final EpochRecord record;
  private boolean isPolling;
  private long firstReportMillis;
  private long lastReportMillis;
  private long lastPollMillis;

  /** From this time on, the polls do not explain a report. Unknown before the first poll. */
  private long recoveryEndMillis;

  ConfirmationMonitor(LeaderTerm term, EpochRecord record) {
    this.term = term;
    this.record = record;
  }

  /** Records a report of missing confirmations, and returns whether to replace the witness. */
  boolean recordReport() {
    long nowMillis = term.getMillis();
    lastReportMillis = nowMillis;
    if (!isPolling) {
      firstReportMillis = nowMillis;
      lastPollMillis = nowMillis;
      recoveryEndMillis = UNKNOWN;
      pollFenceSet();
    }
    return hasPromptMajority(nowMillis) || nowMillis - firstReportMillis >= MAX_SERIES_MILLIS;
  }

  private boolean hasPromptMajority(long nowMillis) {
    return nowMillis >= recoveryEndMillis && nowMillis - lastPollMillis <= MAX_POLL_GAP_MILLIS;
  }

  private void pollFenceSet() {
    isPolling = term.getMillis() - lastReportMillis <= MAX_REPORT_GAP_MILLIS;
    if (isPolling) {
      Quorums.callNodes(record.fenceSet(), record.getMajority(), this::confirmEpoch)
          .whenComplete((_, failure) -> finishPoll(failure == null));
    }
  }

  private void finishPoll(boolean isConfirmed) {
    long nowMillis = term.getMillis();
    if (!isConfirmed || nowMillis - lastPollMillis > MAX_POLL_GAP_MILLIS) {
      recoveryEndMillis = nowMillis + MAX_RECOVERY_MILLIS;
    } else if (recoveryEndMillis == UNKNOWN) {
      recoveryEndMillis = nowMillis + MIN_RECOVERY_MILLIS;
    }
    lastPollMillis = nowMillis;
    term.schedule(POLL_DELAY_MILLIS, this::pollFenceSet);
  }

  private CompletableFuture<Void> confirmEpoch(NodeRef node) {
    GroupEpoch epoch = new GroupEpoch(term.getGroupId(), record.epoch());
    return term.call(
            node.address(), MetadataRpc.CONFIRM, new ConfirmRequest(node.id(), List.of(epoch)))
        .thenAccept(response -> {
          if (response.results().getFirst() != EpochStatus.OPEN) {
            throw new RpcException(
                RpcException.Code.UNAVAILABLE, node + " does not confirm " + epoch);
          }
        });
  }
}
