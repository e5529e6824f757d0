package dev.tessera.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.balance.RangeEstimator;
import dev.tessera.metadata.leader.GroupLeader;
import dev.tessera.metadata.leader.epoch.EpochChange;
import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.metadata.leader.term.NodeContext;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.metadata.state.query.KnownResults;
import dev.tessera.metadata.state.query.QueryEvaluator;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.blob.LocalBlobs;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.MetadataRpc.ConfirmRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ConfirmResponse;
import dev.tessera.protocol.metadata.MetadataRpc.EpochStatus;
import dev.tessera.protocol.metadata.MetadataRpc.FenceRequest;
import dev.tessera.protocol.metadata.MetadataRpc.GroupEpoch;
import dev.tessera.protocol.metadata.MetadataRpc.ReadRequest;
import dev.tessera.protocol.metadata.MetadataRpc.ReadResponse;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import dev.tessera.protocol.metadata.MetadataRpc.ScanRequest;
import dev.tessera.protocol.metadata.Query;
import dev.tessera.protocol.metadata.QueryResult;
import dev.tessera.protocol.metadata.UsageRpc;
import dev.tessera.protocol.metadata.WriteOrderRpc;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.protocol.witness.WitnessRpc.ValidateRequest;
import dev.tessera.protocol.witness.WitnessRpc.ValidateResponse;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.WireVersions;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/**
 * Routes a storage node's metadata requests to its replicas. Confirmations and fences are served on
 * the connection's event loop, so they never queue behind reads or writes.
 */
public final class MetadataService {
  private static final long CHECK_PERIOD_MILLIS = 100;
  private static final long CHANGE_LOG_WAIT_MILLIS = 300;
  private static final long SIZE_PERIOD_MILLIS = 2_000;

  /**
   * From here, threads wait for cores, and gateways should leave no avoidable read to this node.
   */
  private static final double MIN_BUSY_UTILIZATION = 0.6;

  private final NodeContext node;

  /** Names the monotonic clock of this process. */
  private final int clockId;

  private final Counter metadataReads;
  private final ContentAttacher contents;
  private final Map<Integer, GroupReplica> replicas = new ConcurrentHashMap<>();
  private volatile DoubleSupplier cpuUtilization = () -> 0;

  public MetadataService(NodeContext node) {
    this.node = node;
    this.clockId = node.random().nextInt(1, Integer.MAX_VALUE);
    this.metadataReads = node.metrics().counter("tessera.metadata.reads");
    this.contents = new ContentAttacher(node.metrics());
    // Registered here, so that a node that has never led reports 0.
    node.metrics().counter("tessera.epoch.changes");
  }

