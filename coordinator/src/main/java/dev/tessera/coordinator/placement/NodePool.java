package dev.tessera.coordinator.placement;

import static java.util.Objects.requireNonNull;

import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Nodes ordered by utilization, which is load divided by capacity. Ties are broken at random, so
 * that each node shares replicas with many others and its repair has many sources.
 */
final class NodePool {
  /** A move needs a difference in load of this many times its weight, so it is never undone. */
  private static final double MOVE_MARGIN = 1.5;

  /** Nodes whose utilizations have at least this ratio count as balanced. */
  private static final double BALANCED_RATIO = 0.85;

  private record Entry(ObservedNode node, double load, double capacity, long rank) {
    double getUtilization() {
      return load / capacity;
    }
  }

  private final RandomGenerator random;
  private final Map<Integer, Entry> entries = new HashMap<>();
  private final TreeSet<Entry> ordered =
      new TreeSet<>(
          Comparator.comparingDouble(Entry::getUtilization)
              .thenComparingLong(Entry::rank)
              .thenComparingInt(entry -> entry.node.getId()));

  /** Creates a pool of nodes with equal capacity. */
  NodePool(List<ObservedNode> nodes, Map<Integer, Double> loads, RandomGenerator random) {
    this(nodes, loads, _ -> 1, random);
  }

  NodePool(
      List<ObservedNode> nodes,
      Map<Integer, Double> loads,
      ToDoubleFunction<ObservedNode> getCapacity,
      RandomGenerator random) {
    this.random = random;
    for (ObservedNode node : nodes) {
      putEntry(
          node,
          loads.getOrDefault(node.getId(), 0.0),
          Math.max(1, getCapacity.applyAsDouble(node)));
    }
  }

  /** Returns how many disjoint sets of three nodes in distinct zones {@code nodes} can form. */
  static int countReplicaSets(List<ObservedNode> nodes) {
    Collection<Long> zoneSizes =
        nodes.stream()
            .collect(Collectors.groupingBy(node -> node.info().zone(), Collectors.counting()))
            .values();
    int setCount = nodes.size() / ClusterView.REPLICA_COUNT;
    while (!canFormReplicaSets(zoneSizes, setCount)) {
      setCount--;
    }
    return setCount;
  }

  /** Returns whether zones with these numbers of nodes can form {@code setCount} disjoint sets. */
  static boolean canFormReplicaSets(Collection<Long> zoneSizes, long setCount) {
    return zoneSizes.stream().mapToLong(size -> Math.min(size, setCount)).sum()
        >= setCount * ClusterView.REPLICA_COUNT;
  }

  /** Returns whether {@code node} shares a zone with none of {@code others}. */
  static boolean isInOtherZone(ObservedNode node, List<ObservedNode> others) {
    for (ObservedNode other : others) {
      if (other.info().zone().equals(node.info().zone())) {
        return false;
      }
    }
    return true;
  }

  static List<ObservedNode> copyWithout(List<ObservedNode> nodes, ObservedNode excluded) {
    List<ObservedNode> result = new ArrayList<>(nodes);
    result.removeIf(node -> node.getId() == excluded.getId());
    return result;
  }

  static List<NodeRef> toRefs(List<ObservedNode> nodes) {
    return nodes.stream().map(node -> node.info().ref()).toList();
  }

  /** Returns the load of a node of this pool. */
  double getLoad(ObservedNode node) {
    return getEntry(node).load;
  }

  /** Returns the utilization of a node of this pool. */
  double getUtilization(ObservedNode node) {
    return getEntry(node).getUtilization();
  }

  /** Changes the load of a node; does nothing for a node outside the pool. */
  void addLoad(int nodeId, double weight) {
    Entry entry = entries.get(nodeId);
    if (entry != null) {
      ordered.remove(entry);
      putEntry(entry.node, entry.load + weight, entry.capacity);
    }
  }

  @Nullable ObservedNode findLeastLoaded(Predicate<ObservedNode> filter) {
    for (Entry entry : ordered) {
      if (filter.test(entry.node)) {
        return entry.node;
      }
    }
    return null;
  }

  /** Returns the least loaded node that passes {@code filter} and is well below {@code source}. */
  @Nullable ObservedNode findMoveTarget(
      ObservedNode source, double weight, Predicate<ObservedNode> filter) {
    Entry from = entries.get(source.getId());
    if (from == null) {
      return null;
    }
    for (Entry to : ordered) {
      if (to.getUtilization() >= from.getUtilization() * BALANCED_RATIO) {
        return null;
      }
      if (filter.test(to.node)) {
        return improvesBalance(source, to.node, weight) ? to.node : null;
      }
    }
    return null;
  }

  /** Returns whether moving {@code weight} between two nodes of this pool leaves a margin. */
  boolean improvesBalance(ObservedNode source, ObservedNode destination, double weight) {
    Entry to = getEntry(destination);
    return (to.load + MOVE_MARGIN * weight) / to.capacity <= getUtilization(source);
  }

  /** Returns the nodes that are well above the least loaded one, the most loaded first. */
  List<ObservedNode> listOverloaded() {
    return ordered.descendingSet().stream()
        .takeWhile(
            entry -> ordered.first().getUtilization() < entry.getUtilization() * BALANCED_RATIO)
        .map(Entry::node)
        .toList();
  }

  /** Takes the three least loaded nodes in distinct zones. The pool must have three zones. */
  List<ObservedNode> takeReplicaSet() {
    List<ObservedNode> replicas = new ArrayList<>();
    while (replicas.size() < ClusterView.REPLICA_COUNT) {
      replicas.add(requireNonNull(findLeastLoaded(node -> isInOtherZone(node, replicas))));
    }
    replicas.forEach(node -> addLoad(node.getId(), 1));
    return replicas;
  }

  /**
   * Returns up to three nodes in distinct zones: those of {@code preferred} that accept groups, and
   * then the least loaded ones, whose load it raises.
   */
  List<ObservedNode> completeReplicaSet(List<ObservedNode> preferred) {
    List<ObservedNode> replicas = new ArrayList<>();
    for (ObservedNode node : preferred) {
      if (replicas.size() < ClusterView.REPLICA_COUNT
          && node.acceptsGroups()
          && isInOtherZone(node, replicas)) {
        replicas.add(node);
      }
    }
    while (replicas.size() < ClusterView.REPLICA_COUNT) {
      ObservedNode incoming = findLeastLoaded(node -> isInOtherZone(node, replicas));
      if (incoming == null) {
        break;
      }
      addLoad(incoming.getId(), 1);
      replicas.add(incoming);
    }
    return replicas;
  }

  private Entry getEntry(ObservedNode node) {
    return requireNonNull(entries.get(node.getId()));
  }

  private void putEntry(ObservedNode node, double load, double capacity) {
    Entry entry = new Entry(node, load, capacity, random.nextLong());
    entries.put(node.getId(), entry);
    ordered.add(entry);
  }
}
