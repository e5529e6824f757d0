package dev.tessera.metadata.leader.move;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.metadata.leader.epoch.EpochSupervisor;
import dev.tessera.metadata.leader.fence.RecentWrites;
import dev.tessera.metadata.leader.term.GroupCaller;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.MoveState.Outgoing;
import dev.tessera.metadata.state.MovedWrites;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.metadata.state.RetryHistory;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a group's side of range moves. The source copies in the background, seals, copies the tail,
 * and opens an epoch without the range. That handoff, or an abort, is recorded in its log, and
 * every later leader delivers it until the destination acknowledges.
 */
public final class RangeMover {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangeMover.class);

  // The move is aborted if the source would stay sealed for longer than twice the expected time of
  // the tail, within these limits. Gateways hold a write for 5 s.
  private static final long MIN_TAIL_TIMEOUT_MILLIS = 500;
  private static final long MAX_TAIL_TIMEOUT_MILLIS = 2_000;

  /** A prepared destination reopens without the range if the handoff takes longer. */
  private static final long HANDOFF_TIMEOUT_MILLIS = 100;

  private static final long REDELIVERY_DELAY_MILLIS = 50;

  private final LeaderTerm term;
  private final EpochSupervisor epochs;
  private final RecentWrites recentWrites;
  private final LostMoves lostMoves;
  private @Nullable RangeCopy copy;
  private CompletableFuture<Empty> adoptionChange = completedFuture(Empty.INSTANCE);
  private CompletableFuture<RangeChange> adoptionDecision = new CompletableFuture<>();
  private boolean busy;

  public RangeMover(LeaderTerm term, EpochSupervisor epochs, RecentWrites recentWrites) {
    this.recentWrites = recentWrites;
    this.term = term;
    this.epochs = epochs;
    this.lostMoves = new LostMoves(term);
  }

  /** Returns false until an upgrade from a release with another copy protocol is finalized. */
  boolean canStartMoves() {
    return term.getNode().clusterMap().get().allowsWireVersion(MoveRpc.SEGMENT_EXPORT_VERSION);
  }

  /** See {@link RangeCopy#isPausingWrites}. */
  public boolean isPausingWrites() {
    return copy != null && copy.isPausingWrites();
  }

  /** Finishes the move that an earlier leader, or a start with an unknown outcome, has left. */
  public CompletableFuture<?> resumeMove() {
    Outgoing move = term.getState().moves().outgoing();
    if (move == null || busy) {
      return lostMoves.abortLostImports();
    }
    busy = true;
    return finishMove(move, new GroupCaller(term, move.destinationGroupId()))
        .whenComplete((_, _) -> busy = false);
  }

  /**
   * Completes when the destination owns {@code range}, and fails if the move was aborted. See
   * {@link RangeCopy} for {@code isUrgent}.
   */
  public CompletableFuture<Empty> moveRange(
      KeyRange range, int destinationGroupId, boolean isUrgent) {
    if (!canStartMoves()) {
      return failedFuture(
          new RpcException(
              RpcException.Code.INVALID, "A range move needs `tessera upgrade finalize`"));
    }
    if (busy
        || destinationGroupId == term.getGroupId()
        || term.getNode().findPlacement(destinationGroupId) == null) {
      return failedFuture(
          new RpcException(
              RpcException.Code.INVALID,
              "groupId="
                  + term.getGroupId()
                  + " cannot move a range to destinationGroupId="
                  + destinationGroupId
                  + " now"));
    }
    busy = true;
    long startMillis = term.getMillis();
    LOGGER.info(
        "Moving range={} from groupId={} to destinationGroupId={}",
        range,
        term.getGroupId(),
        destinationGroupId);
    GroupCaller destination = new GroupCaller(term, destinationGroupId);
    return term.propose(new GroupCommand.StartMove(destinationGroupId, range))
        .thenApply(result -> requireNonNull(result.state().moves().outgoing()))
        .thenCompose(move -> {
          RangeCopy rangeCopy = new RangeCopy(term, destination, move, isUrgent);
          return copyAndHandOff(rangeCopy, move, destination)
              .thenCompose(_ -> finishMove(move, destination))
              .thenApply(handedOff -> {
                if (!handedOff) {
                  throw new RpcException(
                      RpcException.Code.UNAVAILABLE, "The move of range=" + range + " was aborted");
                }
                LOGGER.info(
                    "Moved range={} from groupId={} to destinationGroupId={} byteCount={} in {} ms",
                    range,
                    term.getGroupId(),
                    destinationGroupId,
                    rangeCopy.getCopiedByteCount(),
                    term.getMillis() - startMillis);
                term.getNode().metrics().counter("tessera.range.moves").increment();
                return Empty.INSTANCE;
              });
        })
        .whenComplete((_, _) -> busy = false);
  }

  /** On the destination: starts an epoch change that waits for {@link #adoptRange}. */
  public void prepareAdoption(MoveState.MoveId id) {
    // A source retries while this group is slow, and each further epoch change would pause it
    // again.
    if (adoptionChange.isDone() && term.getState().moves().isImporting(id)) {
      CompletableFuture<RangeChange> decision = createDecision(HANDOFF_TIMEOUT_MILLIS);
      adoptionDecision = decision;
      adoptionChange = epochs.changeEpoch("it adopts a range", () -> decision);
    }
  }

  /** On the destination: takes over a range that its source has handed off. Idempotent. */
  public CompletableFuture<Empty> adoptRange(RangeChange.Adopt adoption) {
    if (term.getState().moves().isImporting(adoption.id())) {
      prepareAdoption(adoption.id());
      adoptionDecision.complete(adoption);
    }
    return adoptionChange
        .thenCompose(_ -> lostMoves.markLostImportSeen(adoption.id()))
        .thenApply(_ -> {
          MoveState moves = term.getState().moves();
          if (moves.isImporting(adoption.id()) || !moves.hasSeen(adoption.id())) {
            throw new RpcException(
                RpcException.Code.UNAVAILABLE, "move=" + adoption.id() + " is not adopted yet");
          }
          return Empty.INSTANCE;
        });
  }

  /** Never fails: without a handoff, {@link #finishMove} aborts the move. */
  private CompletableFuture<Empty> copyAndHandOff(
      RangeCopy rangeCopy, Outgoing move, GroupCaller destination) {
    copy = rangeCopy;
    return rangeCopy
        .copyInBackground()
        .thenCompose(_ ->
            epochs.changeEpoch(
                "it hands off a range", () -> copyTail(rangeCopy, move, destination)))
        .handle((_, failure) -> {
          copy = null;
          rangeCopy.stop();
          if (failure != null) {
            term.logFailure("The range copy", Futures.unwrap(failure));
          }
          return Empty.INSTANCE;
        });
  }

  /**
   * Returns a decision that keeps the ranges unless it is completed within {@code timeoutMillis}.
   */
  private CompletableFuture<RangeChange> createDecision(long timeoutMillis) {
    CompletableFuture<RangeChange> decision = new CompletableFuture<>();
    term.schedule(timeoutMillis, () -> decision.complete(new RangeChange.Keep()));
    return decision;
  }

  private CompletableFuture<RangeChange> copyTail(
      RangeCopy rangeCopy, Outgoing move, GroupCaller destination) {
    long timeoutMillis =
        Math.clamp(
            2 * rangeCopy.estimateTailMillis(), MIN_TAIL_TIMEOUT_MILLIS, MAX_TAIL_TIMEOUT_MILLIS);
    CompletableFuture<RangeChange> decision = createDecision(timeoutMillis);
    decision.thenAccept(change -> {
      if (change instanceof RangeChange.Keep) {
        LOGGER.info(
            "The tail of a move of groupId={} was not copied within timeoutMillis={}",
            term.getGroupId(),
            timeoutMillis);
      }
    });
    Futures.onComplete(
        rangeCopy.copyTail(),
        _ -> {
          if (decision.complete(new RangeChange.HandOff(move.number()))) {
            // If this call fails, the destination seals when the handoff arrives.
            MoveState.MoveId id = new MoveState.MoveId(term.getGroupId(), move.number());
            destination.callLeader(
                MoveRpc.PREPARE_ADOPTION,
                new MoveRpc.PrepareAdoptionRequest(move.destinationGroupId(), id));
          }
        },
        failure -> {
          term.logFailure("The tail of the range copy", failure);
          decision.complete(new RangeChange.Keep());
        });
    return decision;
  }

  /** Decides the move in the log, delivers the decision, and returns whether it was a handoff. */
  private CompletableFuture<Boolean> finishMove(Outgoing move, GroupCaller destination) {
    Outgoing current = term.getState().moves().outgoing();
    CompletableFuture<?> decided =
        current != null && current.phase() == MoveState.Phase.COPYING
            ? term.propose(new GroupCommand.AbortMove(move.number()))
            : completedFuture(Empty.INSTANCE);
    return decided.thenCompose(_ -> {
      Outgoing decision = term.getState().moves().outgoing();
      if (decision == null || decision.number() != move.number()) {
        return completedFuture(false);
      }
      CompletableFuture<Empty> delivered = new CompletableFuture<>();
      deliverDecision(decision, destination, delivered);
      return delivered
          .thenCompose(_ -> term.propose(new GroupCommand.FinishMove(move.number())))
          .thenApply(_ -> decision.phase() == MoveState.Phase.HANDED_OFF);
    });
  }

  private @Nullable MovedWrites exportWrites(Outgoing move) {
    return term.getNode().clusterMap().get().allowsWireVersion(WriteRequest.Arrival.WIRE_VERSION)
        ? recentWrites.exportWrites(move.range())
        : null;
  }

  private void deliverDecision(
      Outgoing move, GroupCaller destination, CompletableFuture<Empty> delivered) {
    MoveState.MoveId id = new MoveState.MoveId(term.getGroupId(), move.number());
    int groupId = move.destinationGroupId();
    Futures.onComplete(
        move.phase() == MoveState.Phase.HANDED_OFF
            ? term.readSnapshot(RetryHistory::readNewestResults)
                .thenCompose(retryResults ->
                    destination.callLeader(
                        MoveRpc.ADOPT,
                        new MoveRpc.AdoptRequest(
                            groupId,
                            new RangeChange.Adopt(
                                id,
                                term.getState().minGeneration(),
                                retryResults,
                                term.getState().moves().sequence() + 1,
                                term.getState().dateLimitMillis(),
                                term.getState().getDates().deletedMillis(),
                                term.getState().getDates().lostDates(),
                                exportWrites(move),
                                term.getState().getOutbox().lastNumber()))))
            : destination.callLeader(
                MoveRpc.IMPORT,
                new MoveRpc.ImportRequest(groupId, new GroupCommand.AbortImport(id))),
        delivered::complete,
        _ ->
            term.schedule(
                REDELIVERY_DELAY_MILLIS, () -> deliverDecision(move, destination, delivered)));
  }
}
