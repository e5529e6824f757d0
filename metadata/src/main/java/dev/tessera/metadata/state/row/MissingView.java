package dev.tessera.metadata.state.row;

import dev.tessera.disk.KeyValueView;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Replaces the store for a reader that must not wait for the disk: any read aborts the reader. */
public final class MissingView implements KeyValueView {
  private static final MissingView INSTANCE = new MissingView();

  private static final class CacheMissException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CacheMissException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private MissingView() {}

  /** Returns the result of {@code reader}, or null if it reads from the view that it receives. */
  public static <T> @Nullable T runOrNull(Function<KeyValueView, T> reader) {
    try {
      return reader.apply(INSTANCE);
    } catch (CacheMissException _) {
      return null;
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    throw new CacheMissException();
  }

  @Override
  public Cursor openCursor(byte[] start, byte[] end) {
    throw new CacheMissException();
  }
}
