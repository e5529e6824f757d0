package dev.tessera.gateway.metadata.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.gateway.hedge.HedgePolicy;
import dev.tessera.gateway.hedge.PeerState;
import dev.tessera.gateway.metadata.directory.GroupCalls;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.blob.AttachedBlob;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.ResultDigest;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.WireVersions;
import dev.tessera.rpc.batch.BatchLoop;
import dev.tessera.rpc.batch.BatchQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The batches of validations and refills on one batch loop, for one epoch of one group. Readers
 * call its package-private methods from their own schedulers; the private ones run on that loop.
 */
final class EpochChannel {
  /** From this version, a refill tells the leader of the reads that its witness has not counted. */
  private static final int UNVALIDATED_READS_VERSION = WireVersions.VERSION_4;

  private static final int ATTACHED_BLOBS_VERSION = WireVersions.VERSION_4;
  private static final int CONDITIONAL_REFILLS_VERSION = WireVersions.VERSION_4;

  private static final BatchQueue.Kind VALIDATIONS =
      new BatchQueue.Kind("validations", /* hasWrites= */ false, 4_096, 2);

  private static final BatchQueue.Kind MISSES =
      new BatchQueue.Kind("misses", /* hasWrites= */ false, 4_096, 2);

  /** The replica that a refill asks first. */
  private enum Target {
    HEALTHY_LEADER,
    FOLLOWER,
    /** A follower could not serve it, so it goes to the leader even during its backoff. */
    LEADER
  }

  private final int groupId;
  private final EpochRecord record;
  private final GroupCalls calls;
  private final BatchLoop loop;
  private final EpochConfirmations confirmations;
  private final MarkerReads markerReads;
  private final MetadataCache cache;

  /** The leader, then the followers. */
  private final List<NodeRef> replicas;

  private final BatchQueue<EpochReader> validations;

  /**
   * Readers that start with a refill. If the leader serves it, they need only a confirmed epoch.
   */
  private final BatchQueue<EpochReader> misses;

  private final RefillBenefit benefit;
  private final RefillRouter router;
  private final RefillQueue refills;
  private final RefillQueue followerRefills;
  private final RefillQueue repeatedRefills;

  private final ReadSampler sampler = new ReadSampler();
  private final AtomicLong committedVersion;
  private int unvalidatedReadCount;

  EpochChannel(
      int groupId,
      EpochRecord record,
      GroupCalls calls,
      EpochConfirmations confirmations,
      MarkerReads markerReads,
      MetadataCache cache) {
    this.groupId = groupId;
    this.record = record;
    this.calls = calls;
    this.loop = calls.getLoop();
    this.confirmations = confirmations;
    this.markerReads = markerReads;
    this.cache = cache;
    this.committedVersion = new AtomicLong(Versions.getOpenVersion(record.epoch()));
    this.replicas = new ArrayList<>(record.getReplicasLeaderFirst());
    this.validations = new BatchQueue<>(loop, VALIDATIONS, _ -> 1, this::sendValidations);
    this.misses = new BatchQueue<>(loop, MISSES, _ -> 1, this::confirmMisses);
    this.benefit = new RefillBenefit(loop);
    this.router = new RefillRouter(loop.getScheduler(), replicas);
    this.refills = new RefillQueue(Target.HEALTHY_LEADER);
    this.followerRefills = new RefillQueue(Target.FOLLOWER);
    this.repeatedRefills = new RefillQueue(Target.LEADER);
  }

  int getGroupId() {
    return groupId;
  }

  int getEpoch() {
    return record.epoch();
  }

  EpochRecord getRecord() {
    return record;
  }

  boolean canAttachBlobs() {
    return calls.getDirectory().allowsWireVersion(ATTACHED_BLOBS_VERSION);
  }

  boolean canRefillConditionally() {
    return calls.getDirectory().allowsWireVersion(CONDITIONAL_REFILLS_VERSION);
  }

  /** Returns whether an entry that is stale with this probability should skip its validation. */
  boolean prefersRefill(double staleShare) {
    return benefit.prefersRefill(staleShare);
  }

  void requestValidation(EpochReader reader) {
    loop.submitTask(() -> {
      sampler.recordRead(reader.query);
      validations.add(reader);
    });
  }

  /**
   * Beside the refill, {@code reader} gets either a confirmation or a validation, never both.
   *
   * @param needsLeader whether the followers probably lack the last write
   */
  void requestMissingEntry(EpochReader reader, boolean needsLeader) {
    loop.submitTask(() -> {
      sampler.recordRead(reader.query);
      boolean asksFollower = !needsLeader && router.takeFollowerTurn();
      (asksFollower ? validations : misses).add(reader);
      (asksFollower ? followerRefills : refills).add(reader);
    });
  }

