package dev.tessera.metadata.state;

import static java.util.Objects.requireNonNull;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.period.CallPeriods;
import dev.tessera.metadata.state.period.CallPeriods.Period;
import dev.tessera.metadata.state.period.ExpiringRows;
import dev.tessera.metadata.state.period.PeriodFilter;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.object.DateRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Stores the rows of the {@link CallHistory} by the period in which they were written, so that one
 * range deletion expires a whole period. The rest of the state machine reads and writes them as one
 * table. Used on the state machine's thread.
 */
final class CallTable {
  private final Executor scanExecutor;
  private CallPeriods periods = CallPeriods.INITIAL;

  /** One for each of {@link #periods} after the first rotation, and none before it. */
  private final Map<Integer, PeriodFilter> filtersByNumber = new HashMap<>();

  /** The periods that the last entry has stored. */
  private CallPeriods savedPeriods = CallPeriods.INITIAL;

  /** {@code scanExecutor} builds the filters of the stored rows after each {@link #restore}. */
  CallTable(Executor scanExecutor) {
    this.scanExecutor = scanExecutor;
  }

  void restore(KeyValueStore store) {
    periods = CallPeriods.readFrom(store);
    savedPeriods = periods;
    filtersByNumber.values().forEach(PeriodFilter::close);
    filtersByNumber.clear();
    updateFilters(store);
  }

  boolean hasRotated() {
    return periods.hasRotated();
  }

  /** Returns {@code view}, which has every applied entry, with the calls as one table. */
  KeyValueView wrapView(KeyValueView view) {
    return hasRotated() ? new ExpiringRows(view, periods, this::selectPeriods) : view;
  }

  private List<Period> selectPeriods(byte[] row) {
    long hash = PeriodFilter.hashRow(row);
    List<Period> selected = new ArrayList<>(0);
    for (int index = periods.periods().size() - 1; index >= 0; index--) {
      Period period = periods.periods().get(index);
      if (getFilter(period).mayContain(hash)) {
        selected.add(period);
      }
    }
    return selected;
  }

  /** Returns {@code dates} with those of the deleted objects in the periods that are dropped. */
  DateHistory rotatePeriods(
      GroupCommand.RotateCalls command,
      KeyValueView view,
      long clockMillis,
      long dateLimitMillis,
      DateHistory dates) {
    boolean isUnused = !hasRotated() && !RowKeys.getCallRows(KeyRange.ALL).hasRows(view);
    periods = periods.rotatePeriods(command.periodMillis(), command.retentionMillis(), clockMillis);
    if (isUnused) {
      periods = new CallPeriods(List.of(periods.getLast()));
      return dates;
    }
    for (Period dropped : listDroppedPeriods()) {
      dates = dates.raiseDeletedMillis(dropped.deletedMillis());
      if (dropped.aheadDates() != null) {
        dates = dates.addDeletedDates(dropped.aheadDates(), dateLimitMillis);
      }
    }
    return dates;
  }

  private List<Period> listDroppedPeriods() {
    int firstNumber = periods.periods().getFirst().number();
    return savedPeriods.periods().stream().filter(period -> period.number() < firstNumber).toList();
  }

  /** Returns the {@code changes} that lead to {@code state}, as {@code store} must receive them. */
  WriteSet placeRows(WriteSet changes, GroupState state, KeyValueStore store) {
    if (!hasRotated()) {
      return changes;
    }
    WriteSet placed = new WriteSet();
    for (WriteSet.Change change : changes.getChanges()) {
      switch (change) {
        case WriteSet.Put put when put.key()[0] == RowKeys.CALLS -> placeRow(put, state, placed);
        case WriteSet.Delete delete when delete.key()[0] == RowKeys.CALLS ->
            periods.periods().forEach(period -> placed.delete(period.toStoredKey(delete.key())));
        case WriteSet.DeleteRange range when range.start()[0] == RowKeys.CALLS -> {
          for (Period period : periods.periods()) {
            placed.deleteRange(period.toStoredKey(range.start()), period.toStoredKey(range.end()));
          }
        }
        default -> placed.getChanges().add(change);
      }
    }
    if (!periods.equals(savedPeriods)) {
      for (Period dropped : listDroppedPeriods()) {
        // From the table's start, so that the store can free the space of earlier periods too.
        RowKeys.RowRange rows = dropped.getStoredRows();
        placed.deleteRange(new byte[] {rows.start()[0]}, rows.end());
      }
      placed.put(RowKeys.CALL_PERIODS, CallPeriods.CODEC.encode(periods));
      savedPeriods = periods;
      updateFilters(store);
    }
    return placed;
  }

  private void placeRow(WriteSet.Put put, GroupState state, WriteSet placed) {
    DateRange deletedDates = CallHistory.findDeletedDates(put.key(), put.value());
    if (deletedDates != null) {
      periods =
          periods.addDeletedDates(
              deletedDates, DateHistory.isFarAhead(deletedDates, state.dateLimitMillis()));
    } else if (CallHistory.readExpiryMillis(put.value()) < state.clockMillis()) {
      return; // An imported row. A range that keeps moving would otherwise keep its calls.
    }
    placed.put(periods.getLast().toStoredKey(put.key()), put.value());
    getFilter(periods.getLast()).addRow(PeriodFilter.hashRow(put.key()));
  }

  /** Gives each period a filter, and closes those of the dropped ones. */
  private void updateFilters(KeyValueStore store) {
    if (!hasRotated()) {
      return;
    }
    for (int number : List.copyOf(filtersByNumber.keySet())) {
      if (number < periods.periods().getFirst().number()) {
        requireNonNull(filtersByNumber.remove(number)).close();
      }
    }
    long previousRowCount = 0;
    for (Period period : periods.periods()) {
      if (!filtersByNumber.containsKey(period.number())) {
        filtersByNumber.put(
            period.number(), new PeriodFilter(period, previousRowCount, store, scanExecutor));
      }
      previousRowCount = getFilter(period).getRowCount();
    }
  }

  private PeriodFilter getFilter(Period period) {
    return requireNonNull(filtersByNumber.get(period.number()));
  }
}
