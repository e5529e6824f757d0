package dev.tessera.simulation;

import dev.tessera.metadata.leader.MoveRpc;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.RpcMethod;
import java.util.function.Consumer;

/** Checks P5 and blob deletions on the wire, and counts the rare responses. */
final class MessageChecker implements SimulatedNetwork.Observer {
  private final Simulator simulator;
  private final Cluster cluster;
  private final WriteChecker writes;

  MessageChecker(Cluster cluster, WriteChecker writes) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.writes = writes;
  }

  @Override
  public Consumer<Object> observeRequest(Node server, RpcMethod<?, ?> method, Object request) {
    if (request instanceof BlobRpc.DeleteBlobs deletion) {
      simulator.countPath(RarePath.BLOB_DELETED, deletion.blobs().size());
      writes.checkBlobDeletion(deletion.blobs());
    }
    // Markers alone validate nothing. ReadChecker covers the gateway that confirms their epoch.
    if (request instanceof WitnessRpc.ValidateRequest validation
        && method.id() != WitnessRpc.READ_MARKERS.id()
        && validation.epoch() < cluster.getGroup(validation.groupId()).getRecord().epoch()) {
      return response -> checkOldEpochValidation(server, validation, response);
    }
    return response -> countResponse(method, response);
  }

  private void checkOldEpochValidation(
      Node server, WitnessRpc.ValidateRequest request, Object response) {
    if (response == null) {
      simulator.countPath(RarePath.OLD_EPOCH_VALIDATION_REJECTED);
    } else {
      simulator.reportViolation(
          Invariant.P5_FENCING,
          "%s validated groupId=%d epoch=%d for a request that arrived after the next epoch opened"
              .formatted(server, request.groupId(), request.epoch()));
    }
  }

  private void countResponse(RpcMethod<?, ?> method, Object response) {
    switch (response) {
      case null -> {
        simulator.countPathIf(method.id() == WitnessRpc.GRANT.id(), RarePath.GRANT_REJECTED);
        simulator.countPathIf(method.id() == MetadataRpc.READ.id(), RarePath.REFILL_TIMED_OUT);
        simulator.countPathIf(method.id() == MoveRpc.BALANCE.id(), RarePath.PLANNED_MOVE_FAILED);
      }
      case MoveRpc.BalanceResponse balance ->
          simulator.countPathIf(balance.moved(), RarePath.PLANNED_MOVE_FINISHED);
      case WitnessRpc.ValidateResponse _ ->
          simulator.countPathIf(
              method.id() == WitnessRpc.RELAY_VALIDATE.id(), RarePath.VALIDATION_RELAYED);
      case WitnessRpc.AdvanceResponse advance ->
          simulator.countPathIf(!advance.confirming(), RarePath.WITNESS_WITHOUT_CONFIRMATIONS);
      case MetadataRpc.ConfirmResponse confirmation ->
          simulator.countPathIf(
              confirmation.results().contains(MetadataRpc.EpochStatus.UNKNOWN),
              RarePath.CONFIRMATION_WITHHELD);
      case MetadataRpc.ChangeLogPage page ->
          simulator.countPathIf(page.records().size() > 1, RarePath.CHANGE_LOG_REPLAYED);
      case MetadataRpc.ReadResponse read ->
          simulator.countPathIf(
              read.results().contains(new QueryResult.WrongRange()),
              RarePath.REFILL_OF_MOVED_RANGE);
      default -> {}
    }
  }
}