  public void start(RpcServer server) {
    Scheduler scheduler = node.scheduler();
    server.register(
        MetadataRpc.DESCRIBE_GROUPS,
        _ ->
            completedFuture(
                new MetadataRpc.GroupStatuses(
                    describeGroups(),
                    node.wallClock().millis(),
                    node.scheduler().getMillis(),
                    node.clusterMap().get().allowsWireVersion(WriteRequest.Arrival.WIRE_VERSION)
                        ? clockId
                        : 0)));
    server.register(MetadataRpc.CONFIRM, request -> completedFuture(confirmEpochs(request)));
    server.register(MetadataRpc.FENCE, request -> completedFuture(fenceEpoch(request)));

    server.register(
        ReplicaRpc.READ_WALL_CLOCK,
        _ -> completedFuture(new ReplicaRpc.ClockReading(node.wallClock().millis())));
    server.register(
        MetadataRpc.READ,
        request ->
            evaluateQueries(request, node.scheduler().getMillis(), _ -> {})
                .thenCompose(response -> contents.attachBlobs(request.contentQueries(), response)));
    server.register(MetadataRpc.READ_LINEARIZABLE, this::readLinearizably);
    server.register(MetadataRpc.SCAN_RANGE, this::scanRange);
    server.register(UsageRpc.ESTIMATE_USAGE, this::estimateUsage);
    new KeyRotationService(node, this::getReplica).start(server);
    new ReferenceService(node, this::getReplica).start(server);
    server.register(
        MetadataRpc.READ_CHANGE_LOG,
        request ->
            getReplica(request.groupId())
                .readSnapshot(
                    request.minVersion(),
                    CHANGE_LOG_WAIT_MILLIS,
                    (view, state) ->
                        state
                            .changeLog()
                            .readPage(view, request.startIndex(), request.endIndex())));
    server.register(
        MetadataRpc.RELAY_WRITE,
        scheduler,
        request ->
            relayToLeader(
                request.groupId(),
                MetadataRpc.WRITE,
                new MetadataRpc.WriteCall(request, /* deferrable= */ false)));
    server.register(WitnessRpc.RELAY_VALIDATE, scheduler, this::relayValidation);
    server.register(
        MetadataRpc.WRITE,
        scheduler,
        call ->
            getLeader(call.request().groupId()).enqueueWrite(call.request(), call.deferrable()));
    server.register(
        WriteOrderRpc.RELEASE_KEY,
        scheduler,
        request -> getLeader(request.groupId()).releaseKey(request.key(), request.arrivalNanos()));
    server.register(
        MetadataRpc.REPORT_CORRUPT_WITNESS,
        scheduler,
        request -> getLeader(request.groupId()).replaceCorruptWitness(request.epoch()));
    server.register(
        MetadataRpc.RAISE_GENERATION,
        scheduler,
        request ->
            getLeader(request.groupId())
                .commitCommand(new GroupCommand.RaiseGeneration(request.minGeneration())));
    server.register(
        MoveRpc.MOVE_RANGE,
        scheduler,
        request ->
            getLeader(request.groupId()).moveRange(request.range(), request.destinationGroupId()));
    server.register(
        MoveRpc.BALANCE, scheduler, move -> getLeader(move.sourceGroupId()).runPlannedMove(move));
    server.register(
        MoveRpc.IMPORT,
        scheduler,
        request -> getLeader(request.groupId()).commitCommand(request.command()));
    server.register(
        MoveRpc.IMPORT_CHUNK,
        scheduler,
        request -> getLeader(request.groupId()).importChunk(request.entry()));
    server.register(
        MoveRpc.KEEP_RANGES,
        scheduler,
        request ->
            getLeader(request.groupId())
                .commitCommand(
                    new GroupCommand.KeepRanges(
                        request.bucketId(), node.wallClock().millis() + request.durationMillis())));
    server.register(
        MoveRpc.ADOPT,
        scheduler,
        request ->
            getReplica(request.groupId()).isLeading()
                ? adoptRange(request)
                : relayToLeader(request.groupId(), MoveRpc.RELAYED_ADOPT, request));
    server.register(
        MoveRpc.PREPARE_ADOPTION,
        scheduler,
        request -> getLeader(request.groupId()).prepareAdoption(request.id()));
    server.register(MoveRpc.RELAYED_ADOPT, scheduler, this::adoptRange);
    server.register(
        ReplicaRpc.READ_SEGMENT_DIGEST,
        request -> {
          checkNodeId(request.nodeId());
          return getReplica(request.id().sourceGroupId())
              .readSegmentDigest(request.id(), request.segmentIndex());
        });
    server.register(
        ReplicaRpc.CONFIRM_REMOVAL,
        scheduler,
        request -> getLeader(request.groupId()).confirmRemoval(request));
    scheduler.scheduleRepeating(
        CHECK_PERIOD_MILLIS,
        () -> {
          for (GroupReplica replica : replicas.values()) {
            replica.expireReads();
            replica.reconcileLeader();
          }
        });
    scheduler.scheduleRepeating(
        SIZE_PERIOD_MILLIS, () -> replicas.values().forEach(GroupReplica::measureSize));
  }

  /**
   * Adds a replica, which the caller then starts. It receives fences from now on, and its catch-up
   * covers every seal whose fence came earlier.
   */
  public GroupReplica addReplica(int groupId) {
    GroupReplica replica = new GroupReplica(groupId, node, clockId);
    replicas.put(groupId, replica);
    return replica;
  }

  /** Lets refills carry the small blobs that this node stores. */
  public void setLocalBlobs(LocalBlobs blobs) {
    contents.setLocalBlobs(blobs);
  }

