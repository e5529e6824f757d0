package dev.tessera.metadata.state.cache;

import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.row.RowKeys;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.rpc.RpcException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the objects that a large batch replaces on several threads (journal/apply-thread.md). The
 * state machine never waits for them: it reads by itself each row that they have not reached. It
 * gets the same values either way, because the store does not change until {@link #close}.
 */
public final class PrefetchingView implements KeyValueView, AutoCloseable {
  /** A batch grows to this size only if the group falls behind, as when its reads need the disk. */
  static final int MIN_MUTATION_COUNT = 256;

  static final int TASK_COUNT = 3;

  /** One row can have 6 MB, so a task ends with the row that reaches this. */
  static final int MAX_BYTES_PER_TASK = 1 << 20;

  /** Marks a row that the state machine has read, or is reading. */
  private static final Optional<byte[]> CONSUMED = Optional.of(new byte[0]);

  private final KeyValueView view;
  private final List<ObjectKey> keys;
  private final Map<ByteBuffer, Optional<byte[]>> valuesByRow;
  private volatile boolean isClosed;

  private PrefetchingView(KeyValueView view, List<ObjectKey> keys) {
    this.view = view;
    this.keys = keys;
    valuesByRow = new ConcurrentHashMap<>(keys.size());
  }

  /**
   * Starts to read the objects of {@code requests} from {@code view}, which must be thread-safe for
   * object rows.
   */
  public static PrefetchingView start(
      KeyValueView view, List<WriteRequest> requests, Executor executor) {
    List<ObjectKey> keys = new ArrayList<>();
    if (requests.stream().mapToInt(request -> request.mutations().size()).sum()
        >= MIN_MUTATION_COUNT) {
      for (WriteRequest request : requests) {
        request.mutations().stream().map(Mutation::key).forEach(keys::add);
      }
    }
    PrefetchingView prefetching = new PrefetchingView(view, keys);
    try {
      for (int index = 0; index < TASK_COUNT && !keys.isEmpty(); index++) {
        int taskIndex = index;
        executor.execute(() -> prefetching.readRows(taskIndex));
      }
    } catch (RejectedExecutionException | RpcException _) {
      // The pool is full, so the state machine reads more rows by itself.
    }
    return prefetching;
  }

  /** Starts at the end, because the state machine reads ascending names from the start. */
  private void readRows(int taskIndex) {
    long byteCount = 0;
    try {
      for (int index = keys.size() - 1 - taskIndex;
          index >= 0 && byteCount < MAX_BYTES_PER_TASK && !isClosed;
          index -= TASK_COUNT) {
        ByteBuffer row = ByteBuffer.wrap(RowKeys.getObjectRow(keys.get(index)));
        if (!valuesByRow.containsKey(row)) {
          byte[] value = view.get(row.array());
          valuesByRow.putIfAbsent(row, Optional.ofNullable(value));
          byteCount += value == null ? 0 : value.length;
        }
      }
    } catch (RpcException _) {
      // The store has closed, or has reported its own failure.
    }
  }

  @Override
  @SuppressWarnings({"ReferenceEquality", "OptionalEquality"})
  public byte @Nullable [] get(byte[] key) {
    if (keys.isEmpty() || !RowKeys.isObjectRow(key)) {
      return view.get(key);
    }
    if (isClosed) {
      throw new IllegalStateException("The view is closed, so its rows may be outdated");
    }
    Optional<byte[]> value = valuesByRow.put(ByteBuffer.wrap(key), CONSUMED);
    return value == null || value == CONSUMED ? view.get(key) : value.orElse(null);
  }

  @Override
  public Cursor openCursor(byte[] start, byte[] end) {
    return view.openCursor(start, end);
  }

  /** Ends the tasks. Call it before the store changes. */
  @Override
  public void close() {
    isClosed = true;
  }
}
