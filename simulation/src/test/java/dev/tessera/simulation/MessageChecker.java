package dev.tessera.simulation;

import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.GroupState;
import dev.tessera.protocol.blob.BlobRpc;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.GroupEpoch;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.RpcMethod;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Checks P5 and blob deletions on the wire, and counts the rare responses. */
final class MessageChecker implements SimulatedNetwork.Observer, SimulatedGroup.Observer {
  private final Simulator simulator;
  private final Cluster cluster;
  private final WriteChecker writes;
  private final Map<GroupEpoch, EpochRecord> records = new HashMap<>();
  private final Map<GroupEpoch, Set<Integer>> lateConfirmingNodeIds = new HashMap<>();

  MessageChecker(Cluster cluster, WriteChecker writes) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.writes = writes;
  }

  @Override
  public void onCommitted(
      SimulatedGroup group, GroupCommand command, GroupState before, ApplyResult result) {
    records.put(new GroupEpoch(group.getId(), group.getRecord().epoch()), group.getRecord());
  }

  @Override
  public Consumer<Object> observeRequest(Node server, RpcMethod<?, ?> method, Object request) {
    if (request instanceof BlobRpc.DeleteBlobs deletion) {
      simulator.countPath(RarePath.BLOB_DELETED, deletion.blobs().size());
      writes.recordBlobDeletion(server.getAddress(), deletion.blobs());
    }
    if (request instanceof MetadataRpc.ConfirmRequest confirmation) {
      List<GroupEpoch> oldEpochs =
          confirmation.epochs().stream()
              .filter(epoch -> isOldEpoch(epoch.groupId(), epoch.epoch()))
              .toList();
      return response -> {
        countResponse(method, response);
        oldEpochs.forEach(epoch -> checkOldEpochConfirmation(epoch, confirmation, response));
      };
    }
    // READ_MARKERS validates a read only together with a majority of confirmations.
    // WATCH_MARKERS validates none: it only starts a read.
    if (request instanceof WitnessRpc.ValidateRequest validation
        && method.id() != WitnessRpc.READ_MARKERS.id()
        && method.id() != WitnessRpc.WATCH_MARKERS.id()
        && isOldEpoch(validation.groupId(), validation.epoch())) {
      return response -> checkOldEpochValidation(server, validation, response);
    }
    if (request instanceof MetadataRpc.ReadRequest read) {
      simulator.countPath(RarePath.MISS_WITHOUT_MARKER, read.unvalidatedReadCount());
      return response -> {
        countResponse(method, response);
        simulator.countPathIf(
            response instanceof MetadataRpc.ReadResponse served
                && served.results().size() < read.queries().size(),
            RarePath.PARTIAL_RESPONSE);
        simulator.countPathIf(
            response instanceof MetadataRpc.ReadResponse served
                && served.results().contains(new QueryResult.Unchanged()),
            RarePath.REFILL_UNCHANGED);
      };
    }
    return response -> countResponse(method, response);
  }

  private boolean isOldEpoch(int groupId, int epoch) {
    return epoch < cluster.getGroup(groupId).getRecord().epoch();
  }

  private void checkOldEpochConfirmation(
      GroupEpoch epoch, MetadataRpc.ConfirmRequest request, Object response) {
    if (response instanceof MetadataRpc.ConfirmResponse(var results)
        && results.get(request.epochs().indexOf(epoch)) == MetadataRpc.EpochStatus.OPEN) {
      Set<Integer> nodeIds = lateConfirmingNodeIds.computeIfAbsent(epoch, _ -> new HashSet<>());
      nodeIds.add(request.nodeId());
      if (nodeIds.size() >= records.get(epoch).getMajority()) {
        simulator.reportViolation(
            Invariant.P5_FENCING,
            "nodeIds=%s confirmed %s for requests that arrived after the next epoch opened"
                .formatted(nodeIds, epoch));
      }
    }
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
      case WitnessRpc.GroupMarkers(var results) ->
          simulator.countPathIf(
              results.stream().map(result -> result.response() == null).distinct().count() == 2,
              RarePath.GROUP_MARKERS_PARTLY_SERVED);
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
