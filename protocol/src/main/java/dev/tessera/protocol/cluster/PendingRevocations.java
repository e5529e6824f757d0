package dev.tessera.protocol.cluster;

import dev.tessera.protocol.cluster.AccessKey.Grant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rights that committed but unpublished changes take away. They grant nothing and are not
 * stored, so a gateway may enforce them although a restore of the coordinators could lose them.
 *
 * @param version the state that includes them
 * @param narrowedKeys with the rights that both the published and the committed state grant
 */
public record PendingRevocations(
    long version, List<String> deletedKeyIds, List<AccessKey> narrowedKeys) {
  public static final PendingRevocations NONE = new PendingRevocations(0, List.of(), List.of());

  public static PendingRevocations between(ClusterState published, ClusterState committed) {
    return between(published, committed.accessKeys(), committed.version());
  }

  /** {@code committedKeys} are those of the state {@code version}, by ID. */
  public static PendingRevocations between(
      ClusterState published, Map<String, AccessKey> committedKeys, long version) {
    List<String> deletedKeyIds = new ArrayList<>();
    List<AccessKey> narrowedKeys = new ArrayList<>();
    for (AccessKey key : published.accessKeys().values()) {
      AccessKey changed = committedKeys.get(key.id());
      if (changed == null || !changed.secret().equals(key.secret())) {
        deletedKeyIds.add(key.id());
      } else if (!changed.grants().equals(key.grants())) {
        narrowedKeys.add(narrowKey(key, changed, published.map()));
      }
    }
    return new PendingRevocations(version, deletedKeyIds, narrowedKeys);
  }

  /** Returns the key of {@code state} with that {@code id}, after these revocations. */
  public @Nullable AccessKey findKey(ClusterState state, String id) {
    AccessKey key = state.accessKeys().get(id);
    if (key == null || state.version() >= version) {
      return key;
    }
    return deletedKeyIds.contains(id)
        ? null
        : narrowedKeys.stream()
            .filter(narrowed -> narrowed.id().equals(id))
            .findAny()
            .map(narrowed -> narrowKey(key, narrowed, state.map()))
            .orElse(key);
  }

  /** Returns what either these or {@code other} take away from {@code state}. */
  public PendingRevocations mergeRevocations(PendingRevocations other, ClusterState state) {
    if (state.version() >= other.version || equals(other)) {
      return this;
    }
    Map<String, AccessKey> remainingKeys = new HashMap<>();
    for (String id : state.accessKeys().keySet()) {
      AccessKey key = findKey(state, id);
      AccessKey otherKey = other.findKey(state, id);
      if (key != null && otherKey != null) {
        remainingKeys.put(id, narrowKey(key, otherKey, state.map()));
      }
    }
    return between(state, remainingKeys, Math.max(version, other.version));
  }

  private static AccessKey narrowKey(AccessKey key, AccessKey changed, ClusterMap map) {
    List<Grant> grants =
        key.grants().stream().flatMap(grant -> narrowGrant(grant, changed, map).stream()).toList();
    return new AccessKey(key.id(), key.secret(), key.name(), grants);
  }

  /**
   * Returns the part of {@code grant} that {@code changed} still has, if any. Other nodes receive
   * it, so it names only actions of the wire version of {@code map}.
   */
  private static Optional<Grant> narrowGrant(Grant grant, AccessKey changed, ClusterMap map) {
    if (changed.grants().contains(grant)) {
      return Optional.of(grant);
    }
    List<Action> actions =
        Stream.of(Action.values())
            .filter(action -> map.allowsWireVersion(action.getWireVersion()))
            .filter(action -> grant.allowsAction(action, grant.bucket(), grant.prefix()))
            .filter(action ->
                changed.grants().stream()
                    .anyMatch(other -> other.allowsAction(action, grant.bucket(), grant.prefix())))
            .toList();
    return actions.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Grant(grant.bucket(), grant.prefix(), AccessKey.Permission.NONE, actions));
  }
}
