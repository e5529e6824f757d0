package dev.tessera.gateway.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.BatchPacer;
import dev.tessera.rpc.BatchQueue;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One event loop's batches of validations and refills, for one epoch of one group. */
final class EpochChannel {
  private static final long VALIDATE_TIMEOUT_MILLIS = 700;
  private static final long MIN_READ_TIMEOUT_MILLIS = 400;
  private static final long MAX_READ_TIMEOUT_MILLIS = 6_400;

  /** How long a replica that failed a refill is avoided. */
  private static final long FALLBACK_MILLIS = 2_000;

  private static final BatchQueue.Policy VALIDATION_POLICY =
      new BatchQueue.Policy(1, 1, 4_096, BatchPacer.Pacing.NONE);
  private static final BatchQueue.Policy REFILL_POLICY =
      new BatchQueue.Policy(2, 2, 256, BatchPacer.Pacing.NONE);
  private static final int SCAN_WEIGHT = 8;

  /** A read that waits for the witness or for a replica. */
  interface Reader {
    Query getQuery();

    /** Returns the version that a follower's refill must reach. */
    long getMinVersion();

    void onValidated(long marker, ValidateResponse response);

    /** An entry that is not {@code fromLeader} is not in the cache yet. */
    void onRefilled(CacheEntry entry, boolean fromLeader);

    void onFailure();

    /** Returns true if the reader needs no refill any more. It then gets none. */
    default boolean dropIfObsolete() {
      return false;
    }
  }

  private final int groupId;
  private final EpochRecord record;
  private final GroupCalls calls;
  private final MetadataCache cache;
  private final List<NodeRef> replicas;
  private final BatchQueue<Reader> validations;
  private final BatchQueue<Reader> immediateRefills;

  /** Refills for which a follower may wait. They would delay the others by a commit. */
  private final BatchQueue<Reader> waitingRefills;

  private final AdaptiveTimeout readTimeout =
      new AdaptiveTimeout(MIN_READ_TIMEOUT_MILLIS, MAX_READ_TIMEOUT_MILLIS);

  private final ReadSampler sampler = new ReadSampler();
  private long committedVersion;

  private long replicaFallbackEndMillis = Long.MIN_VALUE;
  private int fallbackReplicaIndex;

  EpochChannel(int groupId, EpochRecord record, GroupCalls calls, MetadataCache cache) {
    this.groupId = groupId;
    this.record = record;
    this.calls = calls;
    this.cache = cache;
    this.committedVersion = Versions.getOpenVersion(record.epoch());
    this.replicas = record.getReplicasLeaderFirst();
    this.validations =
        new BatchQueue<>(calls.getScheduler(), VALIDATION_POLICY, _ -> 1, this::sendValidations);
    this.immediateRefills = createRefillQueue();
    this.waitingRefills = createRefillQueue();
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
    boolean mayWait = reader.getMinVersion() > committedVersion && selectReplicaIndex() != 0;
    (mayWait ? waitingRefills : immediateRefills).add(reader);
  }

  /** Returns the highest version that the leader is known to have applied. */
  long getCommittedVersion() {
    return committedVersion;
  }

  void observeCommit(long version) {
    committedVersion = Math.max(committedVersion, version);
  }

  private BatchQueue<Reader> createRefillQueue() {
    return new BatchQueue<>(
        calls.getScheduler(),
        REFILL_POLICY,
        reader -> reader.getQuery() instanceof Query.GetObject ? 1 : SCAN_WEIGHT,
        this::sendRefills);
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
    Reachability reachability = calls.getReachability();
    boolean relayed = !reachability.isReachable(record.witness().node());
    ValidateRequest request = new ValidateRequest(groupId, record.epoch(), hashes);
    CompletableFuture<ValidateResponse> call =
        relayed
            ? callNode(
                replicas.get(reachability.findReachable(replicas, 0)),
                WitnessRpc.RELAY_VALIDATE,
                request,
                VALIDATE_TIMEOUT_MILLIS)
            : callNode(
                record.witness().node(), WitnessRpc.VALIDATE, request, VALIDATE_TIMEOUT_MILLIS);
    Futures.onComplete(
        call,
        response -> {
          for (int index = 0; index < readers.size(); index++) {
            readers.get(index).onValidated(response.markers()[index], response);
          }
        },
        _ -> readers.forEach(Reader::onFailure));
    return call;
  }

  /**
   * Readers of one query share a refill. It is sent after all of them arrived, with the highest
   * bound.
   */
  private CompletableFuture<?> sendRefills(List<Reader> readers) {
    readers.removeIf(Reader::dropIfObsolete);
    if (readers.isEmpty()) {
      return completedFuture(Empty.INSTANCE);
    }
    Map<Query, List<Reader>> readersByQuery = new LinkedHashMap<>();
    long minVersion = 0;
    for (Reader reader : readers) {
      readersByQuery.computeIfAbsent(reader.getQuery(), _ -> new ArrayList<>(1)).add(reader);
      minVersion = Math.max(minVersion, reader.getMinVersion());
    }
    int replicaIndex = selectReplicaIndex();
    long startMillis = getMillis();
    long timeoutMillis = readTimeout.getMillis();
    CompletableFuture<ReadResponse> call =
        callNode(
            replicas.get(replicaIndex),
            MetadataRpc.READ,
            new ReadRequest(
                groupId,
                minVersion,
                List.copyOf(readersByQuery.keySet()),
                timeoutMillis / 2,
                record.epoch(),
                sampler.takeKeys()),
            timeoutMillis);
    Futures.onComplete(
        call,
        response -> {
          readTimeout.recordSuccess(getMillis() - startMillis);
          if (response.fromLeader()) {
            observeCommit(response.asOf());
          }
          Iterator<QueryResult> results = response.results().iterator();
          readersByQuery.forEach((query, sharers) -> {
            CacheEntry entry = new CacheEntry(response.asOf(), results.next());
            if (response.fromLeader()) {
              cache.putEntry(query, groupId, entry);
            }
            sharers.forEach(reader -> reader.onRefilled(entry, response.fromLeader()));
          });
        },
        failure -> {
          readTimeout.recordFailure(failure, timeoutMillis);
          fallbackReplicaIndex = (replicaIndex + 1) % replicas.size();
          replicaFallbackEndMillis = getMillis() + FALLBACK_MILLIS;
          readers.forEach(Reader::onFailure);
        });
    return call;
  }

  private int selectReplicaIndex() {
    return calls
        .getReachability()
        .findReachable(replicas, getMillis() < replicaFallbackEndMillis ? fallbackReplicaIndex : 0);
  }

  private <Q, R> CompletableFuture<R> callNode(
      NodeRef node, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    if (calls.getDirectory().getTable().getRecord(groupId).epoch() != record.epoch()) {
      return failedFuture(
          new RpcException(
              RpcException.Code.UNAVAILABLE, "epoch=" + record.epoch() + " has ended"));
    }
    return calls.call(groupId, record.epoch(), node, method, request, timeoutMillis);
  }

  private long getMillis() {
    return calls.getScheduler().getMillis();
  }
}
