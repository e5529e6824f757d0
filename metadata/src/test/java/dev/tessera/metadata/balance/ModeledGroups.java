package dev.tessera.metadata.balance;

import dev.tessera.metadata.state.TestGroup;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Groups that receive a workload, and carry out the planner's moves within a second. */
final class ModeledGroups {
  private static final int KEYS_PER_GROUP_AND_SECOND = 400;

  /** One group, with its requests of the last second. */
  static final class Group {
    GroupPlacement placement;
    final KeySample readKeys = new KeySample();
    final KeySample writtenKeys = new KeySample();
    List<KeyRange> ranges = List.of();
    final NodeRef leader;
    boolean healthy = true;
    Load rates = Load.ZERO;
    long sizeBytes;

    Group(GroupPlacement placement) {
      this.placement = placement;
      this.leader = placement.replicas().getFirst();
    }

    void setWitness(int nodeId) {
      placement =
          new GroupPlacement(
              placement.id(), placement.replicas(), List.of(), placement.replicas(), nodeId);
    }

    void setRanges(List<KeyRange> newRanges) {
      // The complement of the complement is sorted, and has no adjacent ranges.
      List<KeyRange> all = List.of(KeyRange.ALL);
      ranges = KeyRange.subtractAll(all, KeyRange.subtractAll(all, newRanges));
      readKeys.clear();
      writtenKeys.clear();
    }

    GroupStatus getStatus() {
      EpochRecord record =
          new EpochRecord(
              1,
              false,
              1,
              leader,
              ranges.stream().map(range -> new OwnedRange(range, 0)).toList(),
              EpochRecord.INITIAL.witness(),
              placement.replicas());
      return new GroupStatus(
          placement.id(),
          record,
          0,
          0,
          true,
          true,
          List.of(),
          false,
          sizeBytes,
          (int) rates.writes(),
          (int) rates.reads());
    }
  }

  /** Requests per second, and the keys that they draw. */
  record Workload(Load rates, Supplier<ObjectKey> readKeys, Supplier<ObjectKey> writtenKeys) {}

  /** The moves of a period, and its busiest storage node and witness relative to their means. */
  record Outcome(int moveCount, double maxNodeLoad, double maxWitnessLoad) {}

  final List<Group> groups = new ArrayList<>();
  MovePlanner planner = new MovePlanner();
  final TestGroup objects = new TestGroup();
  private final List<PlannedMove> followUps = new ArrayList<>();
  private long nowMillis;

  /** Draws the factor by which a group's rates of one second differ from their mean. */
  DoubleSupplier burstFactor = () -> 1;

  ModeledGroups(int cellCount) {
    IntStream.range(0, cellCount).forEach(_ -> addCell());
    groups.getFirst().setRanges(List.of(KeyRange.ALL));
  }

  void storeObjects(Stream<ObjectKey> keys) {
    objects.write(
        keys.map(key -> new Mutation.PutObject(key, TestGroup.createObject("etag"), Condition.NONE))
            .toArray(Mutation[]::new));
  }

  void addCell() {
    int firstId = groups.size() + 1;
    for (int offset = 0; offset < 3; offset++) {
      List<NodeRef> replicas =
          IntStream.range(offset, offset + 3)
              .mapToObj(index -> new NodeRef(firstId + index % 3, ""))
              .toList();
      groups.add(
          new Group(
              new GroupPlacement(
                  firstId + offset, replicas, List.of(), replicas, 1_000 + firstId)));
    }
  }

  Outcome runWorkload(Workload workload, int seconds) {
    int moveCount = 0;
    Map<Integer, Double> nodeCosts = new HashMap<>();
    Map<Integer, Double> witnessCosts = new HashMap<>();
    for (int second = 0; second < seconds; second++) {
      sendRequests(workload);
      for (Group group : groups) {
        nodeCosts.merge(group.leader.id(), group.rates.getLeaderCost(), Double::sum);
        witnessCosts.merge(
            group.placement.preferredWitness(), group.rates.getWitnessCost(), Double::sum);
      }
      List<PlannedMove> moves = new ArrayList<>(followUps);
      followUps.clear();
      moves.addAll(planMoves());
      for (PlannedMove move : moves) {
        Optional<Load> movedShare = runMove(move);
        movedShare.ifPresentOrElse(
            share -> followUps.addAll(planner.finishMove(move, share)),
            () -> planner.cancelMove(move));
        moveCount += movedShare.isPresent() ? 1 : 0;
      }
    }
    return new Outcome(moveCount, computeMaxLoad(nodeCosts), computeMaxLoad(witnessCosts));
  }

  List<PlannedMove> planMoves() {
    Map<Integer, GroupStatus> statuses = new TreeMap<>();
    groups.forEach(group -> statuses.put(group.placement.id(), group.getStatus()));
    return planner.planMoves(
        groups.stream().map(group -> group.placement).toList(),
        statuses,
        groups.stream()
            .filter(group -> group.healthy)
            .map(group -> group.placement.id())
            .collect(Collectors.toSet()));
  }

  List<ObjectKey> listBoundaries() {
    return groups.stream()
        .flatMap(group -> group.ranges.stream())
        .map(KeyRange::start)
        .filter(start -> !start.equals(ObjectKey.MIN))
        .toList();
  }

  private void sendRequests(Workload workload) {
    nowMillis += 1_000;
    TreeMap<ObjectKey, Group> owners = new TreeMap<>();
    for (Group group : groups) {
      group.ranges.forEach(range -> owners.put(range.start(), group));
      group.rates = Load.ZERO;
      group.readKeys.expireKeys(nowMillis);
      group.writtenKeys.expireKeys(nowMillis);
    }
    int keyCount = KEYS_PER_GROUP_AND_SECOND * groups.size();
    Load weight = workload.rates.multiply(1.0 / keyCount);
    for (int count = 0; count < keyCount; count++) {
      if (weight.reads() > 0) {
        ObjectKey key = workload.readKeys.get();
        Group owner = owners.floorEntry(key).getValue();
        owner.readKeys.addKey(key, nowMillis);
        owner.rates = owner.rates.add(new Load(weight.reads(), 0));
      }
      if (weight.writes() > 0) {
        ObjectKey key = workload.writtenKeys.get();
        Group owner = owners.floorEntry(key).getValue();
        owner.writtenKeys.addKey(key, nowMillis);
        owner.rates = owner.rates.add(new Load(0, weight.writes()));
      }
    }
    groups.forEach(group -> group.rates = group.rates.multiply(burstFactor.getAsDouble()));
  }

  private Optional<Load> runMove(PlannedMove move) {
    Group source = groups.get(move.sourceGroupId() - 1);
    Group destination = groups.get(move.destinationGroupId() - 1);
    KeyDistribution distribution =
        new KeyDistribution(source.readKeys.listKeys(), source.writtenKeys.listKeys());
    Optional<KeyRange> selected =
        new RangeSelector(move, distribution, objects.store, nowMillis).selectRange(source.ranges);
    selected.ifPresent(range -> {
      source.setRanges(KeyRange.subtractAll(source.ranges, List.of(range)));
      List<KeyRange> ranges = new ArrayList<>(destination.ranges);
      ranges.add(range);
      destination.setRanges(ranges);
    });
    return selected.map(distribution::getMeanShare);
  }

  private static double computeMaxLoad(Map<Integer, Double> costs) {
    var statistics = costs.values().stream().mapToDouble(cost -> cost).summaryStatistics();
    return statistics.getMax() / statistics.getAverage();
  }
}
