package dev.tessera.gateway.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.transfer.MemoryBudget.Reservation;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectChecksum;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.payload.ByteSource;
import dev.tessera.s3.payload.PayloadDigests;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a source into blocks and stores each as a blob. Reading, hashing and writing overlap for
 * successive blocks. The last block is stored only after every digest has been verified.
 */
public final class ContentWriter {
  /** The limit of one PUT, copy or part. */
  public static final long MAX_LENGTH = 5L << 30;

  private static final int MAX_BLOCKS_IN_FLIGHT = 4;
  private static final int MIN_BLOCK_BYTES = TransferBudgets.MAX_MEDIUM_BYTES;

  /** While memory is low, blocks shrink to this fraction of the source, which bounds the blobs. */
  private static final int LOW_MEMORY_BLOCK_COUNT = 16;

  private static final byte[] NO_BYTES = new byte[0];

  private final TransferResources resources;
  private final ByteSource source;
  private final PayloadDigests digests;
  private final Supplier<Map<String, String>> trailers;
  private final Limits limits;
  private final Runnable onQuickRemainder;

  private final NavigableMap<Long, BlobRef> blobsByOffset = new TreeMap<>();
  private final CompletableFuture<StoredContent> result = new CompletableFuture<>();

  /** Completes when all blocks so far are hashed; with the verified result after the last one. */
  private CompletableFuture<Optional<PayloadDigests.Result>> hashing =
      completedFuture(Optional.empty());

  private final ReadDelay readDelay = new ReadDelay(getMillis());
  private byte[] inlineBytes = NO_BYTES;
  private long size;
  private int blocksInFlight;
  private boolean reading;
  private boolean lastBlockRead;

  /** The accepted sizes, and the size up to which the content is kept inline. */
  public record Limits(long minBytes, long maxBytes, int inlineBytes) {
    public static Limits ofInlineThreshold(int inlineBytes) {
      return new Limits(0, MAX_LENGTH, inlineBytes);
    }
  }

  private ContentWriter(
      TransferResources resources,
      ByteSource source,
      PayloadDigests digests,
      Supplier<Map<String, String>> trailers,
      Limits limits,
      Runnable onQuickRemainder) {
    this.resources = resources;
    this.source = source;
    this.digests = digests;
    this.trailers = trailers;
    this.limits = limits;
    this.onQuickRemainder = onQuickRemainder;
  }

  /**
   * Stores {@code source}.
   *
   * @param trailers called once the source is finished
   * @param onQuickRemainder runs once at most a small block remains to be stored, so that the time
   *     from then on depends neither on the client nor on the size; it may run twice
   */
  public static CompletableFuture<StoredContent> writeContent(
      TransferResources resources,
      ByteSource source,
      PayloadDigests digests,
      Supplier<Map<String, String>> trailers,
      Limits limits,
      Runnable onQuickRemainder) {
    ContentWriter writer =
        new ContentWriter(resources, source, digests, trailers, limits, onQuickRemainder);
    writer.checkMaxSize(source.getLength());
    writer.readNextBlockOrFinish();
    return writer.result;
  }

  /** Like every callback of this class, it throws nothing: an exception fails {@link #result}. */
  private void readNextBlockOrFinish() {
    if (result.isDone() || reading) {
      return;
    }
    try {
      if (lastBlockRead) {
        if (blocksInFlight == 0) {
          onQuickRemainder.run();
          result.complete(createResult());
        }
      } else if (blocksInFlight
          < (resources.budgets().isUnderPressure(source.getLength()) ? 1 : MAX_BLOCKS_IN_FLIGHT)) {
        reading = true;
        resources
            .reserveBuffer(source.getLength(), getBlockBytes())
            .whenComplete((reservation, failure) -> {
              if (failure == null) {
                readBlock(reservation);
              } else {
                result.completeExceptionally(failure);
              }
            });
      }
    } catch (RuntimeException | Error defect) {
      result.completeExceptionally(defect);
    }
  }

