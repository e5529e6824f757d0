package dev.tessera.launcher;

import dev.tessera.protocol.cluster.AccessKey;
import dev.tessera.protocol.cluster.AccessKeys;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.rpc.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What stays the same across restarts of a local cluster.
 *
 * @param removedNames never reused, because their directories may still hold data
 * @param keyInstalled whether the cluster has received {@code adminKey}; it is sent only once, so
 *     that a restart does not undo its deletion
 */
public record ClusterLayout(
    int formatVersion,
    int groupCount,
    List<Member> members,
    List<String> removedNames,
    AccessKey adminKey,
    boolean keyInstalled) {
  static final int FORMAT_VERSION = 1;

  /** One node. It owns {@link #PORT_COUNT} consecutive ports: RPC, metrics and one for its role. */
  public record Member(String name, Role role, int firstPort) {
    static final int PORT_COUNT = 3;

    public String formatRpcAddress() {
      return formatAddress(0);
    }

    String formatMetricsAddress() {
      return formatAddress(1);
    }

    String formatS3Address() {
      return formatAddress(2);
    }

    private String formatAddress(int portOffset) {
      return "127.0.0.1:" + (firstPort + portOffset);
    }
  }

  static ClusterLayout createEmpty(int groupCount) {
    return new ClusterLayout(
        FORMAT_VERSION,
        groupCount,
        List.of(),
        List.of(),
        AccessKeys.generateKey("admin", List.of(AccessKeys.ADMIN_GRANT)),
        false);
  }

  static String formatRole(Role role) {
    return role.name().toLowerCase(Locale.ROOT);
  }

  List<Member> getMembers(Role role) {
    return members.stream().filter(member -> member.role() == role).toList();
  }

  public List<String> getCoordinatorAddresses() {
    return getMembers(Role.COORDINATOR).stream().map(Member::formatRpcAddress).toList();
  }

  @Nullable Member findMember(NodeRef node) {
    return members.stream()
        .filter(member -> member.formatRpcAddress().equals(node.address()))
        .findAny()
        .orElse(null);
  }

  /**
   * Returns a layout with at least {@code count} members of {@code role}. The search for the first
   * member's ports starts at {@code firstPort}, or at a random port if that is 0.
   */
  ClusterLayout withMemberCount(Role role, int count, int firstPort) {
    List<Member> extended = new ArrayList<>(members);
    List<String> newNames =
        IntStream.iterate(1, number -> number + 1)
            .mapToObj(number -> formatRole(role) + "-" + number)
            .filter(name -> !removedNames.contains(name))
            .limit(count)
            .skip(getMembers(role).size())
            .toList();
    for (String name : newNames) {
      int startPort = extended.isEmpty() ? firstPort : extended.getLast().firstPort();
      Set<Integer> ownPorts = extended.stream().map(Member::firstPort).collect(Collectors.toSet());
      extended.add(
          new Member(
              name, role, PortAllocator.create().findFreeBlock(startPort, firstPort, ownPorts)));
    }
    return new ClusterLayout(
        formatVersion, groupCount, extended, removedNames, adminKey, keyInstalled);
  }

  ClusterLayout withoutMember(Member removed) {
    return new ClusterLayout(
        formatVersion,
        groupCount,
        members.stream().filter(member -> !member.equals(removed)).toList(),
        Stream.concat(removedNames.stream(), Stream.of(removed.name())).toList(),
        adminKey,
        keyInstalled);
  }

  ClusterLayout withKeyInstalled() {
    return new ClusterLayout(formatVersion, groupCount, members, removedNames, adminKey, true);
  }
}
