package dev.tessera.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Agrees on the node IDs of the coordinators that create the Raft group. Only the coordinator with
 * the lowest address decides, and only when <i>every</i> other one answers that it knows no
 * founders. Each saves the list before it opens its replica. A coordinator with a wiped disk has a
 * new ID and learns the old list, so it neither founds a second cluster nor counts as a voter.
 */
final class FounderDiscovery {
  static final RpcMethod<NodeRef, Answer> DISCOVER =
      RpcMethod.of(105, "coordinator.discover", NodeRef.class, Answer.class);

  private static final Logger LOG = LoggerFactory.getLogger(FounderDiscovery.class);
  private static final long TIMEOUT_MILLIS = 1_000;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final int ROUNDS_PER_WARNING = 100;

  /**
   * What one coordinator knows.
   *
   * @param founders empty if it knows none
   */
  record Answer(NodeRef node, List<String> addresses, List<NodeRef> founders) {}

  record Founders(List<NodeRef> nodes) {}

  private final CoordinatorContext context;
  private final RecordFile<Founders> file;
  private final List<String> addresses;
  private final CompletableFuture<List<NodeRef>> result = new CompletableFuture<>();
  private List<NodeRef> founders;
  private int deciderId;
  private int roundCount;

  /** Reads {@code path}, which blocks. */
  FounderDiscovery(CoordinatorContext context, Path path) {
    this.context = context;
    this.file = new RecordFile<>(path, Founders.class);
    this.addresses = context.addresses().stream().distinct().sorted().toList();
    this.founders = file.read().map(Founders::nodes).orElse(List.of());
  }

  /** Completes on the scheduler when the founders are known and saved. */
  CompletableFuture<List<NodeRef>> findFounders() {
    if (founders.isEmpty()) {
      queryPeers();
    } else {
      result.complete(founders);
    }
    return result;
  }

  CompletableFuture<Answer> handleDiscover(NodeRef caller) {
    if (caller.address().equals(addresses.getFirst())) {
      deciderId = caller.id();
    }
    return completedFuture(new Answer(context.getSelf(), addresses, founders));
  }

  private void queryPeers() {
    int deciderIdAtStart = deciderId;
    List<CompletableFuture<Answer>> calls =
        addresses.stream()
            .map(address ->
                context.client().call(address, DISCOVER, context.getSelf(), TIMEOUT_MILLIS))
            .toList();
    // If the decider was wiped during this round, an answer may come from its predecessor, and
    // this node has since told the new one that it knows no founders.
    Futures.onComplete(
        Futures.collectSuccesses(calls),
        answers -> evaluateAnswers(deciderId == deciderIdAtStart ? answers : List.of()),
        result::completeExceptionally);
  }

  private void evaluateAnswers(List<Answer> answers) {
    for (Answer answer : answers) {
      if (!answer.founders.isEmpty()) {
        adoptFounders(answer.founders);
        return;
      }
    }
    List<NodeRef> candidates =
        answers.stream()
            .filter(answer -> answer.addresses.equals(addresses))
            .map(Answer::node)
            .sorted(Comparator.comparing(NodeRef::address))
            .toList();
    List<String> answered = candidates.stream().map(NodeRef::address).toList();
    if (answered.equals(addresses) && candidates.getFirst().equals(context.getSelf())) {
      adoptFounders(candidates);
      return;
    }
    if (++roundCount % ROUNDS_PER_WARNING == 0) {
      LOG.warn(
          "A new cluster needs all of coordinators={} to run with that same list; so far only {} do",
          addresses,
          answered);
    }
    context.scheduler().schedule(RETRY_DELAY_MILLIS, this::queryPeers);
  }

  private void adoptFounders(List<NodeRef> nodes) {
    founders = nodes;
    Futures.onCompleteAsync(
        CompletableFuture.runAsync(
            () -> file.write(new Founders(nodes)), context.blockingExecutor()),
        context.scheduler(),
        _ -> result.complete(nodes),
        result::completeExceptionally);
  }
}
