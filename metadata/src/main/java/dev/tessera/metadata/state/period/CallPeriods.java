package dev.tessera.metadata.state.period;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.object.DateRange;
import dev.tessera.rpc.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The periods in which a group has written its {@link ExpiringRows}, from the oldest. The last one
 * receives the new rows, and each other one ended when the next started.
 */
public record CallPeriods(List<Period> periods) {
  public static final Codec<CallPeriods> CODEC = Codec.of(CallPeriods.class);

  /** Bounds the lookups of one row. With that many, the last period continues. */
  public static final int MAX_PERIOD_COUNT = 8;

  /** Period 0 has the rows of wire version 3, whose dates were not recorded. */
  public static final CallPeriods INITIAL =
      new CallPeriods(List.of(new Period(0, 0, 0, new DateRange(0, Long.MAX_VALUE))));

  /**
   * One period.
   *
   * @param startMillis on the group's clock
   * @param deletedMillis the latest date of a deleted object among its rows
   * @param aheadDates covers the dates that were far ahead of the group's date limit instead, which
   *     wrong clocks have given
   */
  public record Period(
      int number, long startMillis, long deletedMillis, @Nullable DateRange aheadDates) {
    /** Returns the stored form of {@code key}, which is a row or a bound of the call table. */
    public byte[] toStoredKey(byte[] key) {
      return number == 0
          ? key
          : ByteBuffer.allocate(Integer.BYTES + key.length)
              .put(RowKeys.CALLS_BY_PERIOD)
              .putInt(number)
              .put(key, 1, key.length - 1)
              .array();
    }

    byte[] toLogicalKey(byte[] storedKey) {
      if (number == 0) {
        return storedKey;
      }
      byte[] key = Arrays.copyOfRange(storedKey, Integer.BYTES, storedKey.length);
      key[0] = RowKeys.CALLS;
      return key;
    }

    public RowKeys.RowRange getStoredRows() {
      byte[] tableStart = {RowKeys.CALLS};
      return new RowKeys.RowRange(
          toStoredKey(tableStart),
          number == 0
              ? new byte[] {RowKeys.CALLS + 1}
              : new Period(number + 1, 0, 0, null).toStoredKey(tableStart));
    }
  }

  public CallPeriods {
    if (periods.isEmpty() || periods.size() > MAX_PERIOD_COUNT) {
      throw new IllegalArgumentException("Invalid periodCount=" + periods.size());
    }
  }

  public static CallPeriods readFrom(KeyValueView view) {
    byte[] value = view.get(RowKeys.CALL_PERIODS);
    return value == null ? INITIAL : CODEC.decode(value);
  }

  /** Returns whether the group has started a period. */
  public boolean hasRotated() {
    return getLast().number() > 0;
  }

  public Period getLast() {
    return periods.getLast();
  }

  /**
   * Drops the periods that ended over {@code retentionMillis} before {@code clockMillis}, and
   * starts one if the last has lasted for {@code periodMillis}, or is period 0.
   */
  public CallPeriods rotatePeriods(long periodMillis, long retentionMillis, long clockMillis) {
    List<Period> retained = new ArrayList<>(periods);
    while (retained.size() > 1 && retained.get(1).startMillis() + retentionMillis < clockMillis) {
      retained.removeFirst();
    }
    if (!hasRotated()
        || (clockMillis - getLast().startMillis() >= periodMillis
            && retained.size() < MAX_PERIOD_COUNT)) {
      retained.add(new Period(getLast().number() + 1, clockMillis, 0, null));
    }
    return new CallPeriods(retained);
  }

  /** Records the {@code dates} of a deleted object in the last period. */
  public CallPeriods addDeletedDates(DateRange dates, boolean isFarAhead) {
    Period last = getLast();
    long deletedMillis = last.deletedMillis();
    DateRange ahead = last.aheadDates();
    if (!isFarAhead) {
      deletedMillis = Math.max(deletedMillis, dates.maxMillis());
    } else if (ahead == null) {
      ahead = dates;
    } else {
      ahead =
          new DateRange(
              Math.min(ahead.minMillis(), dates.minMillis()),
              Math.max(ahead.maxMillis(), dates.maxMillis()));
    }
    List<Period> changed = new ArrayList<>(periods);
    changed.set(
        changed.size() - 1, new Period(last.number(), last.startMillis(), deletedMillis, ahead));
    return new CallPeriods(changed);
  }
}
