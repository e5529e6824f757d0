package dev.tessera.coordinator;

import dev.tessera.coordinator.placement.ClusterView;
import dev.tessera.coordinator.placement.ObservedNode;
import dev.tessera.protocol.cluster.ClusterState;
import dev.tessera.protocol.cluster.ErasureReport;
import dev.tessera.protocol.cluster.ErasureState;
import dev.tessera.protocol.cluster.ErasureStatus;
import dev.tessera.protocol.cluster.FormerBucketId;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.ResumedVersions;
import dev.tessera.protocol.cluster.StateChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Advances the {@link ErasureState} from the nodes' reports. A node that is not live, or does not
 * know its time, keeps each time from rising. The erased time falls to the lowest limit that any
 * node reports.
 *
 * @param nowMillis the median of the nodes' wall clocks
 */
record ErasurePlanner(ClusterView view, ClusterState state, long nowMillis) {
  /** A time that is further ahead comes from a wrong clock. */
  private static final long MAX_CLOCK_ERROR_MILLIS = 60_000;

  /** Nothing has been removed before a cluster forms. */
  StateChange planFormation(long deadlineMillis) {
    return new StateChange.PutErasure(
        new ErasureState(deadlineMillis, 0, nowMillis, nowMillis, nowMillis));
  }

  List<StateChange> planChanges(long deadlineMillis) {
    if (!state.map().allowsWireVersion(ErasureState.WIRE_VERSION)) {
      return List.of();
    }
    ErasureState current = state.map().getErasure();
    long cleanedMillis = discardFutureTime(current.cleanedBeforeMillis());
    long erasedMillis = discardFutureTime(current.erasedBeforeMillis());
    long cutoffMillis = current.computeCutoffMillis(nowMillis);
    if (cutoffMillis > Math.max(cleanedMillis, erasedMillis)
        && current.deadlineMillis() == deadlineMillis
        && !hasFormerIdBefore(cutoffMillis)) {
      cleanedMillis = cutoffMillis;
    }
    ErasureState next =
        new ErasureState(
            deadlineMillis,
            cleanedMillis,
            Math.max(
                discardFutureTime(current.auditedBeforeMillis()),
                findMinTime(ErasureReport::auditedBeforeMillis)),
            applyLimits(Math.max(erasedMillis, findMinTime(ErasureReport::erasedBeforeMillis))),
            discardFutureTime(current.formationMillis()));
    return next.equals(state.map().erasure())
        ? List.of()
        : List.of(new StateChange.PutErasure(next));
  }

  /** Returns whether a coordinator is replacing its snapshots, each of which needs a new entry. */
  boolean needsEntry() {
    return listDiskNodes().stream()
        .anyMatch(node ->
            node.info().role() == NodeInfo.Role.COORDINATOR
                && node.isLive()
                && getTime(node, ErasureReport::erasedBeforeMillis)
                    < state.map().getErasure().cleanedBeforeMillis());
  }

  @Nullable ErasureStatus buildStatus() {
    ErasureState erasure = state.map().erasure();
    if (erasure == null) {
      return null;
    }
    long erasedMillis = applyLimits(erasure.erasedBeforeMillis());
    long cutoffMillis = erasure.computeCutoffMillis(nowMillis);
    List<ErasureStatus.Holder> holders = new ArrayList<>();
    for (ObservedNode node :
        erasedMillis < cutoffMillis ? listDiskNodes() : List.<ObservedNode>of()) {
      String reason = findReason(node, cutoffMillis, erasure.auditedBeforeMillis());
      if (reason != null) {
        holders.add(new ErasureStatus.Holder(node.info().name(), reason));
      }
    }
    return new ErasureStatus(
        erasure.deadlineMillis(),
        erasedMillis,
        erasedMillis + erasure.deadlineMillis() - nowMillis,
        holders);
  }

  /**
   * No blob store gets beyond {@code auditedMillis}, for which only the slowest audit is the cause.
   */
  private @Nullable String findReason(ObservedNode node, long cutoffMillis, long auditedMillis) {
    ErasureReport report = node.report().erasure();
    if (!node.isLive()) {
      return node.health().name().toLowerCase(Locale.ROOT);
    } else if (report == null) {
      return "starting";
    } else if (getTime(node, ErasureReport::erasedBeforeMillis)
        < Math.min(cutoffMillis, auditedMillis)) {
      return report.part();
    }
    return auditedMillis < cutoffMillis
            && getTime(node, ErasureReport::auditedBeforeMillis) < cutoffMillis
        ? "blob audit"
        : null;
  }

  private boolean hasFormerIdBefore(long millis) {
    return state.formerBucketIds().entrySet().stream()
        .filter(entry ->
            !entry.getKey().equals(FormerBucketId.EXPIRED_NAME)
                && !entry.getKey().equals(FormerBucketId.ANY_NAME))
        .flatMap(entry -> entry.getValue().stream())
        .anyMatch(former -> ResumedVersions.getWallClockMillis(former.baseVersion()) < millis);
  }

  private long applyLimits(long erasedMillis) {
    long limitedMillis =
        listDiskNodes().stream()
            .filter(ObservedNode::isLive)
            .flatMap(node -> Stream.ofNullable(node.report().erasure()))
            .mapToLong(ErasureReport::limitMillis)
            .reduce(erasedMillis, Math::min);
    return Math.max(limitedMillis, discardFutureTime(state.map().getErasure().formationMillis()));
  }

  /** Returns 0 if any node's time is unknown, or if no node has one. */
  private long findMinTime(ToLongFunction<ErasureReport> selector) {
    return discardFutureTime(
        listDiskNodes().stream().mapToLong(node -> getTime(node, selector)).min().orElse(0));
  }

  private long getTime(ObservedNode node, ToLongFunction<ErasureReport> selector) {
    ErasureReport report = node.report().erasure();
    long millis = node.isLive() && report != null ? selector.applyAsLong(report) : 0;
    return millis == Long.MAX_VALUE ? millis : discardFutureTime(millis);
  }

  private long discardFutureTime(long millis) {
    return millis > nowMillis + MAX_CLOCK_ERROR_MILLIS ? 0 : millis;
  }

  private List<ObservedNode> listDiskNodes() {
    return view.getNodes().stream()
        .filter(node ->
            node.info().role() == NodeInfo.Role.STORAGE
                || node.info().role() == NodeInfo.Role.COORDINATOR)
        .sorted(
            Comparator.comparing(ObservedNode::isLive).thenComparing(node -> node.info().name()))
        .toList();
  }
}
