package dev.tessera.metadata.state.period;

import static java.util.Objects.requireNonNull;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.period.CallPeriods.Period;
import dev.tessera.metadata.state.row.RowKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Shows the rows of all {@link CallPeriods} as the one table {@link RowKeys#CALLS}, in which a
 * later period hides the row of an earlier one. Other tables pass through. A row therefore moves
 * between groups in the same form with or without them.
 */
public final class ExpiringRows implements KeyValueView {
  private final KeyValueView view;

  /** Returns the periods that may have a row, from the newest. */
  private final Function<byte[], List<Period>> selectPeriods;

  private final CallPeriods periods;

  /** {@code selectPeriods} may omit the periods that certainly lack a row. */
  public ExpiringRows(
      KeyValueView view, CallPeriods periods, Function<byte[], List<Period>> selectPeriods) {
    this.view = view;
    this.periods = periods;
    this.selectPeriods = selectPeriods;
  }

  /** Wraps a snapshot of a group's store. */
  public static KeyValueView wrapView(KeyValueView view) {
    CallPeriods periods = CallPeriods.readFrom(view);
    return new ExpiringRows(view, periods, _ -> periods.periods().reversed());
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    if (key[0] != RowKeys.CALLS) {
      return view.get(key);
    }
    for (Period period : selectPeriods.apply(key)) {
      byte[] value = view.get(period.toStoredKey(key));
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  /** A cursor that starts in the call table ends with that table at the latest. */
  @Override
  public Cursor openCursor(byte[] start, byte[] end) {
    return start.length > 0 && start[0] == RowKeys.CALLS
        ? new MergingCursor(start, end)
        : view.openCursor(start, end);
  }

  /** The cursor of one period, with the logical key of its row, or null at its end. */
  private static final class Source {
    final Period period;
    final Cursor cursor;
    byte @Nullable [] key;

    Source(Period period, Cursor cursor) {
      this.period = period;
      this.cursor = cursor;
    }

    void readKey() {
      key = cursor.isValid() ? period.toLogicalKey(cursor.getKey()) : null;
    }
  }

  private final class MergingCursor implements Cursor {
    /** From the newest period. */
    private final List<Source> sources = new ArrayList<>();

    private @Nullable Source current;

    MergingCursor(byte[] start, byte[] end) {
      try {
        for (Period period : periods.periods().reversed()) {
          byte[] storedEnd =
              end[0] == RowKeys.CALLS ? period.toStoredKey(end) : period.getStoredRows().end();
          sources.add(new Source(period, view.openCursor(period.toStoredKey(start), storedEnd)));
          sources.getLast().readKey();
        }
      } catch (RuntimeException failure) {
        close();
        throw failure;
      }
      selectCurrent();
    }

    private void selectCurrent() {
      current = null;
      for (Source source : sources) {
        if (source.key != null
            && (current == null || Arrays.compareUnsigned(source.key, current.key) < 0)) {
          current = source;
        }
      }
    }

    @Override
    public boolean isValid() {
      return current != null;
    }

    @Override
    public byte[] getKey() {
      return requireNonNull(requireNonNull(current).key);
    }

    @Override
    public byte[] getValue() {
      return requireNonNull(current).cursor.getValue();
    }

    @Override
    public void next() {
      byte[] key = getKey();
      for (Source source : sources) {
        if (Arrays.equals(source.key, key)) {
          source.cursor.next();
          source.readKey();
        }
      }
      selectCurrent();
    }

    @Override
    public void seek(byte[] key) {
      for (Source source : sources) {
        source.cursor.seek(source.period.toStoredKey(key));
        source.readKey();
      }
      selectCurrent();
    }

    @Override
    public void close() {
      sources.forEach(source -> source.cursor.close());
    }
  }
}
