package dev.tessera.gateway.metadata.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.BatchPacer;
import dev.tessera.rpc.BatchQueue;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.Quorums;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One event loop's batches of validations and refills, for one epoch of one group. */
final class EpochChannel {
  /** A witness responds or rejects a validation within this time, because it has no disk. */
  private static final long VALIDATE_TIMEOUT_MILLIS = 700;

  private static final BatchQueue.Policy VALIDATION_POLICY =
      new BatchQueue.Policy(1, 1, 4_096, BatchPacer.Pacing.READS);

  /** A read that waits for the witness or for a replica. */
  interface Reader {
    Query getQuery();

    void onValidated(long marker, ValidateResponse response);

    /** An entry that is not {@code fromLeader} is not in the cache yet. */
    void onRefilled(CacheEntry entry, boolean fromLeader);

    void onFailure();

    /** Called, possibly repeatedly, when the validation is overdue or has failed. */
    default void onValidationDelayed() {}

    /** Returns true if the reader needs no response any more. It may then get none. */
    default boolean dropIfObsolete() {
      return false;
    }
  }

  private final int groupId;
  private final EpochRecord record;
  private final GroupCalls calls;
  private final MetadataCache cache;

  /** The leader, then the followers. */
  private final List<NodeRef> replicas;

  private final BatchQueue<Reader> validations;
  private final QueryQueue<Reader> refills;

  /** Refills that a follower could not serve. They go to the leader even during its backoff. */
  private final QueryQueue<Reader> repeatedRefills;

  private final ReadSampler sampler = new ReadSampler();
  private long committedVersion;

  EpochChannel(int groupId, EpochRecord record, GroupCalls calls, MetadataCache cache) {
    this.groupId = groupId;
    this.record = record;
    this.calls = calls;
    this.cache = cache;
    this.committedVersion = Versions.getOpenVersion(record.epoch());
    this.replicas = new ArrayList<>(record.getReplicasLeaderFirst());
    this.validations =
        new BatchQueue<>(calls.getScheduler(), VALIDATION_POLICY, _ -> 1, this::sendValidations);
    this.refills = createRefillQueue(/* isRepeated= */ false);
    this.repeatedRefills = createRefillQueue(/* isRepeated= */ true);
  }

  int getGroupId() {
    return groupId;
  }

  int getEpoch() {
    return record.epoch();
  }

  void requestValidation(Reader reader) {
    sampler.recordRead(reader.getQuery());
    validations.add(reader);
  }

  void requestRefill(Reader reader) {
    refills.add(reader);
  }

  void repeatRefill(Reader reader) {
    repeatedRefills.add(reader);
  }

  /** Returns the highest version that the leader is known to have applied. */
  long getCommittedVersion() {
    return committedVersion;
  }

  void observeCommit(long version) {
    committedVersion = Math.max(committedVersion, version);
  }

  private CompletableFuture<?> sendValidations(List<Reader> readers) {
    int[] hashes = new int[readers.size() * ValidateRequest.HASHES_PER_READ];
    int offset = 0;
    for (Reader reader : readers) {
      Query query = reader.getQuery();
      hashes[offset++] = query.getPrimaryHash();
      hashes[offset++] = query.getSecondaryHash();
      hashes[offset++] = KeyHashes.hashBucketState(query.getStart().getBucketId());
    }
    boolean confirmsHere =
        calls.getDirectory().countValidations(readers.size())
            && calls.getScheduler().getPacingLevel() == 0
            && replicas.stream().noneMatch(calls.getValidationPolicy()::isSuspected);
    CompletableFuture<ValidateResponse> call =
        calls
            .getValidationPolicy()
            .callAnyNode(
                calls.selectPaths(record.witness().node(), replicas),
                node -> validateAt(node, hashes, confirmsHere),
                () -> reportDelay(readers));
    Futures.onComplete(
        call,
        response -> {
          for (int index = 0; index < readers.size(); index++) {
            readers.get(index).onValidated(response.markers()[index], response);
          }
        },
        _ -> {
          readers.forEach(Reader::onValidationDelayed);
          readers.forEach(Reader::onFailure);
        });
    return call;
  }

  /** Notifies {@code sentReaders}, and the readers that are queued behind them. */
  private void reportDelay(List<Reader> sentReaders) {
    sentReaders.forEach(Reader::onValidationDelayed);
    for (Reader reader : validations.drain()) {
      if (!reader.dropIfObsolete()) {
        reader.onValidationDelayed();
        validations.add(reader);
      }
    }
  }

