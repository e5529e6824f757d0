package dev.tessera.protocol.cluster;

import dev.tessera.rpc.FailureDetector.ZoneMember;
import dev.tessera.rpc.WireVersions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's placement of everything. A node's copy may be out of date.
 *
 * @param wireVersion the newest wire format version in which a node may create a message or a Raft
 *     command. It never decreases, so an old copy is safe.
 * @param erasure null until the coordinators have stored a deadline, which needs wire version 4
 * @param masterKeyId that of the key which wraps new data keys, or 0; needs wire version 4
 */
public record ClusterMap(
    long version,
    List<NodeInfo> nodes,
    List<GroupPlacement> groups,
    List<Volume> volumes,
    int wireVersion,
    @Nullable ErasureState erasure,
    int masterKeyId) {
  public static final ClusterMap EMPTY = new ClusterMap(0, List.of(), List.of(), List.of());

  private static final int MANY_NODES_COUNT = 100;

  public ClusterMap(
      long version, List<NodeInfo> nodes, List<GroupPlacement> groups, List<Volume> volumes) {
    this(version, nodes, groups, volumes, WireVersions.INITIAL_VERSION);
  }

  public ClusterMap(
      long version,
      List<NodeInfo> nodes,
      List<GroupPlacement> groups,
      List<Volume> volumes,
      int wireVersion) {
    this(version, nodes, groups, volumes, wireVersion, null, 0);
  }

  /** Returns {@link #erasure}, or the default deadline while there is none. */
  public ErasureState getErasure() {
    return erasure == null ? ErasureState.INITIAL : erasure;
  }

  /** Whether every node can read what wire format version {@code requiredVersion} has added. */
  public boolean allowsWireVersion(int requiredVersion) {
    return wireVersion >= requiredVersion;
  }

  /** Returns the storage nodes and witnesses, except the one at {@code ownAddress}. */
  public List<ZoneMember> listZoneMembers(String ownAddress) {
    return nodes.stream()
        .filter(
            node -> node.role() == NodeInfo.Role.STORAGE || node.role() == NodeInfo.Role.WITNESS)
        .filter(node -> !node.ref().address().equals(ownAddress))
        .map(node -> new ZoneMember(node.ref().address(), node.zone(), node.live()))
        .toList();
  }

  /**
   * Whether there are so many nodes that one process cannot accept all their connections at once.
   */
  public boolean hasManyNodes() {
    return nodes.size() >= MANY_NODES_COUNT;
  }

  /** Whether this map descends from a resume without a storage quorum. */
  public boolean followsResume() {
    return ResumedVersions.countResumes(version) > 0;
  }

  /**
   * Returns 0 at first, and another value, never a negative one, after each event that can lose
   * history: a group's restart, the acceptance of a disk, and a resume without a storage quorum.
   */
  public int computeRecoveryHash() {
    int restartSum = 0;
    long acceptanceSum = 0;
    for (GroupPlacement group : groups) {
      GroupRestart restart = group.restart();
      restartSum += restart == null ? 0 : restart.firstEpoch();
      acceptanceSum += group.acceptanceNumber();
    }
    return Integer.MAX_VALUE
        & (restartSum + Long.hashCode(acceptanceSum) + ResumedVersions.countResumes(version));
  }

  /**
   * Whether {@code groupId} may be from a state that a resume has lost. The groups of this map can
   * then own the same ranges. A group that is newer than this map also qualifies.
   */
  public boolean isLostGroup(int groupId) {
    return followsResume() && groups.stream().noneMatch(group -> group.id() == groupId);
  }
}
