package dev.tessera.simulation;

import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.metadata.leader.term.ReplicaRpc;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One run: it starts a cluster, injects faults under load, and checks that the cluster recovers.
 */
public final class Simulation {
  private static final int FAULT_PHASE_MILLIS = 4_000;
  private static final int RECOVERY_TIMEOUT_MILLIS = 30_000;
  private static final int POOL_SIZE = 3;
  private static final List<RpcMethod<?, ?>> DELAYABLE_METHODS =
      List.of(
          WitnessRpc.GRANT,
          WitnessRpc.ADVANCE,
          WitnessRpc.VALIDATE,
          WitnessRpc.READ_MARKERS,
          WitnessRpc.READ_GROUP_MARKERS,
          MetadataRpc.CONFIRM,
          MetadataRpc.FENCE,
          MetadataRpc.READ,
          MetadataRpc.READ_LINEARIZABLE,
          MetadataRpc.READ_CHANGE_LOG,
          MetadataRpc.WRITE,
          MetadataRpc.DESCRIBE_GROUPS,
          ReplicaRpc.READ_SEGMENT_DIGEST,
          MoveRpc.IMPORT,
          MoveRpc.IMPORT_CHUNK,
          MoveRpc.PREPARE_ADOPTION,
          MoveRpc.ADOPT);

  /** Longer than the periods of upload expiry and of the handover to the preferred leader. */
  private static final int LONG_IDLE_MILLIS = 130_000;

  /** For this long, the leadership of a new group moves to its preferred replica at once. */
  private static final int NEW_GROUP_MILLIS = 5_000;

  /**
   * The outcome of a run.
   *
   * @param digest a hash of every message and its time
   * @param violation null if every invariant held
   */
  record Result(
      long seed,
      Scenario scenario,
      long digest,
      Map<RarePath, Long> pathCounts,
      InvariantViolation violation) {}

  private final Simulator simulator;
  private final Scenario scenario;
  private final Cluster cluster;
  private final WriteChecker writes;
  private final MessageChecker messages;
  private final GroupChecker groups;
  private final Clients clients;
  private final Workload workload;
  private final Administrator administrator;
  private final BucketDeleter bucketDeleter;
  private final VersioningChanges versioning;
  private final NodeFaults nodeFaults;
  private final FaultInjector injector;
  private final CommitFaults commitFaults;
  private final TableCorruption corruption;
  private final TenantClients tenants;

  private Simulation(Simulator simulator, Scenario scenario) {
    this.simulator = simulator;
    this.scenario = scenario;
    cluster = new Cluster(simulator, new SimulatedNetwork(simulator, this::observeRequest));
    ReadChecker reads = new ReadChecker(simulator);
    versioning = new VersioningChanges(cluster);
    writes = new WriteChecker(cluster, reads);
    messages = new MessageChecker(cluster, writes);
    groups = new GroupChecker(cluster, writes.getModel());
    clients = new Clients(cluster, reads, writes);
    workload = new Workload(cluster, clients, writes.getModel());
    administrator = new Administrator(cluster, workload, clients);
    bucketDeleter = new BucketDeleter(cluster, clients, writes.getModel(), administrator);
    nodeFaults = new NodeFaults(cluster, workload);
    injector =
        new FaultInjector(cluster, nodeFaults, workload, clients, administrator, bucketDeleter);
    commitFaults = new CommitFaults(cluster, nodeFaults, administrator, workload);
    corruption = new TableCorruption(cluster, reads, clients, workload);
    tenants = new TenantClients(cluster, workload, clients, writes.getModel());
  }

  /** Runs {@code seed} on the calling thread. With {@code tracing}, it prints every event. */
  static Result runSeed(long seed, Scenario scenario, boolean tracing) {
    Simulator simulator = new Simulator(seed, tracing);
    Thread thread = Thread.currentThread();
    Thread.UncaughtExceptionHandler previousHandler = thread.getUncaughtExceptionHandler();
    thread.setUncaughtExceptionHandler((_, exception) -> simulator.reportException(exception));
    InvariantViolation violation = null;
    try {
      new Simulation(simulator, scenario).run(seed);
    } catch (InvariantViolation found) {
      violation = found;
    } finally {
      thread.setUncaughtExceptionHandler(previousHandler);
    }
    Map<RarePath, Long> pathCounts = new EnumMap<>(RarePath.class);
    for (RarePath path : RarePath.values()) {
      pathCounts.put(path, simulator.getPathCount(path));
    }
    return new Result(seed, scenario, simulator.getDigest(), pathCounts, violation);
  }

