package dev.tessera.simulation;

import dev.tessera.disk.InMemoryKeyValueStore;
import dev.tessera.disk.WriteSet;
import dev.tessera.protocol.ObjectKey;
import java.nio.ByteBuffer;
import java.util.List;

/** Removes an object's row from a leader's store alone, and requests a move of that key. */
final class LostRow {
  private static final int MOVE_MILLIS = 2_000;

  private LostRow() {}

  /** No client may access the key meanwhile. Restores the row, as a rebuild would. */
  static void moveFromDivergedLeader(
      Cluster cluster, Administrator administrator, ReferenceModel model) {
    Simulator simulator = cluster.getSimulator();
    List<ObjectKey> keys =
        KeySpace.KEYS.stream().filter(key -> model.getObject(key) != null).toList();
    if (keys.isEmpty()) {
      return;
    }
    ObjectKey key = simulator.drawElement(keys);
    SimulatedGroup source = cluster.getGroup(cluster.findOwnerId(key));
    InMemoryKeyValueStore store = source.getLeader().getStore();
    byte[] value = source.getStore().get(getObjectRow(key));
    writeRow(store, getObjectRow(key), null);
    administrator.moveIdleRange(key);
    simulator.runFor(MOVE_MILLIS);
    if (cluster.findOwnerId(key) == source.getId()) {
      writeRow(store, getObjectRow(key), value);
    }
  }

  static byte[] getObjectRow(ObjectKey key) {
    return ByteBuffer.allocate(1 + key.bytes().length).put((byte) 'O').put(key.bytes()).array();
  }

  /** Bypasses the log. Deletes {@code row} if {@code value} is null. */
  static void writeRow(InMemoryKeyValueStore store, byte[] row, byte[] value) {
    WriteSet changes = new WriteSet();
    if (value == null) {
      changes.delete(row);
    } else {
      changes.put(row, value);
    }
    store.write(changes, store.getAppliedIndex());
  }
}
