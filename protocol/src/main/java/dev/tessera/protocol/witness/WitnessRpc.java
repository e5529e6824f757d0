package dev.tessera.protocol.witness;

import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The procedures of a witness. */
public final class WitnessRpc {
  public static final RpcMethod<Empty, WitnessIdentity> IDENTIFY =
      RpcMethod.of(20, "identify", Empty.class, WitnessIdentity.class);
  public static final RpcMethod<GrantRequest, Empty> GRANT =
      RpcMethod.of(21, "grant", GrantRequest.class, Empty.class);
  public static final RpcMethod<AdvanceRequest, AdvanceResponse> ADVANCE =
      RpcMethod.of(22, "advance", AdvanceRequest.class, AdvanceResponse.class);
  public static final RpcMethod<ValidateRequest, ValidateResponse> VALIDATE =
      RpcMethod.of(23, "validate", ValidateRequest.class, ValidateResponse.class);

  public static final RpcMethod<PrepareRequest, PrepareResponse> PREPARE =
      RpcMethod.of(24, "prepare", PrepareRequest.class, PrepareResponse.class);

  /** From a gateway that cannot reach the witness to a replica, which forwards the validation. */
  public static final RpcMethod<ValidateRequest, ValidateResponse> RELAY_VALIDATE =
      RpcMethod.of(46, "relayValidate", ValidateRequest.class, ValidateResponse.class);

  /** Like {@link #VALIDATE}, but the caller must have the fence set confirm the epoch. */
  public static final RpcMethod<ValidateRequest, ValidateResponse> READ_MARKERS =
      RpcMethod.of(29, "readMarkers", ValidateRequest.class, ValidateResponse.class);

  /** {@link #READ_MARKERS} for several groups. Needs wire version 4. */
  public static final RpcMethod<GroupRequests, GroupMarkers> READ_GROUP_MARKERS =
      RpcMethod.of(30, "readGroupMarkers", GroupRequests.class, GroupMarkers.class);

  /** Like {@link #READ_MARKERS}, for waiting requests, which are no load. Needs wire version 4. */
  public static final RpcMethod<ValidateRequest, ValidateResponse> WATCH_MARKERS =
      RpcMethod.of(215, "watchMarkers", ValidateRequest.class, ValidateResponse.class);

  private WitnessRpc() {}

  /**
   * Asks a witness that does not hold the shard to keep a standby table of the group.
   *
   * @param version an applied version, up to which the table should follow the change log
   */
  public record PrepareRequest(int groupId, EpochRecord record, long version) {}

  /** The witness that responded, and the state of its standby table. */
  public record PrepareResponse(NodeRef node, StandbyState state) {}

  /** How soon a witness could serve a shard. */
  public enum StandbyState {
    /** The witness takes no further table at the moment. */
    REJECTED,
    LOADING,
    /** A grant would replay only the records since the last request. */
    READY
  }

  /**
   * Gives a group's shard to the witness that {@code record} names, after its {@code Open}
   * committed.
   *
   * @param discardTable whether to start cold even if the witness held the previous epoch
   */
  public record GrantRequest(int groupId, EpochRecord record, boolean discardTable) {}

  /**
   * Raises the markers of {@code hashes} to {@code version}. Equal versions make it a heartbeat.
   *
   * @param appliedVersion a version that the leader has applied
   */
  public record AdvanceRequest(
      int groupId, long previousVersion, long version, int[] hashes, long appliedVersion) {}

  /**
   * The acknowledgement of an advance.
   *
   * @param confirming false if the witness cannot get confirmations from the fence set
   * @param validationCount the reads validated since the previous acknowledgement
   */
  public record AdvanceResponse(boolean confirming, int validationCount) {}

  /** Asks for markers. Each read has three hashes: primary, secondary and bucket state. */
  public record ValidateRequest(int groupId, int epoch, int[] hashes) {
    public static final int HASHES_PER_READ = 3;
  }

  /**
   * The response under a confirmed epoch.
   *
   * @param highWatermark the version up to which the witness has seen every write
   * @param markers for each read, an upper bound on the version of the last write that affects it,
   *     unless that write is at or below {@code floor}
   * @param floor the version up to which writes may be missing from {@code markers}
   * @param appliedVersion a version that the epoch's leader has applied
   */
  public record ValidateResponse(
      long highWatermark, long[] markers, long floor, long appliedVersion) {}

  /** Requests to one witness. */
  public record GroupRequests(List<ValidateRequest> requests) {}

  /** One result for each request. */
  public record GroupMarkers(List<MarkerResult> results) {}

  /** Has no response if its request would wait or fail. The caller then sends that alone. */
  public record MarkerResult(@Nullable ValidateResponse response) {}
}