  void requestRefill(EpochReader reader) {
    loop.submitTask(() -> refills.add(reader));
  }

  /** Like {@link #requestRefill}, for an entry whose last write the followers probably have. */
  void requestRefillFromAnyReplica(EpochReader reader) {
    loop.submitTask(() -> (router.takeFollowerTurn() ? followerRefills : refills).add(reader));
  }

  void repeatRefill(EpochReader reader) {
    loop.submitTask(() -> repeatedRefills.add(reader));
  }

  /** Returns the highest version that the leader is known to have applied. */
  long getCommittedVersion() {
    return committedVersion.get();
  }

  void observeCommit(long version) {
    if (version > committedVersion.get()) {
      committedVersion.accumulateAndGet(version, Math::max);
    }
  }

  /** The round bounds the calls in flight, so the batch itself leaves flight at once. */
  private CompletableFuture<?> confirmMisses(List<EpochReader> readers) {
    if (calls.getDirectory().allowsWireVersion(UNVALIDATED_READS_VERSION)
        && calls.getRefillPolicy().getState(record.leader()) == PeerState.HEALTHY
        && confirmations.shouldConfirm(record)) {
      Runnable validateInstead =
          () -> {
            notifyReaders(readers, EpochReader::onValidationDelayed);
            readers.forEach(validations::add);
            readers.clear();
          };
      EpochConfirmations.Round round = confirmations.joinRound(groupId, record);
      round.addOverdueListener(validateInstead);
      Futures.onComplete(
          round.getResult(),
          _ -> {
            unvalidatedReadCount += readers.size();
            notifyReaders(readers, EpochReader::onConfirmed);
          },
          _ -> validateInstead.run());
    } else {
      readers.forEach(validations::add);
    }
    return completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<?> sendValidations(List<EpochReader> readers) {
    int[] hashes = new int[readers.size() * ValidateRequest.HASHES_PER_READ];
    for (int index = 0; index < readers.size(); index++) {
      readers.get(index).writeHashes(hashes, index);
    }
    ValidateRequest request = new ValidateRequest(groupId, record.epoch(), hashes);
    CompletableFuture<ValidateResponse> call =
        calls
            .getValidationPolicy()
            .callAnyNode(
                calls.selectPaths(record.witness().node(), replicas),
                node -> validateAt(node, request),
                () -> reportDelay(readers));
    benefit.measureValidation(call);
    Futures.onComplete(
        call,
        response -> {
          for (int index = 0; index < readers.size(); index++) {
            EpochReader reader = readers.get(index);
            long marker = response.markers()[index];
            loop.deliverResult(reader.executor, () -> reader.onValidated(marker, response));
          }
        },
        _ -> {
          notifyReaders(readers, EpochReader::onValidationDelayed);
          notifyReaders(readers, EpochReader::onFailure);
        });
    return call;
  }

  /** Notifies {@code sentReaders}, and the readers that are queued behind them. */
  private void reportDelay(List<EpochReader> sentReaders) {
    notifyReaders(sentReaders, EpochReader::onValidationDelayed);
    if (validations.isBlocked()) {
      List<EpochReader> queuedReaders = new ArrayList<>(validations.drain());
      dropObsoleteReaders(queuedReaders);
      queuedReaders.forEach(validations::add);
      notifyReaders(queuedReaders, EpochReader::onValidationDelayed);
    }
  }

  /** The markers and the round both start after the reads arrived, so their order is irrelevant. */
  private CompletableFuture<ValidateResponse> validateAt(NodeRef node, ValidateRequest request) {
    if (!node.equals(record.witness().node())) {
      return callForValidation(node, WitnessRpc.RELAY_VALIDATE, request);
    }
    if (!confirmations.shouldConfirm(record)) {
      return callForValidation(node, WitnessRpc.VALIDATE, request);
    }
    CompletableFuture<ValidateResponse> markers = markerReads.readMarkers(node, request);
    return confirmations.joinRound(groupId, record).getResult().thenCompose(_ -> markers);
  }

  private CompletableFuture<ValidateResponse> callForValidation(
      NodeRef node, RpcMethod<ValidateRequest, ValidateResponse> method, ValidateRequest request) {
    return calls.callInEpoch(
        groupId, record.epoch(), node, method, request, calls.getValidationTimeoutMillis());
  }

  /** Returns the readers whose results did not fit {@code response}. */
  private List<EpochReader> distributeEntries(
      QueryBatch<EpochReader> batch, ReadResponse response) {
    benefit.recordResponse(response);
    boolean fromLeader = response.fromLeader();
    if (fromLeader) {
      observeCommit(response.asOf());
    }
    return batch.distributeResults(
        response,
        (reader, entry, digest, blob, isFirstReader) ->
            loop.deliverResult(
                reader.executor,
                () -> deliverEntry(reader, entry, digest, blob, fromLeader, isFirstReader)));
  }

  /** Runs on the executor of {@code reader}. {@code digest} is that of an unchanged result. */
  private void deliverEntry(
      EpochReader reader,
      CacheEntry received,
      @Nullable ResultDigest digest,
      @Nullable AttachedBlob blob,
      boolean fromLeader,
      boolean isFirstReader) {
    reader.isUnchanged = digest != null;
    QueryResult result =
        digest == null ? received.result() : cache.findResult(reader.query, digest);
    if (result == null) {
      // The known result has been evicted or replaced since the request.
      reader.knownDigest = null;
      requestRefill(reader);
      return;
    }
    CacheEntry entry = digest == null ? received : new CacheEntry(received.asOf(), result);
    if (fromLeader && isFirstReader) {
      cache.putEntry(reader.query, groupId, entry, digest);
    }
    if (blob != null && reader.contentRequest != null) {
      cache.putBlob(blob);
    }
    reader.onRefilled(entry, fromLeader);
  }

  private void dropObsoleteReaders(List<EpochReader> readers) {
    readers.removeIf(reader -> {
      boolean isObsolete = reader.isObsolete();
      if (isObsolete) {
        loop.deliverResult(reader.executor, reader::onFailure);
      }
      return isObsolete;
    });
  }

  private void notifyReaders(List<EpochReader> readers, Consumer<EpochReader> callback) {
    for (EpochReader reader : readers) {
      loop.deliverResult(reader.executor, () -> callback.accept(reader));
    }
  }

  private final class RefillQueue {
    private final Target target;
    private final QueryQueue<EpochReader> queue;

    RefillQueue(Target target) {
      this.target = target;
      queue =
          new QueryQueue<>(
              loop,
              target == Target.FOLLOWER ? "followerRefills" : "refills",
              reader -> reader.query,
              this::sendRefills);
    }

    void add(EpochReader reader) {
      queue.add(reader);
    }

    private CompletableFuture<?> sendRefills(List<EpochReader> readers) {
      dropObsoleteReaders(readers);
      if (readers.isEmpty()) {
        return completedFuture(Empty.INSTANCE);
      }
      QueryBatch<EpochReader> batch = new QueryBatch<>(readers, reader -> reader.query);
      ReadRequest request = createRequest(batch);
      CompletableFuture<ReadResponse> call =
          calls
              .getRefillPolicy()
              .callAnyNode(orderReplicas(), node -> callReplica(node, request), () -> {});
      benefit.measureRefill(call);
      Futures.onComplete(
          call,
          response -> queue.requeue(distributeEntries(batch, response)),
          _ -> notifyReaders(readers, EpochReader::onFailure));
      return call;
    }

    private List<NodeRef> orderReplicas() {
      HedgePolicy policy = calls.getRefillPolicy();
      List<NodeRef> nodes = new ArrayList<>(replicas);
      if (target == Target.FOLLOWER) {
        NodeRef follower = router.selectFollower();
        nodes.remove(follower);
        nodes.addFirst(follower);
      }
      nodes.sort(
          target == Target.LEADER
              ? Comparator.comparing(node -> !policy.getState(node).acceptsHedges())
              : Comparator.comparing(policy::getState));
      // The followers take turns, so that a retry does not return to one that lags.
      Collections.rotate(replicas.subList(1, replicas.size()), 1);
      return nodes;
    }

    /** Only the leader uses the reports of the group's load. */
    private ReadRequest createRequest(QueryBatch<EpochReader> batch) {
      boolean reportsLoad = target != Target.FOLLOWER;
      int readCount = reportsLoad ? unvalidatedReadCount : 0;
      unvalidatedReadCount -= readCount;
      return new ReadRequest(
          groupId,
          batch.listQueries(),
          QueryBatch.MAX_WAIT_MILLIS,
          record.epoch(),
          reportsLoad ? sampler.takeKeys() : List.of(),
          readCount,
          canAttachBlobs() ? batch.listContentQueries(reader -> reader.contentRequest) : List.of(),
          batch.listKnownResults(reader -> reader.knownDigest));
    }

    private CompletableFuture<ReadResponse> callReplica(NodeRef node, ReadRequest request) {
      return router.measureCall(
          node,
          calls.callInEpoch(
              groupId,
              record.epoch(),
              node,
              MetadataRpc.READ,
              request,
              HedgePolicy.CALL_TIMEOUT_MILLIS));
    }
  }
}
