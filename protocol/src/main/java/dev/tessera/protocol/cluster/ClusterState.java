package dev.tessera.protocol.cluster;

import dev.tessera.protocol.cluster.StateChange.PutAccessKey;
import dev.tessera.protocol.cluster.StateChange.PutBucket;
import dev.tessera.protocol.cluster.StateChange.PutDeletedKey;
import dev.tessera.protocol.cluster.StateChange.PutErasure;
import dev.tessera.protocol.cluster.StateChange.PutFormerIds;
import dev.tessera.protocol.cluster.StateChange.PutGroup;
import dev.tessera.protocol.cluster.StateChange.PutNode;
import dev.tessera.protocol.cluster.StateChange.PutVolume;
import dev.tessera.protocol.cluster.StateChange.PutWebhook;
import dev.tessera.protocol.cluster.StateChange.RaiseWireVersion;
import dev.tessera.protocol.cluster.StateChange.RemoveAccessKey;
import dev.tessera.protocol.cluster.StateChange.RemoveBucket;
import dev.tessera.protocol.cluster.StateChange.RemoveNode;
import dev.tessera.rpc.WireVersions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the coordinators replicate, at one version. Immutable. Every node holds a copy,
 * so that requests need no coordinator.
 *
 * @param clusterId a random number drawn by the first coordinator leader; 0 before that
 * @param version rises with each change, usually to the leader's wall clock in milliseconds
 * @param map the placement, with each list in ID order. It is the same object until it changes.
 * @param accessKeys by key ID
 * @param buckets by name
 * @param formerBucketIds by bucket name
 * @param deletedKeys by key ID
 * @param webhooks by name
 */
