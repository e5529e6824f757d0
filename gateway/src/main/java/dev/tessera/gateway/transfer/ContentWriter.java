package dev.tessera.gateway.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.gateway.blob.BlobWriteListener;
import dev.tessera.gateway.encryption.DataKey;
import dev.tessera.gateway.encryption.Segments;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.object.Content;
import dev.tessera.protocol.object.ObjectChecksum;
import dev.tessera.rpc.Futures;
import dev.tessera.s3.S3Error;
import dev.tessera.s3.S3Exception;
import dev.tessera.s3.payload.ByteSource;
import dev.tessera.s3.payload.PayloadDigests;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores each block of a source as a blob. Reading, hashing with any encryption, and writing
 * overlap for successive blocks. The last block is stored only after every digest has been
 * verified.
 */
public final class ContentWriter implements BlockReader.Upload {
  /** The limit of one PUT, copy or part. */
  public static final long MAX_LENGTH = 5L << 30;

  /** While memory is low, content may be split into this many blobs, or 45 KB of references. */
  private static final int MAX_SHORT_BLOCK_COUNT = 2048;

  /** With 10,000 parts, this stays below the limit on the blobs of an object. */
  private static final int MIN_SHORT_BLOCK_COUNT_PER_PART = 16;

  private static final byte[] NO_BYTES = new byte[0];

  /** Follows one upload. Exactly one of the last two methods is called, and neither throws. */
  public interface Listener {
    /** See {@link BlobWriteListener#getKey}. */
    default @Nullable ObjectKey getKey() {
      return null;
    }

    /** Runs {@code write}, which stores {@code byteCount} bytes of large content, now or later. */
    default CompletableFuture<BlobRef> admitWrite(
        int byteCount, Supplier<CompletableFuture<BlobRef>> write) {
      return write.get();
    }

    /** Called once the source is finished. */
    Map<String, String> getTrailers();

    /** Reports that the remaining time depends neither on the client nor on the content's size. */
    void onSmallContentRead();

    void onContentStored(StoredContent stored);

    void onContentFailed(Throwable failure);
  }

  private final TransferResources resources;
  private final ByteSource source;
  private final PayloadDigests digests;
  private final Limits limits;
  private final @Nullable DataKey key;
  private final Listener listener;
  private final BlockReader reader;
  private final UploadPriority priority;

  /** In the order of their offsets. */
  private final List<BlockWrite> writes = new ArrayList<>(1);

  /** Completes when all blocks so far are hashed. Null while none has gone to a worker thread. */
  private @Nullable CompletableFuture<?> hashing;

  private PayloadDigests.@Nullable Result verified;
  private byte[] inlineBytes = NO_BYTES;
  private long size;
  private int blocksInFlight;
  private boolean isDone;
  private @Nullable Throwable failure;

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

  /** {@code key} must be new, because offsets are its nonces. It is null for plaintext. */
  public ContentWriter(
      TransferResources resources,
      ByteSource source,
      PayloadDigests digests,
      Limits limits,
      @Nullable DataKey key,
      Listener listener) {
    this.resources = resources;
    this.source = source;
    this.digests = digests;
    this.limits = limits;
    this.key = key;
    this.listener = listener;
    priority = new UploadPriority(source);
    reader =
        new BlockReader(
            resources,
            source,
            limits.maxShortBlockCount,
            key == null ? BlobRef.MAX_LENGTH : Segments.MAX_BLOB_PLAINTEXT_BYTES,
            this);
  }

  /** Stores the source. Like every callback of this class, it throws nothing. */
  public void start() {
    if (source.getLength() > limits.maxBytes) {
      fail(createTooLarge());
    } else {
      reader.continueReading();
    }
  }

  @Override
  public boolean isDone() {
    return isDone;
  }

  @Override
  public void fail(Throwable cause) {
    if (!isDone) {
      isDone = true;
      failure = cause;
      listener.onContentFailed(cause);
    }
  }

  @Override
  public void writeBlock(BlockReader.Block block) {
    size += block.data().readableBytes();
    BlockWrite write = new BlockWrite(block, size, reader.isFinished());
    writes.add(write);
    blocksInFlight++;
    write.start();
  }

  private void checkSize(boolean isLast) {
    if (size > limits.maxBytes) {
      throw createTooLarge();
    } else if (isLast && size < limits.minBytes) {
      throw S3Error.ENTITY_TOO_SMALL.withMessage(
          "size=" + size + " is below the minimum of " + limits.minBytes + " bytes.");
    } else if (isLast && reader.getReadDelay().isExcessive()) {
      throw S3Error.SLOW_DOWN.withMessage(
          "The end of the body waited over " + ReadDelay.MAX_DELAY_MILLIS + " ms for the gateway.");
    }
  }

  private S3Exception createTooLarge() {
    return S3Error.ENTITY_TOO_LARGE.withMessage(
        "The content exceeds the maximum of " + limits.maxBytes + " bytes.");
  }

  private boolean isSmallAndRead() {
    return reader.isFinished() && size <= BlobRef.MAX_SMALL_LENGTH;
  }

