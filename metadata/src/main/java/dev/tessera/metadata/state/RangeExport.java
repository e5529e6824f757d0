package dev.tessera.metadata.state;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.WriteSet;
import dev.tessera.metadata.state.row.RowKeys.RowRange;
import dev.tessera.protocol.KeyRange;
import dev.tessera.rpc.RpcException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * One replica's stream of a moving range, in memory. The log divides it into segments: each has the
 * range's changes since the previous one, and may have the next page of a scan at its own log
 * index. All replicas compute the same segments, so the leader can compare their digests.
 *
 * <p>The state machine's thread records changes and ends segments. The read executor encodes them,
 * one at a time. The other methods are callable from any thread.
 */
public final class RangeExport {
  /** A chunk ends with the row that reaches this size. */
  public static final int CHUNK_BYTES = 512 << 10;

  /** A replica that falls further behind, as during the replay of its log, cancels its export. */
  private static final int MAX_QUEUED_SEGMENT_COUNT = 16;

  private static final int MAX_DIGEST_COUNT = 64;
  private static final long MAX_BUFFERED_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** The heap of a change, apart from its key and value. */
  private static final int CHANGE_OVERHEAD_BYTES = 64;

  /**
   * A part of the stream.
   *
   * @param entries the log entries for the destination; empty on a replica that does not send
   * @param changeByteCount {@link #getChangeByteCount} at the end of the segment
   */
  public record Segment(
      List<byte[]> entries, boolean isScanFinished, long changeByteCount, byte[] digest) {}

  private record QueuedSegment(
      List<WriteSet.Change> changes,
      long changeByteCount,
      KeyValueStore.Snapshot snapshot,
      int maxPageBytes,
      CompletableFuture<Segment> result) {}

  private final MoveState.MoveId id;
  private final List<RowRange> rowRanges;
  private final SegmentEncoder encoder;
  private final Executor readExecutor;
  private final boolean keepsEntries;

  // Confined to the state machine's thread.
  private List<WriteSet.Change> changes = new ArrayList<>();

  // Guarded by this. The first segment of the queue is being encoded.
  private final Queue<QueuedSegment> queue = new ArrayDeque<>();
  private final Map<Integer, CompletableFuture<Segment>> results = new HashMap<>();
  private int segmentCount;

  private volatile long changeByteCount;
  private volatile long encodedChangeByteCount;
  private volatile @Nullable String cancelReason;

  RangeExport(MoveState.MoveId id, KeyRange range, Executor readExecutor, boolean keepsEntries) {
    this.id = id;
    this.rowRanges = RangeRows.listRowRanges(range);
    this.encoder = new SegmentEncoder(id, range);
    this.readExecutor = readExecutor;
    this.keepsEntries = keepsEntries;
  }

  public MoveState.MoveId getId() {
    return id;
  }

  /** Returns the number of segments that have ended. */
  public synchronized int getSegmentCount() {
    return segmentCount;
  }

  /** Returns the size of all changes that have been recorded. */
  public long getChangeByteCount() {
    return changeByteCount;
  }

  /** Fails unless the segment has ended, and is recent. */
  public synchronized CompletableFuture<Segment> awaitSegment(int segmentIndex) {
    CompletableFuture<Segment> result = results.get(segmentIndex);
    return result == null
        ? failedFuture(createException("has no segmentIndex=" + segmentIndex))
        : result;
  }

  /** Like {@link #awaitSegment}, and releases the segment's entries. */
  public synchronized CompletableFuture<Segment> takeSegment(int segmentIndex) {
    CompletableFuture<Segment> result = awaitSegment(segmentIndex);
    results.remove(segmentIndex);
    return result;
  }

  /** Call it before the store writes {@code writeSet}, which ends the life of spilled values. */
  void recordChanges(WriteSet writeSet) {
    for (WriteSet.Change change : writeSet.getChanges()) {
      if (cancelReason != null) {
        return;
      }
      switch (change) {
        case WriteSet.Put put -> {
          if (containsRow(put.key())) {
            addChange(put, put.key().length + put.value().length);
          }
        }
        case WriteSet.SpilledPut put -> {
          if (containsRow(put.key())) {
            byte[] value = put.value().get();
            addChange(new WriteSet.Put(put.key(), value), put.key().length + value.length);
          }
        }
        case WriteSet.Delete delete -> {
          if (containsRow(delete.key()) && !RangeRows.expiresByItself(delete.key())) {
            addChange(delete, delete.key().length);
          }
        }
        case WriteSet.DeleteRange deleted -> recordRangeDeletion(deleted);
      }
    }
  }

