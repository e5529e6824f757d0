package dev.tessera.coordinator.placement;

import static java.util.Objects.requireNonNull;

import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides {@link NodeInfo#slow} for the whole cluster (journal/slow-nodes.md). The flags are in the
 * map, so a new coordinator leader keeps them, and only starts their timers again.
 */
public final class SlowNodeDetector {
  /** A node becomes slow at this {@link SpeedComparison#computeExcess excess}. */
  private static final double MIN_SLOW_EXCESS = 1;

  /** Lower, so that a machine near the limit above does not get its load back. */
  private static final double MAX_RECOVERED_EXCESS = 0.5;

  /** A node takes the mark of another only if its mean excess is this much higher. */
  private static final double MIN_REPLACING_EXCESS = 0.4;

  private static final double EXCESS_SMOOTHING = 0.3;
  private static final long MIN_SLOW_MILLIS = 4_500;
  private static final long MIN_RECOVERY_MILLIS = 15_000;
  private static final int RECOVERY_BACKOFF_FACTOR = 4;
  private static final long MAX_RECOVERY_MILLIS = 960_000;

  /** A node that is slow again within this time of its recovery needs longer for the next one. */
  private static final long BACKOFF_RESET_MILLIS = 45_000;

  /** At most one of this many nodes of a kind is slow, so that the others can take their load. */
  private static final int NODES_PER_SLOW_NODE = 3;

  /**
   * Every storage node saves the whole map after a change, so a large kind collects its changes.
   */
  private static final long CHANGE_PAUSE_MILLIS_PER_NODE = 40;

  private static final Logger LOG = LoggerFactory.getLogger(SlowNodeDetector.class);

  /** Only nodes of one kind have comparable machines. */
  private record Kind(NodeInfo.Role role, boolean hasMetadata) {}

  private static final class History {
    private double meanExcess;
    private long markMillis;

    /** The last time at which the node gave no reason to change its flag. */
    private long lastStableMillis;

    private long recoveryMillis = MIN_RECOVERY_MILLIS;
    private long backoffEndMillis = Long.MIN_VALUE;

    History(long nowMillis) {
      lastStableMillis = nowMillis;
      markMillis = nowMillis;
    }
  }

  private final Map<Integer, History> histories = new HashMap<>();
  private final Map<Kind, Long> nextChangeMillisByKind = new HashMap<>();

  /** Returns {@code view} with the flags that the map should have. Call it about every second. */
  public ClusterView markSlowNodes(ClusterView view, long nowMillis) {
    histories.keySet().removeIf(nodeId -> view.findNode(nodeId) == null);
    boolean isComplete = view.isComplete();
    histories.forEach((nodeId, history) -> {
      if (!isComplete || !requireNonNull(view.findNode(nodeId)).isAvailable()) {
        history.lastStableMillis = nowMillis;
      }
    });
    List<NodeInfo> changedNodes = new ArrayList<>();
    if (isComplete) {
      view.getNodes(node -> node.isAvailable() && node.report().speed() != null).stream()
          .collect(
              Collectors.groupingBy(
                  node -> new Kind(node.info().role(), node.report().groups() != null)))
          .forEach(
              (kind, nodes) -> changedNodes.addAll(listChangedNodes(view, kind, nodes, nowMillis)));
    }
    return changedNodes.isEmpty() ? view : view.withNodes(changedNodes);
  }

  private List<NodeInfo> listChangedNodes(
      ClusterView view, Kind kind, List<ObservedNode> nodes, long nowMillis) {
    boolean isChangeDue = nowMillis >= nextChangeMillisByKind.getOrDefault(kind, Long.MIN_VALUE);
    SpeedComparison comparison = new SpeedComparison(view, nodes);
    List<NodeInfo> changedNodes = new ArrayList<>();
    List<ObservedNode> candidates = new ArrayList<>();
    List<ObservedNode> slowNodes = new ArrayList<>();
    for (ObservedNode node : nodes) {
      History history = histories.computeIfAbsent(node.getId(), _ -> new History(nowMillis));
      double excess = comparison.computeExcess(node);
      history.meanExcess += EXCESS_SMOOTHING * (excess - history.meanExcess);
      boolean isSlow = node.info().slow();
      if (isSlow ? excess > MAX_RECOVERED_EXCESS : excess < MIN_SLOW_EXCESS) {
        history.lastStableMillis = nowMillis;
      }
      long durationMillis = isChangeDue ? nowMillis - history.lastStableMillis : 0;
      if (isSlow && durationMillis >= history.recoveryMillis) {
        changedNodes.add(setSlow(node, false, comparison, nowMillis));
      } else if (isSlow) {
        slowNodes.add(node);
      } else if (durationMillis >= MIN_SLOW_MILLIS) {
        candidates.add(node);
      }
    }
    candidates.sort(Comparator.comparingDouble(node -> -getHistory(node).meanExcess));
    int maxSlowCount = Math.max(1, nodes.size() / NODES_PER_SLOW_NODE);
    for (ObservedNode node : candidates) {
      List<ObservedNode> rivals =
          slowNodes.stream().filter(slow -> sharesGroup(view, node, slow)).toList();
      if (rivals.isEmpty() && slowNodes.size() >= maxSlowCount) {
        rivals =
            List.of(
                Collections.min(
                    slowNodes, Comparator.comparingDouble(slow -> getHistory(slow).meanExcess)));
      }
      if (rivals.stream().allMatch(slow -> canReplace(node, slow, nowMillis))) {
        rivals.forEach(slow -> changedNodes.add(setSlow(slow, false, comparison, nowMillis)));
        slowNodes.removeAll(rivals);
        changedNodes.add(setSlow(node, true, comparison, nowMillis));
        slowNodes.add(node);
      }
    }
    if (!changedNodes.isEmpty()) {
      nextChangeMillisByKind.put(kind, nowMillis + CHANGE_PAUSE_MILLIS_PER_NODE * nodes.size());
    }
    return changedNodes;
  }

  /** A group's third replica would otherwise lead all groups of its cell. */
  private static boolean sharesGroup(ClusterView view, ObservedNode first, ObservedNode second) {
    List<NodeRef> pair = List.of(first.info().ref(), second.info().ref());
    return view.getMap().groups().stream().anyMatch(group -> group.replicas().containsAll(pair));
  }

  private boolean canReplace(ObservedNode candidate, ObservedNode slow, long nowMillis) {
    History history = getHistory(slow);
    return nowMillis - history.markMillis >= history.recoveryMillis
        && getHistory(candidate).meanExcess >= history.meanExcess + MIN_REPLACING_EXCESS;
  }

  private NodeInfo setSlow(
      ObservedNode node, boolean slow, SpeedComparison comparison, long nowMillis) {
    History history = getHistory(node);
    history.lastStableMillis = nowMillis;
    if (slow) {
      history.markMillis = nowMillis;
      history.recoveryMillis =
          nowMillis < history.backoffEndMillis
              ? Math.min(RECOVERY_BACKOFF_FACTOR * history.recoveryMillis, MAX_RECOVERY_MILLIS)
              : MIN_RECOVERY_MILLIS;
    } else {
      history.backoffEndMillis = nowMillis + BACKOFF_RESET_MILLIS;
    }
    LOG.info(
        "Node name={} has slow={}: {}", node.info().name(), slow, comparison.describeNode(node));
    return node.info().withSlow(slow);
  }

  private History getHistory(ObservedNode node) {
    return requireNonNull(histories.get(node.getId()));
  }
}
