package dev.tessera.metadata.leader.move;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.term.GroupCaller;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.ErasureRow;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.RangeExport;
import dev.tessera.metadata.state.RangeExport.Segment;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies a range to another group while writes continue. The segments of its {@link RangeExport}
 * pass a pipeline in order: the leader commits a segment's end, the voters verify it, and the
 * destination commits its chunks.
 *
 * <p>The <i>backlog</i> is the size of the range's changes that the destination has not committed.
 * Above a limit, the leader starts no batch, so the copy ends whatever the write rate.
 */
final class RangeCopy {
  /** With pages of 2 MiB, this covers 300 ms of commits at 50 MB/s. */
  private static final int MAX_SEGMENTS_IN_FLIGHT = 8;

  /** A copy that is not urgent has one segment and one chunk in flight, up to this backlog. */
  private static final long MAX_SLOW_BACKLOG_BYTES = 1 << 20;

  /** Half of the pages in flight, so the scan gains on writes that append to its range. */
  private static final long MAX_SCAN_BACKLOG_BYTES = 8 << 20;

  /** The seal needs the end of the scan, and at most this backlog. */
  private static final long MAX_TAIL_BYTES = 4 << 20;

  /** A longer tail is preceded by another segment, as long as each one halves the backlog. */
  private static final long SHORT_TAIL_MILLIS = 250;

  /** The copy fails if it stops the writes for longer. */
  private static final long MAX_PAUSE_MILLIS = 1_000;

  private static final long NOT_PAUSED = Long.MIN_VALUE;

  private final LeaderTerm term;
  private final GroupCaller destination;
  private final MoveState.MoveId id;
  private final MoveState.Outgoing move;
  private final boolean isUrgent;
  private final SegmentVerifier verifier;
  private final ChunkSender sender;

  /** Completes when only the tail remains, or with the first failure. */
  private final CompletableFuture<Empty> caughtUp = new CompletableFuture<>();

  /** Completes when the chunks of all segments in the pipeline have been given to the sender. */
  private CompletableFuture<?> enqueued = completedFuture(Empty.INSTANCE);

  /** Completes when the destination has committed all segments in the pipeline. */
  private CompletableFuture<?> imported = completedFuture(Empty.INSTANCE);

  private @Nullable RangeExport export;
  private int pendingProposalCount;
  private int takenSegmentCount;
  private int importedSegmentCount;
  private long importedChangeByteCount;
  private long previousBacklogBytes = Long.MAX_VALUE;
  private boolean isScanRead;
  private boolean isScanImported;
  private long pauseStartMillis = NOT_PAUSED;
  private long lastVerificationMillis;

  /** An urgent copy runs at full speed, which delays the destination's writes. */
  RangeCopy(LeaderTerm term, GroupCaller destination, MoveState.Outgoing move, boolean isUrgent) {
    this.term = term;
    this.destination = destination;
    this.id = new MoveState.MoveId(term.getGroupId(), move.number());
    this.move = move;
    this.isUrgent = isUrgent;
    this.verifier = new SegmentVerifier(term, id);
    this.sender = new ChunkSender(term, destination, this::getPace);
  }

  private CompletableFuture<Optional<ErasureRow.Origin>> readErasureOrigin() {
    ErasureState cluster = term.getNode().clusterMap().get().erasure();
    return cluster == null
        ? completedFuture(Optional.empty())
        : term.readSnapshot(view -> Optional.of(ErasureRow.readFrom(view).toOrigin(cluster)));
  }

  /** Completes when only the tail remains, and fails if the copy cannot catch up. */
  CompletableFuture<Empty> copyInBackground() {
    term.getExporter().prepareSending(id);
    long startMillis = term.getMillis();
    enqueued =
        readErasureOrigin()
            .thenCompose(origin ->
                destination.callLeader(
                    MoveRpc.IMPORT,
                    new MoveRpc.ImportRequest(
                        move.destinationGroupId(),
                        new GroupCommand.BeginImport(id, move.range(), origin.orElse(null)))))
            .thenRun(() -> sender.recordCall(term.getMillis() - startMillis));
    imported = enqueued;
    proposeSegment(/* isFirst= */ true);
    return caughtUp;
  }

  /** Copies the remaining changes. Call it after this replica has applied the seal. */
  CompletableFuture<?> copyTail() {
    return Futures.startOperation(() -> {
      takeSegments();
      return imported.thenApply(_ -> Empty.INSTANCE);
    });
  }

  /** Sends no further chunk. */
  void stop() {
    sender.stop();
  }

  long getCopiedByteCount() {
    return sender.getAcknowledgedByteCount();
  }

  /** Returns about how long the backlog would take, by the last verification and commit. */
  long estimateTailMillis() {
    return lastVerificationMillis + sender.estimateMillis(getBacklogBytes());
  }

