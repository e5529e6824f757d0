package dev.tessera.metadata.state;

import dev.tessera.protocol.RingCache;
import dev.tessera.raft.KeyValueView;
import dev.tessera.raft.WriteSet;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The object rows that a node's replicas wrote last, each with the version that wrote it. A lookup
 * here costs a tenth of one in the store, and each replica looks up every key that it writes.
 */
public final class ObjectRowCache {
  private static final int BYTES_PER_INDEX_SLOT = 192;
  private static final int MAX_VALUE_LENGTH = 2_048;

  // An entry is the version, one of these kinds, and the value if there is one.
  private static final byte PRESENT = 0;
  private static final byte ABSENT = 1;
  private static final byte TOO_LONG = 2;
  private static final int HEADER_LENGTH = Long.BYTES + 1;
  private static final byte[] NO_VALUE = new byte[0];

  private final RingCache entries;
  private final AtomicLong nextGenerationId = new AtomicLong();

  public ObjectRowCache(long capacityBytes, Arena arena) {
    entries = new RingCache(capacityBytes, BYTES_PER_INDEX_SLOT, arena);
  }

  /** Starts an empty generation for a store that is at {@code version}. */
  Generation startGeneration(long version) {
    return new Generation(version);
  }

  /**
   * The entries of one replica over an interval of its log in which only batches changed objects. A
   * batch enters before the store has it, so an entry that is not newer than a view is current
   * there.
   */
  final class Generation {
    private final long id = nextGenerationId.getAndIncrement();

    /** The version up to which every batch has entered. */
    private volatile long highWatermark;

    private Generation(long version) {
      highWatermark = version;
    }

    /** Enters the changes of the batch with {@code version}. */
    void addBatch(long version, WriteSet changes) {
      for (WriteSet.Change change : changes.getChanges()) {
        if (change instanceof WriteSet.Put put && RowKeys.isObjectRow(put.key())) {
          boolean fits = put.value().length <= MAX_VALUE_LENGTH;
          putEntry(put.key(), version, fits ? PRESENT : TOO_LONG, fits ? put.value() : NO_VALUE);
        } else if (change instanceof WriteSet.Delete delete && RowKeys.isObjectRow(delete.key())) {
          putEntry(delete.key(), version, ABSENT, NO_VALUE);
        }
      }
      highWatermark = version;
    }

    /**
     * Returns {@code view}, which is at {@code version}, with this cache before its batched
     * lookups.
     */
    KeyValueView wrapView(KeyValueView view, long version) {
      return version > highWatermark ? view : new CachedView(view, version);
    }

    private void putEntry(byte[] row, long version, byte kind, byte[] value) {
      entries.put(
          createKey(row),
          ByteBuffer.allocate(HEADER_LENGTH + value.length)
              .putLong(version)
              .put(kind)
              .put(value)
              .flip());
    }

    private byte[] createKey(byte[] row) {
      return ByteBuffer.allocate(Long.BYTES + row.length).putLong(id).put(row).array();
    }

    private final class CachedView implements KeyValueView {
      private final KeyValueView view;
      private final long version;

      CachedView(KeyValueView view, long version) {
        this.view = view;
        this.version = version;
      }

      @Override
      public byte @Nullable [] get(byte[] key) {
        return view.get(key);
      }

      @Override
      public List<byte @Nullable []> getAll(List<byte[]> keys) {
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        for (byte[] key : keys) {
          byte[] cached = entries.read(createKey(key), this::copyValue);
          values.add(cached == null ? view.get(key) : cached.length == 0 ? null : cached);
        }
        return values;
      }

      @Override
      public Cursor openCursor(byte[] start, byte[] end) {
        return view.openCursor(start, end);
      }

      /** Returns no bytes for an absent row, and null if the entry is too new or has no value. */
      private byte @Nullable [] copyValue(ByteBuffer entry) {
        if (entry.getLong() > version || entry.get() == TOO_LONG) {
          return null;
        }
        byte[] value = new byte[entry.remaining()];
        entry.get(value);
        return value;
      }
    }
  }
}
