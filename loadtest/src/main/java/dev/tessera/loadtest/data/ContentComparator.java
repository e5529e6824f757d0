package dev.tessera.loadtest.data;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Compares a streamed body with a range of the expected content. */
public final class ContentComparator implements Consumer<ByteBuffer> {
  private final Content expected;
  private final long endOffset;
  private long offset;
  private boolean hasMismatch;

  public ContentComparator(Content expected, long offset, long length) {
    this.expected = expected;
    this.offset = offset;
    this.endOffset = offset + length;
  }

  @Override
  public void accept(ByteBuffer bytes) {
    hasMismatch |= !expected.matches(offset, bytes);
    offset += bytes.remaining();
  }

  /** Returns whether exactly the expected bytes have arrived. */
  public boolean isEqual() {
    return !hasMismatch && offset == endOffset;
  }
}