  /** Lets refills report the share of the node's cores that is not idle. It must be thread-safe. */
  public void setCpuUtilization(DoubleSupplier utilization) {
    cpuUtilization = utilization;
  }

  public void removeReplica(int groupId) {
    GroupReplica replica = replicas.remove(groupId);
    if (replica != null) {
      replica.stop();
    }
  }

  /** Callable from any thread. */
  public List<GroupStatus> describeGroups() {
    return replicas.values().stream().map(GroupReplica::getStatus).toList();
  }

  /** Returns the background tasks of the groups that this node leads. Callable from any thread. */
  public CompletableFuture<List<TaskStatus>> describeTasks() {
    return CompletableFuture.supplyAsync(
        () ->
            replicas.values().stream()
                .filter(GroupReplica::isLeading)
                .flatMap(replica -> replica.getLeader().describeTasks().stream())
                .toList(),
        node.scheduler());
  }

  Map<Integer, GroupReplica> getReplicas() {
    return Map.copyOf(replicas);
  }

  NodeContext getNode() {
    return node;
  }

  private ConfirmResponse confirmEpochs(ConfirmRequest request) {
    checkNodeId(request.nodeId());
    List<EpochStatus> results = new ArrayList<>(request.epochs().size());
    for (GroupEpoch epoch : request.epochs()) {
      GroupReplica replica = replicas.get(epoch.groupId());
      results.add(replica == null ? EpochStatus.UNKNOWN : replica.confirmEpoch(epoch.epoch()));
    }
    return new ConfirmResponse(results);
  }

  /** A node that does not host the group acknowledges too, because it confirms nothing. */
  private Empty fenceEpoch(FenceRequest request) {
    checkNodeId(request.nodeId());
    GroupReplica replica = replicas.get(request.groupId());
    if (replica != null) {
      replica.fenceEpoch(request.epoch());
    }
    return Empty.INSTANCE;
  }

