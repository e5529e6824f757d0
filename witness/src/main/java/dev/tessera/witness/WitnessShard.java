package dev.tessera.witness;

import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.witness.WitnessRpc.AdvanceRequest;
import dev.tessera.protocol.witness.WitnessRpc.AdvanceResponse;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.FailureDetector;
import dev.tessera.rpc.RpcException;
import java.util.concurrent.CompletableFuture;

/** The markers of one group in one epoch. */
final class WitnessShard {

  private final int epoch;
  private final MarkerTable table;
  private final EpochConfirmation confirmation;
  private final CompletableFuture<Empty> warm;
  private final ChecksummedVersions highWatermark = new ChecksummedVersions(1);
  private final ChecksummedVersions appliedVersion = new ChecksummedVersions(1);
  private long lastAdvanceMillis;
  private boolean confirming = true;
  private int validationCount;

  /** Creates a shard that holds validations until {@code warm} completes. */
  WitnessShard(
      int groupId,
      EpochRecord record,
      MarkerTable table,
      CompletableFuture<Empty> warm,
      long nowMillis) {
    this.epoch = record.epoch();
    this.table = table;
    this.warm = warm;
    this.confirmation = new EpochConfirmation(groupId, record);
    highWatermark.setVersion(0, Versions.getOpenVersion(epoch));
    appliedVersion.setVersion(0, Versions.getOpenVersion(epoch));
    this.lastAdvanceMillis = nowMillis;
  }

  /** Ends this shard, and passes its table to the shard of the next epoch. */
  WitnessShard continueInNextEpoch(int groupId, EpochRecord record, long nowMillis) {
    close();
    return new WitnessShard(groupId, record, table, warm, nowMillis);
  }

  int getEpoch() {
    return epoch;
  }

  long getLastAdvanceMillis() {
    return lastAdvanceMillis;
  }

  /** Returns whether {@link #readMarkers} completes at once. */
  boolean isWarm() {
    return warm.isDone();
  }

  boolean isCorrupt() {
    return table.isCorrupt() || highWatermark.isCorrupt() || appliedVersion.isCorrupt();
  }

  AdvanceResponse advanceMarkers(AdvanceRequest request, long nowMillis, FailureDetector detector) {
    if (request.previousVersion() > getHighWatermark()) {
      throw new RpcException(
          RpcException.Code.INVALID,
          "Gap between highWatermark="
              + getHighWatermark()
              + " and previousVersion="
              + request.previousVersion());
    }
    table.raiseMarkers(request.hashes(), request.version());
    highWatermark.raiseVersion(0, request.version());
    appliedVersion.raiseVersion(0, request.appliedVersion());
    checkIntegrity();
    lastAdvanceMillis = nowMillis;
    AdvanceResponse response =
        new AdvanceResponse(confirming && confirmation.canReachMajority(detector), validationCount);
    confirming = true;
    validationCount = 0;
    return response;
  }

  CompletableFuture<ValidateResponse> readMarkers(int[] hashes) {
    validationCount += hashes.length / ValidateRequest.HASHES_PER_READ;
    return watchMarkers(hashes);
  }

  /** Like {@link #readMarkers}, but the leader does not count these reads as load. */
  CompletableFuture<ValidateResponse> watchMarkers(int[] hashes) {
    if (!warm.isDone()) {
      return warm.thenCompose(_ -> watchMarkers(hashes));
    }
    // While the request was held, the table may have passed to the next epoch and its writes.
    confirmation.checkNotEnded();
    long[] markers = new long[hashes.length / ValidateRequest.HASHES_PER_READ];
    for (int index = 0; index < markers.length; index++) {
      int offset = index * ValidateRequest.HASHES_PER_READ;
      markers[index] = table.getSlotMarker(hashes[offset], hashes[offset + 1], hashes[offset + 2]);
    }

    ValidateResponse response =
        new ValidateResponse(
            getHighWatermark(), markers, table.getFloor(), appliedVersion.getVersion(0));
    checkIntegrity();
    return CompletableFuture.completedFuture(response);
  }

  CompletableFuture<Empty> confirmEpoch(ConfirmationRounds rounds) {
    return rounds.confirmEpoch(confirmation);
  }

  /** Fails the validations from before {@code cutoffMillis}, and reports that to the leader. */
  void expireValidations(long cutoffMillis) {
    if (confirmation.expireWaiters(cutoffMillis)) {
      confirming = false;
    }
  }

  void close() {
    confirmation.endEpoch();
  }

  private long getHighWatermark() {
    return highWatermark.getVersion(0);
  }

  /** The leader replaces a witness whose advance fails, and sends one with every heartbeat. */
  private void checkIntegrity() {
    if (isCorrupt()) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "The marker table of " + confirmation.getGroupEpoch() + " has a wrong checksum");
    }
  }
}