  /** Returns whether the leader must wait before it starts another batch. */
  boolean isPausingWrites() {
    long backlogBytes = getBacklogBytes();
    if (caughtUp.isDone()
        || backlogBytes <= (isScanImported ? MAX_TAIL_BYTES : MAX_SCAN_BACKLOG_BYTES)) {
      pauseStartMillis = NOT_PAUSED;
      return false;
    }
    if (pauseStartMillis == NOT_PAUSED) {
      pauseStartMillis = term.getMillis();
    } else if (term.getMillis() - pauseStartMillis >= MAX_PAUSE_MILLIS) {
      caughtUp.completeExceptionally(
          new RpcException(
              RpcException.Code.UNAVAILABLE,
              "The copy has backlogBytes=%d after it has paused the writes for pauseMillis=%d"
                  .formatted(backlogBytes, MAX_PAUSE_MILLIS)));
    }
    return !caughtUp.isDone();
  }

  private long getBacklogBytes() {
    return export == null ? 0 : export.getChangeByteCount() - importedChangeByteCount;
  }

  private boolean isAtFullSpeed() {
    return isUrgent || getBacklogBytes() > MAX_SLOW_BACKLOG_BYTES;
  }

  private ChunkSender.Pace getPace() {
    if (caughtUp.isDone()) {
      return ChunkSender.Pace.FULL_WINDOW; // The source's writes wait for the tail.
    }
    return isAtFullSpeed() ? ChunkSender.Pace.ADAPTIVE : ChunkSender.Pace.ONE_CHUNK;
  }

  private int countSegmentsInFlight() {
    return pendingProposalCount + takenSegmentCount - importedSegmentCount;
  }

  private void continueCopy() {
    while (!caughtUp.isDone()
        && countSegmentsInFlight()
            < (isAtFullSpeed() && !isScanRead ? MAX_SEGMENTS_IN_FLIGHT : 1)) {
      proposeSegment(/* isFirst= */ false);
    }
  }

  private void proposeSegment(boolean isFirst) {
    pendingProposalCount++;
    int maxPageBytes = term.getNode().readLimits().responseBytes();
    Futures.onComplete(
        term.propose(new GroupCommand.ExportSegment(id, isFirst, maxPageBytes))
            .thenRun(() -> {
              pendingProposalCount--;
              takeSegments();
            }),
        _ -> {},
        caughtUp::completeExceptionally);
  }

  /** Adds the segments that have ended to the pipeline. Every seal ends one too. */
  private void takeSegments() {
    RangeExport current = term.getExporter().getExport(id);
    export = current;
    for (int count = current.getSegmentCount(); takenSegmentCount < count; ) {
      int segmentIndex = takenSegmentCount++;
      CompletableFuture<Segment> verified =
          term.completeOnScheduler(current.takeSegment(segmentIndex))
              .thenCompose(segment -> verifySegment(segmentIndex, segment));
      CompletableFuture<CompletableFuture<Segment>> sending =
          enqueued.thenCompose(_ -> verified).thenApply(this::sendSegment);
      enqueued = sending;
      imported =
          imported
              .thenCompose(_ -> sending)
              .thenCompose(sent -> sent)
              .thenAccept(this::finishSegment);
      Futures.onComplete(imported, _ -> {}, caughtUp::completeExceptionally);
    }
  }

  private CompletableFuture<Segment> verifySegment(int segmentIndex, Segment segment) {
    isScanRead |= segment.isScanFinished();
    continueCopy();
    long startMillis = term.getMillis();
    return verifier
        .verifySegment(segmentIndex, segment.digest())
        .thenApply(_ -> {
          lastVerificationMillis = term.getMillis() - startMillis;
          return segment;
        });
  }

  private CompletableFuture<Segment> sendSegment(Segment segment) {
    CompletableFuture<Empty> sent = completedFuture(Empty.INSTANCE);
    for (byte[] entry : segment.entries()) {
      CompletableFuture<Empty> acknowledged = sender.sendChunk(entry);
      sent = sent.thenCompose(_ -> acknowledged);
    }
    return sent.thenApply(_ -> segment);
  }

  private void finishSegment(Segment segment) {
    importedSegmentCount++;
    importedChangeByteCount = segment.changeByteCount();
    isScanImported = segment.isScanFinished();
    long backlogBytes = getBacklogBytes();
    if (isScanImported && backlogBytes <= MAX_TAIL_BYTES) {
      if (backlogBytes <= RangeExport.CHUNK_BYTES
          || backlogBytes > previousBacklogBytes / 2
          || estimateTailMillis() <= SHORT_TAIL_MILLIS) {
        caughtUp.complete(Empty.INSTANCE);
      } else if (countSegmentsInFlight() == 0) {
        previousBacklogBytes = backlogBytes;
      }
    }
    continueCopy();
  }
}