  /** Returns the message of the first violation, or null. Its types cross class loaders. */
  public static String findViolation(long seed, String scenarioName) {
    InvariantViolation violation = runSeed(seed, Scenario.valueOf(scenarioName), false).violation();
    return violation == null ? null : violation.getMessage();
  }

  private Consumer<Object> observeRequest(Node server, RpcMethod<?, ?> method, Object request) {
    return messages
        .observeRequest(server, method, request)
        .andThen(_ -> corruption.overwriteSlots());
  }

  private void run(long seed) {
    if (scenario.usesPool()) {
      cluster.setPoolSize(POOL_SIZE);
    }
    if (scenario == Scenario.ERASURE) {
      cluster.enableErasure();
    }
    cluster.start();
    for (SimulatedGroup group : cluster.getGroups()) {
      List.of(groups, versioning, writes, messages, commitFaults).forEach(group::addObserver);
    }
    awaitConvergence();
    // That check needs clocks that differ.
    if (!cluster.hasErasure()) {
      DateChecker.checkAgreedTimes(cluster);
    }
    if (scenario == Scenario.BALANCING) {
      new ReadHotspot(cluster, clients).runUntilSplit();
      workload.multiplyRate(3);
    }
    if (scenario == Scenario.TENANTS) {
      tenants.start();
    }
    if (scenario == Scenario.NOTIFICATIONS) {
      writes.getEvents().enableNotifications();
    }
    if (scenario == Scenario.RULE_CHANGES) {
      writes.getEvents().toggleRules(true, simulator.getMillis() + FAULT_PHASE_MILLIS);
    }
    ErasureChecker erasure = new ErasureChecker(cluster, writes.getModel());
    if (cluster.hasErasure()) {
      erasure.start();
    }
    workload.raiseRate(FAULT_PHASE_MILLIS / 8);
    workload.start();
    if (!scenario.corruptsTable()) {
      versioning.start();
    }
    simulator.runFor(FAULT_PHASE_MILLIS / 8);
    if (scenario.corruptsTable()) {
      corruptWitness();
    } else if (scenario == Scenario.LEADER_FAILOVER) {
      LeaderFaults.injectFaults(cluster, nodeFaults);
    } else if (scenario == Scenario.MISSING_CONFIRMATIONS) {
      new WitnessFaults(cluster, nodeFaults).injectFaults();
    } else if (scenario == Scenario.DIVERGED_LEADER) {
      workload.stop();
      versioning.stop();
      // The retries of SDKs follow within 2 s.
      simulator.runFor(3_000);
      awaitConvergence();
      LostRow.moveFromDivergedLeader(cluster, administrator, writes.getModel());
    } else if (scenario == Scenario.RECOVERY) {
      new RecoveryFaults(cluster, injector, RecoveryCase.selectCase(seed))
          .runCase(this::checkDegradedService);
    } else {
      injectFaults();
    }
    workload.stop();
    versioning.stop();
    tenants.stop();
    if (cluster.hasErasure()) {
      erasure.checkPasses(injector);
    }
    awaitConvergence();
    checkService();
    if (scenario == Scenario.TENANTS) {
      tenants.checkService();
    }
    if (scenario == Scenario.NOTIFICATIONS || scenario == Scenario.RULE_CHANGES) {
      // The retries of SDKs follow within 2 s.
      simulator.runFor(3_000);
      writes.getEvents().checkDelivery();
    }
    checkBackgroundWork();
    checkFinalState();
  }