  /**
   * With {@code confirmsHere}, the fence set is asked beside the witness and not by it, which saves
   * a round trip and costs messages. Both start after the reads arrived, so their order is
   * irrelevant.
   */
  private CompletableFuture<ValidateResponse> validateAt(
      NodeRef node, int[] hashes, boolean confirmsHere) {
    ValidateRequest request = new ValidateRequest(groupId, record.epoch(), hashes);
    if (!node.equals(record.witness().node())) {
      return callForValidation(node, WitnessRpc.RELAY_VALIDATE, request);
    }
    if (!confirmsHere) {
      return callForValidation(node, WitnessRpc.VALIDATE, request);
    }
    CompletableFuture<ValidateResponse> markers =
        callForValidation(node, WitnessRpc.READ_MARKERS, request);
    return Quorums.callNodes(record.fenceSet(), record.getMajority(), this::confirmEpoch)
        .thenCompose(_ -> markers);
  }

  private CompletableFuture<Empty> confirmEpoch(NodeRef node) {
    MetadataRpc.GroupEpoch epoch = new MetadataRpc.GroupEpoch(groupId, record.epoch());
    return callForValidation(
            node, MetadataRpc.CONFIRM, new MetadataRpc.ConfirmRequest(node.id(), List.of(epoch)))
        .thenApply(response -> {
          if (response.results().getFirst() != MetadataRpc.EpochStatus.OPEN) {
            throw new RpcException(
                RpcException.Code.UNAVAILABLE, "nodeId=" + node.id() + " did not confirm " + epoch);
          }
          return Empty.INSTANCE;
        });
  }

  private <Q, R> CompletableFuture<R> callForValidation(
      NodeRef node, RpcMethod<Q, R> method, Q request) {
    return calls.callInEpoch(
        groupId,
        record.epoch(),
        node,
        method,
        request,
        VALIDATE_TIMEOUT_MILLIS + calls.getStarvationMarginMillis());
  }

  private QueryQueue<Reader> createRefillQueue(boolean isRepeated) {
    return new QueryQueue<>(
        calls.getScheduler(), Reader::getQuery, readers -> sendRefills(readers, isRepeated));
  }

  private CompletableFuture<Empty> sendRefills(List<Reader> readers, boolean isRepeated) {
    readers.removeIf(Reader::dropIfObsolete);
    if (readers.isEmpty()) {
      return completedFuture(Empty.INSTANCE);
    }
    Comparator<NodeRef> replicaOrder =
        isRepeated
            ? Comparator.comparing(node -> !calls.getRefillPolicy().getState(node).acceptsHedges())
            : Comparator.comparing(calls.getRefillPolicy()::getState);
    QueryBatch<Reader> batch = new QueryBatch<>(readers, Reader::getQuery);
    ReadRequest request = batch.createRequest(groupId, record.epoch(), sampler.takeKeys());
    CompletableFuture<ReadResponse> call =
        calls
            .getRefillPolicy()
            .callAnyNode(
                replicas.stream().sorted(replicaOrder).toList(),
                node ->
                    calls.callInEpoch(
                        groupId,
                        record.epoch(),
                        node,
                        MetadataRpc.READ,
                        request,
                        HedgePolicy.CALL_TIMEOUT_MILLIS),
                () -> {});
    Futures.onComplete(
        call,
        response -> {
          if (response.fromLeader()) {
            observeCommit(response.asOf());
          }
          List<Reader> unservedReaders =
              batch.distributeResults(
                  response,
                  (query, entry) -> {
                    if (response.fromLeader()) {
                      cache.putEntry(query, groupId, entry);
                    }
                  },
                  (reader, entry) -> reader.onRefilled(entry, response.fromLeader()));
          (isRepeated ? repeatedRefills : refills).requeue(unservedReaders);
        },
        failure -> {
          if (!needsSplit(request, failure)) {
            readers.forEach(Reader::onFailure);
          }
        });
    // The followers take turns, so that a retry does not return to one that lags.
    Collections.rotate(replicas.subList(1, replicas.size()), 1);
    return call.thenApply(_ -> Empty.INSTANCE)
        .exceptionallyCompose(failure ->
            needsSplit(request, failure)
                ? sendHalves(readers, isRepeated)
                : completedFuture(Empty.INSTANCE));
  }

  /**
   * Before wire version 3, a replica cannot end a response early, and refuses one that is too
   * large.
   */
  private static boolean needsSplit(ReadRequest request, Throwable failure) {
    return request.queries().size() > 1 && RpcException.hasCode(failure, RpcException.Code.ABORTED);
  }

  private CompletableFuture<Empty> sendHalves(List<Reader> readers, boolean isRepeated) {
    int middleIndex = readers.size() / 2;
    List<Reader> secondHalf = new ArrayList<>(readers.subList(middleIndex, readers.size()));
    return sendRefills(new ArrayList<>(readers.subList(0, middleIndex)), isRepeated)
        .thenCompose(_ -> sendRefills(secondHalf, isRepeated));
  }
}
