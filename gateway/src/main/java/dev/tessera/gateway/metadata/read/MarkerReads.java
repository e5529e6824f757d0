package dev.tessera.gateway.metadata.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.protocol.witness.WitnessRpc.GroupMarkers;
import dev.tessera.protocol.witness.WitnessRpc.GroupRequests;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.WireVersions;
import dev.tessera.rpc.batch.BatchQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads markers with one call to each witness for all groups of a flush. */
final class MarkerReads {
  private static final int GROUP_MARKERS_VERSION = WireVersions.VERSION_4;

  /** The weight is the number of hashes. */
  private static final BatchQueue.Kind KIND =
      new BatchQueue.Kind("markers", /* hasWrites= */ false, 16_384, 4);

  private record Read(ValidateRequest request, CompletableFuture<ValidateResponse> result) {}

  private final GroupCalls calls;
  private final Map<NodeRef, BatchQueue<Read>> queues = new HashMap<>();

  MarkerReads(GroupCalls calls) {
    this.calls = calls;
  }

  /** Like a call of {@link WitnessRpc#READ_MARKERS} in the epoch of {@code request}. */
  CompletableFuture<ValidateResponse> readMarkers(NodeRef witness, ValidateRequest request) {
    Read read = new Read(request, new CompletableFuture<>());
    calls.failAfterEpoch(request.groupId(), request.epoch(), witness, read.result());
    queues.computeIfAbsent(witness, this::createQueue).add(read);
    return read.result();
  }

  private BatchQueue<Read> createQueue(NodeRef witness) {
    return new BatchQueue<>(
        calls.getLoop(),
        KIND,
        read -> read.request().hashes().length,
        reads -> sendReads(witness, reads));
  }

  /** The groups' own queues bound the single calls in flight, which a cold shard may hold. */
  private CompletableFuture<?> sendReads(NodeRef witness, List<Read> reads) {
    reads.removeIf(read -> read.result().isDone());
    if (reads.size() <= 1 || !calls.getDirectory().allowsWireVersion(GROUP_MARKERS_VERSION)) {
      reads.forEach(read -> sendAlone(witness, read));
      return completedFuture(Empty.INSTANCE);
    }
    List<ValidateRequest> requests = new ArrayList<>(reads.size());
    reads.forEach(read -> requests.add(read.request()));
    CompletableFuture<GroupMarkers> call =
        calls.callNode(
            witness,
            WitnessRpc.READ_GROUP_MARKERS,
            new GroupRequests(requests),
            calls.getValidationTimeoutMillis());
    Futures.onComplete(
        call,
        markers -> {
          for (int index = 0; index < reads.size(); index++) {
            ValidateResponse response = markers.results().get(index).response();
            if (response == null) {
              sendAlone(witness, reads.get(index));
            } else {
              reads.get(index).result().complete(response);
            }
          }
        },
        failure -> reads.forEach(read -> read.result().completeExceptionally(failure)));
    return call;
  }

  private void sendAlone(NodeRef witness, Read read) {
    Futures.onComplete(
        calls.callNode(
            witness, WitnessRpc.READ_MARKERS, read.request(), calls.getValidationTimeoutMillis()),
        read.result()::complete,
        read.result()::completeExceptionally);
  }
}
