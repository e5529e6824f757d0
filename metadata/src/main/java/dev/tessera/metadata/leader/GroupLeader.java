package dev.tessera.metadata.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.metadata.balance.LoadMeter;
import dev.tessera.metadata.balance.PlannedMove;
import dev.tessera.metadata.leader.epoch.EpochSupervisor;
import dev.tessera.metadata.leader.epoch.HandoverBackoff;
import dev.tessera.metadata.leader.epoch.ReplicaReconciler;
import dev.tessera.metadata.leader.erasure.GroupErasure;
import dev.tessera.metadata.leader.event.EventDelivery;
import dev.tessera.metadata.leader.expiry.CallExpiry;
import dev.tessera.metadata.leader.expiry.ExpiryRules;
import dev.tessera.metadata.leader.expiry.UploadExpiry;
import dev.tessera.metadata.leader.expiry.VersionExpiry;
import dev.tessera.metadata.leader.fence.RecentWrites;
import dev.tessera.metadata.leader.fence.WriteFence;
import dev.tessera.metadata.leader.garbage.GarbageDrain;
import dev.tessera.metadata.leader.garbage.ReferenceMaintenance;
import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.metadata.leader.move.RangeBalancer;
import dev.tessera.metadata.leader.move.RangeMover;
import dev.tessera.metadata.leader.tenant.TenantMaintenance;
import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.metadata.leader.write.WritePipeline;
import dev.tessera.metadata.leader.write.WriteQueue;
import dev.tessera.metadata.state.ApplyResult;
import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.MoveState;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.Versions;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.MutationStatus;
import dev.tessera.protocol.metadata.WriteRequest;
import dev.tessera.protocol.metadata.WriteResult;
import dev.tessera.protocol.task.TaskStatus;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader of one group for one term. Confined to the node's scheduler, except where noted. */
public final class GroupLeader {
  /** The clock of an idle group advances in steps of up to twice this. */
  private static final long TICK_PERIOD_MILLIS = 250;

  private static final long MAINTENANCE_PERIOD_MILLIS = 500;
  private static final long LOAD_WINDOW_MILLIS = 1_000;
  private static final long UPLOAD_EXPIRY_PERIOD_MILLIS =
      Math.min(60_000, ExpiryRules.DAY_MILLIS / 24);

  /** Below the longest delay of {@link HandoverBackoff}, after which every term may end. */
  private static final long FIRST_EXPIRY_DELAY_MILLIS = 30_000;

  private final LeaderTerm term;
  private final WriteQueue queue = new WriteQueue();
  private final WriteFence fence;
  private final EpochSupervisor epochs;
  private final RangeMover mover;
  private final VersionExpiry versionExpiry;
  private final List<CompletableFuture<?>> pendingMoves = new ArrayList<>();
  private final ReplicaReconciler replicas;
  private final LoadMeter load;
  private final RangeBalancer balancer;
  private final TenantMaintenance tenants;
  private final GroupErasure erasure;
  private final EventDelivery eventDelivery;
  private @Nullable WritePipeline pipeline;

  public GroupLeader(
      LeaderTerm term, HandoverBackoff handovers, RecentWrites recentWrites, int clockId) {
    recentWrites.startTerm(term.getTerm());
    this.fence = new WriteFence(recentWrites, term.getNode().self().id(), clockId);
    this.term = term;
    this.versionExpiry = new VersionExpiry(term, this::writeMutations);
    this.epochs = new EpochSupervisor(term, new Events());
    this.mover = new RangeMover(term, epochs, recentWrites);
    this.replicas = new ReplicaReconciler(term, epochs, handovers);
    this.load = new LoadMeter(term.getNode().metrics(), term.getMillis());
    this.eventDelivery = new EventDelivery(term);
    this.balancer = new RangeBalancer(term, mover, load);
    this.tenants = new TenantMaintenance(term, mover, epochs, this::writeMutations);
    this.erasure = new GroupErasure(term, mover, epochs, this::writeMutations);
  }

