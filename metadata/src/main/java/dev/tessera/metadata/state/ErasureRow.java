package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.period.CallPeriods;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.tenant.CountedRanges;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.rpc.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a group has removed the rows that name what has been removed (docs/erasure.md). The row
 * exists from the group's first {@link GroupCommand.StartErasure}.
 *
 * @param cleanedBeforeMillis see {@link StateMachine#getCleanedBeforeMillis}
 * @param boundariesMillis when each range's start was last a prefix of a stored key
 * @param hasImported whether rows have been imported since the start of the last pass
 * @param pass the running pass, if any
 * @param finishedBeforeMillis the result of the last pass, which no import lowers
 */
public record ErasureRow(
    long cleanedBeforeMillis,
    long boundariesMillis,
    boolean hasImported,
    @Nullable Pass pass,
    long finishedBeforeMillis) {
  static final byte[] KEY = {RowKeys.ERASURE};

  private static final ErasureRow INITIAL = new ErasureRow(0, 0, true, null, 0);
  private static final Codec<ErasureRow> CODEC = Codec.of(ErasureRow.class);

  /**
   * The state at the start of a pass, which waits until these rows have expired.
   *
   * @param verifiesReferences whether an import may have left stale {@link BackReferences}
   * @param imports {@link MoveState#lastImports}, or null if calls may have arrived since the group
   *     waited for them
   * @param isRepeated whether an earlier pass has reached the cutoff, so only imported rows remain
   */
  public record Pass(
      long cutoffMillis,
      int lastPeriodNumber,
      long garbageEndIndex,
      long changeLogEndIndex,
      long releaseCount,
      boolean verifiesReferences,
      @Nullable List<MoveState.MoveId> imports,
      boolean isRepeated) {

    /**
     * Returns whether a call, a queued blob, an event or a released range's back reference remains.
     */
    public boolean hasEarlierRows(KeyValueView view, GroupState state) {
      ReferenceState references = state.references();
      return state.garbage().startIndex() < garbageEndIndex
          || state.getOutbox().findOldestMillis(view) < cutoffMillis
          || (references != null && references.prunedReleaseCount() < releaseCount)
          || CallPeriods.readFrom(view).periods().stream()
              .anyMatch(period ->
                  period.number() <= lastPeriodNumber && period.getStoredRows().hasRows(view));
    }
  }

  /** What the source of a move knows about its rows. */
  public record Origin(long cleanedBeforeMillis, long boundariesMillis) {}

  public static ErasureRow readFrom(KeyValueView view) {
    byte[] value = view.get(KEY);
    return value == null ? INITIAL : CODEC.decode(value);
  }

  /**
   * Returns this row's times. What the whole {@code cluster} has erased is no longer here either.
   */
  public Origin toOrigin(ErasureState cluster) {
    return new Origin(
        Math.max(cleanedBeforeMillis, cluster.erasedBeforeMillis()),
        Math.max(boundariesMillis, cluster.erasedBeforeMillis()));
  }

  /** Returns false if a pass is running. */
  static boolean startPass(
      GroupCommand.StartErasure start, GroupState state, KeyValueView view, WriteSet changes) {
    ErasureRow row = readFrom(view);
    if (row.pass != null || !start.imports().equals(state.moves().lastImports())) {
      return false;
    }
    boolean isImporting = state.moves().incoming() != null;
    // Without this shortcut, groups that exchange ranges would keep lowering each other's times.
    boolean isRepeated =
        row.cleanedBeforeMillis > 0 && start.cutoffMillis() == row.finishedBeforeMillis;
    Pass pass =
        isRepeated
            ? new Pass(start.cutoffMillis(), -1, 0, 0, 0, false, null, true)
            : new Pass(
                start.cutoffMillis(),
                CallPeriods.readFrom(view).getLast().number(),
                state.garbage().endIndex(),
                state.changeLog().endIndex(),
                state.references() == null ? 0 : state.references().releaseCount(),
                row.hasImported,
                isImporting ? null : state.moves().lastImports(),
                false);
    new ErasureRow(
            row.cleanedBeforeMillis,
            isImporting ? row.boundariesMillis : start.boundariesMillis(),
            isImporting || (isRepeated && row.hasImported),
            pass,
            row.finishedBeforeMillis)
        .saveTo(changes);
    return true;
  }

  /** Returns the pass that has ended, or null if rows have moved since the leader's scans. */
  static @Nullable Pass finishPass(
      GroupCommand.FinishErasure finish, GroupState state, KeyValueView view, WriteSet changes) {
    ErasureRow row = readFrom(view);
    if (row.pass == null
        || row.pass.cutoffMillis != finish.cutoffMillis()
        || state.moves().isMoving()
        || !finish.imports().equals(state.moves().lastImports())) {
      return null;
    }
    long cleanedMillis = finish.cleanedBeforeMillis();
    new ErasureRow(cleanedMillis, row.boundariesMillis, row.hasImported, null, cleanedMillis)
        .saveTo(changes);
    LifecycleCursors.removeCursorsBefore(cleanedMillis, view, changes);
    CountedRanges.retainRanges(state.listStoredRanges(), view, changes);
    return row.pass;
  }

  /** The imported rows are only as clean as their source. */
  static void beginImport(@Nullable Origin origin, KeyValueView view, WriteSet changes) {
    if (view.get(KEY) != null) {
      ErasureRow row = readFrom(view);
      Origin source = origin == null ? new Origin(0, 0) : origin;
      new ErasureRow(
              Math.min(row.cleanedBeforeMillis, source.cleanedBeforeMillis),
              Math.min(row.boundariesMillis, source.boundariesMillis),
              true,
              row.pass,
              row.finishedBeforeMillis)
          .saveTo(changes);
    }
  }

  private void saveTo(WriteSet changes) {
    changes.put(KEY, CODEC.encode(this));
  }
}
