package dev.tessera.witness;

import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.ChangeRecord;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ChangeLogPage;
import dev.tessera.protocol.metadata.MetadataRpc.ChangeLogRequest;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the floor of a fresh table by reading the group's change log from storage, newest first. A
 * gap, the end of the log or repeated failures stop it; the table is safe at every step.
 */
final class ChangeLogReplay {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeLogReplay.class);
  private static final long PAGE_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_FAILURE_COUNT = 6;

  private final RpcClient rpc;
  private final int groupId;
  private final MarkerTable table;
  private final List<NodeRef> replicas;
  private final long openVersion;
  private final Runnable onFinished;
  private int failureCount;
  private long hashCount;

  ChangeLogReplay(
      RpcClient rpc, int groupId, EpochRecord record, MarkerTable table, Runnable onFinished) {
    this.rpc = rpc;
    this.groupId = groupId;
    this.table = table;
    this.onFinished = onFinished;
    this.openVersion = Versions.getOpenVersion(record.epoch());
    this.replicas = record.getReplicasLeaderFirst();
  }

  void start() {
    requestPage(Long.MAX_VALUE);
  }

  private void requestPage(long endIndex) {
    String address = replicas.get(failureCount % replicas.size()).address();
    Futures.onComplete(
        rpc.call(
            address,
            MetadataRpc.READ_CHANGE_LOG,
            new ChangeLogRequest(groupId, openVersion, endIndex),
            PAGE_TIMEOUT_MILLIS),
        this::replayPage,
        failure -> {
          if (++failureCount < MAX_FAILURE_COUNT) {
            requestPage(endIndex);
          } else {
            finishReplay("failure=" + failure.getMessage());
          }
        });
  }

  private void replayPage(ChangeLogPage page) {
    for (ChangeRecord record : page.records().reversed()) {
      if (record.version() < table.getFloor()) {
        finishReplay("a gap");
        return;
      }
      // Records above the floor belong to this epoch, and their advances are already in the table.
      if (record.version() == table.getFloor()) {
        table.lowerFloor(record);
        hashCount += record.hashes().length;
      }
    }
    if (page.records().isEmpty()) {
      finishReplay("the end of the log");
    } else {
      requestPage(page.startIndex());
    }
  }

  private void finishReplay(String reason) {
    LOGGER.info(
        "Replay of groupId={} stopped at {} after hashCount={}", groupId, reason, hashCount);
    onFinished.run();
  }
}
