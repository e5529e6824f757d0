package dev.tessera.coordinator.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.protocol.blob.BlobReport;
import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AuditEvent;
import dev.tessera.protocol.cluster.BucketRegistry;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.Command;
import dev.tessera.protocol.cluster.CommitMark;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.protocol.cluster.CoordinatorRpc.CommandResult;
import dev.tessera.protocol.cluster.CoordinatorRpc.Heartbeat;
import dev.tessera.protocol.cluster.DeletedKey;
import dev.tessera.protocol.cluster.ErasureReport;
import dev.tessera.protocol.cluster.LostHistory;
import dev.tessera.protocol.cluster.MachineSpeed;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeReport;
import dev.tessera.protocol.cluster.StateDelta;
import dev.tessera.protocol.cluster.TicketKeys;
import dev.tessera.protocol.cluster.Webhook;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's link to the coordinator: sends heartbeats, and keeps a copy of the {@link ClusterState}.
 * Configure it, then call {@link #start}. Afterwards every public method is thread-safe.
 */
public final class CoordinatorClient {
  /** The longest time for which a gateway still honors a key after its revocation propagated. */
  public static final long REVOCATION_BOUND_MILLIS = 10_000;

  /** A coordinator serves heartbeats for this long after it last confirmed its leadership. */
  public static final long LEADER_LEASE_MILLIS = 2_000;

  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorClient.class);
  private static final long HEARTBEAT_PERIOD_MILLIS = 1_000;

  /** A small cluster forms sooner with this period. A large one would overload its coordinators. */
  private static final long STARTUP_HEARTBEAT_PERIOD_MILLIS = 200;

  private static final long STARTUP_MILLIS = 10_000;

  /** Without a response for this long, the coordinators count as unavailable. */
  private static final long OUTAGE_MILLIS = 2 * HEARTBEAT_PERIOD_MILLIS;

  private static final long HEARTBEAT_TIMEOUT_MILLIS = 1_000;
  private static final long COMMAND_TIMEOUT_MILLIS = 5_000;

  /** Half of the transport's idle timeout. */
  private static final long PING_PERIOD_MILLIS = 30_000;

  private final Scheduler scheduler;
  private final PeerProber prober;
  private final RoundTripMeter roundTrips;
  private final InstantSource wallClock;
  private final NodeInfo self;
  private final CoordinatorConnection connection;
  private final LocalState local;
  private final StateSync sync;
  private final long startMillis;
  private Supplier<? extends @Nullable List<GroupStatus>> groupReports = () -> null;
  private Supplier<? extends @Nullable BlobReport> blobReports = () -> null;
  private Supplier<List<Integer>> lostGroupIds = List::of;
  private Supplier<@Nullable LostHistory> lostHistoryReports = () -> null;
  private Supplier<NodeReport.@Nullable MetadataDisk> metadataDiskReports = () -> null;
  private @Nullable Supplier<MachineSpeed> speedSamples;
  private Supplier<? extends @Nullable ErasureReport> erasureReports = () -> null;
  private BooleanSupplier isDiskSlow = () -> false;
  private BooleanSupplier hasDivergedReplica = () -> false;
  private volatile BooleanSupplier canServe = () -> true;
  private long lastServingMillis;
  private long lastResponseMillis;
  private boolean inOutage;
  private boolean startedWithGroups;

  public CoordinatorClient(
      Scheduler scheduler,
      RpcClient client,
      RandomGenerator random,
      InstantSource wallClock,
      List<String> coordinatorAddresses,
      NodeInfo self) {
    this.scheduler = scheduler;
    this.prober = new PeerProber(client.getFailureDetector(), self);
    this.roundTrips = new RoundTripMeter(scheduler, client, self);
    this.wallClock = wallClock;
    this.self = self;
    this.local = new LocalState(scheduler);
    this.connection =
        new CoordinatorConnection(
            scheduler,
            client,
            random,
            coordinatorAddresses,
            () -> local.getNewestVersion().clusterId());
    this.sync =
        new StateSync(scheduler, connection, local, new StorageQuorumSync(client, random, local));
    this.startMillis = scheduler.getMillis();
    this.lastResponseMillis = startMillis;
    this.lastServingMillis = startMillis;
  }

  /**
   * Loads this storage node's copies of the state, which blocks, saves every later state, and
   * serves both copies. See {@link StateCopyService}.
   */
  public void serveState(
      RpcServer server,
      RecordStore<StateDelta> publishedStore,
      RecordStore<StateDelta> recoveryStore,
      RecordStore<CommitMark> markStore,
      Executor blockingExecutor) {
    local.persistTo(publishedStore, blockingExecutor);
    LocalState recovery = new LocalState(scheduler);
    recovery.persistTo(recoveryStore, blockingExecutor);
    new StateCopyService(
            local, recovery, new CommitMarkStore(scheduler, markStore, blockingExecutor))
        .registerHandlers(server, scheduler);
  }

  /** Offers this node for metadata groups. {@code reports} runs on the client's scheduler. */
  public void reportGroups(Supplier<List<GroupStatus>> reports) {
    groupReports = reports;
  }

  /** Sets the source of {@link NodeReport#lostGroupIds}, which runs on the client's scheduler. */
  public void reportLostGroups(Supplier<List<Integer>> groupIds) {
    lostGroupIds = groupIds;
  }

  /** Sets the source of {@link NodeReport#lostHistory}, which runs on the client's scheduler. */
  public void reportLostHistory(Supplier<@Nullable LostHistory> reports) {
    lostHistoryReports = reports;
  }

  /** Keeps empty coordinators from forming a new cluster on this node's replicas. */
  public void setStartedWithGroups(boolean startedWithGroups) {
    this.startedWithGroups = startedWithGroups;
  }

  /** Offers this node for volumes. {@code reports} runs on the client's scheduler. */
  public void reportBlobs(Supplier<BlobReport> reports) {
    blobReports = reports;
  }

  /** Sets the source of {@link NodeReport#metadataDisk}, which runs on the client's scheduler. */
  public void reportMetadataDisk(Supplier<NodeReport.@Nullable MetadataDisk> reports) {
    metadataDiskReports = reports;
  }

  /** Sets the source of {@link NodeReport#erasure}, which runs on the client's scheduler. */
  public void reportErasure(Supplier<ErasureReport> reports) {
    erasureReports = reports;
  }

  public void reportSlowDisk(BooleanSupplier isSlow) {
    isDiskSlow = isSlow;
  }

  /** Sets the source of {@link NodeReport#speed}, to which the client adds the round trip. */
  public void reportSpeed(Supplier<MachineSpeed> samples) {
    speedSamples = samples;
  }

  /** Sets the condition of {@link NodeReport#divergedReplica}. */
  public void reportDivergence(BooleanSupplier hasDiverged) {
    hasDivergedReplica = hasDiverged;
  }

  /** Sets the condition whose lasting absence is {@link NodeReport#unready}. */
  public void reportReadiness(BooleanSupplier canServe) {
    this.canServe = canServe;
  }

  public void start() {
    local.addListener(scheduler, connection::learnAddresses);
    scheduler.execute(this::sendHeartbeat);
    // The node IDs are random, so nodes that start together connect at different times.
    scheduler.schedule(Math.floorMod(self.ref().id(), PING_PERIOD_MILLIS), this::pingFollowers);
    if (self.role() == NodeInfo.Role.GATEWAY) {
      sync.startStorageFallback();
    } else if (self.role() == NodeInfo.Role.STORAGE) {
      sync.startRevocationPolling();
    }
  }

  public ClusterMap getMap() {
    return local.getState().map();
  }

  /** Runs {@code listener} on {@code executor} with the current map, and with each later one. */
  public void addListener(Executor executor, Consumer<ClusterMap> listener) {
    local.addListener(executor, listener);
  }

  /** Returns whether the known map has groups. The first volumes are created with them. */
  public boolean isFormed() {
    return !getMap().groups().isEmpty();
  }

  /** Returns the locally known key. Authorize with it only while {@link #isKeySetCurrent}. */
  public @Nullable AccessKey getAccessKey(String id) {
    return sync.getPendingRevocations().findKey(local.getState(), id);
  }

  /** Returns the locally known webhook. */
  public @Nullable Webhook findWebhook(String name) {
    return local.getState().webhooks().get(name);
  }

  /** Returns a recently deleted key, without grants. It must authorize nothing. */
  public @Nullable AccessKey findDeletedKey(String id) {
    ClusterState state = local.getState();
    AccessKey revoked = state.accessKeys().get(id);
    // The state still lists a key whose deletion is not published.
    DeletedKey deleted =
        revoked != null && getAccessKey(id) == null
            ? new DeletedKey(id, revoked.secret(), state.version())
            : state.deletedKeys().get(id);
    return deleted == null ? null : deleted.toAccessKey();
  }

  /** Returns whether the local keys were confirmed recently enough for the revocation bound. */
  public boolean isKeySetCurrent() {
    return sync.isKeySetCurrent();
  }

  /**
   * Trusts the local keys again only after a new confirmation, because the clock that measures
   * their lease has stood still. Call it on the client's scheduler.
   */
  public void expireKeyLease() {
    sync.expireKeyLease();
  }

  /**
   * Updates the state and renews {@link #isKeySetCurrent}: from the coordinator, or else from
   * storage nodes. Concurrent calls share one request. The future completes on {@code loop}.
   */
  public CompletableFuture<Empty> refreshState(Executor loop) {
    return callFrom(loop, () -> sync.syncFromAnySource(inOutage));
  }

  /** Returns a registry whose futures complete on {@code loop}. All share this client's copy. */
  public BucketRegistry createBucketRegistry(Executor loop) {
    return new RemoteBucketRegistry(this, loop, "node=" + self.name());
  }

  /** Completes on {@code loop} once a majority of the coordinators has saved {@code events}. */
  public CompletableFuture<?> appendAuditEvents(Executor loop, List<AuditEvent> events) {
    return callFrom(loop, () -> connection.appendAuditEvents(events, COMMAND_TIMEOUT_MILLIS));
  }

  /**
   * Passes the secrets of the TLS ticket keys to {@code listener} periodically, the encrypting one
   * first.
   */
  public void followTicketKeys(Consumer<List<byte[]>> listener) {
    scheduler.execute(new TicketKeySync(scheduler, this::fetchTicketKeys, listener)::pollKeys);
  }

  private CompletableFuture<TicketKeys> fetchTicketKeys() {
    return getMap().allowsWireVersion(TicketKeys.WIRE_VERSION)
        ? connection.call(CoordinatorRpc.GET_TICKET_KEYS, Empty.INSTANCE, COMMAND_TIMEOUT_MILLIS)
        : CompletableFuture.failedFuture(
            new RpcException(RpcException.Code.UNAVAILABLE, "The upgrade is not finalized"));
  }

  ClusterState getState() {
    return local.getState();
  }

  /** Returns a state that includes every change committed before the call. */
  CompletableFuture<ClusterState> fetchState(Executor loop) {
    return callFrom(loop, () -> sync.syncFromLeader().thenApply(_ -> getState()));
  }

  /** See {@link BucketRegistry#awaitPropagation}. */
  CompletableFuture<Empty> awaitPropagation(Executor loop) {
    return callFrom(
        loop,
        () ->
            sync.syncFromLeader()
                .thenCompose(
                    _ -> new PropagationWait(scheduler, connection, getState().version()).start()));
  }

  /** See {@link BucketRegistry#fetchDeadline}. */
  CompletableFuture<Long> fetchDeadline(Executor loop) {
    return callFrom(
        loop,
        () ->
            connection
                .call(CoordinatorRpc.ISSUE_DEADLINE, Empty.INSTANCE, COMMAND_TIMEOUT_MILLIS)
                .thenApply(CoordinatorRpc.Deadline::epochMillis));
  }

  /** Like the next method, with this node as the actor. */
  public CompletableFuture<?> executeCommand(Executor loop, Command command) {
    return executeCommand(loop, command, "node=" + self.name());
  }

  /** Executes {@code command}, then tries to bring the local copy up to its result. */
  CompletableFuture<CommandResult> executeCommand(Executor loop, Command command, String actor) {
    return callFrom(
        loop,
        () ->
            connection
                .executeCommand(command, actor, COMMAND_TIMEOUT_MILLIS)
                .thenCompose(result ->
                    result.version() <= getState().version()
                        ? completedFuture(result)
                        : sync.syncFromLeader().handle((_, _) -> result)));
  }

  private <T> CompletableFuture<T> callFrom(Executor loop, Supplier<CompletableFuture<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    scheduler.execute(() ->
        Futures.onCompleteAsync(
            call.get(),
            loop,
            result::complete,
            failure -> result.completeExceptionally(toRequestFailure(failure))));
    return result;
  }

  /** A leader that waits responds {@code OVERLOADED}, which a lower request rate does not end. */
  private static Throwable toRequestFailure(Throwable failure) {
    return RpcException.hasCode(failure, RpcException.Code.OVERLOADED)
        ? new RpcException(
            RpcException.Code.UNAVAILABLE, String.valueOf(Futures.unwrap(failure).getMessage()))
        : failure;
  }

  /** The next heartbeat is the retry, so an outage costs one call per coordinator and period. */
  private void pingFollowers() {
    if (getMap().hasManyNodes()) {
      connection.pingFollowers();
    }
    scheduler.schedule(PING_PERIOD_MILLIS, this::pingFollowers);
  }

  private void sendHeartbeat() {
    long requestMillis = scheduler.getMillis();
    prober.probeNextPeers(getMap());
    if (canServe.getAsBoolean()) {
      lastServingMillis = requestMillis;
    }

    Heartbeat heartbeat =
        new Heartbeat(
            self,
            local.getSavedVersion(),
            new NodeReport(
                groupReports.get(),
                blobReports.get(),
                prober.listUnreachableNodeIds(getMap()),
                isDiskSlow.getAsBoolean(),
                requestMillis - lastServingMillis >= NodeReport.MIN_FAULT_MILLIS,
                hasDivergedReplica.getAsBoolean(),
                lostGroupIds.get(),
                metadataDiskReports.get(),
                lostHistoryReports.get(),
                sampleSpeed(),
                getMap().erasure() == null ? null : erasureReports.get()),
            wallClock.millis(),
            startedWithGroups);
    Futures.onComplete(
        connection.callOnce(CoordinatorRpc.HEARTBEAT, heartbeat, HEARTBEAT_TIMEOUT_MILLIS),
        response -> {
          if (inOutage) {
            LOG.info("The coordinator serves heartbeats");
          }
          inOutage = false;
          lastResponseMillis = scheduler.getMillis();
          sync.followLeader(response, requestMillis);
          scheduleHeartbeat(requestMillis);
        },
        failure -> {
          if (!RpcException.hasCode(failure, RpcException.Code.OVERLOADED)) {
            sync.recordMissingLeader(requestMillis);
          }
          recordHeartbeatFailure(failure);
          scheduleHeartbeat(requestMillis);
        });
  }

  private @Nullable MachineSpeed sampleSpeed() {
    if (speedSamples == null || !getMap().allowsWireVersion(MachineSpeed.WIRE_VERSION)) {
      return null;
    }
    roundTrips.sampleNextPeer(getMap());
    return speedSamples.get().withRoundTripMicros(roundTrips.getRoundTripMicros());
  }

  private void recordHeartbeatFailure(Throwable failure) {
    if (RpcException.hasCode(failure, RpcException.Code.INVALID)
        || (!inOutage && scheduler.getMillis() - lastResponseMillis >= OUTAGE_MILLIS)) {
      LOG.warn("Heartbeat failed: {}", failure.getMessage());
      inOutage = true;
    }
  }

  private void scheduleHeartbeat(long previousMillis) {
    boolean isStarting = !isFormed() && previousMillis - startMillis < STARTUP_MILLIS;
    long periodMillis = isStarting ? STARTUP_HEARTBEAT_PERIOD_MILLIS : HEARTBEAT_PERIOD_MILLIS;
    scheduler.schedule(
        Math.max(0, previousMillis + periodMillis - scheduler.getMillis()), this::sendHeartbeat);
  }
}
