package dev.tessera.blob.orphan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.blob.node.Leases;
import dev.tessera.blob.node.Peers;
import dev.tessera.blob.orphan.OrphanRpc.MarkRequest;
import dev.tessera.blob.orphan.OrphanRpc.SweepRequest;
import dev.tessera.blob.orphan.OrphanRpc.SweptVolume;
import dev.tessera.blob.store.BatchKey;
import dev.tessera.blob.store.BatchSummary;
import dev.tessera.blob.store.BlobIndex;
import dev.tessera.blob.store.VolumeState;
import dev.tessera.protocol.blob.BlobRef;
import dev.tessera.protocol.cluster.GroupRestart;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcServer;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node's part in a round of orphan collection. Confined to one thread, on which it blocks. */
public final class OrphanSweeper {
  private static final int BATCHES_PER_PAGE = 1024;
  private static final int BLOBS_PER_CHECK = 64;

  /** Keeps a slow index from making a marking request time out, which would cancel the sweep. */
  private static final long MAX_CHECK_MILLIS = 2_000;

  /** The last restart and the last accepted disk of a group. */
  private record Recovery(int groupId, int restartEpoch, long acceptanceNumber) {}

  private final Peers peers;
  private final BlobIndex index;
  private final Leases leases;
  private final Consumer<List<BlobRef>> referenceChecker;
  private final Executor thread;
  private final Counter orphanCounter;
  private @Nullable MarkSet marks;

  /**
   * Those at the round's first request, which precedes the collector's last check of the groups.
   */
  private List<Recovery> roundRecoveries = List.of();

  private long roundId;
  private int nextSequence;

  public OrphanSweeper(
      Peers peers,
      BlobIndex index,
      Leases leases,
      Consumer<List<BlobRef>> referenceChecker,
      Executor thread,
      MeterRegistry metrics) {
    this.peers = peers;
    this.index = index;
    this.leases = leases;
    this.referenceChecker = referenceChecker;
    this.thread = thread;
    orphanCounter = metrics.counter("tessera.blob.orphans");
  }

  public void start(RpcServer server) {
    server.register(OrphanRpc.MARK_BLOBS, thread, this::markBlobs);
    server.register(OrphanRpc.SWEEP_BLOBS, thread, this::startSweep);
  }

  private CompletableFuture<Empty> markBlobs(MarkRequest request) {
    peers.checkReceiver(request.nodeId());
    if (request.sequence() == 0) {
      marks = new MarkSet(index.listVolumes().stream().mapToLong(VolumeState::blobCount).sum());
      roundId = request.roundId();
      roundRecoveries = listRecoveries();
      nextSequence = 0;
    }
    MarkSet current = advanceRound(request.roundId(), request.sequence());
    Arrays.stream(request.hashes()).forEach(current::addHash);
    checkReferences(request);
    return completedFuture(Empty.INSTANCE);
  }

  /** Starts at another blob in each round, so that later rounds check what this one skips. */
  private void checkReferences(MarkRequest request) {
    List<BlobRef> blobs = new ArrayList<>(request.checkedBlobs());
    Collections.rotate(blobs, (int) request.roundId());
    long deadlineMillis = peers.getMillis() + MAX_CHECK_MILLIS;
    for (int start = 0;
        start < blobs.size() && peers.getMillis() < deadlineMillis;
        start += BLOBS_PER_CHECK) {
      referenceChecker.accept(
          blobs.subList(start, Math.min(blobs.size(), start + BLOBS_PER_CHECK)));
    }
  }

  private CompletableFuture<Empty> startSweep(SweepRequest request) {
    peers.checkReceiver(request.nodeId());
    MarkSet complete = advanceRound(request.roundId(), request.sequence());
    marks = null;
    List<Recovery> recoveries = roundRecoveries;
    for (SweptVolume volume : request.volumes()) {
      thread.execute(
          () -> sweepPage(request, complete, recoveries, volume, new BatchKey(volume.id(), 0, 0)));
    }
    return completedFuture(Empty.INSTANCE);
  }

  /** Returns the marks if this node has received every earlier request of the round. */
  private MarkSet advanceRound(long requestRoundId, int sequence) {
    if (marks == null || requestRoundId != roundId || sequence != nextSequence) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "Request has roundId=%d sequence=%d, expected roundId=%d sequence=%d"
              .formatted(requestRoundId, sequence, roundId, nextSequence));
    }
    nextSequence++;
    return marks;
  }

  private List<Recovery> listRecoveries() {
    return peers.getMap().groups().stream()
        .filter(group -> group.restart() != null || group.acceptanceNumber() != 0)
        .map(group ->
            new Recovery(
                group.id(),
                GroupRestart.getChoiceBase(group).firstEpoch(),
                group.acceptanceNumber()))
        .toList();
  }

  private void sweepPage(
      SweepRequest request,
      MarkSet complete,
      List<Recovery> recoveries,
      SweptVolume volume,
      BatchKey start) {
    // A recovery since the marks may have revived references that they lack.
    if (!listRecoveries().equals(recoveries)) {
      return;
    }
    List<BatchSummary> batches = new ArrayList<>(index.listBatches(start, BATCHES_PER_PAGE));
    batches.removeIf(batch -> batch.key().generation() >= request.minGeneration());
    List<BlobRef> orphans = new ArrayList<>();
    List<BatchKey> deletedBatches = new ArrayList<>();
    for (BatchSummary batch : batches) {
      List<BlobRef> blobs = batch.listLiveBlobs();
      if (blobs.isEmpty() && volume.purgeTombstones()) {
        deletedBatches.add(batch.key());
      }
      blobs.stream()
          .filter(blob -> !complete.mayContain(blob.computeHash(request.roundId())))
          .forEach(orphans::add);
    }
    index.deleteBlobs(orphans, leases::isRetained);
    index.purgeTombstones(deletedBatches);
    orphanCounter.increment(orphans.size());
    if (batches.size() == BATCHES_PER_PAGE) {
      thread.execute(() ->
          sweepPage(request, complete, recoveries, volume, batches.getLast().key().getSuccessor()));
    }
  }
}