  public void start() {
    term.getWallClock().pollReplicas();
    epochs
        .changeEpoch("a new leader started")
        .thenRun(() -> {
          mover.resumeMove();
          term.repeatTask(MAINTENANCE_PERIOD_MILLIS, "The move completion", mover::resumeMove);
        });
    term.repeatTask(TICK_PERIOD_MILLIS, "The clock tick", this::stampClock);
    term.repeatTask(MAINTENANCE_PERIOD_MILLIS, "The witness search", epochs::improveWitness);
    term.repeatTask(MAINTENANCE_PERIOD_MILLIS, "The replica change", replicas::runStep);
    term.repeatTask(
        MAINTENANCE_PERIOD_MILLIS, "The cache invalidation", epochs::invalidateOutvotedEntries);
    new GarbageDrain(term).start();
    new ReferenceMaintenance(term).start();
    tenants.start();
    erasure.start();
    eventDelivery.start();
    term.repeatTask(
        Math.min(FIRST_EXPIRY_DELAY_MILLIS, UPLOAD_EXPIRY_PERIOD_MILLIS),
        UPLOAD_EXPIRY_PERIOD_MILLIS,
        "The upload expiry",
        new UploadExpiry(term, this::writeMutations)::expireUploads);
    versionExpiry.start();
    new CallExpiry(term).start(FIRST_EXPIRY_DELAY_MILLIS);
    term.repeatTask(LOAD_WINDOW_MILLIS, "The move planning", balancer::planMoves);
    term.repeatTask(
        LOAD_WINDOW_MILLIS,
        "The load measurement",
        () -> {
          load.closeWindow(term.getMillis());
          return completedFuture(Empty.INSTANCE);
        });
  }

  public List<TaskStatus> describeTasks() {
    return Stream.concat(
            Stream.of(versionExpiry.getStatus(), erasure.getStatus()),
            eventDelivery.describeTasks().stream())
        .toList();
  }

  public void stop() {
    term.endTerm();
    eventDelivery.stop();
    stopPipeline();
    while (!queue.isEmpty()) {
      WriteQueue.failWrites(
          queue.takeBatch(), "The leader of groupId=" + term.getGroupId() + " stepped down");
    }
    List.copyOf(pendingMoves)
        .forEach(move -> move.completeExceptionally(term.createEndedException()));
  }

  /** Callable from any thread. */
  public long getTerm() {
    return term.getTerm();
  }

  /** Callable from any thread. */
  public int getWritesPerSecond() {
    return (int) load.getRates().writes();
  }

  /** Callable from any thread. */
  public int getReadsPerSecond() {
    return (int) load.getRates().reads();
  }

  /** Callable from any thread. */
  public void recordReads(List<ObjectKey> keys, int unvalidatedCount) {
    load.recordReads(unvalidatedCount);
    load.recordReadKeys(keys, term.getMillis());
  }

  public CompletableFuture<WriteResult> enqueueWrite(WriteRequest request, boolean deferrable) {
    if (term.getLog().isDiskExhausted()) {
      return failedFuture(createExhaustedException());
    }
    CompletableFuture<WriteResult> result = queue.addRequest(request, deferrable);
    if (pipeline != null) {
      pipeline.requestBatch();
    }
    return result;
  }

  public CompletableFuture<Empty> releaseKey(ObjectKey key, long arrivalNanos) {
    fence.releaseKey(key, arrivalNanos);
    return completedFuture(Empty.INSTANCE);
  }

  /**
   * Replaces the witness, unless an epoch after {@code epoch} has already invalidated all entries.
   */
  public CompletableFuture<Empty> replaceCorruptWitness(int epoch) {
    long openVersion = Versions.getOpenVersion(epoch);
    boolean invalidated =
        term.getState().record().ranges().stream()
            .allMatch(owned -> owned.arrivalVersion() >= Versions.getOpenVersion(epoch + 1));
    return invalidated || term.getState().version() < openVersion
        ? completedFuture(Empty.INSTANCE)
        : epochs.replaceCorruptWitness();
  }

  public CompletableFuture<Empty> commitCommand(GroupCommand command) {
    return commitEntry(GroupCommand.CODEC.encode(command), command.getClass());
  }

  /** Commits an encoded {@code ImportChunk}. */
  public CompletableFuture<Empty> importChunk(byte[] entry) {
    return commitEntry(entry, GroupCommand.ImportChunk.class);
  }

  private CompletableFuture<Empty> commitEntry(byte[] entry, Class<?> type) {
    if (term.isRestarting()) {
      // Its ranges may be outdated, so it must not take part in a move or an orphan round.
      return failedFuture(
          new RpcException(
              RpcException.Code.UNAVAILABLE, "groupId=" + term.getGroupId() + " is restarting"));
    }
    if (term.getLog().isDiskExhausted()) {
      return failedFuture(createExhaustedException());
    }
    if (type == GroupCommand.ImportChunk.class && term.getLog().isDiskFull()) {
      return failedFuture(
          new RpcException(
              RpcException.Code.INVALID, "A disk of groupId=" + term.getGroupId() + " is full"));
    }
    return term.proposeEntry(entry, type).thenApply(_ -> Empty.INSTANCE);
  }

  public CompletableFuture<Empty> moveRange(KeyRange range, int destinationGroupId) {
    return term.getLog().isDiskExhausted()
        ? failedFuture(createExhaustedException())
        : failAtStop(mover.moveRange(range, destinationGroupId, /* isUrgent= */ true));
  }

  public CompletableFuture<MoveRpc.BalanceResponse> runPlannedMove(PlannedMove move) {
    return term.getLog().isDiskExhausted()
        ? failedFuture(createExhaustedException())
        : failAtStop(balancer.runMove(move));
  }

