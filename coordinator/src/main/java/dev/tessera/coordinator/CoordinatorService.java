package dev.tessera.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.coordinator.client.TicketKeyRing;
import dev.tessera.disk.ResourceExhaustion;
import dev.tessera.protocol.cluster.CoordinatorRpc;
import dev.tessera.raft.RaftReplica;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator: opens its Raft replica, and serves {@link CoordinatorRpc} while it leads. Its
 * process also runs a {@link CoordinatorClient}, through which the leader learns of it.
 */
public final class CoordinatorService {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorService.class);
  static final String GROUP_NAME = "coordinator";
  private static final String INITIAL_VOTERS_FILE = "coordinator-founders";
  private static final long REOPEN_DELAY_MILLIS = 1_000;

  private final CoordinatorContext context;
  private final Scheduler scheduler;
  private final ClusterMetrics metrics;
  private final TicketKeyRing ticketKeys;
  private @Nullable CoordinatorLeader leader;
  private @Nullable RaftReplica<Boolean> openLog;

  private CoordinatorService(CoordinatorContext context, MeterRegistry meters) {
    this.context = context;
    this.scheduler = context.scheduler();
    this.metrics = new ClusterMetrics(meters);
    this.ticketKeys = new TicketKeyRing(scheduler::getMillis);
  }

  /**
   * Starts a coordinator. Blocks to read one file.
   *
   * @param dataDirectory a directory that is lost together with the node's ID
   */
  public static CoordinatorService start(
      CoordinatorContext context, RpcServer server, Path dataDirectory, MeterRegistry meters) {
    CoordinatorService service = new CoordinatorService(context, meters);
    InitialVoterDiscovery discovery =
        new InitialVoterDiscovery(context, dataDirectory.resolve(INITIAL_VOTERS_FILE));
    Scheduler scheduler = context.scheduler();
    server.register(InitialVoterDiscovery.DISCOVER, scheduler, discovery::handleDiscover);
    service.registerLeaderHandler(
        server, CoordinatorRpc.HEARTBEAT, CoordinatorLeader::handleHeartbeat);
    service.registerLeaderHandler(server, CoordinatorRpc.SYNC, CoordinatorLeader::handleSync);
    service.registerLeaderHandler(server, CoordinatorRpc.EXECUTE, CoordinatorLeader::handleCommand);
    service.registerLeaderHandler(
        server, CoordinatorRpc.GET_STATUS, CoordinatorLeader::handleGetStatus);
    service.registerLeaderHandler(
        server, CoordinatorRpc.ISSUE_DEADLINE, CoordinatorLeader::handleIssueDeadline);
    service.registerLeaderHandler(
        server, CoordinatorRpc.GET_REPORT_AGE, CoordinatorLeader::handleGetReportAge);
    service.registerLeaderHandler(
        server, CoordinatorRpc.READ_COMMITTED_KEYS, CoordinatorLeader::handleReadCommittedKeys);
    service.registerLeaderHandler(server, CoordinatorRpc.RESTORE, CoordinatorLeader::handleRestore);
    service.registerLeaderHandler(server, CoordinatorRpc.RESUME, CoordinatorLeader::handleResume);
    service.registerLeaderHandler(
        server, CoordinatorRpc.READ_AUDIT_LOG, CoordinatorLeader::handleAuditRead);
    service.registerLeaderHandler(
        server, CoordinatorRpc.APPEND_AUDIT_EVENTS, CoordinatorLeader::handleAuditAppend);
    service.registerLeaderHandler(
        server,
        CoordinatorRpc.GET_TICKET_KEYS,
        (_, _) -> completedFuture(service.ticketKeys.getKeys()));
    scheduler.scheduleRepeating(CoordinatorLeader.TICK_MILLIS, service::runTick);
    scheduler.execute(() ->
        Futures.onComplete(
            discovery.findInitialVoters(), service::openReplica, CoordinatorService::haltNode));
    return service;
  }

  private <Q, R> void registerLeaderHandler(
      RpcServer server,
      RpcMethod<Q, R> method,
      BiFunction<CoordinatorLeader, Q, CompletableFuture<R>> handler) {
    server.register(
        method,
        scheduler,
        request ->
            leader != null
                ? handler.apply(leader, request)
                : failedFuture(CoordinatorRpc.createNotLeaderException(findLeader())));
  }

  private @Nullable NodeRef findLeader() {
    return openLog == null ? null : openLog.getLeader();
  }

  private void runTick() {
    ticketKeys.removeExpiredKeys();
    if (leader != null) {
      leader.runTick();
    }
  }

  private void openReplica(List<NodeRef> initialVoters) {
    Replica replica = new Replica();
    Futures.onCompleteAsync(
        CompletableFuture.supplyAsync(
            () -> context.raftHost().openReplica(GROUP_NAME, initialVoters, replica.machine),
            context.blockingExecutor()),
        scheduler,
        log -> {
          replica.log = log;
          openLog = log;
          replica.setLeaderTerm(replica.leaderTerm);
          Futures.onCompleteAsync(
              log.getFailure(),
              scheduler,
              _ -> reopenReplica(replica, log, initialVoters),
              _ -> reopenReplica(replica, log, initialVoters));
        },
        failure -> handleOpenFailure(failure, initialVoters));
  }

  private void handleOpenFailure(Throwable failure, List<NodeRef> initialVoters) {
    if (Futures.unwrap(failure) instanceof UncheckedIOException exception
        && ResourceExhaustion.isCauseOf(requireNonNull(exception.getCause()))) {
      LOG.warn(
          "The coordinator waits to open its replica: {}", String.valueOf(exception.getCause()));
      scheduler.schedule(REOPEN_DELAY_MILLIS, () -> openReplica(initialVoters));
    } else {
      haltNode(failure);
    }
  }

  private void reopenReplica(
      Replica replica, RaftReplica<Boolean> log, List<NodeRef> initialVoters) {
    LOG.warn("The coordinator's replica failed, and restarts");
    replica.setLeaderTerm(0);
    replica.log = null;
    openLog = null;
    Futures.onComplete(
        CompletableFuture.runAsync(log::close, context.blockingExecutor()),
        _ -> scheduler.schedule(REOPEN_DELAY_MILLIS, () -> openReplica(initialVoters)),
        CoordinatorService::haltNode);
  }

  private static void haltNode(Throwable failure) {
    throw new IllegalStateException("The coordinator cannot open its replica", failure);
  }

  /** One run of the Raft replica. It can win an election before {@code openReplica} returns. */
  private final class Replica {
    private final CoordinatorStateMachine machine =
        new CoordinatorStateMachine(
            term -> scheduler.execute(() -> setLeaderTerm(term)),
            () -> scheduler.execute(() -> setLeaderTerm(0)));
    private @Nullable RaftReplica<Boolean> log;
    private long leaderTerm;

    void setLeaderTerm(long term) {
      leaderTerm = term;
      if (log == null) {
        return;
      }
      if (leader != null) {
        leader.stop();
        leader = null;
      }
      if (term != 0) {
        LOG.info("Leading the coordinators in term={}", term);
        leader = new CoordinatorLeader(context, log, machine, metrics, term);
        leader.runTick();
      }
    }
  }
}
