package dev.tessera.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.blob.BlobRpc.ReadBlobs;
import dev.tessera.protocol.blob.BlobRpc.ReadResult;
import dev.tessera.protocol.blob.BlobRpc.ReadStatus;
import dev.tessera.rpc.RawPayload;
import dev.tessera.rpc.RpcException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Serves reads of one size class: from the cache on the event loop, and otherwise from the disk of
 * each range's volume. A range that is not there may still be on the volume's former disk.
 */
final class ReadHandler {
  private final DiskSet disks;
  private final boolean small;
  private final BlobCache cache;
  private final Counter cacheCounter;
  private final Counter diskCounter;

  private record Miss(int index, BlobRange range, ByteBuffer output) {
    int getVolumeId() {
      return range.blob().volumeId();
    }
  }

  ReadHandler(DiskSet disks, boolean small, BlobCache cache, MeterRegistry metrics) {
    this.disks = disks;
    this.small = small;
    this.cache = cache;
    cacheCounter = metrics.counter("tessera.blob.reads", "source", "cache");
    diskCounter = metrics.counter("tessera.blob.reads", "source", "disk");
  }

  CompletableFuture<ReadResult> readBlobs(ReadBlobs request) {
    List<Miss> misses = new ArrayList<>();
    ReadResult result = readCache(request, misses);
    cacheCounter.increment(request.ranges().size() - misses.size());
    if (misses.isEmpty()) {
      return completedFuture(result);
    }
    List<CompletableFuture<?>> reads = new ArrayList<>(1);
    List<CompletableFuture<Boolean>> waits = new ArrayList<>(1);
    groupMisses(misses, result, reads)
        .forEach((service, part) -> {
          DiskWaitTimer timer = service.getReader(small).getWaits();
          if (!request.waitsForDisk() && timer.hasOverdueRead()) {
            skipMisses(result, part);
            return;
          }
          CompletableFuture<?> read = readOwner(service, part, result);
          reads.add(read);
          if (!request.waitsForDisk()) {
            waits.add(timer.awaitRead(read));
          }
        });
    CompletableFuture<ReadResult> diskRead =
        (reads.size() == 1
                ? reads.getFirst()
                : CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)))
            .whenComplete((_, failure) -> {
              if (failure != null) {
                result.payload().release();
              }
            })
            .thenApply(_ -> result);
    return waits.isEmpty() ? diskRead : limitDiskWait(request, diskRead, waits);
  }

  /** Returns the misses of each disk. Those without one start in {@code reads} at once. */
  private Map<DiskService, List<Miss>> groupMisses(
      List<Miss> misses, ReadResult result, List<CompletableFuture<?>> reads) {
    Map<DiskService, List<Miss>> missesByService = new HashMap<>(2);
    for (Miss miss : misses) {
      DiskService service = disks.findService(miss.getVolumeId());
      if (service != null) {
        missesByService.computeIfAbsent(service, _ -> new ArrayList<>(misses.size())).add(miss);
      } else {
        // Like a corrupt record, an offline disk is no evidence that the blob does not exist.
        setStatus(
            result,
            miss,
            disks.findAssignment(miss.getVolumeId()) == null
                ? ReadStatus.ABSENT
                : ReadStatus.CORRUPT);
        reads.add(
            readFormerDisks(disks.listFormerServices(miss.getVolumeId(), null), miss, result));
      }
    }
    return missesByService;
  }

  private CompletableFuture<?> readOwner(DiskService owner, List<Miss> misses, ReadResult result) {
    int byteCount = 0;
    for (Miss miss : misses) {
      byteCount += miss.range().getEncodedLength();
    }
    diskCounter.increment(misses.size());
    CompletableFuture<?> read =
        owner
            .getReader(small)
            .submitReads(
                misses,
                byteCount,
                (store, miss) ->
                    setStatus(result, miss, store.readRange(miss.range(), miss.output())));
    if (disks.getRoutes().size() == 1) {
      return read;
    }
    return read.thenCompose(_ ->
        CompletableFuture.allOf(
            misses.stream()
                .filter(miss -> result.statuses().get(miss.index()) != ReadStatus.FOUND)
                .map(miss ->
                    readFormerDisks(
                        disks.listFormerServices(miss.getVolumeId(), owner), miss, result))
                .toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<?> readFormerDisks(
      List<DiskService> services, Miss miss, ReadResult result) {
    if (services.isEmpty() || result.statuses().get(miss.index()) == ReadStatus.FOUND) {
      return completedFuture(result);
    }
    return services
        .getFirst()
        .getReader(small)
        .submitReads(
            List.of(miss),
            miss.range().getEncodedLength(),
            (store, _) -> {
              ReadStatus status = store.readRange(miss.range(), miss.output());
              setStatus(
                  result,
                  miss,
                  status == ReadStatus.FOUND ? status : result.statuses().get(miss.index()));
            })
        .thenCompose(_ -> readFormerDisks(services.subList(1, services.size()), miss, result));
  }

  /** Responds with only the cached ranges if a part of {@code diskRead} is overdue. */
  private CompletableFuture<ReadResult> limitDiskWait(
      ReadBlobs request,
      CompletableFuture<ReadResult> diskRead,
      List<CompletableFuture<Boolean>> waits) {
    CompletableFuture<Boolean> anyOverdue = waits.getFirst();
    for (CompletableFuture<Boolean> wait : waits.subList(1, waits.size())) {
      anyOverdue = anyOverdue.thenCombine(wait, Boolean::logicalOr);
    }
    return anyOverdue.thenCompose(overdue -> {
      if (!overdue) {
        return diskRead;
      }
      diskRead.thenAccept(unused -> unused.payload().release());
      // The pool still writes to the first payload.
      List<Miss> misses = new ArrayList<>();
      ReadResult cached = readCache(request, misses);
      skipMisses(cached, misses);
      return completedFuture(cached);
    });
  }

  private static void skipMisses(ReadResult result, List<Miss> misses) {
    misses.forEach(miss -> setStatus(result, miss, ReadStatus.DISK_BUSY));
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

  /** Reads only the volume's present disk. The gateway follows an empty result with a full read. */
  CompletableFuture<RawPayload> readUnverifiedRange(BlobRange range) {
    int length = computePayloadLength(new ReadBlobs(List.of(range), true));
    DiskService service = disks.findService(range.blob().volumeId());
    if (service == null) {
      return completedFuture(RawPayload.EMPTY);
    }
    diskCounter.increment();
    AtomicReference<RawPayload> payload = new AtomicReference<>(RawPayload.EMPTY);
    return service
        .getReader(small)
        .submitReads(List.of(range), length, (store, _) -> payload.set(store.openRange(range)))
        .thenApply(_ -> payload.get());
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
}
