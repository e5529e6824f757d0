package dev.tessera.launcher;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tessera.command.Failures;
import dev.tessera.coordinator.client.CoordinatorAdmin;
import dev.tessera.launcher.ClusterLayout.Member;
import dev.tessera.node.NodeState;
import dev.tessera.node.RpcLoop;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.GroupPlacement;
import dev.tessera.protocol.cluster.NodeInfo;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.netty.ClusterCredentials;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks the nodes of a local cluster for their state. Methods block. */
public final class ClusterProbe implements AutoCloseable {
  private static final long CALL_TIMEOUT_MILLIS = 3_000;

  /** How long to wait for the other nodes once one has responded. A paused node never does. */
  private static final long STRAGGLER_TIMEOUT_MILLIS = 700;

  private final ClusterLayout layout;
  private final RpcLoop loop;
  private final CoordinatorAdmin admin;

  public ClusterProbe(ClusterLayout layout, ClusterCredentials credentials) {
    this.layout = layout;
    loop = RpcLoop.start("probe", credentials);
    admin = loop.createAdmin(layout.getCoordinatorAddresses());
  }

  @Override
  public void close() {
    loop.scheduler().getEventLoop().shutdownGracefully(0, 0, SECONDS);
  }

  public RpcLoop getLoop() {
    return loop;
  }

  public CoordinatorAdmin getAdmin() {
    return admin;
  }

  CompletableFuture<Map<Member, NodeState>> describeNodes() {
    return callAll(layout.members(), NodeState.DESCRIBE);
  }

  /** Returns the reports of each group's replicas, by group ID. */
  public CompletableFuture<Map<Integer, List<GroupStatus>>> describeGroups() {
    return callAll(layout.getMembers(Role.STORAGE), MetadataRpc.DESCRIBE_GROUPS)
        .thenApply(responses ->
            responses.values().stream()
                .flatMap(response -> response.groups().stream())
                .collect(
                    Collectors.groupingBy(
                        GroupStatus::groupId, TreeMap::new, Collectors.toList())));
  }

  public static EpochRecord findNewestRecord(List<GroupStatus> replicas) {
    return replicas.stream()
        .map(GroupStatus::record)
        .max(Comparator.comparingInt(EpochRecord::epoch).thenComparing(EpochRecord::sealed))
        .orElseThrow();
  }

  /** Returns what still keeps writes from having full redundancy, or null if nothing does. */
  @Nullable String findUnmetCondition() {
    Map<Member, NodeState> states = describeNodes().join();
    List<String> unreadyNames =
        layout.members().stream()
            .filter(member -> !states.containsKey(member) || !states.get(member).ready())
            .map(Member::name)
            .toList();
    if (!unreadyNames.isEmpty()) {
      return "not ready: " + String.join(", ", unreadyNames);
    }
    ClusterStatus status;
    try {
      status = admin.getStatus().join();
    } catch (CompletionException exception) {
      return Failures.describe(exception);
    }
    for (Member member : layout.members()) {
      if (status.map().nodes().stream()
          .noneMatch(
              node -> node.live() && node.ref().address().equals(member.formatRpcAddress()))) {
        return member.name() + " has not registered";
      }
      if (member.role() == Role.GATEWAY
          && requireNonNull(states.get(member)).mapVersion() < status.map().version()) {
        return member.name() + " has an old cluster map";
      }
    }
    Set<NodeRef> liveNodes =
        status.map().nodes().stream()
            .filter(NodeInfo::live)
            .map(NodeInfo::ref)
            .collect(Collectors.toSet());
    if (status.map().volumes().stream()
        .noneMatch(volume -> volume.writable() && liveNodes.containsAll(volume.replicas()))) {
      return "no writable volume has 3 live replicas";
    }
    return findUnmetGroupCondition(status.map());
  }

  private @Nullable String findUnmetGroupCondition(ClusterMap map) {
    Map<Integer, List<GroupStatus>> reports = describeGroups().join();
    for (GroupPlacement group : map.groups()) {
      List<GroupStatus> replicas = reports.getOrDefault(group.id(), List.of());
      if (replicas.stream().filter(GroupStatus::confirming).count() < 3) {
        return "group " + group.id() + " has fewer than 3 current replicas";
      }
      EpochRecord record = findNewestRecord(replicas);
      if (record.sealed() || replicas.stream().noneMatch(GroupStatus::leading)) {
        return "group " + group.id() + " has no open epoch";
      }
      if (map.nodes().stream()
          .noneMatch(node ->
              node.live()
                  && node.role() == Role.WITNESS
                  && node.ref().equals(record.witness().node()))) {
        return "group " + group.id() + " does not use a witness process";
      }
    }
    return null;
  }

  private <R> CompletableFuture<Map<Member, R>> callAll(
      List<Member> members, RpcMethod<Empty, R> method) {
    Map<Member, R> responses = new ConcurrentHashMap<>();
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    CompletableFuture<?>[] calls =
        members.stream()
            .map(member ->
                loop.call(member.formatRpcAddress(), method, Empty.INSTANCE, CALL_TIMEOUT_MILLIS)
                    .thenAccept(response -> {
                      responses.put(member, response);
                      finished.completeOnTimeout(true, STRAGGLER_TIMEOUT_MILLIS, MILLISECONDS);
                    }))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls).whenComplete((_, _) -> finished.complete(true));
    return finished.thenApply(_ -> Map.copyOf(responses));
  }
}
