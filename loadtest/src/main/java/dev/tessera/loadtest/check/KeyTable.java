package dev.tessera.loadtest.check;

import static java.util.Objects.requireNonNull;

import dev.tessera.loadtest.data.Etag;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A {@link KeyState} and an ETag per key: 24 bytes, in pages allocated on first write. Lock-free.
 */
public final class KeyTable {
  private static final int KEYS_PER_PAGE = 1 << 18;
  private static final int WORDS_PER_KEY = 3;

  private final int capacity;
  private final AtomicReferenceArray<@Nullable AtomicLongArray> pages;

  KeyTable(int capacity) {
    this.capacity = capacity;
    this.pages = new AtomicReferenceArray<>(Math.ceilDiv(capacity, KEYS_PER_PAGE));
  }

  public int getCapacity() {
    return capacity;
  }

  /** Returns the state of {@code key}. A key beyond the capacity was never written. */
  public long getState(int key) {
    AtomicLongArray page = key < capacity ? pages.get(key / KEYS_PER_PAGE) : null;
    return page == null ? 0 : page.get(getOffset(key));
  }

  /** Returns the ETag of {@code version} if that is the acknowledged version, or else null. */
  @Nullable Etag getEtag(int key, int version) {
    if (!holdsEtag(key, version)) {
      return null;
    }
    AtomicLongArray page = getPage(key);
    Etag etag = new Etag(page.get(getOffset(key) + 1), page.get(getOffset(key) + 2));
    return holdsEtag(key, version) ? etag : null;
  }

  private boolean holdsEtag(int key, int version) {
    long state = getState(key);
    return KeyState.hasFlag(state, KeyState.ETAG_VALID)
        && KeyState.getAcknowledgedVersion(state) == version;
  }

  /** Marks a PUT as pending, unless another write is pending. */
  public boolean tryBeginPut(int key) {
    return tryBeginWrite(key, KeyState.PUT_PENDING);
  }

  /** Marks a DELETE as pending, unless another write is pending or the key is absent. */
  public boolean tryBeginDelete(int key) {
    return tryBeginWrite(key, KeyState.DELETE_PENDING);
  }

  private boolean tryBeginWrite(int key, long pendingFlag) {
    long state = getState(key);
    return !KeyState.hasPendingWrite(state)
        && (pendingFlag == KeyState.PUT_PENDING || KeyState.isPresent(state))
        && getPage(key).compareAndSet(getOffset(key), state, state | pendingFlag);
  }

  public void acknowledgePut(int key, Etag etag) {
    AtomicLongArray page = getPage(key);
    int offset = getOffset(key);
    page.updateAndGet(offset, state -> state & ~KeyState.ETAG_VALID);
    page.set(offset + 1, etag.high());
    page.set(offset + 2, etag.low());
    page.updateAndGet(offset, KeyState::acknowledgeWrite);
  }

  public void acknowledgeDelete(int key) {
    getPage(key).updateAndGet(getOffset(key), KeyState::acknowledgeWrite);
  }

  /** Ends the pending write without an acknowledgement. The next write reuses its version. */
  public void abandonWrite(int key) {
    getPage(key)
        .updateAndGet(
            getOffset(key), state -> state & ~(KeyState.PUT_PENDING | KeyState.DELETE_PENDING));
  }

  void markSuperseded(int key, int version) {
    getPage(key)
        .updateAndGet(
            getOffset(key),
            state ->
                KeyState.getAcknowledgedVersion(state) == version
                    ? state | KeyState.SUPERSEDED
                    : state);
  }

  void writeTo(DataOutput output) throws IOException {
    for (int pageIndex = 0; pageIndex < pages.length(); pageIndex++) {
      AtomicLongArray page = pages.get(pageIndex);
      output.writeBoolean(page != null);
      for (int index = 0; page != null && index < page.length(); index++) {
        output.writeLong(page.get(index));
      }
    }
  }

  void readFrom(DataInput input) throws IOException {
    for (int pageIndex = 0; pageIndex < pages.length(); pageIndex++) {
      if (input.readBoolean()) {
        AtomicLongArray page = getPage(pageIndex * KEYS_PER_PAGE);
        for (int index = 0; index < page.length(); index++) {
          page.setPlain(index, input.readLong());
        }
      }
    }
  }

  private AtomicLongArray getPage(int key) {
    int pageIndex = key / KEYS_PER_PAGE;
    if (pages.get(pageIndex) == null) {
      pages.compareAndSet(
          pageIndex, null, new AtomicLongArray(Math.min(capacity, KEYS_PER_PAGE) * WORDS_PER_KEY));
    }
    return requireNonNull(pages.get(pageIndex));
  }

  private static int getOffset(int key) {
    return key % KEYS_PER_PAGE * WORDS_PER_KEY;
  }
}
