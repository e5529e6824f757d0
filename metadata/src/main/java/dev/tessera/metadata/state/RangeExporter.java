package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.WriteSet;
import dev.tessera.rpc.RpcException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Follows a replica's log, and runs the {@link RangeExport} of its outgoing move. A replica that
 * has not applied every entry since the first {@link GroupCommand.ExportSegment} has no export.
 */
public final class RangeExporter {
  private final Executor readExecutor;
  private volatile @Nullable RangeExport export;
  private volatile MoveState.@Nullable MoveId sentMoveId;

  RangeExporter(Executor readExecutor) {
    this.readExecutor = readExecutor;
  }

  /** On the leader, before the export starts: keeps its entries, and not only their digests. */
  public void prepareSending(MoveState.MoveId id) {
    sentMoveId = id;
  }

  public boolean hasSegment(MoveState.MoveId id, int segmentIndex) {
    RangeExport current = export;
    return current != null
        && current.getId().equals(id)
        && segmentIndex < current.getSegmentCount();
  }

  /** Throws {@code UNAVAILABLE} unless this replica exports the move {@code id}. */
  public RangeExport getExport(MoveState.MoveId id) {
    RangeExport current = export;
    if (current == null || !current.getId().equals(id)) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE, "This replica does not export move=" + id);
    }
    return current;
  }

  /** Call it for each entry, before the store writes {@code changes}. */
  void recordChanges(WriteSet changes) {
    RangeExport current = export;
    if (current != null) {
      current.recordChanges(changes);
    }
  }

  /** Call it for each entry, while {@code store} is at its log index. */
  void finishEntry(GroupCommand command, ApplyResult result, KeyValueStore store) {
    MoveState.Outgoing move = result.state().moves().outgoing();
    if (move == null || move.phase() != MoveState.Phase.COPYING) {
      cancelExport("the move is decided");
      return;
    }
    if (command instanceof GroupCommand.ExportSegment segment && result.accepted()) {
      if (segment.isFirst()) {
        export =
            new RangeExport(
                segment.id(), move.range(), readExecutor, segment.id().equals(sentMoveId));
      }
      endSegment(store, segment.maxPageBytes());
    } else if (command instanceof GroupCommand.Seal) {
      // No batch follows, so the last changes need no entry of their own.
      endSegment(store, /* maxPageBytes= */ 0);
    }
  }

  void cancelExport(String reason) {
    RangeExport current = export;
    if (current != null) {
      export = null;
      current.cancel(reason);
    }
  }

  private void endSegment(KeyValueStore store, int maxPageBytes) {
    RangeExport current = export;
    if (current != null) {
      current.endSegment(store, maxPageBytes);
    }
  }
}
