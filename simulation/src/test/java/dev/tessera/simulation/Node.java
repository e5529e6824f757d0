package dev.tessera.simulation;

import dev.tessera.protocol.cluster.ClusterMap;
import dev.tessera.rpc.HeartbeatDetector;
import dev.tessera.rpc.RpcClient;
import dev.tessera.rpc.Scheduler;
import java.util.concurrent.CompletableFuture;

/** A machine with a fixed address, on which one process at a time runs. */
abstract class Node {
  final Cluster cluster;
  final Simulator simulator;
  private final String address;
  private int index;
  private SimulatedProcess process;
  private HeartbeatDetector detector;
  private ClusterMap map = ClusterMap.EMPTY;

  Node(Cluster cluster, String address) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.address = address;
  }

  /** Starts the production services in the new process. */
  abstract void startServices();

  final void start() {
    if (process == null) {
      index = cluster.getNetwork().addNode(this);
    }
    simulator.trace(() -> "start " + this);
    process = new SimulatedProcess(simulator);
    process.register(HeartbeatDetector.HEARTBEAT, CompletableFuture::completedFuture);
    Scheduler scheduler = process.createThread();
    detector = new HeartbeatDetector(scheduler, cluster.getNetwork().createClient(this, scheduler));
    detector.start();
    startServices();
  }

  void crash() {
    simulator.trace(() -> "crash " + this);
    process.crash();
  }

  final String getAddress() {
    return address;
  }

  final int getIndex() {
    return index;
  }

  final SimulatedProcess getProcess() {
    return process;
  }

  final ClusterMap getMap() {
    return map;
  }

  final void receiveMap(ClusterMap received) {
    if (received.version() > map.version()) {
      map = received;
    }
  }

  final RpcClient createClient(Scheduler scheduler) {
    return detector.monitorClient(cluster.getNetwork().createClient(this, scheduler));
  }

  @Override
  public final String toString() {
    return address;
  }
}
