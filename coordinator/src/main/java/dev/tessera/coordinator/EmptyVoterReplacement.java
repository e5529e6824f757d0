package dev.tessera.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.coordinator.client.SharedRound;
import dev.tessera.raft.LogRecovery;
import dev.tessera.raft.LogRecovery.LogSummary;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.RpcServer;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Continues the coordinators' group if at most one of its addresses has a log, and empty
 * coordinators run at all the others. An address has one process, so the former voters cannot have
 * a majority at the same time as the new ones. The next leader's {@link StateRecovery} finds what
 * the log lacks. See journal/two-restored-coordinators.md. Confined to the scheduler.
 */
public final class EmptyVoterReplacement {
  private static final long CHECK_PERIOD_MILLIS = 1_000;

  /** A coordinator's replica, and its sorted list of coordinators. */
  record Description(NodeRef node, List<String> addresses, LogSummary log) {}

  /** A coordinator of an earlier release rejects it, which prevents a replacement. */
  private static final RpcMethod<Empty, Description> DESCRIBE_LOG =
      RpcMethod.of(115, "coordinator.describeLog", Empty.class, Description.class);

  private final CoordinatorContext context;
  private final LogRecovery logs;
  private final List<String> addresses;
  private List<NodeRef> previousVoters = List.of();
  private List<NodeRef> previousRetiringNodes = List.of();

  private EmptyVoterReplacement(CoordinatorContext context, LogRecovery logs) {
    this.context = context;
    this.logs = logs;
    this.addresses = context.addresses().stream().distinct().sorted().toList();
  }

  public static void start(CoordinatorContext context, LogRecovery logs, RpcServer server) {
    EmptyVoterReplacement replacement = new EmptyVoterReplacement(context, logs);
    server.register(
        DESCRIBE_LOG, context.scheduler(), _ -> completedFuture(replacement.describeLog()));
    SharedRound check = new SharedRound(replacement::checkVoters);
    context
        .scheduler()
        .scheduleRepeating(
            CHECK_PERIOD_MILLIS,
            () -> {
              if (!check.isRunning()) {
                check.joinNextRound();
              }
            });
  }

  private Description describeLog() {
    LogSummary log = logs.summarizeLog(CoordinatorService.GROUP_NAME);
    if (log == null) {
      throw new RpcException(RpcException.Code.UNAVAILABLE, "The replica is not running");
    }
    return new Description(context.getSelf(), addresses, log);
  }

  /** One round is not atomic, so two consecutive ones must have the same result. */
  private CompletableFuture<?> checkVoters() {
    return Futures.collectSuccesses(
            addresses.stream()
                .map(address ->
                    context
                        .client()
                        .call(address, DESCRIBE_LOG, Empty.INSTANCE, CHECK_PERIOD_MILLIS))
                .toList())
        .thenAccept(descriptions -> {
          List<NodeRef> voters = selectVoters(context.getSelf(), addresses, descriptions);
          if (!voters.isEmpty() && voters.equals(previousVoters)) {
            long lastTerm =
                descriptions.stream().mapToLong(each -> each.log().lastTerm()).max().orElseThrow();
            logs.replaceEmptyVoters(CoordinatorService.GROUP_NAME, voters, lastTerm);
          }
          previousVoters = voters;
          List<NodeRef> retiringNodes = selectRetiringNodes(addresses, descriptions);
          if (retiringNodes.contains(context.getSelf())
              && retiringNodes.equals(previousRetiringNodes)) {
            logs.retireNode(
                "the coordinators have logs of different rebuilds, none of which has a majority");
          }
          previousRetiringNodes = retiringNodes;
        });
  }

  /**
   * Returns the new voters, or none unless it is {@code self} that must replace the former ones.
   */
  static List<NodeRef> selectVoters(
      NodeRef self, List<String> addresses, List<Description> descriptions) {
    List<NodeRef> nodes = descriptions.stream().map(Description::node).toList();
    if (!coversAddresses(nodes, addresses) || !nodes.contains(self) || nodes.size() == 1) {
      return List.of();
    }
    for (Description description : descriptions) {
      LogSummary log = description.log();
      boolean isEligible =
          description.node().equals(self)
              ? canLead(self, addresses, log)
              : (log.lastTerm() == 0 && log.voters().isEmpty());
      if (!isEligible || log.abstaining() || !description.addresses().equals(addresses)) {
        return List.of();
      }
    }
    return nodes;
  }

  /**
   * Returns the coordinators that must rejoin empty so that one log remains, if no log can ever get
   * a majority. Those are the logs of other rebuilds than the one with the most entries.
   */
  static List<NodeRef> selectRetiringNodes(List<String> addresses, List<Description> descriptions) {
    List<NodeRef> nodes = descriptions.stream().map(Description::node).toList();
    List<Description> withLogs =
        descriptions.stream().filter(each -> each.log().lastTerm() > 0).toList();
    if (!coversAddresses(nodes, addresses)
        || descriptions.stream()
            .anyMatch(each -> each.log().abstaining() || !each.addresses().equals(addresses))
        || withLogs.stream()
            .anyMatch(each ->
                !canLead(each.node(), addresses, each.log()) || hasMajority(each.log(), nodes))) {
      return List.of();
    }
    return withLogs.stream()
        .max(
            Comparator.comparingLong((Description each) -> each.log().lastIndex())
                .thenComparingInt(each -> each.node().id()))
        .map(kept ->
            withLogs.stream()
                .map(Description::node)
                .filter(node -> !kept.log().voters().contains(node))
                .toList())
        .orElse(List.of());
  }

  private static boolean coversAddresses(List<NodeRef> nodes, List<String> addresses) {
    return nodes.stream().map(NodeRef::address).sorted().toList().equals(addresses);
  }

  private static boolean hasMajority(LogSummary log, List<NodeRef> runningNodes) {
    return log.voters().stream().filter(runningNodes::contains).count() > log.voters().size() / 2;
  }

  /** Voters at other addresses could have a majority without the processes at these. */
  private static boolean canLead(NodeRef self, List<String> addresses, LogSummary log) {
    return log.lastTerm() == 0
        ? self.address().equals(addresses.getFirst())
        : (log.voters().size() > 1
            && log.voters().contains(self)
            && log.voters().stream().map(NodeRef::address).allMatch(addresses::contains));
  }
}
