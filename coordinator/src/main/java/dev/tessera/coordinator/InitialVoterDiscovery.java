package dev.tessera.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.disk.CorruptDataException;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Agrees on the node IDs of the coordinators that create the Raft group. Only the coordinator with
 * the lowest address decides, and only when <i>every</i> other one reports that it knows no initial
 * voters. Each saves the list before it opens its replica. A coordinator with a wiped disk has a
 * new ID and learns the old list, so it neither bootstraps a second cluster nor counts as a voter.
 */
final class InitialVoterDiscovery {
  static final RpcMethod<NodeRef, DiscoveryResponse> DISCOVER =
      RpcMethod.of(105, "coordinator.discover", NodeRef.class, DiscoveryResponse.class);

  private static final Logger LOG = LoggerFactory.getLogger(InitialVoterDiscovery.class);
  private static final long TIMEOUT_MILLIS = 1_000;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final int ROUNDS_PER_WARNING = 100;

  /**
   * What one coordinator knows.
   *
   * @param initialVoters empty if it knows none
   */
  record DiscoveryResponse(NodeRef node, List<String> addresses, List<NodeRef> initialVoters) {}

  record InitialVoters(List<NodeRef> nodes) {}

  private final CoordinatorContext context;
  private final RecordFile<InitialVoters> file;
  private final List<String> addresses;
  private final CompletableFuture<List<NodeRef>> result = new CompletableFuture<>();
  private List<NodeRef> initialVoters;
  private int deciderId;
  private int roundCount;

  /** Reads {@code path}, which blocks. */
  InitialVoterDiscovery(CoordinatorContext context, Path path) {
    this.context = context;
    this.file = new RecordFile<>(path, InitialVoters.class);
    this.addresses = context.addresses().stream().distinct().sorted().toList();
    this.initialVoters = readInitialVoters();
  }

  /**
   * A corrupt file still shows that the group was founded, and an opened replica has its voters. It
   * is replaced by a list that names no node, so that it bootstraps no replica.
   */
  private List<NodeRef> readInitialVoters() {
    try {
      return file.read().map(InitialVoters::nodes).orElse(List.of());
    } catch (UncheckedIOException failure) {
      if (!(failure.getCause() instanceof CorruptDataException)) {
        throw failure;
      }
      LOG.warn("Replacing the list of initial voters: {}", failure.getMessage());
      List<NodeRef> unknownVoters = List.of(new NodeRef(0, context.getSelf().address()));
      file.write(new InitialVoters(unknownVoters));
      return unknownVoters;
    }
  }

  /** Completes on the scheduler when the initial voters are known and saved. */
  CompletableFuture<List<NodeRef>> findInitialVoters() {
    if (initialVoters.isEmpty()) {
      queryPeers();
    } else {
      result.complete(initialVoters);
    }
    return result;
  }

  CompletableFuture<DiscoveryResponse> handleDiscover(NodeRef caller) {
    if (caller.address().equals(addresses.getFirst())) {
      deciderId = caller.id();
    }
    return completedFuture(new DiscoveryResponse(context.getSelf(), addresses, initialVoters));
  }

  private void queryPeers() {
    int deciderIdAtStart = deciderId;
    List<CompletableFuture<DiscoveryResponse>> calls =
        addresses.stream()
            .map(address ->
                context.client().call(address, DISCOVER, context.getSelf(), TIMEOUT_MILLIS))
            .toList();
    // If the decider was wiped during this round, a response may come from its predecessor, and
    // this node has since told the new one that it knows no initial voters.
    Futures.onComplete(
        Futures.collectSuccesses(calls),
        responses -> evaluateResponses(deciderId == deciderIdAtStart ? responses : List.of()),
        result::completeExceptionally);
  }

  private void evaluateResponses(List<DiscoveryResponse> responses) {
    for (DiscoveryResponse response : responses) {
      if (!response.initialVoters.isEmpty()) {
        adoptInitialVoters(response.initialVoters);
        return;
      }
    }
    List<NodeRef> candidates =
        responses.stream()
            .filter(response -> response.addresses.equals(addresses))
            .map(DiscoveryResponse::node)
            .sorted(Comparator.comparing(NodeRef::address))
            .toList();
    List<String> responded = candidates.stream().map(NodeRef::address).toList();
    if (responded.equals(addresses) && candidates.getFirst().equals(context.getSelf())) {
      adoptInitialVoters(candidates);
      return;
    }
    if (++roundCount % ROUNDS_PER_WARNING == 0) {
      LOG.warn(
          "A new cluster needs all of coordinators={} to run with that same list; so far only {} do",
          addresses,
          responded);
    }
    context.scheduler().schedule(RETRY_DELAY_MILLIS, this::queryPeers);
  }

  private void adoptInitialVoters(List<NodeRef> nodes) {
    initialVoters = nodes;
    Futures.onCompleteAsync(
        CompletableFuture.runAsync(
            () -> file.write(new InitialVoters(nodes)), context.blockingExecutor()),
        context.scheduler(),
        _ -> result.complete(nodes),
        result::completeExceptionally);
  }
}
