package dev.tessera.raft.jraft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.disk.WriteSet;
import dev.tessera.raft.StateMachine;
import dev.tessera.rpc.Empty;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Stores each entry as a key, counts the entries in a row, and returns the count. */
final class RowStateMachine implements StateMachine<Long> {
  static final String FAILING_ENTRY = "fail";
  static final String LOWERING_ENTRY = "lower";
  static final byte UNCOMPARED_TABLE = 'U';
  private static final byte[] COUNT_KEY = {1};
  private static final int VALUE_BYTES = 1000;
  private static final int UNLIMITED_PERMIT_COUNT = 1 << 24;

  volatile KeyValueStore store;
  volatile long leaderTerm;
  volatile long entryCount;
  volatile boolean failsOnRequest;
  volatile boolean hasOutvotedPeer;
  volatile long cleanedBeforeMillis;
  volatile CompletableFuture<Empty> applyStall = completedFuture(Empty.INSTANCE);

  /** Each entry takes one permit. */
  volatile Semaphore applyPermits = new Semaphore(UNLIMITED_PERMIT_COUNT);

  @Override
  public void restore(KeyValueStore restored) {
    store = restored;
    byte[] count = restored.get(COUNT_KEY);
    entryCount = count == null ? 0 : ByteBuffer.wrap(count).getLong();
  }

  @Override
  public Long apply(long index, long term, byte[] entry) {
    if (failsOnRequest && new String(entry, UTF_8).equals(FAILING_ENTRY)) {
      throw new IllegalStateException("Requested failure");
    }
    if (new String(entry, UTF_8).equals(LOWERING_ENTRY)) {
      cleanedBeforeMillis /= 2;
    }
    applyStall.join();
    applyPermits.acquireUninterruptibly();
    long count = entryCount + 1;
    WriteSet changes = new WriteSet();
    changes.put(Arrays.copyOf(entry, Math.min(entry.length, 16)), new byte[VALUE_BYTES]);
    changes.put(COUNT_KEY, ByteBuffer.allocate(Long.BYTES).putLong(count).array());
    store.write(changes, index);
    entryCount = count;
    return count;
  }

  @Override
  public void onLeaderStart(long term) {
    leaderTerm = term;
  }

  @Override
  public void onLeaderStop() {
    leaderTerm = 0;
  }

  @Override
  public boolean isComparedTable(byte table) {
    return table != UNCOMPARED_TABLE;
  }

  @Override
  public void onReplicaOutvoted(long index) {
    hasOutvotedPeer = true;
  }

  @Override
  public long getCleanedBeforeMillis() {
    return cleanedBeforeMillis;
  }

  void removeStalls() {
    applyStall.complete(Empty.INSTANCE);
    applyPermits.release(UNLIMITED_PERMIT_COUNT);
  }

  List<String> listKeys() {
    List<String> keys = new ArrayList<>();
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot();
        KeyValueView.Cursor cursor = snapshot.openCursor(new byte[] {2}, new byte[] {-1})) {
      for (; cursor.isValid(); cursor.next()) {
        keys.add(new String(cursor.getKey(), UTF_8));
      }
    }
    return keys;
  }
}
