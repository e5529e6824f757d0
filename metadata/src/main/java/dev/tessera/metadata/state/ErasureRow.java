package dev.tessera.metadata.state;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.period.CallPeriods;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.tenant.CountedRanges;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.rpc.Codec;
import java.util.List;
import java.util.OptionalLong;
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
 * @param importedCallsMillis the lowest {@link #readCallOrigin} of the calls that have been
 *     imported since the start of the last pass that waits, or 0 without any
 */
public record ErasureRow(
    long cleanedBeforeMillis,
    long boundariesMillis,
    boolean hasImported,
    @Nullable Pass pass,
    long finishedBeforeMillis,
    long importedCallsMillis) {
  static final byte[] KEY = {RowKeys.ERASURE};

  /** The origin of a call whose group had finished no pass. */
  static final long UNKNOWN_ORIGIN_MILLIS = 1;

  private static final ErasureRow INITIAL = new ErasureRow(0, 0, true, null, 0, 0);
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

  /**
   * Returns the time that {@code running} has reached if it ends in {@code state}. It has not
   * waited for the rows that imports have brought since its start. The last pass of their group
   * did, for those before its own start, which was the retention after its cutoff.
   */
  public long computeCleanedMillis(Pass running, GroupState state, ErasureState cluster) {
    if (state.moves().lastImports().equals(running.imports)) {
      return running.cutoffMillis;
    }
    Origin origin = toOrigin(cluster);
    long retentionMillis = cluster.computeRetentionMillis();
    long cleanedMillis =
        origin.cleanedBeforeMillis == 0
            ? 0
            : Math.min(
                Math.min(running.cutoffMillis, origin.boundariesMillis),
                origin.cleanedBeforeMillis + retentionMillis);
    // A call can be much older than the last pass of a group that it has only passed through.
    long callsMillis =
        importedCallsMillis == UNKNOWN_ORIGIN_MILLIS ? 0 : importedCallsMillis + retentionMillis;
    return importedCallsMillis == 0
        ? cleanedMillis
        : Math.min(cleanedMillis, Math.max(callsMillis, cluster.erasedBeforeMillis()));
  }

  /**
   * Returns the time that accompanies this group's own calls in a move. It is 0 without the row,
   * because a node of wire version 3 cannot decode another.
   */
  static long readCallOrigin(KeyValueView view) {
    return view.get(KEY) == null
        ? 0
        : Math.max(UNKNOWN_ORIGIN_MILLIS, readFrom(view).finishedBeforeMillis);
  }

  /** Records the origins of the calls among the imported {@code rows}. */
  static void importCalls(List<RangeRows.Row> rows, KeyValueView view, WriteSet changes) {
    OptionalLong minOrigin = CallHistory.findMinOrigin(rows);
    if (minOrigin.isEmpty() || view.get(KEY) == null) {
      return;
    }
    ErasureRow row = readFrom(view);
    long originMillis = Math.max(UNKNOWN_ORIGIN_MILLIS, minOrigin.getAsLong());
    if (row.importedCallsMillis == 0 || originMillis < row.importedCallsMillis) {
      new ErasureRow(
              row.cleanedBeforeMillis,
              row.boundariesMillis,
              row.hasImported,
              row.pass,
              row.finishedBeforeMillis,
              originMillis)
          .saveTo(changes);
    }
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
            row.finishedBeforeMillis,
            isRepeated ? row.importedCallsMillis : 0)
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
    new ErasureRow(
            cleanedMillis,
            row.boundariesMillis,
            row.hasImported,
            null,
            cleanedMillis,
            row.importedCallsMillis)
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
              row.finishedBeforeMillis,
              row.importedCallsMillis)
          .saveTo(changes);
    }
  }

  private void saveTo(WriteSet changes) {
    changes.put(KEY, CODEC.encode(this));
  }
}
