package dev.tessera.metadata.state.row;

import dev.tessera.disk.KeyValueView;
import org.jspecify.annotations.Nullable;

/** Counts the bytes of the keys and values of the rows that are read from a view. */
public final class MeteredView implements KeyValueView {
  private final KeyValueView view;
  private long byteCount;

  public MeteredView(KeyValueView view) {
    this.view = view;
  }

  public long getByteCount() {
    return byteCount;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = view.get(key);
    byteCount += value == null ? 0 : key.length + value.length;
    return value;
  }

  @Override
  public Cursor openCursor(byte[] start, byte[] end) {
    Cursor cursor = view.openCursor(start, end);
    return new Cursor() {
      @Override
      public boolean isValid() {
        return cursor.isValid();
      }

      @Override
      public byte[] getKey() {
        return cursor.getKey();
      }

      @Override
      public byte[] getValue() {
        byte[] value = cursor.getValue();
        byteCount += cursor.getKey().length + value.length;
        return value;
      }

      @Override
      public void next() {
        cursor.next();
      }

      @Override
      public void seek(byte[] key) {
        cursor.seek(key);
      }

      @Override
      public void close() {
        cursor.close();
      }
    };
  }
}
