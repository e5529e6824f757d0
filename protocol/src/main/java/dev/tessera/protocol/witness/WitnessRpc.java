package dev.tessera.protocol.witness;

import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcMethod;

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

  private WitnessRpc() {}

  /**
   * Gives a group's shard to the witness that {@code record} names, after its {@code Open}
   * committed.
   *
   * @param discardTable whether to start cold even if the witness held the previous epoch
   */
  public record GrantRequest(int groupId, EpochRecord record, boolean discardTable) {}

  /**
   * Raises the markers of {@code hashes} to {@code version}. Equal versions make it a heartbeat.
   */
  public record AdvanceRequest(int groupId, long previousVersion, long version, int[] hashes) {}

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
   * The answer under a confirmed epoch.
   *
   * @param through the version up to which the witness has seen every write
   * @param markers for each read, an upper bound on the version of the last write that affects it
   */
  public record ValidateResponse(long through, long[] markers) {}
}