  /** Call it while {@code store} is at the log index that ends the segment. */
  void endSegment(KeyValueStore store, int maxPageBytes) {
    CompletableFuture<Segment> result = new CompletableFuture<>();
    boolean startsEncoder;
    synchronized (this) {
      results.remove(segmentCount - MAX_DIGEST_COUNT);
      results.put(segmentCount++, result);
      if (queue.size() == MAX_QUEUED_SEGMENT_COUNT) {
        cancel("queuedSegmentCount=" + queue.size() + " is the limit");
      }
      if (cancelReason != null) {
        result.completeExceptionally(createException("is canceled"));
        return;
      }
      queue.add(
          new QueuedSegment(changes, changeByteCount, store.openSnapshot(), maxPageBytes, result));
      startsEncoder = queue.size() == 1;
    }
    changes = new ArrayList<>();
    if (startsEncoder) {
      scheduleEncoding();
    }
  }

  /** Fails the segments that are not encoded yet, and all later ones. */
  void cancel(String reason) {
    cancelReason = reason;
    changes = new ArrayList<>();
  }

  private boolean containsRow(byte[] row) {
    for (RowRange rows : rowRanges) {
      if (rows.contains(row)) {
        return true;
      }
    }
    return false;
  }

  private void recordRangeDeletion(WriteSet.DeleteRange deleted) {
    for (RowRange rows : rowRanges) {
      RowRange common = rows.intersect(new RowRange(deleted.start(), deleted.end()));
      if (!common.isEmpty() && !RangeRows.expiresByItself(common.start())) {
        addChange(
            new WriteSet.DeleteRange(common.start(), common.end()),
            common.start().length + common.end().length);
      }
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the state machine's thread writes it.
  private void addChange(WriteSet.Change change, int byteCount) {
    changes.add(change);
    changeByteCount += CHANGE_OVERHEAD_BYTES + byteCount;
    if (changeByteCount - encodedChangeByteCount > MAX_BUFFERED_BYTES) {
      cancel("its changes exceed maxBufferedBytes=" + MAX_BUFFERED_BYTES);
    }
  }

  /** One task encodes one segment, so that clients' reads get the executor in between. */
  private void scheduleEncoding() {
    try {
      readExecutor.execute(this::encodeNextSegment);
    } catch (RejectedExecutionException | RpcException queueFull) {
      cancelReason = "the queue of reads is full";
      encodeNextSegment();
    }
  }

  private void encodeNextSegment() {
    QueuedSegment next;
    synchronized (this) {
      next = queue.element();
    }
    try (KeyValueStore.Snapshot snapshot = next.snapshot) {
      if (cancelReason != null) {
        throw createException("is canceled");
      }
      SegmentEncoder.EncodedSegment encoded =
          encoder.encodeSegment(next.changes, snapshot, next.maxPageBytes);
      encodedChangeByteCount = next.changeByteCount;
      next.result.complete(
          new Segment(
              keepsEntries ? encoded.entries() : List.of(),
              encoded.isScanFinished(),
              next.changeByteCount,
              encoded.digest()));
    } catch (RuntimeException failure) {
      // Every later segment would lack the rows of this one.
      cancelReason = Objects.requireNonNullElse(cancelReason, "an earlier segment has failed");
      next.result.completeExceptionally(failure);
    }
    if (removeEncodedSegment()) {
      scheduleEncoding();
    }
  }

  /** Returns whether another segment is queued. */
  private synchronized boolean removeEncodedSegment() {
    queue.remove();
    return !queue.isEmpty();
  }

  private RpcException createException(String state) {
    String reason = cancelReason;
    return new RpcException(
        RpcException.Code.UNAVAILABLE,
        "The export of move=" + id + " " + state + (reason == null ? "" : ", because " + reason));
  }
}
