package dev.tessera.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tessera.metadata.leader.move.MoveRpc;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import dev.tessera.protocol.metadata.EpochRecord;
import dev.tessera.protocol.metadata.MetadataRpc;
import dev.tessera.protocol.metadata.OwnedRange;
import dev.tessera.protocol.witness.WitnessRpc;
import dev.tessera.rpc.Empty;
import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.RpcMethod;
import dev.tessera.rpc.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Requests that no S3 client sends: range moves, generation limits and validations of old epochs.
 */
final class Administrator {
  private static final long TIMEOUT_MILLIS = 5_000;

  private final Simulator simulator;
  private final Cluster cluster;
  private final Workload workload;
  private final Clients clients;

  Administrator(Cluster cluster, Workload workload, Clients clients) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.workload = workload;
    this.clients = clients;
  }

  /** Asks the witness of {@code record} to validate, as a gateway with that old route would. */
  void requestValidation(int groupId, EpochRecord record) {
    int[] hashes = new int[WitnessRpc.ValidateRequest.HASHES_PER_READ];
    callNode(
        record.witness().node(),
        WitnessRpc.VALIDATE,
        new WitnessRpc.ValidateRequest(groupId, record.epoch(), hashes));
  }

  void raiseGeneration(SimulatedGroup group) {
    callNode(
        group.getLeader().getSelf(),
        MetadataRpc.RAISE_GENERATION,
        new MetadataRpc.RaiseGenerationRequest(group.getId(), workload.raiseGeneration()));
  }

  /**
   * Moves a range that contains {@code key}. A move next to a range of the destination is a merge.
   */
  void moveRange(ObjectKey key) {
    if (cluster.findOwnerId(key) != 0) {
      SimulatedGroup source = cluster.getGroup(cluster.findOwnerId(key));
      moveRange(source, drawRange(source, key), drawOtherGroup(source));
    }
  }

  /** Like {@link #moveRange(ObjectKey)}, without writes. A group must own {@code key}. */
  void moveIdleRange(ObjectKey key) {
    SimulatedGroup source = cluster.getGroup(cluster.findOwnerId(key));
    requestMove(source, drawRange(source, key), drawOtherGroup(source));
  }

  /**
   * Caches {@code key}, moves it away, overwrites it, and moves it back, so that a cache entry of
   * the owner predates a write that the owner's witness never saw.
   */
  void moveRangeAndBack(ObjectKey key) {
    if (cluster.findOwnerId(key) == 0) {
      return;
    }
    SimulatedGroup source = cluster.getGroup(cluster.findOwnerId(key));
    SimulatedGroup destination = drawOtherGroup(source);
    KeyRange range = drawRange(source, key);
    GatewayNode reader = cluster.getGateways().getFirst();
    clients.getObject(reader, key);
    moveRange(source, range, destination)
        .thenCompose(_ ->
            clients.write(cluster.getGateways().getLast(), workload.createPut(key, Condition.NONE)))
        .thenCompose(_ -> moveRange(destination, range, source))
        .thenRun(() -> {
          // One more epoch merges the range with its neighbors.
          if (simulator.drawBoolean(0.5)) {
            source.getLeader().transferLeadership(source.getLeader().getSelf());
          }
          simulator.scheduleWithin(0, 100, () -> clients.getObject(reader, key));
        });
  }

  private CompletableFuture<Empty> moveRange(
      SimulatedGroup source, KeyRange range, SimulatedGroup destination) {
    workload.sendWriteBurst();
    KeySpace.KEYS.stream()
        .filter(range::contains)
        .findFirst()
        .ifPresent(key ->
            clients.write(
                simulator.drawElement(cluster.getGateways()),
                workload.createPut(key, Condition.NONE)));
    return requestMove(source, range, destination);
  }

  private CompletableFuture<Empty> requestMove(
      SimulatedGroup source, KeyRange range, SimulatedGroup destination) {
    return callNode(
        source.getLeader().getSelf(),
        MoveRpc.MOVE_RANGE,
        new MoveRpc.MoveRequest(source.getId(), range, destination.getId()));
  }

  private KeyRange drawRange(SimulatedGroup owner, ObjectKey key) {
    KeyRange owned =
        owner.getRecord().ranges().stream()
            .map(OwnedRange::range)
            .filter(range -> range.contains(key))
            .findAny()
            .orElseThrow();
    List<ObjectKey> starts = new ArrayList<>(List.of(owned.start(), owned.start()));
    List<ObjectKey> ends = new ArrayList<>(List.of(owned.end(), owned.end()));
    KeySpace.BOUNDARIES.stream()
        .filter(owned::contains)
        .forEach(bound -> (key.isBefore(bound) ? ends : starts).add(bound));
    return new KeyRange(simulator.drawElement(starts), simulator.drawElement(ends));
  }

  private SimulatedGroup drawOtherGroup(SimulatedGroup group) {
    return simulator.drawElement(
        cluster.getGroups().stream().filter(other -> !other.equals(group)).toList());
  }

  private <Q, R> CompletableFuture<R> callNode(NodeRef target, RpcMethod<Q, R> method, Q request) {
    GatewayNode sender = simulator.drawElement(cluster.getGateways());
    Scheduler thread = sender.getProcess().getServerThread();
    return completedFuture(sender.createClient(thread))
        .thenComposeAsync(
            client -> client.call(target.address(), method, request, TIMEOUT_MILLIS), thread);
  }
}
