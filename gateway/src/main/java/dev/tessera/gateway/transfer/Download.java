package dev.tessera.gateway.transfer;

import static dev.tessera.gateway.transfer.TransferBudgets.MAX_UNRESERVED_BYTES;

import dev.tessera.gateway.blob.BlobReadListener;
import dev.tessera.gateway.encryption.DataKey;
import dev.tessera.gateway.transfer.ContentReader.Slice;
import dev.tessera.gateway.transfer.MemoryBudget.Reservation;
import dev.tessera.protocol.object.Content;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.ByteRange;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.server.ResponseStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Streams a range of an object to a connection. It never waits for memory: a fast client gets large
 * slices that are read ahead. Any other gets slices that last it a second, with one read ahead, or
 * small ones without read-ahead if memory is scarce (journal/slow-clients.md).
 */
public final class Download implements ResponseStream {
  /**
   * Netty pools buffers of up to 1 MiB, and maps and zeroes any larger one for each use. A slice's
   * frame also holds its checksums, and one more block if the slice is not aligned.
   */
  private static final int SLICE_BYTES = 896 << 10;

  private static final int MAX_PREFETCHED_BYTES = 3 * SLICE_BYTES;

  /**
   * A player requests the rest of a video, and closes the connection when it seeks or has enough.
   * So such a download starts with this much, and reads ahead only as much as it has sent.
   */
  private static final int FIRST_PLAYBACK_BYTES = 256 << 10;

  /** The shorter reads add little to the cost of a download of this length. */
  private static final long MIN_PLAYBACK_LENGTH = 16 << 20;

  /** Limits the reads of an object that was stored in short blobs. */
  private static final int MAX_PREFETCHED_SLICES = 16;

  /** A client is slow if it receives less than one slice in this time. */
  static final long RATE_PERIOD_MILLIS = 250;

  /**
   * A buffer cannot be taken back from a connection. Above this utilization of the budget, a
   * connection therefore gets only unreserved copies, so slow clients cannot hold the rest.
   */
  private static final double MAX_ZERO_COPY_UTILIZATION = 0.5;

  /** Below this utilization of the budget, a slow client gets read-ahead and long slices. */
  private static final double MAX_SLOW_SLICE_UTILIZATION = 0.25;

  private static final long SLOW_SLICE_MILLIS = 1_000;

  /** The references of the largest single PUT, or of 14 GiB in full blobs. */
  private static final int MAX_UNRESERVED_REFERENCE_BYTES = 128 << 10;

  private final TransferResources resources;
  private final MemoryBudget budget;
  private final ContentReader reader;
  private final ReadAdmission admission;
  private final Reservation referenceReservation;
  private final Runnable releaseBlobs;
  private final Queue<Prefetch> prefetches = new ArrayDeque<>(4);

  /** The bytes of {@link #prefetches} that the connection has not taken. */
  private int prefetchedBytes;

  /** The limit of {@link #prefetchedBytes}. */
  private int readAheadBytes = MAX_PREFETCHED_BYTES;

  private long takenBytes;

  private @Nullable Reservation sendingReservation;
  private @Nullable Future<?> rateCheck;

  /** The bytes of the current rate sample, and the time in which the client received them. */
  private long sampleBytes;

  private long sampleMillis;
  private long sendStartMillis;
  private boolean waitingForStorage;
  private boolean slow;
  private boolean isClosed;
  private int slowSliceBytes;

  /** Gets one call: {@code onBlobRead} if the range fits in one buffer, or one of the others. */
  public interface Listener extends BlobReadListener, ReadAdmission {
    void onStreamStarted(ByteBuf firstBuffer, ResponseStream rest);
  }

  /** Decides when a slice of a stream is read. */
  public interface ReadAdmission {
    CompletableFuture<ByteBuf> admitRead(int byteCount, Supplier<CompletableFuture<ByteBuf>> read);
  }

  private record Prefetch(CompletableFuture<ByteBuf> data, Reservation reservation) {}

