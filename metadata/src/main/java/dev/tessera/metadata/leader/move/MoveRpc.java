package dev.tessera.metadata.leader.move;

import dev.tessera.metadata.balance.Load;
import dev.tessera.metadata.balance.PlannedMove;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.protocol.KeyRange;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.WireVersions;

/** The procedures of range moves. Each goes to a group's leader, except where noted. */
public final class MoveRpc {
  /** No move starts before this wire version, whose replicas export ranges as segments. */
  public static final int SEGMENT_EXPORT_VERSION = WireVersions.VERSION_4;

  /** To the source: moves a range, and completes when the destination owns it. */
  public static final RpcMethod<MoveRequest, Empty> MOVE_RANGE =
      RpcMethod.of(60, "moveRange", MoveRequest.class, Empty.class);

  /**
   * To the destination: commits a {@code BeginImport} or {@code AbortImport}, or an {@code
   * ImportChunk} of a release before wire version 4.
   */
  public static final RpcMethod<ImportRequest, Empty> IMPORT =
      RpcMethod.of(61, "import", ImportRequest.class, Empty.class).onBulkLane();

  /** To the destination: commits an encoded {@code ImportChunk}. */
  public static final RpcMethod<ImportChunkRequest, Empty> IMPORT_CHUNK =
      RpcMethod.of(161, "importChunk", ImportChunkRequest.class, Empty.class).onBulkLane();

  /** To any group: the balancer merges none of its ranges of a bucket for some time. */
  public static final RpcMethod<KeepRequest, Empty> KEEP_RANGES =
      RpcMethod.of(162, "keepRanges", KeepRequest.class, Empty.class);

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

  /**
   * The outcome of a planned move.
   *
   * @param moved false if the source has no suitable range
   * @param readShare the moved range's millionths of the source's reads; 0 before wire version 4
   * @param writeShare the same for its writes
   */
  public record BalanceResponse(boolean moved, long readShare, long writeShare) {
    static final BalanceResponse NOT_MOVED = new BalanceResponse(false, 0, 0);
    private static final double PARTS_PER_WHOLE = 1e6;

    static BalanceResponse of(Load movedShare) {
      return new BalanceResponse(
          true,
          Math.round(movedShare.reads() * PARTS_PER_WHOLE),
          Math.round(movedShare.writes() * PARTS_PER_WHOLE));
    }

    Load getMovedShare() {
      return new Load(readShare / PARTS_PER_WHOLE, writeShare / PARTS_PER_WHOLE);
    }
  }

  /** A range of {@code groupId}, and where it should go. */
  public record MoveRequest(int groupId, KeyRange range, int destinationGroupId) {}

  /** A command for the destination's log. */
  public record ImportRequest(int groupId, GroupCommand command) {}

  /** A log entry for the destination. */
  public record ImportChunkRequest(int groupId, byte[] entry) {}

  /** The ranges that {@code groupId} has or gets of {@code bucketId}. */
  public record KeepRequest(int groupId, long bucketId, long durationMillis) {}

  /** A move into {@code groupId} whose rows have all been copied. */
  public record PrepareAdoptionRequest(int groupId, MoveState.MoveId id) {}

  /** A handoff for the destination. */
  public record AdoptRequest(int groupId, RangeChange.Adopt adoption) {}
}