public record ClusterState(
    long clusterId,
    long version,
    ClusterMap map,
    Map<String, AccessKey> accessKeys,
    Map<String, Bucket> buckets,
    Map<String, List<FormerBucketId>> formerBucketIds,
    Map<String, DeletedKey> deletedKeys,
    Map<String, Webhook> webhooks) {
  public static final ClusterState EMPTY =
      new ClusterState(0, 0, ClusterMap.EMPTY, Map.of(), Map.of(), Map.of(), Map.of(), Map.of());

  /**
   * Returns whether {@code delta} is newer than this state and applies to it. It may repeat changes
   * that this state has, because each change replaces a whole row.
   */
  public boolean canApply(StateDelta delta) {
    return (clusterId == 0 || clusterId == delta.clusterId())
        && delta.version() > version
        && delta.baseVersion() <= version;
  }

  /** Returns the state after {@code delta}, which must satisfy {@link #canApply}. */
  public ClusterState apply(StateDelta delta) {
    ClusterState base = delta.baseVersion() == 0 ? EMPTY : this;
    Map<Integer, @Nullable NodeInfo> nodeEdits = new HashMap<>();
    Map<Integer, @Nullable GroupPlacement> groupEdits = new HashMap<>();
    Map<Integer, @Nullable Volume> volumeEdits = new HashMap<>();
    Map<String, @Nullable AccessKey> keyEdits = new HashMap<>();
    Map<String, @Nullable Bucket> bucketEdits = new HashMap<>();
    Map<String, @Nullable List<FormerBucketId>> formerIdEdits = new HashMap<>();
    Map<String, @Nullable DeletedKey> deletedKeyEdits = new HashMap<>();
    Map<String, @Nullable Webhook> webhookEdits = new HashMap<>();
    int wireVersion = base.map.wireVersion();
    ErasureState erasure = base.map.erasure();
    int masterKeyId = base.map.masterKeyId();
    for (StateChange change : delta.changes()) {
      switch (change) {
        case PutNode(NodeInfo node) -> nodeEdits.put(node.ref().id(), node);
        case RemoveNode(int nodeId) -> nodeEdits.put(nodeId, null);
        case PutGroup(GroupPlacement group) -> groupEdits.put(group.id(), group);
        case PutVolume(Volume volume) -> volumeEdits.put(volume.id(), volume);
        case PutAccessKey(AccessKey key) -> keyEdits.put(key.id(), key);
        case RemoveAccessKey(String keyId) -> keyEdits.put(keyId, null);
        case PutBucket(Bucket bucket) -> bucketEdits.put(bucket.name(), bucket);
        case RemoveBucket(String name) -> bucketEdits.put(name, null);
        case PutFormerIds(String name, List<FormerBucketId> ids) ->
            formerIdEdits.put(name, ids.isEmpty() ? null : ids);
        case PutDeletedKey put -> deletedKeyEdits.put(put.keyId(), put.key());
        case PutWebhook put -> webhookEdits.put(put.name(), put.webhook());
        case RaiseWireVersion(int raised) -> wireVersion = Math.max(wireVersion, raised);
        case PutErasure put -> erasure = put.erasure();
        case StateChange.SetMasterKeyId(int id) -> masterKeyId = id;
      }
    }
    ClusterMap nextMap = base.map;
    if (!nodeEdits.isEmpty()
        || !groupEdits.isEmpty()
        || !volumeEdits.isEmpty()
        || masterKeyId != base.map.masterKeyId()
        || wireVersion != base.map.wireVersion()
        || !Objects.equals(erasure, base.map.erasure())) {
      nextMap =
          new ClusterMap(
              delta.version(),
              editList(base.map.nodes(), node -> node.ref().id(), nodeEdits),
              editList(base.map.groups(), GroupPlacement::id, groupEdits),
              editList(base.map.volumes(), Volume::id, volumeEdits),
              wireVersion,
              erasure,
              masterKeyId);
    }
    return new ClusterState(
        delta.clusterId(),
        delta.version(),
        nextMap,
        editMap(base.accessKeys, keyEdits),
        editMap(base.buckets, bucketEdits),
        editMap(base.formerBucketIds, formerIdEdits),
        editMap(base.deletedKeys, deletedKeyEdits),
        editMap(base.webhooks, webhookEdits));
  }

  /** Returns the delta that builds this state from nothing. */
  public StateDelta toSnapshot() {
    List<StateChange> changes = new ArrayList<>();
    map.nodes().forEach(node -> changes.add(new PutNode(node)));
    map.groups().forEach(group -> changes.add(new PutGroup(group)));
    map.volumes().forEach(volume -> changes.add(new PutVolume(volume)));
    accessKeys.values().forEach(key -> changes.add(new PutAccessKey(key)));
    buckets.values().forEach(bucket -> changes.add(new PutBucket(bucket)));
    formerBucketIds.forEach((name, ids) -> changes.add(new PutFormerIds(name, ids)));
    deletedKeys.forEach((keyId, key) -> changes.add(new PutDeletedKey(keyId, key)));
    webhooks.forEach((name, webhook) -> changes.add(new PutWebhook(name, webhook)));
    if (map.wireVersion() != WireVersions.INITIAL_VERSION) {
      changes.add(new RaiseWireVersion(map.wireVersion()));
    }
    if (map.masterKeyId() != 0) {
      changes.add(new StateChange.SetMasterKeyId(map.masterKeyId()));
    }
    if (map.erasure() != null) {
      changes.add(new PutErasure(map.erasure()));
    }
    return new StateDelta(clusterId, 0, version, changes);
  }

  /**
   * Returns changes that turn this state into {@code newer}, which has all of its groups and
   * volumes.
   */
  public List<StateChange> listChangesTo(ClusterState newer) {
    List<StateChange> changes = new ArrayList<>();
    map.nodes().forEach(node -> changes.add(new RemoveNode(node.ref().id())));
    accessKeys.keySet().forEach(keyId -> changes.add(new RemoveAccessKey(keyId)));
    buckets.keySet().forEach(name -> changes.add(new RemoveBucket(name)));
    formerBucketIds.keySet().forEach(name -> changes.add(new PutFormerIds(name, List.of())));
    deletedKeys.keySet().forEach(keyId -> changes.add(new PutDeletedKey(keyId, null)));
    webhooks.keySet().forEach(name -> changes.add(new PutWebhook(name, null)));
    changes.addAll(newer.toSnapshot().changes());
    return changes;
  }

  /** Returns the response for a node that is not behind this state. */
  public StateDelta toEmptyDelta() {
    return new StateDelta(clusterId, version, version, List.of());
  }

  /** Returns the buckets in name order. */
  public List<Bucket> listBuckets() {
    return buckets.values().stream().sorted(Comparator.comparing(Bucket::name)).toList();
  }

  private static <T> List<T> editList(
      List<T> rows, Function<T, Integer> getId, Map<Integer, @Nullable T> edits) {
    if (edits.isEmpty()) {
      return rows;
    }
    List<T> result = new ArrayList<>(rows);
    result.removeIf(row -> edits.containsKey(getId.apply(row)));
    for (T row : edits.values()) {
      if (row != null) {
        result.add(row);
      }
    }
    result.sort(Comparator.comparing(getId));
    return List.copyOf(result);
  }

  private static <T> Map<String, T> editMap(Map<String, T> rows, Map<String, @Nullable T> edits) {
    if (edits.isEmpty()) {
      return rows;
    }
    Map<String, T> result = new HashMap<>(rows);
    edits.forEach((name, row) -> {
      if (row == null) {
        result.remove(name);
      } else {
        result.put(name, row);
      }
    });
    return Collections.unmodifiableMap(result);
  }
}
