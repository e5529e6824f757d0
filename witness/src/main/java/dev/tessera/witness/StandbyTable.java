package dev.tessera.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ConfirmRequest;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.Quorums;
import dev.tessera.rpc.RpcClient;
import dev.tessera.witness.ChangeLogReplay.Coverage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A marker table that follows a group's change log while another witness holds the shard, so that a
 * grant replays only the last records. It serves nothing until it is promoted.
 */
final class StandbyTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StandbyTable.class);

  /** Shorter than the time after which an unused connection closes. */
  private static final long CONNECT_PERIOD_MILLIS = 10_000;

  private static final long CONNECT_TIMEOUT_MILLIS = 1_000;

  private final Executor replayExecutor;
  private final RpcClient rpc;
  private final int groupId;
  private final MarkerTable table;
  private Coverage coverage = Coverage.NONE;
  private CompletableFuture<Coverage> replay = completedFuture(Coverage.NONE);
  private boolean replayed;
  private boolean connected;
  private long lastRequestMillis;
  private long nextConnectMillis = Long.MIN_VALUE;

  StandbyTable(Executor replayExecutor, RpcClient rpc, int groupId, MarkerTable emptyTable) {
    this.replayExecutor = replayExecutor;
    this.rpc = rpc;
    this.groupId = groupId;
    this.table = emptyTable;
  }

  /** Returns whether the last replay has succeeded, and a majority of the fence set responds. */
  boolean isReady() {
    return replayed && connected;
  }

  long getLastRequestMillis() {
    return lastRequestMillis;
  }

  /** Replays the records up to the applied {@code version}, unless a replay is running. */
  void followLog(EpochRecord record, long version, long nowMillis) {
    lastRequestMillis = nowMillis;
    if (nowMillis >= nextConnectMillis) {
      nextConnectMillis = nowMillis + CONNECT_PERIOD_MILLIS;
      connectToFenceSet(record);
    }
    if (replay.isDone() && version > coverage.highWatermark()) {
      replay = startReplay(record, version);
      Futures.onComplete(
          replay,
          extended -> {
            coverage = extended;
            replayed = true;
          },
          _ -> replayed = false);
    }
  }

  /**
   * Returns the table for the epoch of {@code record}. Its floor starts at the epoch's {@code
   * Open}, and has stopped falling when {@code onReplayed} runs.
   */
  MarkerTable promoteTable(EpochRecord record, Runnable onReplayed) {
    boolean wasReplayed = replayed;
    replay.cancel(false);
    startReplay(record, Versions.getOpenVersion(record.epoch()))
        .whenComplete((_, failure) -> {
          onReplayed.run();
          LOGGER.info(
              "Replay of groupId={} ended with standby={} floor={} failure={}",
              groupId,
              wasReplayed,
              table.getFloor(),
              failure == null ? "none" : failure.getMessage());
        });
    return table;
  }

  private CompletableFuture<Coverage> startReplay(EpochRecord record, long version) {
    table.setFloor(version);
    return new ChangeLogReplay(
            replayExecutor, rpc, groupId, record.getReplicasLeaderFirst(), table, coverage)
        .start();
  }

  /**
   * Takes the handshakes out of the first confirmation round. A witness that reaches only the
   * leader would validate nothing, so it is not ready, and tries again at the next request.
   */
  private void connectToFenceSet(EpochRecord record) {
    Futures.onComplete(
        Quorums.callNodes(
            record.fenceSet(),
            record.getMajority(),
            node ->
                rpc.call(
                    node.address(),
                    MetadataRpc.CONFIRM,
                    new ConfirmRequest(node.id(), List.of()),
                    CONNECT_TIMEOUT_MILLIS)),
        _ -> connected = true,
        _ -> {
          connected = false;
          nextConnectMillis = Long.MIN_VALUE;
        });
  }
}
