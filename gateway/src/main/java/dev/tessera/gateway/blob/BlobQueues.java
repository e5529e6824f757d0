package dev.tessera.gateway.blob;

import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.BatchLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The queues to blob volumes on one {@link BatchLoop}. Small and large blobs never share one. */
public final class BlobQueues {
  final BatchLoop loop;
  final VolumeDirectory directory;
  final WriteContext context;
  final BlobWriter smallWriter;
  final BlobWriter largeWriter;
  final BlobReader smallReader;
  final BlobReader largeReader;

  /**
   * Creates the queues. {@code client} belongs to the scheduler of {@code loop}.
   *
   * @param random the source of blob IDs, which must be seeded differently for every instance
   * @param mapRefresher brings the map of {@code directory} up to date, and completes on that
   *     scheduler
   * @param uploadGeneration the highest one that a storage node has reported to this process
   */
  public BlobQueues(
      BatchLoop loop,
      RpcClient client,
      RandomGenerator random,
      VolumeDirectory directory,
      Supplier<CompletableFuture<Empty>> mapRefresher,
      AtomicInteger uploadGeneration,
      MeterRegistry metrics) {
    this.loop = loop;
    Scheduler scheduler = loop.getScheduler();
    this.directory = directory;
    WriteTargets health = new WriteTargets(scheduler, client, directory);
    VolumeSelector selector = new VolumeSelector(scheduler, directory, health, random);
    context = new WriteContext(loop, client, directory, health, selector, uploadGeneration);
    smallWriter = new BlobWriter(context, "blobWrites", BlobRef.SLOTS_PER_BATCH, random, metrics);
    largeWriter = new BlobWriter(context, "largeBlobWrites", 1, random, metrics);
    smallReader = new BlobReader(loop, client, directory, mapRefresher, health, true, metrics);
    largeReader = new BlobReader(loop, client, directory, mapRefresher, health, false, metrics);
  }
}
