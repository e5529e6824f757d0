package dev.tessera.metadata.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies a range to another group while writes continue. It scans the range once, and then copies
 * again each key and version row that was written after the scan passed it.
 */
final class RangeCopy {
  private static final int MAX_CHUNK_KEY_COUNT = 2_048;
  private static final int MAX_DIRTY_KEY_COUNT = 1_000_000;

  private final LeaderTerm term;
  private final GroupCaller destination;
  private final MoveState.MoveId id;
  private final MoveState.Outgoing move;
  private final NavigableSet<ObjectKey> dirtyKeys = new TreeSet<>();
  private final NavigableSet<byte[]> dirtyVersionRows = new TreeSet<>(Arrays::compareUnsigned);
  private int chunkIndex;

  /** Set when {@link #dirtyKeys} may be incomplete, which fails the copy. */
  private boolean trackingLost;

  RangeCopy(LeaderTerm term, GroupCaller destination, MoveState.Outgoing move) {
    this.term = term;
    this.destination = destination;
    this.id = new MoveState.MoveId(term.getGroupId(), move.number());
    this.move = move;
  }

  /** Records a finished proposal. One that failed may still commit, at a time that is unknown. */
  void trackWrites(List<WriteRequest> requests, @Nullable ApplyResult result) {
    trackingLost |= result == null || countDirty() > MAX_DIRTY_KEY_COUNT;
    if (trackingLost || result == null) {
      return;
    }
    for (byte[] row : result.versionRows()) {
      if (RangeRows.containsVersionRow(move.range(), row)) {
        dirtyVersionRows.add(row);
      }
    }
    for (WriteRequest request : requests) {
      for (Mutation mutation : request.mutations()) {
        if (move.range().contains(mutation.key())) {
          dirtyKeys.add(mutation.key());
        }
      }
    }
  }

  /** Completes when one more chunk can hold the keys that remain. */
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
    // No object has been scanned yet.
    dirtyKeys.clear();
    Futures.onComplete(
        term.readSnapshot(view -> RangeRows.readVersionPage(view, move.range(), afterRow))
            .thenCompose(chunk ->
                chunk.rows().isEmpty()
                    ? completedFuture(chunk.rows())
                    : sendChunk(chunk).thenApply(_ -> chunk.rows())),
        rows -> {
          if (rows.isEmpty()) {
            copyNextChunk(move.range(), copied);
          } else {
            copyVersionPage(rows.getLast().key(), copied);
          }
        },
        copied::completeExceptionally);
  }

  private void copyNextChunk(KeyRange unscanned, CompletableFuture<Empty> copied) {
    if (!unscanned.isEmpty()) {
      // These keys are already applied, so the snapshots of this page and of later ones have them.
      dirtyKeys.tailSet(unscanned.start()).clear();
      Futures.onComplete(
          term.readSnapshot(view -> RangeRows.readPage(view, unscanned))
              .thenCompose(page -> sendChunk(page.chunk()).thenApply(_ -> page.end())),
          pageEnd -> copyNextChunk(new KeyRange(pageEnd, unscanned.end()), copied),
          copied::completeExceptionally);
    } else if (countDirty() > MAX_CHUNK_KEY_COUNT / 2) {
      Futures.onComplete(
          copyDirtyKeys(), _ -> copyNextChunk(unscanned, copied), copied::completeExceptionally);
    } else {
      copied.complete(Empty.INSTANCE);
    }
  }

  private CompletableFuture<Empty> copyDirtyKeys() {
    List<ObjectKey> keys = new ArrayList<>();
    while (!dirtyKeys.isEmpty() && keys.size() < MAX_CHUNK_KEY_COUNT) {
      keys.add(dirtyKeys.removeFirst());
    }
    List<byte[]> rows = new ArrayList<>();
    while (!dirtyVersionRows.isEmpty() && rows.size() < MAX_CHUNK_KEY_COUNT) {
      rows.add(dirtyVersionRows.removeFirst());
    }
    return term.readSnapshot(view -> RangeRows.readKeys(view, move.range(), keys))
        .thenCompose(this::sendChunk)
        .thenCompose(_ ->
            rows.isEmpty()
                ? completedFuture(Empty.INSTANCE)
                : term.readSnapshot(view -> RangeRows.readVersionRows(view, rows))
                    .thenCompose(this::sendChunk));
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
