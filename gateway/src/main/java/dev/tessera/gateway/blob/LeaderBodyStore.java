package dev.tessera.gateway.blob;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.metadata.BodyStore;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.BatchPolicy;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The writer of small blobs in a storage node, for the groups that it leads. It is that of a
 * gateway, so the blobs get the same volumes, copies and retries. It leases no upload generation,
 * because a write's deadline ends before a fence can pass its blob's.
 */
public final class LeaderBodyStore implements BodyStore {
  /** The other mutations of a request wait with its bodies, so they wait no longer than this. */
  static final long TIMEOUT_MILLIS = 1_000;

  /** The bodies are on the heap. A gateway stores those beyond this itself. */
  static final long MAX_PENDING_BYTES = 32 << 20;

  /** Writes leave with every fourth flush, and so twice in the delay of the gateways. */
  private static final int FLUSHES_PER_CLIENT_DELAY = 8;

  private final BatchLoop loop;
  private final BlobWriter writer;
  private final AtomicLong pendingBytes = new AtomicLong();

  /** Whether the last request was. Confined to the loop. */
  private boolean isDeferrable;

  /**
   * Creates a store that runs on {@code scheduler}, to which {@code client} and {@code random}
   * belong.
   *
   * @param clientDelayNanos the batch delay of the node's gateways, or 0; thread-safe
   */
  public LeaderBodyStore(
      Scheduler scheduler,
      RpcClient client,
      RandomGenerator random,
      Supplier<ClusterMap> clusterMap,
      LongSupplier clientDelayNanos,
      MeterRegistry metrics) {
    BatchPolicy policy =
        new BatchPolicy() {
          @Override
          public long getDelayNanos() {
            return clientDelayNanos.getAsLong() / FLUSHES_PER_CLIENT_DELAY;
          }

          @Override
          public boolean areCallsCheap() {
            return false;
          }
        };
    loop = BatchLoop.createShared(scheduler, policy, metrics);
    WriteContext context =
        WriteContext.create(
            loop,
            client,
            new VolumeDirectory(clusterMap),
            random,
            new AtomicInteger(),
            () -> isDeferrable);
    writer = new BlobWriter(context, "bodyWrites", BlobRef.SLOTS_PER_BATCH, random, metrics);
  }

  @Override
  public CompletableFuture<List<BlobRef>> storeBodies(
      List<byte[]> bodies, EpochRecord group, boolean isDeferrable) {
    if (pendingBytes.get() > MAX_PENDING_BYTES) {
      return CompletableFuture.failedFuture(
          new RpcException(
              RpcException.Code.OVERLOADED, "The bodies have pendingBytes=" + pendingBytes));
    }
    bodies.forEach(body -> pendingBytes.addAndGet(body.length));
    Request request = new Request(bodies.size());
    loop.submitTask(() -> {
      this.isDeferrable = isDeferrable;
      request.start(bodies, group);
    });
    return request.result;
  }

  /** The bodies of one write request. */
  private final class Request {
    final CompletableFuture<List<BlobRef>> result = new CompletableFuture<>();
    private final BlobRef[] blobs;
    private int storedCount;

    Request(int bodyCount) {
      blobs = new BlobRef[bodyCount];
    }

    void start(List<byte[]> bodies, EpochRecord group) {
      Scheduler.Timer timer =
          loop.getScheduler()
              .schedule(
                  TIMEOUT_MILLIS,
                  () ->
                      result.completeExceptionally(
                          new RpcException(
                              RpcException.Code.TIMEOUT,
                              "The bodies were not stored within timeoutMillis="
                                  + TIMEOUT_MILLIS)));
      result.whenComplete((_, _) -> timer.cancel());
      for (int index = 0; index < bodies.size(); index++) {
        writeBody(index, bodies.get(index), group);
      }
    }

    private void writeBody(int index, byte[] body, EpochRecord group) {
      writer.writeBlob(
          Unpooled.wrappedBuffer(body),
          group,
          new BlobWriteListener() {
            @Override
            public void onBlobWritten(BlobRef blob) {
              pendingBytes.addAndGet(-body.length);
              blobs[index] = blob;
              if (++storedCount == blobs.length) {
                result.complete(List.of(blobs));
              }
            }

            @Override
            public void onBlobWriteFailed(RuntimeException failure) {
              pendingBytes.addAndGet(-body.length);
              result.completeExceptionally(failure);
            }
          });
    }
  }
}
