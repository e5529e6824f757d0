package dev.tessera.raft.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.raft.identity.HistoryExchange.History;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports this node's generation to other nodes, and responds to their reports. */
final class GenerationExchange {
  private static final long TIMEOUT_MILLIS = 1000;
  private static final long DISKLESS_OBSERVER_TIMEOUT_MILLIS = 3000;
  private static final long OBSERVER_RETRY_MILLIS = 250;

  /** A node's generation. */
  record Report(NodeRef sender, Progress progress) {}

  /**
   * The response to a report.
   *
   * @param responder null for a {@link DisklessObserver}
   * @param ofCaller what the responder has recorded about the caller
   */
  record Response(@Nullable Report responder, @Nullable Observation ofCaller) {}

  private static final RpcMethod<Report, Response> EXCHANGE =
      RpcMethod.of(10, "raft.exchangeGeneration", Report.class, Response.class);

  record RoleResponse(boolean isCoordinator) {}

  private static final RpcMethod<Empty, RoleResponse> READ_ROLE =
      RpcMethod.of(13, "raft.readRole", Empty.class, RoleResponse.class);

  /** What other nodes say about this node's disk. The strongest result comes last. */
  enum ExchangeResult {
    NO_RESPONSE,
    ACCEPTED,
    ROLLED_BACK
  }

  private final Supplier<Report> ownReport;
  private final PeerLedger ledger;
  private final DiskVerification verification;
  private final Scheduler scheduler;
  private final RpcClient client;
  private final HistoryExchange histories;

  GenerationExchange(
      Supplier<Report> ownReport,
      PeerLedger ledger,
      DiskVerification verification,
      RpcServer server,
      Scheduler scheduler,
      RpcClient client) {
    this.ownReport = ownReport;
    this.ledger = ledger;
    this.verification = verification;
    this.scheduler = scheduler;
    this.client = client;
    histories = new HistoryExchange(client);
    // Registered first, because an unknown method counts as the response of a storage node.
    server.register(
        READ_ROLE, _ -> completedFuture(new RoleResponse(verification.isCoordinator())));
    registerHandler(server, ledger, ownReport);
  }

  /** Records each report that {@code server} receives in {@code ledger}, and responds to it. */
  static void registerHandler(
      RpcServer server, PeerLedger ledger, Supplier<? extends @Nullable Report> ownReport) {
    // Registered first, because an unknown method counts as an empty history.
    HistoryExchange.registerHandler(server, ledger);
    server.register(
        EXCHANGE,
        report -> {
          ledger.recordProgress(report.sender(), PeerLedger.NODE_SCOPE, report.progress());
          Report responder = ownReport.get();
          Progress progress = report.progress();
          if (responder == null && progress.current().sequence() > progress.start().sequence()) {
            ledger.recordProgress(report.sender(), PeerLedger.VERIFIED_RUN_SCOPE, progress);
          }
          return completedFuture(
              new Response(
                  responder, ledger.getObservation(report.sender().id(), PeerLedger.NODE_SCOPE)));
        });
  }

