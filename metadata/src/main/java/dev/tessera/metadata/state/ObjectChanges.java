package dev.tessera.metadata.state;

import static java.util.Objects.requireNonNull;

import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.metadata.state.row.ValueBuffer;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.object.ObjectRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The objects that a batch names, as its earlier mutations have left them. */
final class ObjectChanges {
  /** The rows that are read in advance. One row can have 6 MB, and a batch thousands of keys. */
  private static final int MAX_PREFETCH_BYTES = 1 << 20;

  private final KeyValueView view;
  private final ValueBuffer buffer;
  private final Map<ObjectKey, Slot> slots = new HashMap<>();

  /** In row order, consecutive lookups and insertions share their paths through the store. */
  private final List<Slot> sortedSlots;

  /** Of the objects that were not prefetched and are unchanged, only this one is in memory. */
  private @Nullable Slot lastReadSlot;

  /** Of the changed objects, only this one is decoded. */
  private @Nullable Slot decodedSlot;

  /** One key's object. */
  final class Slot {
    private final ObjectKey key;
    private final byte[] row;
    private @Nullable ObjectRecord object;
    private ValueBuffer.@Nullable Value encodedObject;
    private @Nullable Mutation lastWriter;
    private boolean loaded;
    private boolean changed;

    private Slot(ObjectKey key) {
      this.key = key;
      this.row = RowKeys.getObjectRow(key);
    }

    /** Returns the length of the stored value. */
    private int readObject() {
      byte[] value = view.get(row);
      object = value == null ? null : ObjectRecord.CODEC.decode(value);
      loaded = true;
      return value == null ? 0 : value.length;
    }

    @Nullable ObjectRecord getObject() {
      if (!loaded && !changed) {
        if (lastReadSlot != null && !lastReadSlot.changed) {
          lastReadSlot.object = null;
          lastReadSlot.loaded = false;
        }
        lastReadSlot = this;
        readObject();
      } else if (encodedObject != null && object == null) {
        ValueBuffer.Value encoded = encodedObject;
        markDecoded();
        object = ObjectRecord.CODEC.decode(encoded.readBytes());
      }
      return object;
    }

    void setObject(@Nullable ObjectRecord newObject, Mutation writer) {
      changeObject(newObject, writer);
    }

    /** Stores an object that differs from the one in its mutation, which must not be cached. */
    void setAdjustedObject(ObjectRecord newObject) {
      changeObject(newObject, null);
    }

    private void changeObject(@Nullable ObjectRecord newObject, @Nullable Mutation writer) {
      markDecoded();
      buffer.releaseValue(encodedObject);
      encodedObject = null;
      object = newObject;
      lastWriter = writer;
      changed = true;
    }

    @SuppressWarnings("ReferenceEquality")
    private void markDecoded() {
      if (decodedSlot != null && decodedSlot != this) {
        decodedSlot.encodeObject();
      }
      decodedSlot = this;
    }

    private void encodeObject() {
      if (object != null && encodedObject == null) {
        encodedObject = buffer.addValue(ObjectRecord.CODEC.encode(object));
      }
      object = null;
    }

    private boolean hasObject() {
      return object != null || encodedObject != null;
    }

    /** Returns whether a mutation other than this very instance wrote the object last. */
    @SuppressWarnings("ReferenceEquality")
    boolean isSuperseded(Mutation mutation) {
      return changed && lastWriter != mutation;
    }
  }

  ObjectChanges(
      KeyValueView view, ValueBuffer buffer, List<WriteRequest> requests, EpochRecord record) {
    this.buffer = buffer;
    this.view = view;
    requests.forEach(this::addSlots);
    sortedSlots = new ArrayList<>(slots.values());
    sortedSlots.sort((first, second) -> Arrays.compareUnsigned(first.row, second.row));
    for (int index = 0, byteCount = 0;
        index < sortedSlots.size() && byteCount < MAX_PREFETCH_BYTES;
        index++) {
      // The cache may still have the row of a key that has moved, which would shift the read limit
      // on some replicas only.
      Slot slot = sortedSlots.get(index);
      if (record.ownsRange(KeyRange.ofKey(slot.key))) {
        byteCount += slot.readObject();
      }
    }
  }

  private void addSlots(WriteRequest request) {
    for (Mutation mutation : request.mutations()) {
      slots.computeIfAbsent(mutation.key(), Slot::new);
    }
  }

  Slot getSlot(ObjectKey key) {
    return requireNonNull(slots.get(key));
  }

  /** Returns whether the batch has written an object in {@code range}, or has one in memory. */
  boolean hasObjectIn(KeyRange range) {
    return slots.entrySet().stream()
        .anyMatch(entry -> entry.getValue().hasObject() && range.contains(entry.getKey()));
  }

  void saveTo(WriteSet changes) {
    if (decodedSlot != null) {
      decodedSlot.encodeObject();
    }
    for (Slot slot : sortedSlots) {
      if (slot.encodedObject != null) {
        slot.encodedObject.saveTo(changes, slot.row);
      } else if (slot.changed) {
        changes.delete(slot.row);
      }
    }
  }
}
