package dev.tessera.blob.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.blob.node.Leases;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.node.Workers;
import dev.tessera.blob.store.BlobStore;
import dev.tessera.protocol.blob.BlobReport.VolumeReport;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcServer;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Set;

/** Starts the threads and handlers that keep this node's replicas complete. */
public final class RepairService {
  private static final int SYNC_THREAD_COUNT = 4;
  private static final long POLL_MILLIS = 250;
  private static final long NOTIFY_INTERVAL_MILLIS = 1_000;
  private static final long REPAIR_INTERVAL_MILLIS = 1_000;

  private final Peers peers;
  private final BlobStore store;
  private final MissedWrites missedWrites;
  private final SyncSchedule schedule;
  private final BlobCopier copier;
  private final VolumeSynchronizer synchronizer;

  public RepairService(
      Peers peers,
      BlobStore store,
      Leases leases,
      MissedWrites missedWrites,
      long bytesPerSecond,
      MeterRegistry metrics) {
    this.peers = peers;
    this.store = store;
    this.missedWrites = missedWrites;
    schedule = new SyncSchedule(peers);
    copier = new BlobCopier(peers, store, bytesPerSecond, metrics);
    synchronizer = new VolumeSynchronizer(peers, store.getIndex(), leases, copier);
    metrics.gauge("tessera.blob.pending.syncs", schedule, SyncSchedule::getPassCount);
    metrics.gauge("tessera.blob.corrupt.blobs", store.getCorruptBlobs(), Set::size);
  }

  public void start(RpcServer server, Workers workers) {
    server.register(
        RepairRpc.LIST_BATCHES,
        workers.createPool("list", 2),
        request -> completedFuture(synchronizer.listBatches(request)));
    server.register(
        RepairRpc.REQUEST_SYNC,
        request -> {
          peers.checkReceiver(request.nodeId());
          request
              .volumes()
              .forEach(volume ->
                  schedule.requestPass(
                      volume.volumeId(), request.senderId(), volume.fromGeneration()));
          return completedFuture(Empty.INSTANCE);
        });

    MembershipFollower follower =
        new MembershipFollower(peers, store.getIndex(), schedule, missedWrites);
    workers.startPeriodic("membership", 0, POLL_MILLIS, follower::followMap);
    workers.startPeriodic(
        "notify",
        POLL_MILLIS,
        NOTIFY_INTERVAL_MILLIS,
        () -> missedWrites.notifyPeers(schedule.collectPeers()));
    for (int index = 0; index < SYNC_THREAD_COUNT; index++) {
      workers.startPeriodic("sync-" + index, 0, POLL_MILLIS, this::runDuePasses);
    }
    CorruptionRepairer repairer = new CorruptionRepairer(peers, store, schedule, copier);
    workers.startPeriodic(
        "repair", REPAIR_INTERVAL_MILLIS, REPAIR_INTERVAL_MILLIS, repairer::repairBlobs);
  }

  private void runDuePasses() throws InterruptedException {
    for (SyncSchedule.Pass pass = schedule.startPass(); pass != null; pass = schedule.startPass()) {
      schedule.finishPass(pass, synchronizer.runPass(pass));
    }
  }

  public List<VolumeReport> describeVolumes() {
    return schedule.describeVolumes(store.getIndex());
  }

  public long getRepairedBytes() {
    return copier.getCopiedBytes();
  }
}
