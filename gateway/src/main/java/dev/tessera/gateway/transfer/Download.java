package dev.tessera.gateway.transfer;

import dev.tessera.gateway.transfer.ContentReader.Slice;
import dev.tessera.gateway.transfer.MemoryBudget.Reservation;
import dev.tessera.protocol.object.Content;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.ByteRange;
import dev.tessera.s3.server.ResponseStream;
import dev.tessera.s3.server.S3Response;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Streams a range of an object to a connection, reading a few slices ahead. */
public final class Download implements ResponseStream {
  /**
   * Netty pools buffers of up to 1 MiB, and maps and zeroes any larger one for each use. A slice's
   * frame also holds its checksums, and one more block if the slice is not aligned.
   */
  private static final int SLICE_BYTES = 896 << 10;

  private static final int LOW_MEMORY_SLICE_BYTES = 128 << 10;
  private static final int MAX_PREFETCHED_SLICES = 3;

  private final TransferResources resources;
  private final ContentReader reader;

  private final Runnable releaseBlobs;
  private final Queue<CompletableFuture<Buffer>> prefetched =
      new ArrayDeque<>(MAX_PREFETCHED_SLICES);
  private @Nullable Reservation sendingReservation;

  private record Buffer(ByteBuf data, Reservation reservation) {}

  private Download(TransferResources resources, ContentReader reader) {
    this.resources = resources;
    this.reader = reader;

    this.releaseBlobs = reader.isFinished() ? () -> {} : reader.retainBlobs();
  }

  /**
   * Makes {@code range} of {@code content} the body of {@code response}. The future completes once
   * the first bytes have been read, so that an early failure can still become an error response.
   */
  public static CompletableFuture<S3Response> attachBody(
      TransferResources resources, Content content, ByteRange range, S3Response response) {
    ContentReader reader = new ContentReader(resources.blobs(), content, range);
    Slice first = reader.takeNextSlice(getSliceBytes(resources, reader));
    if (reader.isFinished() && first.length() <= TransferBudgets.MAX_UNRESERVED_BYTES) {
      return reader.readSlice(first).thenApply(response::setContent);
    }
    Download download = new Download(resources, reader);
    download.prefetchSlice(first);
    return download
        .readNext()
        .whenComplete((data, failure) -> {
          if (failure != null) {
            download.close();
          }
        })
        .thenApply(data -> response.setStream(data, download, range.length()));
  }

  @Override
  public CompletableFuture<ByteBuf> readNext() {
    releaseSentBuffer();
    while (!reader.isFinished()
        && prefetched.size()
            < (resources.budgets().isUnderPressure(reader.getLength())
                ? 1
                : MAX_PREFETCHED_SLICES)) {
      prefetchSlice(reader.takeNextSlice(getSliceBytes(resources, reader)));
    }
    return prefetched
        .remove()
        .thenApply(buffer -> {
          sendingReservation = buffer.reservation;
          return buffer.data;
        });
  }

  @Override
  public void close() {
    releaseSentBuffer();
    for (CompletableFuture<Buffer> pending : prefetched) {
      pending.thenAccept(buffer -> {
        buffer.data.release();
        buffer.reservation.release();
      });
    }
    releaseBlobs.run();
  }

  private static int getSliceBytes(TransferResources resources, ContentReader reader) {
    return resources.budgets().isUnderPressure(reader.getLength())
        ? LOW_MEMORY_SLICE_BYTES
        : SLICE_BYTES;
  }

  private void prefetchSlice(Slice slice) {
    prefetched.add(
        resources
            .reserveBuffer(reader.getLength(), slice.length())
            .thenCompose(reservation -> readSlice(slice, reservation)));
  }

  private CompletableFuture<Buffer> readSlice(Slice slice, Reservation reservation) {
    return Futures.startOperation(() -> reader.readSlice(slice))
        .whenComplete((data, failure) -> {
          if (failure != null) {
            reservation.release();
          }
        })
        .thenApply(data -> new Buffer(data, reservation));
  }

  private void releaseSentBuffer() {
    if (sendingReservation != null) {
      sendingReservation.release();
      sendingReservation = null;
    }
  }
}
