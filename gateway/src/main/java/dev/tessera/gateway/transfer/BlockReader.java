package dev.tessera.gateway.transfer;

import static dev.tessera.gateway.transfer.TransferBudgets.MAX_UNRESERVED_BYTES;

import dev.tessera.gateway.transfer.MemoryBudget.Reservation;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.s3.payload.ByteSource;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a source in chunks, and joins them into blocks. Memory is reserved for one chunk at a time,
 * so a slow client holds little more than it has sent. When memory is low, blocks end early instead
 * of waiting for it, those of slow clients first (journal/slow-clients.md).
 */
final class BlockReader implements ByteSource.Listener {
  /** The most bytes of one source that are being read, hashed or stored. */
  private static final int MAX_BUFFERED_BYTES = 4 * BlobRef.MAX_LENGTH;

  /** Netty pools buffers of this size. */
  private static final int MAX_CHUNK_BYTES = 512 << 10;

  private static final int MIN_FAST_BYTES_PER_MILLI = 1 << 10;

  /** The rest of the budget is left to fast clients. */
  private static final double MAX_SLOW_UTILIZATION = 0.75;

  /** Bytes for one blob. The consumer releases {@code data}, and calls {@link #releaseBlock}. */
  record Block(ByteBuf data, List<Reservation> reservations) {}

  /** The consumer of the blocks. None of its methods throws. */
  interface Upload {
    /** Reading stops once this returns true. */
    boolean isDone();

    void writeBlock(Block block);

    void fail(Throwable failure);
  }

  private final TransferResources resources;
  private final ByteSource source;
  private final int maxShortBlockCount;
  private final int maxBlockBytes;
  private final Upload upload;
  private final ReadDelay readDelay;
  private final List<ByteBuf> chunks = new ArrayList<>(1);
  private final List<Reservation> reservations = new ArrayList<>(1);
  private long readBytes;
  private int blockBytes;
  private int bufferedBytes;

  /** The bytes that have arrived since the last slow chunk. */
  private long fastBytes;

  /** What the current read has requested, and when. */
  private int requestedBytes;

  private long requestMillis;
  private boolean hasFullReadAhead;
  private boolean reading;
  private boolean finished;

  /**
   * Creates a reader whose methods throw nothing: any exception fails {@code upload}.
   *
   * @param maxShortBlockCount a block ends early only if it has this fraction of the source
   */
  BlockReader(
      TransferResources resources,
      ByteSource source,
      int maxShortBlockCount,
      int maxBlockBytes,
      Upload upload) {
    this.resources = resources;
    this.source = source;
    this.maxShortBlockCount = maxShortBlockCount;
    this.maxBlockBytes = maxBlockBytes;
    this.upload = upload;
    readDelay = new ReadDelay(resources.getMillis());
  }

  /** Returns whether the consumer has received the last block. */
  boolean isFinished() {
    return finished;
  }

  ReadDelay getReadDelay() {
    return readDelay;
  }

  /** Frees the memory of {@code block}, and continues reading. */
  void releaseBlock(Block block) {
    releaseReservations(block.reservations);
    continueReading();
  }

  /** Ignores the write window's limit from now on, because the remaining blocks pass its queue. */
  void allowFullReadAhead() {
    hasFullReadAhead = true;
  }

  void continueReading() {
    if (reading || finished) {
      return;
    }
    if (upload.isDone()) {
      setFastBytes(0);
      chunks.forEach(ByteBuf::release);
      chunks.clear();
      releaseReservations(reservations);
      reservations.clear();
      return;
    }
    MemoryBudget budget = resources.budgets().uploads();
    long availableBytes = computeBufferLimit(budget) - bufferedBytes;
    int byteCount =
        limitChunkBytes(
            Math.clamp(
                Long.highestOneBit(Math.min(fastBytes / 2, availableBytes)),
                MAX_UNRESERVED_BYTES,
                MAX_CHUNK_BYTES));
    if (bufferedBytes == 0) {
      readChunk(new Reservation(null, limitChunkBytes(MAX_UNRESERVED_BYTES)));
    } else if (byteCount <= availableBytes && budget.tryReserveBytes(byteCount)) {
      readChunk(new Reservation(budget, byteCount));
    } else if (!hasBlocksInFlight()) {
      endBlockEarly();
    }
  }