  private void checkNodeId(int expectedNodeId) {
    if (expectedNodeId != node.self().id()) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "nodeId=" + node.self().id() + " has replaced expectedNodeId=" + expectedNodeId);
    }
  }

  /**
   * Only the leader that opened the snapshot's epoch responds. Any other replica could show a write
   * that this leader has not applied, and so still omits from its refills.
   */
  private CompletableFuture<MetadataRpc.LinearizableResponse> readLinearizably(
      ReadRequest request) {
    long arrivalMillis = node.scheduler().getMillis();
    GroupReplica replica = getReplica(request.groupId());
    return replica
        .awaitReadIndex()
        // Gateways send the reads of an arriving range in requests of their own.
        .thenCompose(_ -> replica.awaitAdoption(request.queries().getFirst().getStart()))
        .thenComposeAsync(
            _ ->
                evaluateQueries(
                    request,
                    arrivalMillis,
                    record -> {
                      if (!replica.leadsTermOf(record)) {
                        throw new RpcException(
                            RpcException.Code.UNAVAILABLE,
                            "This node does not lead groupId="
                                + request.groupId()
                                + " in epoch="
                                + record.epoch());
                      }
                    }),
            node.readExecutor())
        .thenApply(reads -> new MetadataRpc.LinearizableResponse(reads, replica.getLastMove()));
  }

  private CompletableFuture<ReadResponse> evaluateQueries(
      ReadRequest request, long arrivalMillis, Consumer<EpochRecord> checkRecord) {
    GroupReplica replica = getReplica(request.groupId());
    replica.recordReads(request.sampledKeys(), request.unvalidatedReadCount());
    boolean isLeader = replica.leadsEpoch(request.epoch());
    boolean hasScan = request.queries().stream().anyMatch(Query.Scan.class::isInstance);
    return replica
        .readCacheOrSnapshot(
            hasScan ? node.listExecutor() : node.readExecutor(),
            (view, state) -> {
              checkWaitTime(request, arrivalMillis);
              checkRecord.accept(state.record());
              checkRestartKnown(request, state.record());
              List<QueryResult> results =
                  new QueryEvaluator(view, state.record())
                      .evaluateQueries(request.queries(), node.readLimits());
              metadataReads.increment(results.size());
              KnownResults.omitKnownResults(results, request.knownResults());
              // In a later epoch, this replica may be a follower that is ahead of its leader.
              boolean fromLeader = isLeader && state.record().epoch() == request.epoch();
              return new ReadResponse(state.version(), results, fromLeader, List.of(), isBusy());
            })
        // A snapshot has a batch just before the cache does, whose readers must not go back.
        .thenCompose(response -> replica.awaitApplied(response.asOf()).thenApply(_ -> response));
  }

  private boolean isBusy() {
    return cpuUtilization.getAsDouble() >= MIN_BUSY_UTILIZATION
        && node.clusterMap().get().allowsWireVersion(WireVersions.VERSION_4);
  }

  /**
   * A gateway learns the dates of lost writes with the first epoch after a restart or acceptance.
   */
  private static void checkRestartKnown(ReadRequest request, EpochRecord record) {
    if (record.epoch() - request.epoch() > EpochChange.ACCEPTANCE_EPOCH_GAP / 2) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "groupId=" + request.groupId() + " has restarted since epoch=" + request.epoch());
    }
  }

  /** Without this, an overloaded node would evaluate only requests whose callers have timed out. */
  private void checkWaitTime(ReadRequest request, long arrivalMillis) {
    if (node.scheduler().getMillis() - arrivalMillis > request.maxWaitMillis()) {
      throw new RpcException(
          RpcException.Code.OVERLOADED,
          "The read waited longer than maxWaitMillis=" + request.maxWaitMillis());
    }
  }

  private CompletableFuture<ScanPage> scanRange(ScanRequest request) {
    return getReplica(request.groupId())
        .scanSnapshot((view, state) -> {
          checkOwnership(request.groupId(), state.record(), request.range());
          return RangeRows.scanPage(view, request, state.minGeneration());
        });
  }

  private CompletableFuture<UsageRpc.RangeUsage> estimateUsage(UsageRpc.UsageRequest request) {
    GroupReplica replica = getReplica(request.groupId());
    return replica.scanSnapshot((view, state) -> {
      checkOwnership(request.groupId(), state.record(), request.range());
      return RangeEstimator.estimateUsage(replica.getStore(), view, request.range());
    });
  }

  static void checkOwnership(int groupId, EpochRecord record, KeyRange range) {
    if (!record.ownsRange(range)) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE, "groupId=" + groupId + " does not own range=" + range);
    }
  }

  private CompletableFuture<ValidateResponse> relayValidation(ValidateRequest request) {
    EpochRecord record = getReplica(request.groupId()).getRecord();
    if (record.epoch() != request.epoch()) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "groupId=" + request.groupId() + " is not in epoch=" + request.epoch());
    }
    return forwardCall(record.witness().node(), WitnessRpc.VALIDATE, request);
  }

  private CompletableFuture<Empty> adoptRange(MoveRpc.AdoptRequest request) {
    return getLeader(request.groupId()).adoptRange(request.adoption());
  }

  private <Q, R> CompletableFuture<R> relayToLeader(
      int groupId, RpcMethod<Q, R> method, Q request) {
    NodeRef leader = getReplica(groupId).findLeaderNode();
    if (leader.id() == 0) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "This replica of groupId=" + groupId + " has no epoch yet");
    }
    return forwardCall(leader, method, request);
  }

  /**
   * A failure becomes {@code UNAVAILABLE}, so that the gateway does not take this node for
   * unreachable.
   */
  private <Q, R> CompletableFuture<R> forwardCall(
      NodeRef target, RpcMethod<Q, R> method, Q request) {
    return node.rpc()
        .call(
            target.address(),
            method,
            request,
            node.rpc().getFailureDetector().getCallTimeoutMillis())
        .exceptionally(failure -> {
          throw new RpcException(
              RpcException.Code.UNAVAILABLE, "The relayed call failed: " + failure.getMessage());
        });
  }

  private GroupLeader getLeader(int groupId) {
    return getReplica(groupId).getLeader();
  }

  private GroupReplica getReplica(int groupId) {
    GroupReplica replica = replicas.get(groupId);
    if (replica == null) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE, "This node does not host groupId=" + groupId);
    }
    return replica;
  }
}
