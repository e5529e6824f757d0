package dev.tessera.disk.store;

import dev.tessera.disk.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** One reader's handle on a shared snapshot. */
final class SnapshotView implements KeyValueStore.Snapshot {
  private final Database database;
  private final Database.SharedSnapshot shared;
  private boolean closed;

  SnapshotView(Database database) {
    this.database = database;
    shared = database.retainSnapshot();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    checkOpen();
    return database.get(shared.options, key);
  }

  @Override
  public Cursor openCursor(byte[] start, byte[] end) {
    checkOpen();
    return new RocksDbCursor(database, shared, start, end);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      shared.references.release();
    }
  }

  private void checkOpen() {
    if (closed) {
      throw new IllegalStateException("The snapshot is closed");
    }
  }
}
