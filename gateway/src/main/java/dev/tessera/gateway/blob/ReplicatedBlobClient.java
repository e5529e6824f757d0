package dev.tessera.gateway.blob;

import dev.tessera.cache.BlobCache;
import dev.tessera.gateway.trace.RequestTrace;
import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.RequestMeter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@link BlobClient} of one event loop. It uses the cache and holds the leases itself. The
 * shortest blobs go through the shared queues while those delay them.
 */
public final class ReplicatedBlobClient implements BlobClient {
  /** A download reads a blob of up to this size in one piece. */
  private static final int MAX_CACHED_LENGTH = 896 << 10;

  /** Of a longer blob, the blocks of such short reads are cached, as of the index of a video. */
  private static final int MAX_CACHED_RANGE_LENGTH = 256 << 10;

  private final BlobQueues local;
  private final BlobQueues shared;
  private final Scheduler scheduler;
  private final RequestMeter meter;
  private final BlobCache cache;
  private final UploadGenerations generations;
  private final LeaseRenewer leases;
  private final Counter hitCounter;
  private final Counter missCounter;

  /** The blobs that are being fetched for the cache, so that their readers share one request. */
  private final Map<BlobRange, CachedRead> cachedReads = new HashMap<>();

  /**
   * Creates a client that must be used on the scheduler of {@code local}.
   *
   * @param shared has the same upload generation as {@code local}, and may be equal to it
   * @param cache shared by all clients of the process
   */
  public ReplicatedBlobClient(
      BlobQueues local, BlobQueues shared, BlobCache cache, MeterRegistry metrics) {
    if (!local.context.uploadGeneration().equals(shared.context.uploadGeneration())) {
      throw new IllegalArgumentException("A lease must cover the generations of both queues");
    }
    this.local = local;
    this.shared = shared;
    this.scheduler = local.loop.getScheduler();
    this.meter = local.loop.getMeter();
    this.cache = cache;
    generations = new UploadGenerations(local.context.uploadGeneration());
    leases = new LeaseRenewer(local.context, local.directory, generations);
    hitCounter = metrics.counter("tessera.blob.cache.hits");
    missCounter = metrics.counter("tessera.blob.cache.misses");
    scheduler.scheduleRepeating(BlobRpc.LEASE_RENEWAL_MILLIS, leases::renewLeases);
  }

  @Override
  public void startWrite(ByteBuf data, BlobWriteListener listener) {
    int length = data.readableBytes();
    if (length == 0 || length > BlobRef.MAX_LENGTH) {
      data.release();
      throw new IllegalArgumentException(
          "Blob length=%d is outside [1, %d]".formatted(length, BlobRef.MAX_LENGTH));
    }
    generations.leaseCurrentGeneration();
    new Write(data, listener).start();
  }

  @Override
  public boolean returnsExclusiveBuffer(BlobRef blob, int length) {
    return blob.length() > MAX_CACHED_LENGTH && length > MAX_CACHED_RANGE_LENGTH;
  }

  @Override
  public void startRead(BlobRef blob, int offset, int length, BlobReadListener listener) {
    Objects.checkFromIndexSize(offset, length, blob.length());
    if (length == 0) {
      listener.onBlobRead(Unpooled.EMPTY_BUFFER);
      return;
    }
    BlobRange range =
        blob.length() <= MAX_CACHED_LENGTH
            ? BlobRange.ofBlob(blob)
            : BlobRange.ofBytes(blob, offset, length);
    if (!blob.isSmall() && !isPopular(range, length)) {
      BlobRange blocks = BlobRange.ofBytes(blob, offset, length);
      local.largeReader.readRange(
          blocks, new Slice(offset - blocks.getDataOffset(), length, listener));
      return;
    }
    int offsetInRange = offset - range.getDataOffset();
    ByteBuf cached = ByteBufAllocator.DEFAULT.directBuffer(length);
    if (cache.get(range, offsetInRange, cached.internalNioBuffer(0, length))) {
      hitCounter.increment();
      listener.onBlobRead(cached.writerIndex(length));
      return;
    }
    cached.release();
    missCounter.increment();
    CachedRead read = cachedReads.computeIfAbsent(range, CachedRead::new);
    read.slices.add(new Slice(offsetInRange, length, listener));
    if (read.slices.size() == 1) {
      read.start();
    }
  }

  @Override
  public Runnable retainBlobs(List<BlobRef> blobs) {
    return leases.retainBlobs(blobs);
  }

  @Override
  public Runnable beginUpload() {
    return generations.beginUpload();
  }

  /**
   * Leases the current upload generation for a blob that another gateway writes, and returns it.
   */
  public int leaseGeneration() {
    generations.leaseCurrentGeneration();
    return local.context.uploadGeneration().get();
  }

