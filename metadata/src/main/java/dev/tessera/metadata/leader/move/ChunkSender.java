package dev.tessera.metadata.leader.move;

import dev.tessera.metadata.leader.term.GroupCaller;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.RangeExport;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sends the chunks of a move to the destination's log, several at a time. The destination rejects a
 * chunk that has overtaken another. So a failed chunk is sent again once all earlier ones are
 * acknowledged. In that position it fails the copy if it is rejected, or after a few attempts.
 *
 * <p>The destination's own writes wait behind the chunks in flight, and its leader hands over if it
 * applies them 400 ms later than a follower. So the window shrinks when the calls become slower.
 */
final class ChunkSender {
  /** The speeds of a copy. */
  enum Pace {
    ONE_CHUNK,
    ADAPTIVE,
    FULL_WINDOW
  }

  private static final int MAX_WINDOW_SIZE = 8;

  /** How much longer than the fastest call one may take without shrinking the window. */
  private static final long MAX_QUEUEING_MILLIS = 120;

  /** The destination commits up to a window of chunks before this one. */
  private static final long CHUNK_TIMEOUT_MILLIS = 5_000;

  // A long copy outlasts a brief suspicion or a failover of the destination's leader.
  private static final int MAX_FAILURE_COUNT = 8;
  private static final long RETRY_DELAY_MILLIS = 200;

  private static final class Chunk {
    final byte[] entry;
    final CompletableFuture<Empty> acknowledged = new CompletableFuture<>();
    boolean isAcknowledged;
    boolean needsResending;
    int failureCount;

    Chunk(byte[] entry) {
      this.entry = entry;
    }
  }

  private final LeaderTerm term;
  private final GroupCaller destination;
  private final Supplier<Pace> getPace;
  private final Queue<Chunk> unsent = new ArrayDeque<>();
  private final Deque<Chunk> window = new ArrayDeque<>();
  private long acknowledgedByteCount;
  private long lastCallMillis;
  private long minCallMillis = Long.MAX_VALUE;
  private int adaptiveWindowSize = 1;
  private boolean isStopped;

  ChunkSender(LeaderTerm term, GroupCaller destination, Supplier<Pace> getPace) {
    this.term = term;
    this.destination = destination;
    this.getPace = getPace;
  }

  long getAcknowledgedByteCount() {
    return acknowledgedByteCount;
  }

  /** Returns about how long the destination would need for {@code byteCount} more bytes. */
  long estimateMillis(long byteCount) {
    long windowBytes = (long) adaptiveWindowSize * RangeExport.CHUNK_BYTES;
    return lastCallMillis * Math.max(1, Math.ceilDiv(byteCount, windowBytes));
  }

  /** Records the duration of a call that has committed an entry on the destination. */
  void recordCall(long millis) {
    lastCallMillis = millis;
    minCallMillis = Math.min(minCallMillis, millis);
    int step = millis - minCallMillis > MAX_QUEUEING_MILLIS ? -1 : 1;
    adaptiveWindowSize = Math.clamp(adaptiveWindowSize + step, 1, MAX_WINDOW_SIZE);
  }

  /** Completes when the destination has committed {@code entry} and all earlier ones. */
  CompletableFuture<Empty> sendChunk(byte[] entry) {
    Chunk chunk = new Chunk(entry);
    unsent.add(chunk);
    fillWindow();
    return chunk.acknowledged;
  }

  void stop() {
    isStopped = true;
    unsent.clear();
  }

  private int getWindowSize() {
    return switch (getPace.get()) {
      case ONE_CHUNK -> 1;
      case ADAPTIVE -> adaptiveWindowSize;
      case FULL_WINDOW -> MAX_WINDOW_SIZE;
    };
  }

  private void fillWindow() {
    while (!window.isEmpty() && window.getFirst().isAcknowledged) {
      Chunk first = window.removeFirst();
      acknowledgedByteCount += first.entry.length;
      first.acknowledged.complete(Empty.INSTANCE);
    }
    if (!isStopped && !window.isEmpty() && window.getFirst().needsResending) {
      window.getFirst().needsResending = false;
      callDestination(window.getFirst());
    }
    while (!isStopped
        && !unsent.isEmpty()
        && window.size() < getWindowSize()
        && window.stream().noneMatch(chunk -> chunk.needsResending || chunk.failureCount > 0)) {
      window.add(unsent.remove());
      callDestination(window.getLast());
    }
  }

  private void callDestination(Chunk chunk) {
    boolean isFirst = chunk == window.getFirst();
    long startMillis = term.getMillis();
    Futures.onComplete(
        destination.callLeader(
            MoveRpc.IMPORT_CHUNK,
            new MoveRpc.ImportChunkRequest(destination.getGroupId(), chunk.entry),
            CHUNK_TIMEOUT_MILLIS),
        _ -> {
          recordCall(term.getMillis() - startMillis);
          chunk.isAcknowledged = true;
          fillWindow();
        },
        failure -> {
          if (!isFirst) {
            chunk.needsResending = true;
            fillWindow();
          } else if (RpcException.hasCode(failure, RpcException.Code.INVALID)
              || ++chunk.failureCount == MAX_FAILURE_COUNT) {
            stop();
            chunk.acknowledged.completeExceptionally(failure);
          } else {
            term.schedule(
                RETRY_DELAY_MILLIS,
                () -> {
                  chunk.needsResending = true;
                  fillWindow();
                });
          }
        });
  }
}
