package dev.tessera.metadata.leader.move;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.metadata.leader.term.GroupCaller;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.RangeRead;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies a range to another group while writes continue. It scans the range once, and then copies
 * again each key, version row and bucket row that was written after the scan passed it. A {@link
 * WriteThrottle} bounds that work.
 */
final class RangeCopy {
  private static final int MAX_CHUNK_KEY_COUNT = 2_048;

  /** If the throttle times out with at most this backlog, the seal gets one attempt to copy it. */
  private static final int MAX_FORCED_TAIL_COUNT = 2 * MAX_CHUNK_KEY_COUNT;

  private static final int MAX_DIRTY_KEY_COUNT = 1_000_000;
  private static final long MAX_DIRTY_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private final VerifiedRangeReader reader;
  private final GroupCaller destination;
  private final MoveState.MoveId id;
  private final MoveState.Outgoing move;
  private final DirtySet<ObjectKey> dirtyKeys =
      new DirtySet<>(ObjectKey::compareTo, key -> key.bytes().length);
  private final DirtySet<byte[]> dirtyVersionRows =
      new DirtySet<>(Arrays::compareUnsigned, row -> row.length);
  private final WriteThrottle throttle;
  private int chunkIndex;

  /** Set when {@link #dirtyKeys} may be incomplete, which fails the copy. */
  private boolean trackingLost;

  RangeCopy(LeaderTerm term, GroupCaller destination, MoveState.Outgoing move) {
    this.reader = new VerifiedRangeReader(term);
    this.destination = destination;
    this.id = new MoveState.MoveId(term.getGroupId(), move.number());
    this.move = move;
    this.throttle = new WriteThrottle(term::getMillis);
  }

  /** Returns whether the leader must wait before it starts another batch. */
  boolean isPausingWrites() {
    return throttle.isPausingWrites();
  }

  /** Records a finished proposal. One that failed may still commit, at a time that is unknown. */
  void trackWrites(List<WriteRequest> requests, @Nullable ApplyResult result) {
    trackingLost |=
        result == null
            || countDirty() > MAX_DIRTY_KEY_COUNT
            || dirtyKeys.estimateBytes() + dirtyVersionRows.estimateBytes() > MAX_DIRTY_BYTES;
    if (trackingLost || result == null) {
      return;
    }
    int previousRowCount = dirtyVersionRows.size();
    for (byte[] row : result.versionRows()) {
      if (RangeRows.containsVersionRow(move.range(), row)) {
        dirtyVersionRows.add(row);
      }
    }
    int entryCount = dirtyVersionRows.size() - previousRowCount;
    for (WriteRequest request : requests) {
      for (Mutation mutation : request.mutations()) {
        if (move.range().contains(mutation.key())) {
          int previousKeyCount = dirtyKeys.size();
          dirtyKeys.add(mutation.key());
          if (dirtyKeys.size() > previousKeyCount) {
            entryCount += throttle.countEntries(mutation.estimateBytes());
          }
        }
      }
    }
    throttle.recordWrites(entryCount);
  }

  /** Completes when few keys remain, and fails if the copy cannot catch up with the writes. */
  CompletableFuture<Empty> copyInBackground() {
    CompletableFuture<Empty> copied = new CompletableFuture<>();
    Futures.onComplete(
        sendCommand(new GroupCommand.BeginImport(id, move.range())),
        _ -> copyVersionPage(null, copied),
        copied::completeExceptionally);
    return copied;
  }

  /**
   * Copies the remaining keys. No write may commit during this call, and none may be unreported.
   */
  CompletableFuture<Empty> copyTail() {
    return copyDirtyKeys()
        .thenCompose(_ -> countDirty() == 0 ? completedFuture(Empty.INSTANCE) : copyTail());
  }

  private int countDirty() {
    return dirtyKeys.size() + dirtyVersionRows.size();
  }

  private void copyVersionPage(byte @Nullable [] afterRow, CompletableFuture<Empty> copied) {
    if (throttle.hasTimedOut()) {
      copied.completeExceptionally(createBacklogException());
      return;
    }
    // No object has been scanned yet.
    dirtyKeys.removeFrom(ObjectKey.MIN);
    // This page and the later ones have the rows after afterRow.
    dirtyVersionRows.removeFrom(
        afterRow == null ? new byte[0] : Arrays.copyOf(afterRow, afterRow.length + 1));
    if (dirtyVersionRows.size() > MAX_CHUNK_KEY_COUNT) {
      // The rows of calls can take minutes to scan, while new calls add rows behind the scan.
      Futures.onComplete(
          copyDirtyRows(dirtyVersionRows.removeFirst(MAX_CHUNK_KEY_COUNT)),
          _ -> copyVersionPage(afterRow, copied),
          copied::completeExceptionally);
      return;
    }
    Futures.onComplete(
        reader
            .readPage(new RangeRead.VersionScan(move.range(), afterRow))
            .thenCompose(page ->
                page.chunk().rows().isEmpty()
                    ? completedFuture(page)
                    : sendChunk(page.chunk()).thenApply(_ -> page)),
        page -> {
          recordScannedPage(page);
          if (page.end().equals(move.range().end())) {
            copyNextChunk(move.range(), copied);
          } else {
            copyVersionPage(page.chunk().rows().getLast().key(), copied);
          }
        },
        copied::completeExceptionally);
  }

