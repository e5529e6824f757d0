package dev.tessera.gateway.blob;

import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.BatchLoop;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * What the writes of one batch loop share.
 *
 * @param uploadGeneration the highest one that a storage node has reported to this process
 * @param isDeferrable whether small blobs may wait for others in a node's log
 */
record WriteContext(
    BatchLoop loop,
    RpcClient client,
    VolumeDirectory directory,
    WriteTargets health,
    VolumeSelector selector,
    AtomicInteger uploadGeneration,
    BooleanSupplier isDeferrable) {
  static WriteContext create(
      BatchLoop loop,
      RpcClient client,
      VolumeDirectory directory,
      RandomGenerator random,
      AtomicInteger uploadGeneration,
      BooleanSupplier isDeferrable) {
    WriteTargets health = new WriteTargets(loop.getScheduler(), client, directory);
    VolumeSelector selector = new VolumeSelector(loop.getScheduler(), directory, health, random);
    return new WriteContext(
        loop, client, directory, health, selector, uploadGeneration, isDeferrable);
  }

  Scheduler getScheduler() {
    return loop.getScheduler();
  }
}
