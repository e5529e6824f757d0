package dev.tessera.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.blob.store.BlobStore;
import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.ReadBlobs;
import dev.tessera.protocol.blob.BlobRpc.ReadResult;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RawPayload;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Serves reads of one size class: from the cache on the event loop, and otherwise from the disk on
 * a pool, several ranges of a request at a time.
 */
final class ReadHandler {
  private static final long MAX_PENDING_BYTES = 96 << 20;

  /** Trades the cost of waking a thread against waiting for the disk in sequence. */
  static final int RANGES_PER_TASK = 8;

  /** Below the time after which a gateway hedges a read. */
  private static final long MAX_DISK_WAIT_MILLIS = 15;

  private final DiskWaitTimer diskWaits;
  private final BlobStore store;
  private final BlobCache cache;
  private final Executor pool;
  private final Counter cacheCounter;
  private final Counter diskCounter;
  private final AtomicLong pendingBytes = new AtomicLong();

  private record Miss(int index, BlobRange range, ByteBuffer output) {}

  ReadHandler(
      Scheduler scheduler, BlobStore store, BlobCache cache, Executor pool, MeterRegistry metrics) {
    this.diskWaits = new DiskWaitTimer(scheduler, MAX_DISK_WAIT_MILLIS);
    this.store = store;
    this.cache = cache;
    this.pool = pool;
    cacheCounter = metrics.counter("tessera.blob.reads", "source", "cache");
    diskCounter = metrics.counter("tessera.blob.reads", "source", "disk");
  }

  CompletableFuture<ReadResult> readBlobs(ReadBlobs request) {
    List<Miss> misses = new ArrayList<>();
    ReadResult result = readCache(request, misses);
    cacheCounter.increment(request.ranges().size() - misses.size());
    if (misses.isEmpty() || (!request.waitsForDisk() && diskWaits.hasOverdueRead())) {
      return completedFuture(skipMisses(result, misses));
    }
    CompletableFuture<ReadResult> diskRead = readDisk(result, misses);
    return request.waitsForDisk() ? diskRead : limitDiskWait(request, diskRead);
  }

  /** Responds with only the cached ranges if {@code diskRead} is overdue. */
  private CompletableFuture<ReadResult> limitDiskWait(
      ReadBlobs request, CompletableFuture<ReadResult> diskRead) {
    return diskWaits
        .awaitRead(diskRead)
        .thenCompose(overdue -> {
          if (!overdue) {
            return diskRead;
          }
          diskRead.thenAccept(unused -> unused.payload().release());
          // The pool still writes to the first payload.
          List<Miss> misses = new ArrayList<>();
          return completedFuture(skipMisses(readCache(request, misses), misses));
        });
  }

  private static ReadResult skipMisses(ReadResult result, List<Miss> misses) {
    misses.forEach(miss -> setStatus(result, miss, ReadStatus.DISK_BUSY));
    return result;
  }

  private static void setStatus(ReadResult result, Miss miss, ReadStatus status) {
    result.statuses().set(miss.index(), status);
    if (status != ReadStatus.FOUND) {
      MemorySegment.ofBuffer(miss.output()).fill((byte) 0);
    }
  }

  /** Returns a result with the cached ranges, and adds the others to {@code misses}. */
  private ReadResult readCache(ReadBlobs request, List<Miss> misses) {
    int length = computePayloadLength(request);
    ByteBuf payload = ByteBufAllocator.DEFAULT.directBuffer(length).writerIndex(length);
    ByteBuffer outputs = payload.nioBuffer();
    ReadStatus[] statuses = new ReadStatus[request.ranges().size()];
    int offset = outputs.position();
    for (int index = 0; index < statuses.length; index++) {
      BlobRange range = request.ranges().get(index);
      ByteBuffer output = outputs.slice(offset, range.getEncodedLength());
      offset += range.getEncodedLength();
      if (range.blob().isSmall()
          && range.isWholeBlob()
          && cache.get(range.blob(), 0, output)
          && range.verify(output)) {
        statuses[index] = ReadStatus.FOUND;
      } else {
        misses.add(new Miss(index, range, output));
      }
    }
    return new ReadResult(Arrays.asList(statuses), payload);
  }

  private CompletableFuture<ReadResult> readDisk(ReadResult result, List<Miss> misses) {
    int length = result.payload().readableBytes();
    boolean admitted = pendingBytes.addAndGet(length) <= MAX_PENDING_BYTES;
    return (admitted ? submitMisses(misses, result) : rejectRead())
        .whenComplete((_, failure) -> {
          pendingBytes.addAndGet(-length);
          if (failure != null) {
            result.payload().release();
          }
        })
        .thenApply(_ -> result);
  }

  CompletableFuture<RawPayload> readUnverifiedRange(BlobRange range) {
    int length = computePayloadLength(new ReadBlobs(List.of(range), true));
    boolean admitted = pendingBytes.addAndGet(length) <= MAX_PENDING_BYTES;
    CompletableFuture<RawPayload> result =
        admitted
            ? Futures.startOperation(
                () -> CompletableFuture.supplyAsync(() -> store.openRange(range), pool))
            : rejectRead();
    diskCounter.increment();
    return result.whenComplete((_, _) -> pendingBytes.addAndGet(-length));
  }

  private static int computePayloadLength(ReadBlobs request) {
    int length = 0;
    for (BlobRange range : request.ranges()) {
      if (!range.isValid() || range.getEncodedLength() > BlobRpc.MAX_PAYLOAD_BYTES - length) {
        throw new RpcException(
            RpcException.Code.INVALID,
            "range=%s is invalid, or too long after payloadBytes=%d".formatted(range, length));
      }
      length += range.getEncodedLength();
    }
    return length;
  }

  private CompletableFuture<?> submitMisses(List<Miss> misses, ReadResult result) {
    List<CompletableFuture<?>> tasks = new ArrayList<>();
    for (int start = 0; start < misses.size(); start += RANGES_PER_TASK) {
      List<Miss> part = misses.subList(start, Math.min(misses.size(), start + RANGES_PER_TASK));
      try {
        tasks.add(CompletableFuture.runAsync(() -> readMisses(part, result), pool));
      } catch (RejectedExecutionException _) {
        tasks.add(rejectRead());
      }
    }
    return CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new));
  }

  private void readMisses(List<Miss> misses, ReadResult result) {
    for (Miss miss : misses) {
      setStatus(result, miss, store.readRange(miss.range(), miss.output()));
    }
    diskCounter.increment(misses.size());
  }

  private <T> CompletableFuture<T> rejectRead() {
    return failedFuture(
        new RpcException(
            RpcException.Code.OVERLOADED, "Blob reads have pendingBytes=" + pendingBytes));
  }
}
