package dev.tessera.witness;

import dev.tessera.protocol.metadata.ChangeRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ChangeLogPage;
import dev.tessera.protocol.metadata.MetadataRpc.ChangeLogRequest;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Lowers the floor of a table by reading the group's change log from storage, newest first. It
 * stops at the writes that the table already has, at a gap, at the end of the log, or after
 * repeated failures; the table is safe at every step.
 */
final class ChangeLogReplay {
  private static final long PAGE_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_FAILURE_COUNT = 6;

  /**
   * A whole page would delay the event loop's validations and confirmations by tens of
   * milliseconds.
   */
  static final int HASHES_PER_TASK = 4_096;

  /**
   * The writes that a table has: all after {@code floor}, up to {@code highWatermark}.
   *
   * @param highWatermarkIndex the log index of the record with {@code highWatermark}; it only
   *     shortens pages
   */
  record Coverage(long floor, long highWatermark, long highWatermarkIndex) {
    static final Coverage NONE = new Coverage(0, 0, 0);
  }

  private final Executor executor;
  private final RpcClient rpc;
  private final int groupId;
  private final List<NodeRef> replicas;
  private final MarkerTable table;
  private final Coverage previous;
  private final long startVersion;
  private final CompletableFuture<Coverage> result = new CompletableFuture<>();
  private long startVersionIndex;
  private int failureCount;

  /**
   * Creates a replay that starts at the floor of {@code table}, which is an applied version.
   *
   * @param executor continues a page on the thread of {@code rpc}, after its other requests
   */
  ChangeLogReplay(
      Executor executor,
      RpcClient rpc,
      int groupId,
      List<NodeRef> replicas,
      MarkerTable table,
      Coverage previous) {
    this.executor = executor;
    this.rpc = rpc;
    this.groupId = groupId;
    this.replicas = replicas;
    this.table = table;
    this.previous = previous;
    this.startVersion = table.getFloor();
  }

  /** Returns the new coverage. Once that future is cancelled, the table is no longer changed. */
  CompletableFuture<Coverage> start() {
    requestPage(Long.MAX_VALUE);
    return result;
  }

  private void requestPage(long endIndex) {
    String address = replicas.get(failureCount % replicas.size()).address();
    Futures.onComplete(
        rpc.call(
            address,
            MetadataRpc.READ_CHANGE_LOG,
            new ChangeLogRequest(groupId, startVersion, previous.highWatermarkIndex(), endIndex),
            PAGE_TIMEOUT_MILLIS),
        page -> replayPage(page, page.records().size() - 1),
        failure -> {
          if (++failureCount < MAX_FAILURE_COUNT && !result.isDone()) {
            requestPage(endIndex);
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  private void replayPage(ChangeLogPage page, int lastIndex) {
    if (result.isDone()) {
      return;
    }
    int hashCount = 0;
    for (int index = lastIndex; index >= 0; index--) {
      if (hashCount >= HASHES_PER_TASK) {
        int nextIndex = index;
        executor.execute(() -> replayPage(page, nextIndex));
        return;
      }
      ChangeRecord record = page.records().get(index);
      if (record.version() < table.getFloor()) {
        finishReplay();
        return;
      }
      // Records above the floor come later, or have come already, as advances or in a next replay.
      if (record.previousVersion() >= table.getFloor()) {
        continue;
      }
      if (table.getFloor() == startVersion) {
        startVersionIndex = page.startIndex() + index;
      }
      table.lowerFloor(record);
      hashCount += record.hashes().length;
      if (table.getFloor() <= previous.highWatermark()) {
        table.setFloor(Math.min(table.getFloor(), previous.floor()));
        finishReplay();
        return;
      }
    }
    if (page.records().isEmpty()) {
      finishReplay();
    } else {
      requestPage(page.startIndex());
    }
  }

  private void finishReplay() {
    result.complete(new Coverage(table.getFloor(), startVersion, startVersionIndex));
  }
}