  /** Notes an upload generation that a storage node has reported to another gateway. */
  public void raiseGeneration(int generation) {
    local.context.uploadGeneration().accumulateAndGet(generation, Math::max);
  }

  /** Counts a read of a large blob. One that is read only once must not evict many small ones. */
  private boolean isPopular(BlobRange range, int readLength) {
    if (returnsExclusiveBuffer(range.blob(), readLength)) {
      return false;
    }
    boolean isLong = range.blob().length() > MAX_CACHED_LENGTH;
    boolean wasRead = cache.isProbablyPresent(range);
    if (!wasRead && (isLong || readLength == range.getDataLength())) {
      cache.put(range, ByteBuffer.allocate(0));
    }
    return wasRead;
  }

  private BlobQueues selectQueues(int blobLength) {
    return blobLength <= AttachedBlob.MAX_LENGTH && shared.loop.isDelaying() ? shared : local;
  }

  /** Passes a part of the bytes to {@code listener}. */
  private record Slice(int offset, int length, BlobReadListener listener)
      implements BlobReadListener {
    @Override
    public @Nullable RequestTrace getTrace() {
      return listener.getTrace();
    }

    @Override
    public void onBlobRead(ByteBuf data) {
      listener.onBlobRead(data.slice(offset, length));
    }

    @Override
    public void onBlobReadFailed(RuntimeException failure) {
      listener.onBlobReadFailed(failure);
    }
  }

  /** Its queue calls it on the queue's loop. */
  private final class CachedRead implements BlobReadListener {
    private final BlobRange range;
    private final BlobRef blob;
    private final BlobQueues queues;
    private final List<Slice> slices = new ArrayList<>(1);
    private @Nullable RequestTrace trace;

    CachedRead(BlobRange range) {
      this.range = range;
      this.blob = range.blob();
      this.queues = selectQueues(blob.length());
    }

    void start() {
      if (blob.isSmall()) {
        meter.recordStart();
      }
      trace = slices.getFirst().getTrace();
      BlobReader reader = blob.isSmall() ? queues.smallReader : queues.largeReader;
      queues.loop.submitTask(() -> reader.readRange(range, this));
    }

    @Override
    public @Nullable RequestTrace getTrace() {
      return trace;
    }

    @Override
    public void onBlobRead(ByteBuf data) {
      queues.loop.deliverResult(
          scheduler,
          () -> {
            finishRead();
            cache.put(range, data.nioBuffer());
            slices.forEach(slice -> slice.onBlobRead(data.retain()));
            data.release();
          });
    }

    @Override
    public void onBlobReadFailed(RuntimeException failure) {
      queues.loop.deliverResult(
          scheduler,
          () -> {
            finishRead();
            slices.forEach(slice -> slice.onBlobReadFailed(failure));
          });
    }

    private void finishRead() {
      if (blob.isSmall()) {
        meter.recordEnd();
      }
      cachedReads.remove(range);
    }
  }

  /** Owns the bytes, which its queue only reads. The queue calls it on the queue's loop. */
  private final class Write implements BlobWriteListener {
    private final ByteBuf data;
    private final BlobWriteListener listener;
    private final boolean isSmall;
    private final BlobQueues queues;

    Write(ByteBuf data, BlobWriteListener listener) {
      this.data = data;
      this.listener = listener;
      this.isSmall = data.readableBytes() <= BlobRef.MAX_SMALL_LENGTH;
      this.queues = selectQueues(data.readableBytes());
    }

    void start() {
      if (isSmall) {
        meter.recordStart();
      }
      BlobWriter writer = isSmall ? queues.smallWriter : queues.largeWriter;
      EpochRecord group = isSmall ? queues.directory.findGroup(listener.getKey()) : null;
      queues.loop.submitTask(() -> writer.writeBlob(data, group, this));
    }

    @Override
    public @Nullable RequestTrace getTrace() {
      return listener.getTrace();
    }

    @Override
    public void onBlobWritten(BlobRef blob) {
      queues.loop.deliverResult(
          scheduler,
          () -> {
            if (isSmall) {
              cache.put(blob, data.nioBuffer());
            }
            finishWrite();
            listener.onBlobWritten(blob);
          });
    }

    @Override
    public void onBlobWriteFailed(RuntimeException failure) {
      queues.loop.deliverResult(
          scheduler,
          () -> {
            finishWrite();
            listener.onBlobWriteFailed(failure);
          });
    }

    private void finishWrite() {
      if (isSmall) {
        meter.recordEnd();
      }
      data.release();
    }
  }
}
