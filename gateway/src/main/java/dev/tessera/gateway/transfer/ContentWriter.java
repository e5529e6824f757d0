package dev.tessera.gateway.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores each block of a source as a blob. Reading, hashing and writing overlap for successive
 * blocks. The last block is stored only after every digest has been verified.
 */
public final class ContentWriter {
  /** The limit of one PUT, copy or part. */
  public static final long MAX_LENGTH = 5L << 30;

  /** While memory is low, content may be split into this many blobs, or 45 KB of references. */
  private static final int MAX_SHORT_BLOCK_COUNT = 2048;

  /** With 10,000 parts, this stays below the limit on the blobs of an object. */
  private static final int MIN_SHORT_BLOCK_COUNT_PER_PART = 16;

  private static final byte[] NO_BYTES = new byte[0];

  private final TransferResources resources;
  private final PayloadDigests digests;
  private final Supplier<Map<String, String>> trailers;
  private final Limits limits;
  private final BlockReader reader;
  private final UploadPriority priority;
  private final Runnable onQuickRemainder;

  private final NavigableMap<Long, BlobRef> blobsByOffset = new TreeMap<>();
  private final CompletableFuture<StoredContent> result = new CompletableFuture<>();

  /** Completes when all blocks so far are hashed; with the verified result after the last one. */
  private CompletableFuture<Optional<PayloadDigests.Result>> hashing =
      completedFuture(Optional.empty());

  private byte[] inlineBytes = NO_BYTES;
  private long size;
  private int blocksInFlight;

  /**
   * The accepted sizes, and the size up to which the content is kept inline.
   *
   * @param maxShortBlockCount the number of blobs into which low memory may split the content
   */
  public record Limits(long minBytes, long maxBytes, int inlineBytes, int maxShortBlockCount) {
    public Limits(long minBytes, long maxBytes, int inlineBytes) {
      this(minBytes, maxBytes, inlineBytes, MAX_SHORT_BLOCK_COUNT);
    }

    public static Limits ofInlineThreshold(int inlineBytes) {
      return new Limits(0, MAX_LENGTH, inlineBytes);
    }

    /** Most uploads have few parts, so the first ones may have more blobs. */
    public static Limits ofPart(int partNumber) {
      return new Limits(
          0,
          MAX_LENGTH,
          0,
          Math.max(MIN_SHORT_BLOCK_COUNT_PER_PART, MAX_SHORT_BLOCK_COUNT / partNumber));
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
    this.digests = digests;
    this.trailers = trailers;
    this.limits = limits;
    priority = new UploadPriority(source);
    this.onQuickRemainder = onQuickRemainder;
    reader =
        new BlockReader(resources, source, limits.maxShortBlockCount, result, this::writeBlock);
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
    writer.reader.continueReading();
    return writer.result;
  }

  /** Like every callback of this class, it throws nothing: an exception fails {@link #result}. */
  private void writeBlock(BlockReader.Block block) {
    long offset = size;
    blocksInFlight++;
    Futures.startOperation(() -> hashBlock(block.data()))
        .whenComplete((verified, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          }
          Futures.startOperation(
                  () -> storeBlock(block.data(), offset, failure == null && verified.isPresent()))
              .whenComplete((_, storeFailure) -> finishBlock(block, storeFailure));
        });
  }

  private CompletableFuture<Optional<PayloadDigests.Result>> hashBlock(ByteBuf block) {
    size += block.readableBytes();
    checkMaxSize(size);
    boolean lastBlockRead = reader.isFinished();
    if (lastBlockRead && size < limits.minBytes) {
      result.completeExceptionally(
          S3Error.ENTITY_TOO_SMALL.withMessage(
              "size=" + size + " is below the minimum of " + limits.minBytes + " bytes."));
    }
    if (lastBlockRead && reader.getReadDelay().isExcessive()) {
      result.completeExceptionally(
          S3Error.SLOW_DOWN.withMessage(
              "The end of the body waited over "
                  + ReadDelay.MAX_DELAY_MILLIS
                  + " ms for the gateway."));
    }
    if (lastBlockRead && size <= BlobRef.MAX_SMALL_LENGTH && !result.isDone()) {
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
      return writeBlob(block).thenAccept(blob -> addBlob(blob, offset));
    }
    block.release();
    return completedFuture(true);
  }

  private void addBlob(BlobRef blob, long offset) {
    blobsByOffset.put(offset, blob);
    if (priority.markStored(offset + blob.length())) {
      reader.allowFullReadAhead();
    }
  }

  private CompletableFuture<BlobRef> writeBlob(ByteBuf block) {
    if (reader.isFinished() && size <= BlobRef.MAX_SMALL_LENGTH) {
      return resources.blobs().writeBlob(block);
    }
    return resources
        .budgets()
        .writeWindow()
        .submitWrite(
            block,
            priority.computePriority(size, resources.loop().ticker().nanoTime()),
            resources.loop(),
            this::startWrite);
  }

  private CompletableFuture<BlobRef> startWrite(ByteBuf block) {
    if (result.isDone()) {
      block.release();
      return CompletableFuture.failedFuture(result.exceptionNow());
    }
    priority.markStarted();

    return resources.blobs().writeBlob(block);
  }

  private void finishBlock(BlockReader.Block block, @Nullable Throwable failure) {
    if (failure != null) {
      result.completeExceptionally(failure);
    }
    reader.releaseBlock(block);
    if (--blocksInFlight == 0 && reader.isFinished() && !result.isDone()) {
      try {
        onQuickRemainder.run();
        result.complete(createResult());
      } catch (RuntimeException | Error defect) {
        result.completeExceptionally(defect);
      }
    }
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