  /**
   * Sends the first reports of this run, and blocks for at most 2 s. It waits for {@code observers}
   * only if a current Raft peer has not accepted the disk.
   *
   * @param lateResultListener receives the result of {@code observers}, unless this method returns
   *     {@code ROLLED_BACK}
   */
  ExchangeResult sendFirstReports(
      Set<String> contacts,
      Supplier<Set<String>> observers,
      Consumer<ExchangeResult> lateResultListener) {
    List<String> currentPeers =
        ledger.findRaftPeersSeenSince(ownReport.get().progress().start().sequence() - 1);
    CompletableFuture<ExchangeResult> observerResult =
        askObservers(observers).whenComplete((_, _) -> verification.recordDisklessObserversAsked());
    CompletableFuture<ExchangeResult> boundedWait =
        observerResult
            .copy()
            .completeOnTimeout(ExchangeResult.NO_RESPONSE, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    ExchangeResult result = sendReports(contacts).join();
    if (!verification.isVerifiedFor(currentPeers)) {
      boundedWait.join();
    }
    if (result == ExchangeResult.ROLLED_BACK
        || observerResult.getNow(result) == ExchangeResult.ROLLED_BACK) {
      return ExchangeResult.ROLLED_BACK;
    }
    observerResult.thenAccept(lateResultListener);
    return result;
  }

  HistoryExchange getHistories() {
    return histories;
  }

  /** Completes when each of {@code addresses} has responded, failed or timed out. */
  CompletableFuture<ExchangeResult> sendReports(Set<String> addresses) {
    return sendReports(addresses, TIMEOUT_MILLIS, (_, _) -> {});
  }

  /** Asks until {@link ObserverWait} ends. A newer cluster map may name others meanwhile. */
  private CompletableFuture<ExchangeResult> askObservers(Supplier<Set<String>> observers) {
    CompletableFuture<ExchangeResult> result = new CompletableFuture<>();
    askObservers(observers, new ObserverWait(), result);
    return result;
  }

  private void askObservers(
      Supplier<Set<String>> observers,
      ObserverWait wait,
      CompletableFuture<ExchangeResult> result) {
    Set<String> addresses = observers.get();
    sendReports(addresses, DISKLESS_OBSERVER_TIMEOUT_MILLIS, wait::recordOutcome)
        .thenAccept(roundResult -> {
          if (addresses.isEmpty()
              || roundResult == ExchangeResult.ROLLED_BACK
              || wait.finishRound()) {
            result.complete(roundResult);
          } else {
            scheduler.schedule(OBSERVER_RETRY_MILLIS, () -> askObservers(observers, wait, result));
          }
        });
  }

  private CompletableFuture<ExchangeResult> sendReports(
      Set<String> addresses,
      long timeoutMillis,
      BiConsumer<@Nullable Response, @Nullable Throwable> onOutcome) {
    Report report = ownReport.get();
    CompletableFuture<ExchangeResult> result = completedFuture(ExchangeResult.NO_RESPONSE);
    for (String address : addresses) {
      if (!address.equals(report.sender().address())) {
        result =
            result.thenCombine(
                sendReport(address, report, timeoutMillis, onOutcome),
                (first, second) -> Collections.max(List.of(first, second)));
      }
    }
    return result;
  }

  private CompletableFuture<ExchangeResult> sendReport(
      String address,
      Report report,
      long timeoutMillis,
      BiConsumer<@Nullable Response, @Nullable Throwable> onOutcome) {
    return completedFuture(address)
        .thenComposeAsync(target -> client.call(target, EXCHANGE, report, timeoutMillis), scheduler)
        .whenComplete(onOutcome)
        .thenComposeAsync(
            response ->
                readHistory(address, report, response)
                    .thenApply(history -> evaluateResponse(address, report, response, history)),
            scheduler)
        .exceptionally(_ -> ExchangeResult.NO_RESPONSE);
  }

  private CompletableFuture<History> readHistory(String address, Report report, Response response) {
    return report.progress().isRolledBackFrom(response.ofCaller())
        ? completedFuture(History.NONE)
        : histories
            .readHistory(address, report.sender(), TIMEOUT_MILLIS)
            .thenCombine(readRole(address, response), (history, _) -> history);
  }

  /** An old disk and the configured list may both lack a coordinator, so the responder is asked. */
  private CompletableFuture<Empty> readRole(String address, Response response) {
    if (response.responder() == null || !verification.needsRole(address)) {
      return completedFuture(Empty.INSTANCE);
    }
    return client
        .call(address, READ_ROLE, Empty.INSTANCE, TIMEOUT_MILLIS)
        .thenApply(role -> {
          if (role.isCoordinator()) {
            verification.recordAddedCoordinator(address);
          }
          return Empty.INSTANCE;
        })
        .exceptionallyCompose(failure ->
            RpcException.hasCode(failure, RpcException.Code.UNAVAILABLE)
                ? completedFuture(Empty.INSTANCE)
                : CompletableFuture.failedFuture(failure));
  }

  private boolean detectFork(Report responder, History history) {
    boolean isForked = ledger.detectAnyFork(history.acceptedNodes());
    return ledger.detectFork(responder.sender().id(), responder.progress().current()) || isForked;
  }

  private ExchangeResult evaluateResponse(
      String address, Report report, Response response, History history) {
    Report responder = response.responder();
    boolean isResponderIntact = false;
    if (responder != null) {
      if (responder.progress().incarnation() == report.progress().incarnation()) {
        return ExchangeResult.NO_RESPONSE; // The address is another name of this node.
      }
      isResponderIntact =
          ledger.recordProgress(responder.sender(), PeerLedger.NODE_SCOPE, responder.progress());
    }
    boolean isForked = responder != null && detectFork(responder, history);
    if (isForked
        || report.progress().isRolledBackFrom(response.ofCaller())
        || ownReport.get().progress().isRolledBackWithinRun(response.ofCaller())) {
      verification.recordRollback();
      return ExchangeResult.ROLLED_BACK;
    }
    if (responder == null) {
      if (histories.hasSeenLastGeneration(address, history, report.progress())) {
        verification.recordObservedEnd();
      }
      return ExchangeResult.NO_RESPONSE; // A restarted diskless observer accepts any generation.
    }
    if (AcceptedGenerations.isAbandoned(response.ofCaller(), report.progress().current())) {
      return ExchangeResult.NO_RESPONSE; // The responder retires at its own next report.
    }
    histories.recordHistory(address, responder.sender().id(), history);
    if (verification.recordAcceptance(address, responder.sender().id(), isResponderIntact)) {
      ledger.recordLastContact(
          responder.sender(), report.sender().id(), report.progress().current());
    }
    if (isResponderIntact) {
      ledger.recordPartialRunContact(responder.sender(), report.sender().id(), report.progress());
    }
    return ExchangeResult.ACCEPTED;
  }
}