  public CompletableFuture<Empty> prepareAdoption(MoveState.MoveId id) {
    mover.prepareAdoption(id);
    return completedFuture(Empty.INSTANCE);
  }

  public CompletableFuture<Empty> adoptRange(RangeChange.Adopt adoption) {
    return mover.adoptRange(adoption.withReceivedNanos(term.getNode().scheduler().getNanos()));
  }

  public CompletableFuture<Empty> confirmRemoval(ReplicaRpc.RemovalRequest request) {
    return replicas.confirmRemoval(request.node(), request.ignoresPlacement());
  }

  /** Writes the leader's own mutations. There are no statuses if the request has expired. */
  public CompletableFuture<List<MutationStatus>> writeMutations(List<Mutation> mutations) {
    if (mutations.isEmpty()) {
      return completedFuture(List.of());
    }
    WriteRequest.Id id = new WriteRequest.Id(term.getNode().random().nextLong(), 0);
    long deadlineMillis = term.getState().clockMillis() + WriteRequest.LIFETIME_MILLIS;
    return enqueueWrite(
            new WriteRequest(term.getGroupId(), id, deadlineMillis, mutations),
            /* deferrable= */ false)
        .thenCompose(result ->
            result instanceof WriteResult.Applied applied
                ? writeRemainder(mutations, applied.getStatuses())
                : completedFuture(List.of()));
  }

  /** Writes the mutations again that did not fit their batch, which are the last ones. */
  private CompletableFuture<List<MutationStatus>> writeRemainder(
      List<Mutation> mutations, List<MutationStatus> statuses) {
    int appliedCount = statuses.indexOf(MutationStatus.BATCH_FULL);
    return appliedCount < 0
        ? completedFuture(statuses)
        : writeMutations(mutations.subList(appliedCount, mutations.size()))
            .thenApply(later ->
                Stream.concat(statuses.stream().limit(appliedCount), later.stream()).toList());
  }

  /** An earlier copy of a request may have applied, so this must not be a definite rejection. */
  private RpcException createExhaustedException() {
    return new RpcException(
        RpcException.Code.UNAVAILABLE,
        "No majority of groupId=" + term.getGroupId() + " has a free disk block");
  }

  private CompletableFuture<?> stampClock() {
    if (term.getLog().isDiskExhausted()) {
      // The group's clock then pauses, as it does without a leader.
      return completedFuture(Empty.INSTANCE);
    }
    long clockMillis = term.readGroupClock();
    long dateLimitMillis = term.getWallClock().getDateLimitMillis();
    // Batches raise the date limit only to the majority's time, which a slow clock can stop.
    boolean isDateLimitBehind =
        dateLimitMillis
            > Math.max(term.getState().dateLimitMillis(), term.getWallClock().getMinMillis())
                + TICK_PERIOD_MILLIS;
    return isDateLimitBehind
            || clockMillis - term.getState().clockMillis() > TICK_PERIOD_MILLIS * 3 / 2
        ? term.propose(new GroupCommand.Tick(clockMillis, dateLimitMillis))
        : completedFuture(Empty.INSTANCE);
  }

  /** A move that waits for an epoch change or a timer would never complete after this term. */
  private <T> CompletableFuture<T> failAtStop(CompletableFuture<T> move) {
    CompletableFuture<T> result = move.copy();
    pendingMoves.removeIf(CompletableFuture::isDone);
    pendingMoves.add(result);
    return result;
  }

  private void stopPipeline() {
    if (pipeline != null) {
      pipeline.stop();
      pipeline = null;
    }
  }

  private final class Events implements EpochSupervisor.Listener, WritePipeline.Listener {
    @Override
    public void onEpochOpened(EpochRecord record) {
      load.setRanges(record.ranges());
      tenants.onEpochOpened();
      WritePipeline opened = new WritePipeline(term, record, queue, fence, this);
      pipeline = opened;
      opened.start();
    }

    @Override
    public void onEpochEnding() {
      stopPipeline();
    }

    @Override
    public void onWitnessFailure(String reason) {
      epochs.replaceWitness(reason);
    }

    @Override
    public void onEpochExhausted(String reason) {
      epochs.changeEpoch(reason);
    }

    @Override
    public void onBatchFinished(List<WriteRequest> requests, @Nullable ApplyResult result) {
      load.recordWrites(requests, term.getMillis());
      tenants.onBatchFinished(requests);
      eventDelivery.deliverEvents();
    }

    @Override
    public void onBatchReturned() {
      if (pipeline != null) {
        pipeline.requestBatch();
      }
    }

    @Override
    public void onValidations(int count) {
      load.recordReads(count);
    }

    @Override
    public boolean isPausingWrites() {
      return mover.isPausingWrites();
    }
  }
}
