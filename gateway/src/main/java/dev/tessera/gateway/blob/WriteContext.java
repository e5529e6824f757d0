package dev.tessera.gateway.blob;

import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.BatchLoop;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the writes of one batch loop share.
 *
 * @param uploadGeneration the highest one that a storage node has reported to this process
 */
record WriteContext(
    BatchLoop loop,
    RpcClient client,
    VolumeDirectory directory,
    WriteTargets health,
    VolumeSelector selector,
    AtomicInteger uploadGeneration) {
  Scheduler getScheduler() {
    return loop.getScheduler();
  }
}
