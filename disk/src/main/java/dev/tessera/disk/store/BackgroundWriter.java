package dev.tessera.disk.store;

import dev.tessera.disk.WriteSet;
import dev.tessera.rpc.RpcException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Inserts one large write into RocksDB while the state machine evaluates the next entry
 * (journal/storage-request-cost.md). Until the insertion has ended, the state machine reads the
 * write's rows from memory, and every other access to the store waits. So the write counts as
 * applied from its start, and a crash loses it like any other unflushed write.
 */
final class BackgroundWriter {
  /** A smaller write takes less time than waking a thread is worth. */
  static final int MIN_CHANGE_COUNT = 128;

  private static final long IDLE_SECONDS = 30;

  /** Has at most one task, because each write waits for the previous one. */
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          0,
          1,
          IDLE_SECONDS,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("store-write").daemon().factory());

  /** {@code changesByKey} has the last change of each key. */
  private record Write(
      CompletableFuture<?> result, Map<ByteBuffer, WriteSet.Change> changesByKey) {}

  /** Null if the last write was not in the background. Set on the state machine's thread. */
  private volatile @Nullable Write lastWrite;

  /** Returns whether {@code changes} are many, and only puts and deletions of single rows. */
  static boolean canWrite(WriteSet changes) {
    return changes.getChanges().size() >= MIN_CHANGE_COUNT
        && changes.getChanges().stream()
            .allMatch(
                change -> change instanceof WriteSet.Put || change instanceof WriteSet.Delete);
  }

  /** Runs {@code write}, which stores {@code changes}. {@link #finishWrite} must precede it. */
  void startWrite(WriteSet changes, Runnable write) {
    if (lastWrite != null) {
      throw new IllegalStateException("The previous write has not been finished");
    }
    Map<ByteBuffer, WriteSet.Change> changesByKey = HashMap.newHashMap(changes.getChanges().size());
    for (WriteSet.Change change : changes.getChanges()) {
      byte[] key =
          change instanceof WriteSet.Put put ? put.key() : ((WriteSet.Delete) change).key();
      changesByKey.put(ByteBuffer.wrap(key), change);
    }
    lastWrite = new Write(CompletableFuture.runAsync(write, executor), changesByKey);
  }

  /** Like {@link #awaitWrite}, on the state machine's thread, before its next write. */
  void finishWrite() {
    awaitWrite();
    lastWrite = null;
  }

  /** Returns the change of {@code key} that RocksDB may still lack, or null. */
  WriteSet.@Nullable Change findChange(byte[] key) {
    Write write = lastWrite;
    return write == null || write.result().state() == Future.State.SUCCESS
        ? null
        : write.changesByKey().get(ByteBuffer.wrap(key));
  }

  /**
   * Waits until RocksDB has every write that has started. Callable from any thread.
   *
   * @throws RpcException {@code UNAVAILABLE} if one has failed, from then on
   */
  void awaitWrite() {
    Write write = lastWrite;
    if (write == null) {
      return;
    }
    try {
      write.result().join();
    } catch (CompletionException failure) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE, "The store has lost a write: " + failure.getCause());
    }
  }
}