  private int getBlockBytes() {
    long length = source.getLength();
    boolean known = length != ByteSource.UNKNOWN_LENGTH;
    int blockBytes =
        resources.budgets().isUnderPressure(length)
            ? Math.clamp(
                (known ? length : size) / LOW_MEMORY_BLOCK_COUNT,
                MIN_BLOCK_BYTES,
                BlobRef.MAX_LENGTH)
            : BlobRef.MAX_LENGTH;
    return known ? Math.clamp(length - size, 1, blockBytes) : blockBytes;
  }

  private void readBlock(Reservation reservation) {
    blocksInFlight++;
    readDelay.endPause(size, getMillis());
    Futures.startOperation(() -> source.read(reservation.byteCount()))
        .whenComplete((block, failure) -> {
          if (failure == null) {
            writeBlock(block, reservation);
          } else {
            finishBlock(reservation, failure);
          }
        });
  }

  private void writeBlock(ByteBuf block, Reservation reservation) {
    long offset = size;
    Futures.startOperation(() -> hashBlock(block))
        .whenComplete((verified, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          }
          Futures.startOperation(
                  () -> storeBlock(block, offset, failure == null && verified.isPresent()))
              .whenComplete((_, storeFailure) -> finishBlock(reservation, storeFailure));
        });
    readNextBlockOrFinish();
  }

  private CompletableFuture<Optional<PayloadDigests.Result>> hashBlock(ByteBuf block) {
    size += block.readableBytes();
    checkMaxSize(size);
    reading = false;
    lastBlockRead = source.isFinished();
    if (lastBlockRead && size < limits.minBytes) {
      result.completeExceptionally(
          S3Error.ENTITY_TOO_SMALL.withMessage(
              "size=" + size + " is below the minimum of " + limits.minBytes + " bytes."));
    }
    readDelay.startPause(getMillis());
    if (lastBlockRead && readDelay.isExcessive()) {
      result.completeExceptionally(
          S3Error.SLOW_DOWN.withMessage(
              "The end of the body waited over "
                  + ReadDelay.MAX_DELAY_MILLIS
                  + " ms for the gateway."));
    }
    if (lastBlockRead && size <= MIN_BLOCK_BYTES && !result.isDone()) {
      onQuickRemainder.run();
    }
    Optional<Map<String, String>> finalTrailers =
        lastBlockRead ? Optional.of(trailers.get()) : Optional.empty();
    hashing =
        hashing.thenCompose(_ ->
            resources.runTask(
                block.readableBytes(),
                () -> {
                  digests.addBytes(block);
                  return finalTrailers.map(digests::verifyDigests);
                }));
    return hashing;
  }

  private CompletableFuture<?> storeBlock(ByteBuf block, long offset, boolean last) {
    if (last && offset == 0 && size <= limits.inlineBytes) {
      inlineBytes = ByteBufUtil.getBytes(block);
    } else if (block.isReadable() && !result.isDone()) {
      return resources.blobs().writeBlob(block).thenAccept(blob -> blobsByOffset.put(offset, blob));
    }
    block.release();
    return completedFuture(true);
  }

  private void finishBlock(Reservation reservation, @Nullable Throwable failure) {
    reservation.release();
    blocksInFlight--;
    if (failure != null) {
      result.completeExceptionally(failure);
    }
    readNextBlockOrFinish();
  }

  private static long getMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private void checkMaxSize(long byteCount) {
    if (byteCount > limits.maxBytes) {
      result.completeExceptionally(
          S3Error.ENTITY_TOO_LARGE.withMessage(
              "The content exceeds the maximum of " + limits.maxBytes + " bytes."));
    }
  }

  private StoredContent createResult() {
    PayloadDigests.Result verified = hashing.resultNow().orElseThrow();
    return new StoredContent(
        new Content(inlineBytes, List.copyOf(blobsByOffset.values())),
        size,
        verified.etag(),
        verified.algorithm() == null
            ? null
            : new ObjectChecksum(verified.algorithm().name(), requireNonNull(verified.checksum())));
  }
}
