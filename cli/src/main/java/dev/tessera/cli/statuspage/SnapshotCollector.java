package dev.tessera.cli.statuspage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.cli.admin.Diagnosis;
import dev.tessera.coordinator.client.CoordinatorAdmin;
import dev.tessera.node.RpcLoop;
import dev.tessera.node.TrafficReporter;
import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.protocol.cluster.ClusterStatus;
import dev.tessera.protocol.cluster.NodeInfo.Role;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.GroupSurvey;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.Futures;
import dev.tessera.rpc.RpcMethod;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Collects what the page shows. Groups and gateways are asked directly, so their figures are fresh,
 * and stay so while no coordinator responds. Confined to one thread, which it blocks.
 */
final class SnapshotCollector {
  private static final long TIMEOUT_MILLIS = 250;

  /**
   * The page's JSON document.
   *
   * @param coordinatorReachable if false, the diagnosis, nodes and volumes are out of date
   */
  record Snapshot(
      long millis,
      boolean coordinatorReachable,
      Diagnosis diagnosis,
      List<ClusterStatus.NodeStatus> nodes,
      ClusterStatus.VolumeSummary volumes,
      List<Group> groups,
      List<TrafficReporter.Report> gateways,
      List<TrafficReporter.UserRate> users) {}

  /** A metadata group, with its nodes by name. */
  record Group(
      int id,
      String state,
      int epoch,
      String leader,
      String witness,
      int readsPerSecond,
      int writesPerSecond,
      long sizeBytes) {}

  private final RpcLoop loop;
  private final CoordinatorAdmin admin;
  private volatile ClusterStatus status;
  private volatile boolean coordinatorReachable = true;
  private CompletableFuture<?> statusRequest = completedFuture(Empty.INSTANCE);

  SnapshotCollector(RpcLoop loop, CoordinatorAdmin admin) {
    this.loop = loop;
    this.admin = admin;
    this.status = admin.getStatus().join();
  }

  Snapshot collectSnapshot() {
    long startMillis = System.currentTimeMillis();
    if (statusRequest.isDone()) {
      statusRequest =
          admin
              .getStatus()
              .thenAccept(newest -> status = newest)
              .whenComplete((_, failure) -> coordinatorReachable = failure == null);
    }
    ClusterStatus known = status;
    ClusterMap map = known.map();
    var traffic = callGateways(map, TrafficReporter.GET_TRAFFIC);
    var users = callGateways(map, TrafficReporter.GET_HEAVY_USERS);
    var replicas =
        GroupSurvey.describeGroups(
            loop::call,
            Stream.concat(
                map.groups().stream().flatMap(group -> group.replicas().stream()),
                known.groups().stream().flatMap(group -> group.voters().stream())),
            TIMEOUT_MILLIS);
    Map<Integer, GroupStatus> newest = new TreeMap<>();
    Comparator<GroupStatus> order =
        Comparator.comparingInt((GroupStatus group) -> group.record().epoch())
            .thenComparing(GroupStatus::leading);
    replicas
        .join()
        .forEach(group -> newest.merge(group.groupId(), group, BinaryOperator.maxBy(order)));
    Map<String, String> namesByAddress = new HashMap<>();
    map.nodes().forEach(node -> namesByAddress.put(node.ref().address(), node.name()));
    return new Snapshot(
        startMillis,
        coordinatorReachable,
        Diagnosis.of(known),
        known.nodes(),
        known.volumes(),
        newest.values().stream()
            .filter(group -> group.record().epoch() > 0)
            .map(group -> describeGroup(group, namesByAddress))
            .toList(),
        traffic.join(),
        users.join().stream().flatMap(rates -> rates.users().stream()).toList());
  }

  private <R> CompletableFuture<List<R>> callGateways(ClusterMap map, RpcMethod<Empty, R> method) {
    return Futures.collectSuccesses(
        map.nodes().stream()
            .filter(node -> node.role() == Role.GATEWAY)
            .map(node -> node.ref().address())
            .distinct()
            .map(address -> loop.call(address, method, Empty.INSTANCE, TIMEOUT_MILLIS))
            .toList());
  }

  private static Group describeGroup(GroupStatus group, Map<String, String> namesByAddress) {
    EpochRecord record = group.record();
    String leaderAddress = record.leader().address();
    String witnessAddress = record.witness().node().address();
    return new Group(
        group.groupId(),
        !group.leading() ? "no leader" : record.sealed() ? "sealed" : "open",
        record.epoch(),
        namesByAddress.getOrDefault(leaderAddress, leaderAddress),
        namesByAddress.getOrDefault(witnessAddress, witnessAddress),
        group.readsPerSecond(),
        group.writesPerSecond(),
        group.sizeBytes());
  }
}
