package dev.tessera.gateway.transfer;

import dev.tessera.gateway.transfer.ContentReader.Slice;
import dev.tessera.gateway.transfer.MemoryBudget.Reservation;
import dev.tessera.protocol.object.Content;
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
  private static final int SLICE_BYTES = 1 << 20;
  private static final int SCARCE_SLICE_BYTES = 128 << 10;
  private static final int MAX_PREFETCHED_SLICES = 3;

  /** A socket buffer takes this much at once, so such a response needs no reservation. */
  private static final int MAX_UNRESERVED_BYTES = 64 << 10;

  private final TransferResources resources;
  private final ContentReader reader;
  private final MemoryBudget budget;
  private final Runnable releaseBlobs;
  private final Queue<CompletableFuture<Buffer>> prefetched =
      new ArrayDeque<>(MAX_PREFETCHED_SLICES);
  private @Nullable Reservation sendingReservation;

  private record Buffer(ByteBuf data, Reservation reservation) {}

  private Download(TransferResources resources, ContentReader reader) {
    this.resources = resources;
    this.reader = reader;
    this.budget = resources.selectBudget(reader.getLength());
    this.releaseBlobs = reader.isFinished() ? () -> {} : reader.retainBlobs();
  }

  /**
   * Makes {@code range} of {@code content} the body of {@code response}. The future completes once
   * the first bytes have been read, so that an early failure can still become an error response.
   */
  public static CompletableFuture<S3Response> attach(
      TransferResources resources, Content content, ByteRange range, S3Response response) {
    ContentReader reader = new ContentReader(resources.blobs(), content, range);
    Slice first =
        reader.nextSlice(getSliceBytes(resources.selectBudget(range.length()), range.length()));
    if (reader.isFinished() && first.length() <= MAX_UNRESERVED_BYTES) {
      return reader.readSlice(first).thenApply(response::setContent);
    }
    Download download = new Download(resources, reader);
    download.prefetch(first);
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
        && prefetched.size() < (budget.isScarce() ? 1 : MAX_PREFETCHED_SLICES)) {
      prefetch(reader.nextSlice(getSliceBytes(budget, reader.getLength())));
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

  private static int getSliceBytes(MemoryBudget budget, long length) {
    return length > TransferResources.MAX_SMALL_TRANSFER_BYTES && budget.isScarce()
        ? SCARCE_SLICE_BYTES
        : SLICE_BYTES;
  }

  private void prefetch(Slice slice) {
    prefetched.add(
        budget
            .reserve(slice.length(), resources.loop())
            .thenCompose(reservation -> read(slice, reservation)));
  }

  private CompletableFuture<Buffer> read(Slice slice, Reservation reservation) {
    return reader
        .readSlice(slice)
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