  Download(TransferResources resources, ContentReader reader, ReadAdmission admission) {
    this.admission = admission;
    this.resources = resources;
    this.budget = resources.budgets().downloads();
    this.reader = reader;
    this.sendStartMillis = resources.getMillis();
    int referenceBytes = reader.estimateBytes();
    boolean needsReservation = referenceBytes > MAX_UNRESERVED_REFERENCE_BYTES;
    if (needsReservation && !budget.tryReserveBytes(referenceBytes)) {
      throw S3Error.SLOW_DOWN.withMessage(
          "No memory is free for a download of length=" + reader.getLength() + ". Request ranges.");
    }
    this.referenceReservation = new Reservation(needsReservation ? budget : null, referenceBytes);
    this.releaseBlobs = reader.retainBlobs();
  }

  /**
   * Reads the first bytes of {@code range}. Throws if no memory is free for its references.
   *
   * @param key the data key of {@code content}, or null
   * @param isOpenEnded whether the client has requested a range without an end
   */
  public static void start(
      TransferResources resources,
      Content content,
      @Nullable DataKey key,
      ByteRange range,
      boolean isOpenEnded,
      Listener listener) {
    ContentReader reader = new ContentReader(resources.blobs(), content, key, range);
    Slice first = reader.takeNextSlice(MAX_UNRESERVED_BYTES);
    if (reader.isFinished()) {
      reader.startRead(first, listener);
      return;
    }
    reader.rewindBytes(first.length());
    Download download = new Download(resources, reader, listener);
    if (range.length() >= MIN_PLAYBACK_LENGTH || (isOpenEnded && range.length() > SLICE_BYTES)) {
      download.readAheadBytes = FIRST_PLAYBACK_BYTES;
    }
    download
        .readNext()
        .whenComplete((data, failure) -> {
          if (failure == null) {
            listener.onStreamStarted(data, download);
          } else {
            download.close();
            listener.onBlobReadFailed(
                Futures.unwrap(failure) instanceof RuntimeException cause
                    ? cause
                    : new CompletionException(failure));
          }
        });
  }

  @Override
  public CompletableFuture<ByteBuf> readNext() {
    releaseSentBuffer();
    updateRate();
    prefetchSlices();
    waitingForStorage = true;
    return prefetches.element().data.thenApply(this::takeBuffer);
  }

  @Override
  public void close() {
    isClosed = true;
    if (rateCheck != null) {
      rateCheck.cancel(false);
    }
    releaseSentBuffer();
    discardPrefetches();
    referenceReservation.release();
    releaseBlobs.run();
  }

  private boolean isMemoryLow() {
    return budget.getUtilization() > MAX_ZERO_COPY_UTILIZATION;
  }

  private void prefetchSlices() {
    int sliceBytes = Math.min(SLICE_BYTES, readAheadBytes);
    while (!slow
        && !reader.isFinished()
        && prefetches.size() < MAX_PREFETCHED_SLICES
        && prefetchedBytes
            <= Math.min(
                isMemoryLow() ? SLICE_BYTES / 2 : readAheadBytes, readAheadBytes - sliceBytes)) {
      if (!tryPrefetchReserved(sliceBytes)) {
        break;
      }
    }
    if (slow) {
      prefetchSlowSlices();
    }
    if (prefetches.isEmpty()) {
      prefetchSlice(reader.takeNextSlice(MAX_UNRESERVED_BYTES), null);
    }
  }

  /** Slices shrink before the limit, so that all slow clients share it. */
  private void prefetchSlowSlices() {
    while (!reader.isFinished() && prefetches.size() < MAX_PREFETCHED_SLICES) {
      double freeShare = 1 - budget.getUtilization() / MAX_SLOW_SLICE_UTILIZATION;
      int sliceBytes =
          Math.max(MAX_UNRESERVED_BYTES, (int) (slowSliceBytes * Math.min(1, 2 * freeShare)));
      // Half a slice must follow the next buffer, because the last slice of a blob may be short.
      boolean isAhead = prefetches.size() > 1 && prefetchedBytes >= sliceBytes * 3 / 2;
      if (freeShare <= 0 || isAhead || !tryPrefetchReserved(sliceBytes)) {
        return;
      }
    }
  }

