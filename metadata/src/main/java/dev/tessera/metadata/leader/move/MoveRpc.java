package dev.tessera.metadata.leader.move;

import dev.tessera.metadata.balance.PlannedMove;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.protocol.KeyRange;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;

/** The procedures of range moves. Each goes to a group's leader, except where noted. */
public final class MoveRpc {
  /** To the source: moves a range, and completes when the destination owns it. */
  public static final RpcMethod<MoveRequest, Empty> MOVE_RANGE =
      RpcMethod.of(60, "moveRange", MoveRequest.class, Empty.class);

  /**
   * To the destination: commits a {@code BeginImport}, {@code ImportChunk} or {@code AbortImport}.
   */
  public static final RpcMethod<ImportRequest, Empty> IMPORT =
      RpcMethod.of(61, "import", ImportRequest.class, Empty.class).onBulkLane();

  /**
   * To any replica of the destination, after the handoff: completes when the group has adopted the
   * range. A follower relays it, because nobody serves the range until the leader has received it.
   */
  public static final RpcMethod<AdoptRequest, Empty> ADOPT =
      RpcMethod.of(62, "adopt", AdoptRequest.class, Empty.class);

  /** An {@link #ADOPT} from a follower, which is not relayed again. */
  public static final RpcMethod<AdoptRequest, Empty> RELAYED_ADOPT =
      RpcMethod.of(63, "relayedAdopt", AdoptRequest.class, Empty.class);

  /**
   * To the destination, just before the handoff: it seals now, so that the adoption takes one
   * commit.
   */
  public static final RpcMethod<PrepareAdoptionRequest, Empty> PREPARE_ADOPTION =
      RpcMethod.of(67, "prepareAdoption", PrepareAdoptionRequest.class, Empty.class);

  /** To the source: selects a range for a planned move, and completes when it has moved. */
  public static final RpcMethod<PlannedMove, BalanceResponse> BALANCE =
      RpcMethod.of(66, "balance", PlannedMove.class, BalanceResponse.class);

  private MoveRpc() {}

  /** {@code moved} is false if the source has no suitable range. */
  public record BalanceResponse(boolean moved) {}

  /** A range of {@code groupId}, and where it should go. */
  public record MoveRequest(int groupId, KeyRange range, int destinationGroupId) {}

  /** A command for the destination's log. */
  public record ImportRequest(int groupId, GroupCommand command) {}

  /** A move into {@code groupId} whose rows have all been copied. */
  public record PrepareAdoptionRequest(int groupId, MoveState.MoveId id) {}

  /** A handoff for the destination. */
  public record AdoptRequest(int groupId, RangeChange.Adopt adoption) {}
}