  private void corruptWitness() {
    if (simulator.drawBoolean(0.5)) {
      // The leader then hosts the corrupt table itself, and has no other witness to choose.
      cluster.getWitnesses().forEach(Node::crash);
    }
    simulator.runFor(3_000);
    switch (scenario) {
      case LOST_CORRUPT_WITNESS -> {
        // No later write may replace a stale entry.
        workload.stop();
        simulator.runFor(NEW_GROUP_MILLIS);
        corruption.runWithLostWitness();
      }
      case FAULTY_MEMORY -> corruption.runWithFaultyMemory();
      case EXCESSIVE_MARKERS -> corruption.runWithExcessiveMarkers();
      default -> corruption.runWithLostUpdates();
    }
  }

  private void injectFaults() {
    if (simulator.drawBoolean(0.5)) {
      // Hedges would hide the defects of a late validation, for which reads beyond the budget wait.
      cluster.getNetwork().dropResponses(MetadataRpc.READ_LINEARIZABLE);
    }
    if (scenario == Scenario.WITNESS_FAILOVER) {
      clients.requireAvailability(Invariant.P4_FAILOVER);
    } else {
      cluster
          .getNetwork()
          .setFaultProbability(simulator.drawElement(List.of(0.0, 0.0, 0.002, 0.01, 0.04)));
      cluster.setProposalFailureProbability(
          simulator.drawElement(List.of(0.0, 0.0, 0.01, 0.05, 0.1)));
      double slowProbability = scenario == Scenario.EPOCH_CHANGES ? 0.7 : 0.3;
      cluster
          .getNetwork()
          .setSlowMethods(
              DELAYABLE_METHODS.stream()
                  .filter(_ -> simulator.drawBoolean(slowProbability))
                  .toList());
      commitFaults.enable();
    }
    List<Fault> faults = scenario.getFaults();
    List<Fault> enabled = simulator.drawElements(faults, simulator.drawInt(2, faults.size()));
    int maxGapMillis = simulator.drawElement(List.of(200, 500, 1_200));
    if (simulator.drawBoolean(0.3)) {
      evictCaches(simulator.getMillis() + FAULT_PHASE_MILLIS);
    }
    for (long endMillis = simulator.getMillis() + FAULT_PHASE_MILLIS;
        simulator.getMillis() < endMillis; ) {
      workload.raiseRate(300);
      if (simulator.drawBoolean(0.2)) {
        simulator.drawElement(cluster.getGateways()).setPolicy(cluster.drawPolicy());
      }
      injector.injectFault(simulator.drawElement(enabled));
      simulator.runFor(simulator.drawInt(1, maxGapMillis));
    }
    commitFaults.disable();
    while (nodeFaults.getActiveCount() > 0) {
      simulator.runFor(100);
    }
    simulator.runFor(300);
    cluster.getNetwork().setFaultProbability(0);
    cluster.getNetwork().setSlowMethods(List.of());
    cluster.setProposalFailureProbability(0);
  }

  /** With so few keys, reads would otherwise rarely lack an entry. */
  private void evictCaches(long endMillis) {
    if (simulator.getMillis() < endMillis) {
      simulator.drawElement(cluster.getGateways()).evictObjects();
      simulator.scheduleWithin(5, 60, () -> evictCaches(endMillis));
    }
  }

  private void awaitConvergence() {
    simulator.runUntil(Invariant.LIVENESS, RECOVERY_TIMEOUT_MILLIS, this::findUnfinishedWork);
  }

  private String findUnfinishedWork() {
    for (SimulatedGroup group : cluster.getGroups()) {
      Set<NodeRef> target = Set.copyOf(cluster.getPlacement(group).replicas());
      if (group.getRecord().sealed()
          || group.getState().moves().isMoving()
          || !Set.copyOf(group.getVoters()).equals(target)
          || !Set.copyOf(group.getRecord().fenceSet()).equals(target)) {
        return "groupId=%d has voters=%s, %s and %s"
            .formatted(
                group.getId(), group.getVoters(), cluster.getPlacement(group), group.getState());
      }
    }
    for (GatewayNode gateway : cluster.getGateways()) {
      if (!gateway.isListening() || gateway.getPendingCount() > 0) {
        return gateway + " is not ready, or has pendingCount=" + gateway.getPendingCount();
      }
    }
    return bucketDeleter.isActive() ? "the bucket is not reopened" : null;
  }