  private boolean tryPrefetchReserved(int maxBytes) {
    Slice slice = reader.takeNextSlice(maxBytes);
    boolean isReserved = budget.tryReserveBytes(slice.length());
    if (isReserved) {
      prefetchSlice(slice, budget);
    } else {
      reader.rewindBytes(slice.length());
    }
    return isReserved;
  }

  private void prefetchSlice(Slice slice, @Nullable MemoryBudget source) {
    prefetchedBytes += slice.length();
    prefetches.add(
        new Prefetch(
            admission.admitRead(slice.length(), () -> readUnlessClosed(slice)),
            new Reservation(source, slice.length())));
  }

  private CompletableFuture<ByteBuf> readUnlessClosed(Slice slice) {
    return isClosed
        ? CompletableFuture.completedFuture(Unpooled.EMPTY_BUFFER)
        : Futures.startOperation(() -> reader.readSlice(slice));
  }

  /** Returns the connection's next buffer from {@code data}, the rest of the first prefetch. */
  private ByteBuf takeBuffer(ByteBuf data) {
    waitingForStorage = false;
    ByteBuf buffer = data;
    if (prefetches.element().reservation.budget() != null && !isMemoryLow()) {
      sendingReservation = prefetches.remove().reservation;
    } else {
      // An unreserved slice is copied too, because it would retain the frame of its whole batch.
      int length = Math.min(data.readableBytes(), MAX_UNRESERVED_BYTES);
      buffer = ByteBufAllocator.DEFAULT.directBuffer(length).writeBytes(data, length);
      if (!data.isReadable()) {
        data.release();
        prefetches.remove().reservation.release();
      }
    }
    prefetchedBytes -= buffer.readableBytes();
    sampleBytes += buffer.readableBytes();
    takenBytes += buffer.readableBytes();
    readAheadBytes = Math.clamp(takenBytes, readAheadBytes, MAX_PREFETCHED_BYTES);
    sendStartMillis = resources.getMillis();
    if (rateCheck == null && !prefetches.isEmpty()) {
      scheduleRateCheck();
    }
    return buffer;
  }

  private void scheduleRateCheck() {
    rateCheck =
        resources.loop().schedule(this::checkRate, RATE_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Ends the time of the buffer that has just been sent. Waits for storage are not counted. */
  private void updateRate() {
    sampleMillis += resources.getMillis() - sendStartMillis;
    if (sampleMillis >= RATE_PERIOD_MILLIS || sampleBytes >= SLICE_BYTES) {
      slow = sampleMillis >= RATE_PERIOD_MILLIS;
      slowSliceBytes =
          (int) Math.min(SLICE_BYTES, sampleBytes * SLOW_SLICE_MILLIS / Math.max(1, sampleMillis));
      sampleMillis = 0;
      sampleBytes = 0;
    }
  }

  private void checkRate() {
    rateCheck = null;
    boolean overdue = sampleMillis + resources.getMillis() - sendStartMillis >= RATE_PERIOD_MILLIS;
    if (!waitingForStorage && (slow || overdue) && isMemoryLow()) {
      discardPrefetches();
    } else if (!prefetches.isEmpty()) {
      scheduleRateCheck();
    }
  }

  private void discardPrefetches() {
    for (Prefetch prefetch : prefetches) {
      prefetch.data.whenComplete((data, failure) -> {
        if (failure == null) {
          data.release();
        }
        prefetch.reservation.release();
      });
    }
    prefetches.clear();
    reader.rewindBytes(prefetchedBytes);
    prefetchedBytes = 0;
  }

  private void releaseSentBuffer() {
    if (sendingReservation != null) {
      sendingReservation.release();
      sendingReservation = null;
    }
  }
}
