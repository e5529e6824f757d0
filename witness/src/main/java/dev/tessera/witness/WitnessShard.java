package dev.tessera.witness;

import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.witness.WitnessRpc.AdvanceRequest;
import dev.tessera.protocol.witness.WitnessRpc.AdvanceResponse;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcException;
import java.util.concurrent.CompletableFuture;

/** The markers of one group in one epoch. */
final class WitnessShard {
  /** How long an answer waits for confirmations before the shard reports that it gets none. */
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 500;

  private final int epoch;
  private final MarkerTable table;
  private final EpochConfirmation confirmation;
  private final CompletableFuture<Empty> warm;
  private long highWatermark;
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
    this.highWatermark = Versions.getOpenVersion(epoch);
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

  AdvanceResponse advanceMarkers(AdvanceRequest request, long nowMillis) {
    if (request.previousVersion() > highWatermark) {
      throw new RpcException(
          RpcException.Code.INVALID,
          "Gap between highWatermark="
              + highWatermark
              + " and previousVersion="
              + request.previousVersion());
    }
    table.raiseMarkers(request.hashes(), request.version());
    highWatermark = Math.max(highWatermark, request.version());
    lastAdvanceMillis = nowMillis;
    AdvanceResponse response = new AdvanceResponse(confirming, validationCount);
    confirming = true;
    validationCount = 0;
    return response;
  }

  CompletableFuture<ValidateResponse> validateReads(int[] hashes, ConfirmationRounds rounds) {
    if (!warm.isDone()) {
      return warm.thenCompose(_ -> validateReads(hashes, rounds));
    }
    long[] markers = new long[hashes.length / ValidateRequest.HASHES_PER_READ];
    for (int index = 0; index < markers.length; index++) {
      int offset = index * ValidateRequest.HASHES_PER_READ;
      markers[index] = table.getMarker(hashes[offset], hashes[offset + 1], hashes[offset + 2]);
    }
    validationCount += markers.length;
    ValidateResponse response = new ValidateResponse(highWatermark, markers);
    return rounds.confirmEpoch(confirmation).thenApply(_ -> response);
  }

  void expireValidations(long nowMillis) {
    if (confirmation.expireWaiters(nowMillis - CONFIRMATION_TIMEOUT_MILLIS)) {
      confirming = false;
    }
  }

  void close() {
    confirmation.endEpoch();
  }
}