  /** Reads every key through every gateway, and writes a few. No request may fail. */
  private void checkService() {
    simulator.runFor(1_000);
    sendRequiredRequests();
    awaitConvergence();
  }

  /** Like {@link #checkService}, while a machine is down and the cluster cannot converge. */
  private void checkDegradedService() {
    sendRequiredRequests();
    simulator.runUntil(
        Invariant.LIVENESS,
        RECOVERY_TIMEOUT_MILLIS,
        () ->
            cluster.getGateways().stream().allMatch(gateway -> gateway.getPendingCount() == 0)
                ? null
                : "a gateway has pending requests");
    clients.requireAvailability(null);
  }

  private void sendRequiredRequests() {
    clients.requireAvailability(Invariant.LIVENESS);
    for (GatewayNode gateway : cluster.getGateways()) {
      for (ObjectKey key : KeySpace.KEYS) {
        clients.getObject(gateway, key);
        if (simulator.drawBoolean(0.3)) {
          clients.write(gateway, workload.createPut(key, Condition.NONE));
        }
      }
    }
  }

  /** Waits for garbage collection and upload expiry. That takes long, so only some runs do it. */
  private void checkBackgroundWork() {
    if (simulator.drawBoolean(0.02)) {
      simulator.runUntil(
          Invariant.LIVENESS,
          LONG_IDLE_MILLIS,
          () ->
              writes.getModel().getUploads().stream()
                      .anyMatch(upload ->
                          upload.record().initiatedMillis() == WriteChecker.EXPIRED_UPLOAD_MILLIS)
                  ? "an old upload is not aborted"
                  : null);
    }
    if (simulator.drawBoolean(0.15)) {
      simulator.runUntil(Invariant.LIVENESS, RECOVERY_TIMEOUT_MILLIS, writes::findLeakedBlob);
    }
  }

  private void checkFinalState() {
    for (SimulatedGroup group : cluster.getGroups()) {
      writes.checkBlobDeletion(
          group.getState().garbage().readPage(group.getStore(), Long.MAX_VALUE).blobs());
      simulator.runUntil(
          Invariant.LIVENESS,
          RECOVERY_TIMEOUT_MILLIS,
          () ->
              group.getVotingReplicas().size() == group.getVoters().size()
                      && group.getVotingReplicas().stream()
                          .allMatch(replica -> replica.getAppliedIndex() == group.getCommitIndex())
                  ? null
                  : "a replica of groupId=" + group.getId() + " lags");
      group
          .getVotingReplicas()
          .forEach(replica -> groups.checkStore(group.getRecord(), replica.getStore()));
    }
    if (!scenario.corruptsTable() && readCounter("tessera.audit.mismatches") > 0) {
      simulator.reportViolation(Invariant.ACCURATE_AUDIT, "The audit reported a correct witness");
    }
    cluster.getGroups().forEach(SimulatedGroup::checkIdenticalRows);
    simulator.countPath(RarePath.CACHE_HIT, readCounter("tessera.cache.hits"));
    if (scenario.usesPool()) {
      countPoolPaths();
    }
    simulator.runFor(0);
  }

  private void countPoolPaths() {
    String forwarded = "tessera.pool.forwarded.tasks";
    String bypassed = "tessera.pool.bypassed.tasks";
    simulator.countPath(RarePath.READ_FORWARDED, readCounter(forwarded, "kind", "read"));
    simulator.countPath(RarePath.WRITE_FORWARDED, readCounter(forwarded, "kind", "write"));
    simulator.countPath(RarePath.OWNER_OVERDUE, readCounter(bypassed, "reason", "overdue"));
    simulator.countPath(RarePath.OWNER_DECLINED, readCounter(bypassed, "reason", "declined"));
    simulator.countPath(RarePath.TASK_TIMED_OUT, readCounter(bypassed, "reason", "timeout"));
  }

  private long readCounter(String name, String... tags) {
    return (long) cluster.getMetrics().get(name).tags(tags).counter().count();
  }
}