  private void finishContent() {
    StoredContent stored;
    try {
      stored = createResult();
    } catch (RuntimeException | Error defect) {
      fail(defect);
      return;
    }
    isDone = true;
    listener.onContentStored(stored);
  }

  private StoredContent createResult() {
    List<BlobRef> blobs = new ArrayList<>(writes.size());
    for (BlockWrite write : writes) {
      if (write.blob != null) {
        blobs.add(write.blob);
      }
    }
    PayloadDigests.Result result = requireNonNull(verified);
    return new StoredContent(
        new Content(inlineBytes, List.copyOf(blobs)),
        size,
        result.etag(),
        result.algorithm() == null
            ? null
            : new ObjectChecksum(result.algorithm().name(), requireNonNull(result.checksum())));
  }

  /** One block, which is hashed and then stored. */
  private final class BlockWrite implements BlobWriteListener {
    private final long endOffset;
    private final boolean isLast;

    /** Null once it is finished, because an upload can have thousands. */
    private BlockReader.@Nullable Block block;

    /** Set between the encryption, which may run on a worker thread, and {@link #storeBytes}. */
    private @Nullable ByteBuf ciphertext;

    private @Nullable BlobRef blob;

    BlockWrite(BlockReader.Block block, long endOffset, boolean isLast) {
      this.block = block;
      this.endOffset = endOffset;
      this.isLast = isLast;
    }

    void start() {
      ByteBuf data = requireNonNull(block).data();
      try {
        checkSize(isLast);
        if (isSmallAndRead()) {
          listener.onSmallContentRead();
        }
        Map<String, String> trailers = isLast ? listener.getTrailers() : Map.of();
        if (hashing != null || !TransferResources.fitsOnLoop(data.readableBytes())) {
          hashInOrder(data, trailers);
          return;
        }
        hashAndEncrypt(data, trailers);
      } catch (RuntimeException | Error cause) {
        fail(cause);
      }
      storeBytes(data);
    }

    private void hashInOrder(ByteBuf data, Map<String, String> trailers) {
      CompletableFuture<?> previous = hashing == null ? completedFuture(true) : hashing;
      hashing =
          previous.thenCompose(
              _ -> resources.runTask(data.readableBytes(), () -> hashAndEncrypt(data, trailers)));
      hashing.whenComplete((_, cause) -> {
        if (cause != null) {
          fail(cause);
        }
        storeBytes(data);
      });
    }

    private boolean hashAndEncrypt(ByteBuf data, Map<String, String> trailers) {
      digests.addBytes(data);
      if (isLast) {
        verified = digests.verifyDigests(trailers);
      }
      if (key != null) {
        ciphertext = key.encryptBlob(data, endOffset - data.readableBytes());
      }
      return true;
    }

    private void storeBytes(ByteBuf plaintext) {
      ByteBuf encrypted = ciphertext;
      ciphertext = null;
      if (encrypted != null) {
        plaintext.release();
      }
      // A block whose encryption has not run belongs to a failed upload, which stores nothing.
      ByteBuf data = encrypted != null ? encrypted : plaintext;
      boolean isInline = isLast && writes.size() == 1 && data.readableBytes() <= limits.inlineBytes;
      try {
        if (isDone || isInline || !data.isReadable()) {
          inlineBytes = isInline ? ByteBufUtil.getBytes(data) : NO_BYTES;
          data.release();
          finish();
        } else if (isSmallAndRead()) {
          resources.blobs().startWrite(data, this);
        } else {
          Futures.onComplete(
              listener.admitWrite(data.readableBytes(), () -> writeThroughWindow(data)),
              this::onBlobWritten,
              this::failBlock);
        }
      } catch (RuntimeException | Error defect) {
        failBlock(defect);
      }
    }

    private CompletableFuture<BlobRef> writeThroughWindow(ByteBuf data) {
      return resources
          .budgets()
          .writeWindow()
          .submitWrite(
              data,
              priority.computePriority(size, resources.loop().ticker().nanoTime()),
              resources.loop(),
              this::writeAdmittedBlob);
    }

    private CompletableFuture<BlobRef> writeAdmittedBlob(ByteBuf data) {
      if (failure != null) {
        data.release();
        return failedFuture(failure);
      }
      priority.markStarted();
      return resources.blobs().writeBlob(data);
    }

    @Override
    public @Nullable ObjectKey getKey() {
      return listener.getKey();
    }

    @Override
    public void onBlobWritten(BlobRef written) {
      blob = written;
      if (priority.markStored(endOffset)) {
        reader.allowFullReadAhead();
      }
      finish();
    }

    @Override
    public void onBlobWriteFailed(RuntimeException cause) {
      failBlock(cause);
    }

    private void failBlock(Throwable cause) {
      fail(cause);
      finish();
    }

    private void finish() {
      BlockReader.Block finished = block;
      if (finished == null) {
        return;
      }
      block = null;
      reader.releaseBlock(finished);
      if (--blocksInFlight == 0 && reader.isFinished() && !isDone) {
        finishContent();
      }
    }
  }
}