  private boolean hasBlocksInFlight() {
    return bufferedBytes > reservations.stream().mapToInt(Reservation::byteCount).sum();
  }

  /** The limit falls with the free memory, so uploads converge on equal shares and leave some. */
  private long computeBufferLimit(MemoryBudget budget) {
    double freeFraction = (fastBytes > 0 ? 1 : MAX_SLOW_UTILIZATION) - budget.getUtilization();
    return Math.min(
        (long) (MAX_BUFFERED_BYTES * Math.min(1, 2 * freeFraction)),
        Math.max(
            hasFullReadAhead
                ? MAX_BUFFERED_BYTES
                : resources.budgets().writeWindow().getReadAheadBytes(),
            getMinBlockBytes() + MAX_UNRESERVED_BYTES));
  }

  private long getMinBlockBytes() {
    return Math.min(Math.max(source.getLength(), readBytes) / maxShortBlockCount, maxBlockBytes);
  }

  private void setFastBytes(long byteCount) {
    if ((byteCount > 0) != (fastBytes > 0)) {
      resources.budgets().writeWindow().addFastUploads(byteCount > 0 ? 1 : -1);
    }
    fastBytes = byteCount;
  }

  private int limitChunkBytes(int byteCount) {
    int limit = Math.min(byteCount, maxBlockBytes - blockBytes);
    return source.getLength() == ByteSource.UNKNOWN_LENGTH
        ? limit
        : Math.clamp(source.getLength() - readBytes, 1, limit);
  }

  private void endBlockEarly() {
    long minBlockBytes = getMinBlockBytes();
    if (blockBytes >= minBlockBytes) {
      emitBlock();
      continueReading();
      return;
    }
    reading = true;
    resources
        .budgets()
        .minimumBlocks()
        .reserveBytes(limitChunkBytes((int) minBlockBytes - blockBytes), resources.loop())
        .whenComplete((reservation, failure) -> {
          if (failure == null) {
            readChunk(reservation);
          } else {
            finishRead(failure);
          }
        });
  }

  private void readChunk(Reservation reservation) {
    reading = true;
    reservations.add(reservation);
    bufferedBytes += reservation.byteCount();
    long startMillis = resources.getMillis();
    readDelay.endPause(readBytes, startMillis);
    readFully(reservation.byteCount(), startMillis);
  }

  /**
   * Reads {@code byteCount} bytes, or to the end. The source of a copy returns one blob at a time.
   */
  private void readFully(int byteCount, long startMillis) {
    requestedBytes = byteCount;
    requestMillis = startMillis;
    try {
      source.startRead(byteCount, this);
    } catch (RuntimeException | Error failure) {
      finishRead(failure);
    }
  }

  @Override
  public void onBytesRead(ByteBuf chunk) {
    int length = chunk.readableBytes();
    long nowMillis = resources.getMillis();
    chunks.add(chunk);
    readBytes += length;
    blockBytes += length;
    if (length < requestedBytes && !source.isFinished()) {
      readFully(requestedBytes - length, nowMillis);
      return;
    }
    readDelay.startPause(nowMillis);
    boolean isFast =
        nowMillis - requestMillis
            <= Math.max(length, MAX_UNRESERVED_BYTES) / MIN_FAST_BYTES_PER_MILLI;
    setFastBytes(isFast && !source.isFinished() ? fastBytes + length : 0);
    finishRead(null);
  }

  @Override
  public void onReadFailed(Throwable failure) {
    finishRead(failure);
  }

  private void finishRead(@Nullable Throwable failure) {
    if (failure != null) {
      upload.fail(failure);
    } else if (!upload.isDone() && (source.isFinished() || blockBytes == maxBlockBytes)) {
      finished = source.isFinished();
      emitBlock();
    }
    reading = false;
    continueReading();
  }

  private void emitBlock() {
    Block block =
        new Block(
            chunks.size() == 1
                ? chunks.getFirst()
                : Unpooled.wrappedBuffer(chunks.toArray(ByteBuf[]::new)),
            List.copyOf(reservations));
    chunks.clear();
    reservations.clear();
    blockBytes = 0;
    upload.writeBlock(block);
  }

  private void releaseReservations(List<Reservation> released) {
    for (Reservation reservation : released) {
      bufferedBytes -= reservation.byteCount();
      reservation.release();
    }
  }
}