  private void copyNextChunk(KeyRange unscanned, CompletableFuture<Empty> copied) {
    if (unscanned.isEmpty()) {
      throttle.finishScan();
    }
    if (throttle.hasTimedOut()) {
      if (unscanned.isEmpty() && countDirty() <= MAX_FORCED_TAIL_COUNT) {
        copied.complete(Empty.INSTANCE);
      } else {
        copied.completeExceptionally(createBacklogException());
      }
    } else if (!unscanned.isEmpty() && dirtyVersionRows.size() > MAX_CHUNK_KEY_COUNT) {
      // Each write of an SDK adds a row, so a long scan would otherwise exceed the limit.
      Futures.onComplete(
          copyDirtyRows(dirtyVersionRows.removeFirst(MAX_CHUNK_KEY_COUNT)),
          _ -> copyNextChunk(unscanned, copied),
          copied::completeExceptionally);
    } else if (!unscanned.isEmpty()) {
      // These keys are already applied, so the snapshots of this page and of later ones have them.
      dirtyKeys.removeFrom(unscanned.start());
      Futures.onComplete(
          reader
              .readPage(new RangeRead.ObjectScan(unscanned))
              .thenCompose(page -> sendPage(page).thenApply(_ -> page)),
          page -> {
            recordScannedPage(page);
            copyNextChunk(new KeyRange(page.end(), unscanned.end()), copied);
          },
          copied::completeExceptionally);
    } else if (countDirty() > getMaxTailCount()) {
      Futures.onComplete(
          copyDirtyKeys(), _ -> copyNextChunk(unscanned, copied), copied::completeExceptionally);
    } else {
      copied.complete(Empty.INSTANCE);
    }
  }

  private void recordScannedPage(RangeRows.Page page) {
    throttle.recordCopy(
        page.chunk().rows().stream()
            .mapToInt(row -> throttle.countEntries(row.key().length + row.value().length))
            .sum());
  }

  private RpcException createBacklogException() {
    return new RpcException(
        RpcException.Code.UNAVAILABLE,
        "The copy has dirtyCount=%d after it has paused the writes for pauseMillis=%d"
            .formatted(countDirty(), WriteThrottle.MAX_PAUSE_MILLIS));
  }

  /** A verified round takes about twice as long, so twice as many writes arrive during it. */
  private int getMaxTailCount() {
    return reader.isVerifying() ? MAX_CHUNK_KEY_COUNT : MAX_CHUNK_KEY_COUNT / 2;
  }

  private CompletableFuture<Empty> copyDirtyKeys() {
    List<ObjectKey> keys = dirtyKeys.removeFirst(MAX_CHUNK_KEY_COUNT);
    List<byte[]> rows = dirtyVersionRows.removeFirst(MAX_CHUNK_KEY_COUNT);
    return reader
        .readPages(
            List.of(
                new RangeRead.KeyLookup(move.range(), keys),
                new RangeRead.VersionLookup(move.range(), rows)))
        .thenCompose(pages -> {
          RangeRows.Page page = pages.getFirst();
          int keyCount = page.chunk().replacedKeys().size();
          keys.subList(keyCount, keys.size()).forEach(dirtyKeys::add);
          throttle.recordCopy(keyCount);
          requeueUnreadRows(rows, pages.getLast().chunk());
          // One commit for both, because the tail must fit the timeout of the seal on slow disks.
          RangeRows.Chunk chunk = page.chunk().merge(pages.getLast().chunk());
          return sendPage(new RangeRows.Page(page.end(), chunk, page.rest()));
        });
  }

  private CompletableFuture<Empty> copyDirtyRows(List<byte[]> rows) {
    return reader
        .readPage(new RangeRead.VersionLookup(move.range(), rows))
        .thenCompose(page -> {
          requeueUnreadRows(rows, page.chunk());
          return sendChunk(page.chunk());
        });
  }

  /** {@code chunk} has the first of {@code rows}, and the others stay dirty. */
  private void requeueUnreadRows(List<byte[]> rows, RangeRows.Chunk chunk) {
    int rowCount = chunk.rows().size() + chunk.removedRows().size();
    rows.subList(rowCount, rows.size()).forEach(dirtyVersionRows::add);
    throttle.recordCopy(rowCount);
  }

  /** The rest of a page comes from later snapshots. A key that changes meanwhile stays dirty. */
  private CompletableFuture<Empty> sendPage(RangeRows.Page page) {
    CompletableFuture<Empty> sent = new CompletableFuture<>();
    sendPage(page, sent);
    return sent;
  }

  private void sendPage(RangeRows.Page page, CompletableFuture<Empty> sent) {
    RangeRows.UploadPosition rest = page.rest();
    if (rest == null) {
      Futures.onComplete(sendChunk(page.chunk()), sent::complete, sent::completeExceptionally);
    } else {
      Futures.onComplete(
          sendChunk(page.chunk()).thenCompose(_ -> reader.readPage(new RangeRead.UploadScan(rest))),
          next -> sendPage(next, sent),
          sent::completeExceptionally);
    }
  }

  private CompletableFuture<Empty> sendChunk(RangeRows.Chunk chunk) {
    if (trackingLost) {
      return failedFuture(
          new RpcException(
              RpcException.Code.UNAVAILABLE, "The writes during the copy are not all known"));
    }
    CompletableFuture<Empty> sent = completedFuture(Empty.INSTANCE);
    for (RangeRows.Chunk part : chunk.splitBySize()) {
      sent =
          sent.thenCompose(_ -> sendCommand(new GroupCommand.ImportChunk(id, chunkIndex++, part)));
    }
    return sent;
  }

  private CompletableFuture<Empty> sendCommand(GroupCommand command) {
    return destination.callLeader(
        MoveRpc.IMPORT, new MoveRpc.ImportRequest(move.destinationGroupId(), command));
  }
}
