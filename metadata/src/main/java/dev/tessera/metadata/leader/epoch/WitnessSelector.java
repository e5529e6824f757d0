package dev.tessera.metadata.leader.epoch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tessera.metadata.leader.term.LeaderTerm;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.WitnessIdentity;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.protocol.witness.WitnessRpc.PrepareRequest;
import dev.tessera.protocol.witness.WitnessRpc.StandbyState;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Chooses the witness of the next epoch, and keeps standby tables on the likely choices: the
 * coordinator's preference, one other witness process, and the leader's own node. A working witness
 * is left only for one whose table is ready. A witness that has failed is excluded for a growing
 * time, because it may fail although it responds.
 *
 * <p>Candidates are addresses, because the map may still name the previous process at an address.
 */
final class WitnessSelector {
  private static final int MAX_PROBE_COUNT = 3;
  private static final long PROBE_TIMEOUT_MILLIS = 100;
  private static final long MIN_BACKOFF_MILLIS = 2_000;
  private static final long MAX_BACKOFF_MILLIS = 60_000;

  private record Exclusion(long endMillis, long backoffMillis) {}

  private final LeaderTerm term;
  private final Map<NodeRef, Exclusion> exclusions = new HashMap<>();

  /** The last response of each address that keeps a standby table. */
  private final Map<String, StandbyState> standbys = new HashMap<>();

  /** Ready twice in a row. By then the gateways have reconnected to a witness that was cut off. */
  private final Set<String> stableStandbys = new HashSet<>();

  WitnessSelector(LeaderTerm term) {
    this.term = term;
  }

  void excludeWitness(NodeRef witness) {
    long nowMillis = term.getMillis();
    exclusions
        .values()
        .removeIf(exclusion -> nowMillis - exclusion.endMillis() > MAX_BACKOFF_MILLIS);
    Exclusion previous = exclusions.get(witness);
    long backoffMillis =
        previous == null
            ? MIN_BACKOFF_MILLIS
            : Math.min(2 * previous.backoffMillis(), MAX_BACKOFF_MILLIS);
    exclusions.put(witness, new Exclusion(nowMillis + backoffMillis, backoffMillis));
    standbys.remove(witness.address());
  }

  /**
   * Returns the first that responds of: a better witness, the current one, a ready standby, any
   * other witness process unless the leader's own node has a table, and that node.
   */
  CompletableFuture<WitnessIdentity> selectWitness(NodeRef current) {
    List<String> ranked = rankWitnesses();
    Set<String> candidates = new LinkedHashSet<>();
    findBetterWitness(current, ranked).ifPresent(candidates::add);
    if (ranked.contains(current.address()) && !isExcluded(current)) {
      candidates.add(current.address());
    }
    ranked.stream().filter(this::isReady).forEach(candidates::add);
    if (!isReady(getOwnAddress())
        && (!current.equals(term.getNode().self()) || isExcluded(current))) {
      candidates.addAll(ranked);
    }
    candidates.removeIf(term.getNode().rpc().getFailureDetector()::isSuspected);
    return probeInOrder(candidates.stream().limit(MAX_PROBE_COUNT).toList())
        .exceptionallyCompose(_ -> term.call(getOwnAddress(), WitnessRpc.IDENTIFY, Empty.INSTANCE));
  }

  boolean hasBetterWitness(NodeRef current) {
    return findBetterWitness(current, rankWitnesses()).isPresent();
  }

