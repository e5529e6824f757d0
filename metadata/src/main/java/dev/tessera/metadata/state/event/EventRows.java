package dev.tessera.metadata.state.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.ValueBuffer;
import dev.tessera.protocol.notification.EventBatch;
import dev.tessera.rpc.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of the {@link Outbox}. Each has one {@link EventBatch}, under its webhook's name and the
 * index of its last event. Their times never fall.
 */
public final class EventRows {
  /** A reader decodes a whole row. */
  static final int MAX_ROW_EVENT_COUNT = 256;

  private static final int MAX_PAGE_BYTES = 256 << 10;
  private static final Codec<EventBatch> CODEC = Codec.of(EventBatch.class);

  /** Consecutive events of a backlog, the first of which has {@code startIndex}. */
  public record Page(long startIndex, List<EventBatch> batches) {}

  private EventRows() {}

  /** Returns the first stored events from {@code startIndex} to before {@code endIndex}. */
  public static Page readPage(
      KeyValueView view, Outbox.Backlog backlog, long startIndex, long endIndex) {
    List<EventBatch> batches = new ArrayList<>();
    long pageStart = startIndex;
    try (KeyValueView.Cursor cursor =
        getRows(backlog.webhookName(), startIndex, backlog.endIndex()).openCursor(view)) {
      long index = startIndex;
      for (int byteCount = 0;
          index < endIndex && byteCount < MAX_PAGE_BYTES && cursor.isValid();
          cursor.next()) {
        byte[] row = cursor.getKey();
        byte[] value = cursor.getValue();
        byteCount += value.length;
        EventBatch batch = CODEC.decode(value);
        long rowEnd = ByteBuffer.wrap(row).getLong(row.length - Long.BYTES) + 1;
        long rowStart = rowEnd - batch.events().size();
        if (batches.isEmpty()) {
          // A trim may have removed the first events since the caller has read the backlog.
          pageStart = Math.max(startIndex, rowStart);
          index = pageStart;
        }
        if (index < endIndex) {
          batches.add(
              batch.sliceEvents(
                  (int) (index - rowStart), (int) (Math.min(rowEnd, endIndex) - rowStart)));
        }
        index = rowEnd;
      }
    }
    return new Page(pageStart, batches);
  }

  /** Returns the index after the events of {@code backlog} that precede {@code timeMillis}. */
  public static long findIndexAt(KeyValueView view, Outbox.Backlog backlog, long timeMillis) {
    long low = backlog.startIndex();
    long high = backlog.endIndex();
    while (low < high) {
      long middle = low + (high - low) / 2;
      if (findTimeMillis(view, backlog, middle) < timeMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the time of the first event from {@code index}, or {@link Long#MAX_VALUE}. */
  static long findTimeMillis(KeyValueView view, Outbox.Backlog backlog, long index) {
    try (KeyValueView.Cursor cursor =
        getRows(backlog.webhookName(), index, backlog.endIndex()).openCursor(view)) {
      return cursor.isValid() ? CODEC.decode(cursor.getValue()).timeMillis() : Long.MAX_VALUE;
    }
  }

  /** Returns {@code backlog} with the events of {@code batch} at its end. */
  static Outbox.Backlog appendRow(
      Outbox.Backlog backlog, EventBatch batch, ValueBuffer buffer, WriteSet changes) {
    long endIndex = backlog.endIndex() + batch.events().size();
    buffer
        .addValue(CODEC.encode(batch))
        .saveTo(changes, encodeRowKey(backlog.webhookName(), endIndex - 1));
    return new Outbox.Backlog(
        backlog.webhookName(), backlog.startIndex(), endIndex, backlog.dropped());
  }

  /** Returns the rows whose last event is from {@code startIndex} to before {@code endIndex}. */
  static RowKeys.RowRange getRows(String webhookName, long startIndex, long endIndex) {
    return new RowKeys.RowRange(
        encodeRowKey(webhookName, startIndex), encodeRowKey(webhookName, endIndex));
  }

  private static byte[] encodeRowKey(String webhookName, long index) {
    byte[] name = webhookName.getBytes(UTF_8);
    return ByteBuffer.allocate(2 + name.length + Long.BYTES)
        .put(RowKeys.EVENTS)
        .put(name)
        .put((byte) 0)
        .putLong(index)
        .array();
  }
}
