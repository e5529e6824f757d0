package dev.tessera.gateway.blob;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.cache.BlobCache;
import dev.tessera.protocol.blob.BlobRange;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The {@link BlobClient} of one event loop. Small and large blobs never share a queue. */
public final class ReplicatedBlobClient implements BlobClient {
  private final BlobCache cache;
  private final UploadGenerations generations = new UploadGenerations();
  private final BlobWriter smallWriter;
  private final BlobWriter largeWriter;
  private final BlobReader smallReader;
  private final BlobReader largeReader;
  private final LeaseRenewer leases;
  private final Counter hitCounter;
  private final Counter missCounter;

  /** The readers of each small blob that is being fetched, so that they share one request. */
  private final Map<BlobRef, List<Waiter>> waiters = new HashMap<>();

  private record Waiter(int offset, int length, CompletableFuture<ByteBuf> future) {}

  /**
   * Creates a client that must be used on {@code scheduler}.
   *
   * @param random the source of blob IDs, which must be seeded differently for every client
   * @param mapRefresher brings {@code mapSupplier} up to date, and completes on {@code scheduler}
   * @param cache shared by all clients of the process
   */
  public ReplicatedBlobClient(
      Scheduler scheduler,
      RpcClient client,
      RandomGenerator random,
      Supplier<ClusterMap> mapSupplier,
      Supplier<CompletableFuture<Empty>> mapRefresher,
      BlobCache cache,
      MeterRegistry metrics) {
    this.cache = cache;
    VolumeDirectory directory = new VolumeDirectory(mapSupplier, mapRefresher);
    WriteTargets health = new WriteTargets(scheduler, client, directory);
    VolumeSelector selector = new VolumeSelector(scheduler, directory, health, random);
    WriteContext context = new WriteContext(scheduler, client, health, selector, generations);
    smallWriter = new BlobWriter(context, cache, BlobRef.SLOTS_PER_BATCH, random, metrics);
    largeWriter = new BlobWriter(context, cache, 1, random, metrics);
    smallReader = new BlobReader(scheduler, client, directory, health, true, metrics);
    largeReader = new BlobReader(scheduler, client, directory, health, false, metrics);
    leases = new LeaseRenewer(context, directory);
    hitCounter = metrics.counter("tessera.blob.cache.hits");
    missCounter = metrics.counter("tessera.blob.cache.misses");
    scheduler.scheduleRepeating(BlobRpc.LEASE_RENEWAL_MILLIS, leases::renewLeases);
  }

  @Override
  public void startWrite(ByteBuf data, BlobWriteListener listener) {
    Futures.forwardOutcome(writeBlob(data), listener::onBlobWritten, listener::onBlobWriteFailed);
  }

  @Override
  public void startRead(BlobRef blob, int offset, int length, BlobReadListener listener) {
    Futures.forwardOutcome(
        readBlob(blob, offset, length), listener::onBlobRead, listener::onBlobReadFailed);
  }

  @Override
  public CompletableFuture<BlobRef> writeBlob(ByteBuf data) {
    int length = data.readableBytes();
    if (length == 0 || length > BlobRef.MAX_LENGTH) {
      data.release();
      throw new IllegalArgumentException(
          "Blob length=%d is outside [1, %d]".formatted(length, BlobRef.MAX_LENGTH));
    }
    return (length <= BlobRef.MAX_SMALL_LENGTH ? smallWriter : largeWriter).writeBlob(data);
  }

  @Override
  public CompletableFuture<ByteBuf> readBlob(BlobRef blob, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, blob.length());
    if (length == 0) {
      return completedFuture(Unpooled.EMPTY_BUFFER);
    }
    if (!blob.isSmall()) {
      BlobRange range = BlobRange.ofBytes(blob, offset, length);
      return largeReader
          .readRange(range)
          .thenApply(data -> data.slice(offset - range.getDataOffset(), length));
    }
    ByteBuf cached = ByteBufAllocator.DEFAULT.directBuffer(length);
    if (cache.get(blob, offset, cached.internalNioBuffer(0, length))) {
      hitCounter.increment();
      return completedFuture(cached.writerIndex(length));
    }
    cached.release();
    missCounter.increment();
    Waiter waiter = new Waiter(offset, length, new CompletableFuture<>());
    List<Waiter> blobWaiters = waiters.computeIfAbsent(blob, _ -> new ArrayList<>(1));
    blobWaiters.add(waiter);
    if (blobWaiters.size() == 1) {
      fetchSmallBlob(blob, blobWaiters);
    }
    return waiter.future();
  }

  private void fetchSmallBlob(BlobRef blob, List<Waiter> blobWaiters) {
    Futures.onComplete(
        smallReader.readRange(BlobRange.ofBlob(blob)),
        data -> {
          waiters.remove(blob);
          cache.put(blob, data.nioBuffer());
          for (Waiter waiter : blobWaiters) {
            waiter.future().complete(data.retainedSlice(waiter.offset(), waiter.length()));
          }
          data.release();
        },
        failure -> {
          waiters.remove(blob);
          blobWaiters.forEach(waiter -> waiter.future().completeExceptionally(failure));
        });
  }

  @Override
  public Runnable retainBlobs(List<BlobRef> blobs) {
    return leases.retainBlobs(blobs);
  }

  @Override
  public Runnable beginUpload() {
    return generations.beginUpload();
  }
}
