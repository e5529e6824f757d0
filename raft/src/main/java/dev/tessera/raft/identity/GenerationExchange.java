package dev.tessera.raft.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import dev.tessera.rpc.Scheduler;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports this node's generation to other nodes, and answers their reports. */
final class GenerationExchange {
  private static final long TIMEOUT_MILLIS = 1000;

  /**
   * A node's generation.
   *
   * @param ofReceiver in a response, what the responder has recorded about the caller
   */
  record Report(NodeRef sender, Progress progress, @Nullable Observation ofReceiver) {}

  private static final RpcMethod<Report, Report> EXCHANGE =
      RpcMethod.of(10, "raft.exchangeGeneration", Report.class, Report.class);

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
    server.register(EXCHANGE, report -> completedFuture(respondToReport(report)));
  }

  /** Completes when each of {@code addresses} has answered, failed or timed out. */
  CompletableFuture<ExchangeResult> sendReports(Set<String> addresses) {
    Report report = ownReport.get();
    CompletableFuture<ExchangeResult> result = completedFuture(ExchangeResult.NO_RESPONSE);
    for (String address : addresses) {
      if (!address.equals(report.sender().address())) {
        result =
            result.thenCombine(
                sendReport(address, report),
                (first, second) -> Collections.max(List.of(first, second)));
      }
    }
    return result;
  }

  private CompletableFuture<ExchangeResult> sendReport(String address, Report report) {
    return completedFuture(address)
        .thenComposeAsync(
            target -> client.call(target, EXCHANGE, report, TIMEOUT_MILLIS), scheduler)
        .thenApply(response -> evaluateResponse(address, report, response))
        .exceptionally(_ -> ExchangeResult.NO_RESPONSE);
  }

  private ExchangeResult evaluateResponse(String address, Report report, Report response) {
    if (response.progress().incarnation() == report.progress().incarnation()) {
      return ExchangeResult.NO_RESPONSE; // The address is another name of this node.
    }
    ledger.recordProgress(response.sender(), PeerLedger.NODE_SCOPE, response.progress());
    if (report.progress().isRolledBackFrom(response.ofReceiver())) {
      verification.recordRollback();
      return ExchangeResult.ROLLED_BACK;
    }
    verification.recordAcceptance(address);
    return ExchangeResult.ACCEPTED;
  }

  private Report respondToReport(Report report) {
    ledger.recordProgress(report.sender(), PeerLedger.NODE_SCOPE, report.progress());
    Report own = ownReport.get();
    return new Report(
        own.sender(),
        own.progress(),
        ledger.getObservation(report.sender().id(), PeerLedger.NODE_SCOPE));
  }
}
