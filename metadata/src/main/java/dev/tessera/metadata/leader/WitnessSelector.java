package dev.tessera.metadata.leader;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.witness.WitnessIdentity;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Chooses the witness of the next epoch: the coordinator's preference, then the current one, then
 * any other that answers, and finally the leader's own node. It backs off from suspected witnesses.
 */
final class WitnessSelector {
  private static final int MAX_PROBE_COUNT = 3;
  private static final long PROBE_TIMEOUT_MILLIS = 100;
  private static final long MIN_BACKOFF_MILLIS = 2_000;
  private static final long MAX_BACKOFF_MILLIS = 60_000;

  private record Suspicion(long endMillis, long backoffMillis) {}

  private final LeaderTerm term;
  private final Map<NodeRef, Suspicion> suspicions = new HashMap<>();

  WitnessSelector(LeaderTerm term) {
    this.term = term;
  }

  void suspectWitness(NodeRef witness) {
    long nowMillis = term.getMillis();
    suspicions
        .values()
        .removeIf(suspicion -> nowMillis - suspicion.endMillis() > MAX_BACKOFF_MILLIS);
    Suspicion previous = suspicions.get(witness);
    long backoffMillis =
        previous == null
            ? MIN_BACKOFF_MILLIS
            : Math.min(2 * previous.backoffMillis(), MAX_BACKOFF_MILLIS);
    suspicions.put(witness, new Suspicion(nowMillis + backoffMillis, backoffMillis));
  }

  CompletableFuture<WitnessIdentity> selectWitness(NodeRef current) {
    return probeInOrder(rankCandidates(current))
        .exceptionallyCompose(
            _ -> identifyWitness(term.getNode().self(), WritePipeline.WITNESS_TIMEOUT_MILLIS));
  }

  /** Returns whether a witness that ranks above {@code current} answers. */
  CompletableFuture<Boolean> hasBetterWitness(NodeRef current) {
    List<NodeRef> better =
        rankCandidates(current).stream()
            .takeWhile(candidate -> !candidate.address().equals(current.address()))
            .toList();
    return probeInOrder(better).handle((_, failure) -> failure == null);
  }

  /** Probes the first few candidates at once, and returns the first in order that answers. */
  private CompletableFuture<WitnessIdentity> probeInOrder(List<NodeRef> candidates) {
    CompletableFuture<WitnessIdentity> selected =
        failedFuture(new RpcException(RpcException.Code.UNAVAILABLE, "No witness is known"));
    for (NodeRef candidate : candidates.subList(0, Math.min(candidates.size(), MAX_PROBE_COUNT))) {
      CompletableFuture<WitnessIdentity> probe = identifyWitness(candidate, PROBE_TIMEOUT_MILLIS);
      selected = selected.exceptionallyCompose(_ -> probe);
    }
    return selected;
  }

  private CompletableFuture<WitnessIdentity> identifyWitness(
      NodeRef candidate, long timeoutMillis) {
    return term.call(candidate.address(), WitnessRpc.IDENTIFY, Empty.INSTANCE, timeoutMillis);
  }

  private List<NodeRef> rankCandidates(NodeRef current) {
    GroupPlacement placement = term.getNode().findPlacement(term.getGroupId());
    int preferredId = placement == null ? 0 : placement.preferredWitness();
    List<NodeInfo> witnesses =
        new ArrayList<>(
            term.getNode().clusterMap().get().nodes().stream()
                .filter(node ->
                    node.role() == NodeInfo.Role.WITNESS
                        && !node.draining()
                        && !isSuspected(node.ref()))
                .toList());
    // Shuffled, so that repeated probes reach every witness, and failed-over groups spread out.
    Collections.shuffle(witnesses, term.getNode().random());
    witnesses.sort(
        Comparator.comparing((NodeInfo node) -> node.ref().id() != preferredId)
            .thenComparing(node -> !node.ref().address().equals(current.address()))
            .thenComparing(node -> !node.live()));
    return witnesses.stream().map(NodeInfo::ref).toList();
  }

  /** Compares addresses, because the map may still name the previous process at an address. */
  private boolean isSuspected(NodeRef witness) {
    return suspicions.entrySet().stream()
        .anyMatch(entry ->
            entry.getKey().address().equals(witness.address())
                && entry.getValue().endMillis() > term.getMillis());
  }
}
