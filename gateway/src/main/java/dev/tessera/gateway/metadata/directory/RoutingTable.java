package dev.tessera.gateway.metadata.directory;

import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The newest known epoch of each group, and the ranges that those epochs own. During a move, ranges
 * may overlap or leave a gap. A wrong route fails validation, so it costs a retry and nothing else.
 */
public final class RoutingTable {
  static final RoutingTable EMPTY = new RoutingTable(Map.of());

  /** A range, and the epoch of the group that owns it. */
  public record Route(int groupId, EpochRecord record, OwnedRange owned) {
    public ObjectKey getEnd() {
      return owned.range().end();
    }
  }

  private final Map<Integer, EpochRecord> records;
  private final NavigableMap<ObjectKey, Route> routesByStart = new TreeMap<>();

  private RoutingTable(Map<Integer, EpochRecord> records) {
    this.records = records;
    records.forEach((groupId, record) ->
        record
            .ranges()
            .forEach(owned ->
                routesByStart.put(owned.range().start(), new Route(groupId, record, owned))));
  }

  /** Returns a table with {@code record}, unless this one has the same or a newer epoch. */
  RoutingTable withRecord(int groupId, EpochRecord record) {
    if (record.epoch() <= getRecord(groupId).epoch()) {
      return this;
    }
    Map<Integer, EpochRecord> updated = new TreeMap<>(records);
    updated.put(groupId, record);
    return new RoutingTable(updated);
  }

  RoutingTable withoutGroups(Predicate<Integer> isRemoved) {
    if (records.keySet().stream().noneMatch(isRemoved)) {
      return this;
    }
    Map<Integer, EpochRecord> remaining = new TreeMap<>(records);
    remaining.keySet().removeIf(isRemoved);
    return new RoutingTable(remaining);
  }

  public EpochRecord getRecord(int groupId) {
    return records.getOrDefault(groupId, EpochRecord.INITIAL);
  }

  public @Nullable Route findRoute(ObjectKey key) {
    Map.Entry<ObjectKey, Route> entry = routesByStart.floorEntry(key);
    return entry != null && key.isBefore(entry.getValue().getEnd()) ? entry.getValue() : null;
  }

  /** Returns the epoch of the group that owns {@code key}, or null. */
  public @Nullable EpochRecord findOwner(ObjectKey key) {
    Route route = findRoute(key);
    return route == null ? null : route.record();
  }

  /** Returns parts that tile {@code range}, cut at the start of each route. */
  public List<KeyRange> splitRange(KeyRange range) {
    List<KeyRange> parts = new ArrayList<>();
    ObjectKey start = range.start();
    for (ObjectKey end : routesByStart.subMap(start, false, range.end(), false).keySet()) {
      parts.add(new KeyRange(start, end));
      start = end;
    }
    parts.add(new KeyRange(start, range.end()));
    return parts;
  }

  /** Returns the number of replicas and witnesses of the groups that own a range. */
  int countPeers() {
    Set<NodeRef> peers = new HashSet<>();
    for (EpochRecord record : records.values()) {
      if (!record.ranges().isEmpty()) {
        peers.addAll(record.fenceSet());
        peers.add(record.witness().node());
      }
    }
    return peers.size();
  }

  /** Returns whether every key has a route. */
  boolean isComplete() {
    ObjectKey position = ObjectKey.of(1, "");
    for (Route route = findRoute(position); route != null; route = findRoute(position)) {
      position = route.getEnd();
    }
    return position.equals(ObjectKey.MAX);
  }
}