  /** Asks the likely next witnesses to follow the change log. Completes when all have responded. */
  CompletableFuture<?> prepareStandbys() {
    EpochRecord record = term.getState().record();
    if (record.sealed()) {
      return completedFuture(Empty.INSTANCE);
    }
    String current = record.witness().node().address();
    String preferred = getPreferredAddress();
    List<String> ranked = rankWitnesses();
    Set<String> targets = new LinkedHashSet<>(List.of(getOwnAddress()));
    if (ranked.contains(preferred)) {
      targets.add(preferred);
    }
    ranked.stream()
        .filter(address -> !address.equals(current) && !address.equals(preferred))
        .min(Comparator.comparing(address -> !standbys.containsKey(address)))
        .ifPresent(targets::add);
    targets.remove(current);
    standbys.keySet().retainAll(targets);
    stableStandbys.clear();
    targets.stream().filter(this::isReady).forEach(stableStandbys::add);
    PrepareRequest request =
        new PrepareRequest(term.getGroupId(), record, term.getState().version());
    return CompletableFuture.allOf(
        targets.stream()
            .map(address -> prepareStandby(address, request))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> prepareStandby(String address, PrepareRequest request) {
    // A standby that fails together with the witness is then suspected at the same time.
    term.getNode().rpc().getFailureDetector().watchPeer(address);
    return term.call(address, WitnessRpc.PREPARE, request)
        .handle((response, failure) ->
            failure != null
                    || response.state() == StandbyState.REJECTED
                    || isExcluded(response.node())
                ? standbys.remove(address)
                : standbys.put(address, response.state()));
  }

  /** Returns a ready standby that is preferred, or any if {@code current} is only a stand-in. */
  private Optional<String> findBetterWitness(NodeRef current, List<String> ranked) {
    String preferred = getPreferredAddress();
    boolean standsIn = !ranked.contains(current.address());
    return ranked.stream()
        .filter(address ->
            isReady(address)
                && stableStandbys.contains(address)
                && !address.equals(current.address())
                && (standsIn || address.equals(preferred)))
        .findFirst();
  }

  /** Probes the candidates at once, and returns the first in order that responds. */
  private CompletableFuture<WitnessIdentity> probeInOrder(List<String> candidates) {
    CompletableFuture<WitnessIdentity> selected = failedFuture(createNoWitnessException());
    long timeoutMillis =
        PROBE_TIMEOUT_MILLIS
            + term.getNode().rpc().getFailureDetector().getStarvationMarginMillis();
    for (String candidate : candidates) {
      CompletableFuture<WitnessIdentity> probe =
          term.call(candidate, WitnessRpc.IDENTIFY, Empty.INSTANCE, timeoutMillis)
              .thenCompose(identity ->
                  isExcluded(identity.node())
                      ? failedFuture(createNoWitnessException())
                      : completedFuture(identity));
      selected = selected.exceptionallyCompose(_ -> probe);
    }
    return selected;
  }

  private static RpcException createNoWitnessException() {
    return new RpcException(RpcException.Code.UNAVAILABLE, "No witness process is usable");
  }

  /** Returns the usable witness processes: the preferred one, the live ones, and the rest. */
  private List<String> rankWitnesses() {
    int preferredId = getPreferredId();
    List<NodeInfo> witnesses =
        new ArrayList<>(
            term.getNode().clusterMap().get().nodes().stream()
                .filter(node ->
                    node.role() == NodeInfo.Role.WITNESS
                        && !node.draining()
                        && !isExcluded(node.ref()))
                .toList());
    // Shuffled, so that repeated requests reach every witness, and the standbys spread out.
    Collections.shuffle(witnesses, term.getNode().random());
    witnesses.sort(
        Comparator.comparing((NodeInfo node) -> node.ref().id() != preferredId)
            .thenComparing(node -> !node.live()));

    return witnesses.stream().map(node -> node.ref().address()).distinct().toList();
  }

  private String getPreferredAddress() {
    int preferredId = getPreferredId();
    return term.getNode().clusterMap().get().nodes().stream()
        .filter(node -> node.ref().id() == preferredId)
        .map(node -> node.ref().address())
        .findAny()
        .orElse("");
  }

  private int getPreferredId() {
    GroupPlacement placement = term.getNode().findPlacement(term.getGroupId());
    return placement == null ? 0 : placement.preferredWitness();
  }

  private boolean isReady(String address) {
    return standbys.get(address) == StandbyState.READY;
  }

  private String getOwnAddress() {
    return term.getNode().self().address();
  }

  private boolean isExcluded(NodeRef witness) {
    Exclusion exclusion = exclusions.get(witness);
    return exclusion != null && exclusion.endMillis() > term.getMillis();
  }
}
