package dev.tessera.metadata.state;

import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.ValueBuffer;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import java.util.ArrayList;
import java.util.List;

/** The blobs that gain their reference in one batch, and those that lose their last one. */
final class BlobChanges {
  /**
   * Without back references, a batch queues at most this many blobs, in one row, and leaves the
   * others to the first orphan sweep. That is part of the format of earlier releases' logs.
   */
  static final int MAX_UNINDEXED_BLOB_COUNT = 640_000;

  /** The parts of one upload can have 12 million blobs, whose rows {@link ValueBuffer} spills. */
  private static final int MAX_ROW_BLOB_COUNT = 4096;

  private final boolean hasBackReferences;
  private final long clockMillis;
  private final ValueBuffer buffer;
  private final WriteSet changes;
  private final List<BlobRef> garbage = new ArrayList<>();
  private GarbageQueue queue;

  BlobChanges(
      GarbageQueue queue,
      boolean hasBackReferences,
      long clockMillis,
      ValueBuffer buffer,
      WriteSet changes) {
    this.queue = queue;
    this.hasBackReferences = hasBackReferences;
    this.clockMillis = clockMillis;
    this.buffer = buffer;
    this.changes = changes;
  }

  void addReferences(ObjectKey owner, List<BlobRef> blobs) {
    if (hasBackReferences) {
      BackReferences.addRows(owner, blobs, changes);
    }
  }

  void addGarbage(List<BlobRef> blobs) {
    for (BlobRef blob : blobs) {
      if (garbage.size() < MAX_UNINDEXED_BLOB_COUNT) {
        garbage.add(blob);
      }
      if (hasBackReferences && garbage.size() == MAX_ROW_BLOB_COUNT) {
        saveGarbage();
      }
    }
  }

  /** Appends the remaining garbage, and returns the queue. */
  GarbageQueue saveGarbage() {
    if (!garbage.isEmpty()) {
      queue =
          queue.appendRow(
              new GarbageQueue.Row(clockMillis, garbage, hasBackReferences), buffer, changes);
      garbage.clear();
    }
    return queue;
  }
}
