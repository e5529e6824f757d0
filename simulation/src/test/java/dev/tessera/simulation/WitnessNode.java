package dev.tessera.simulation;

import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.Scheduler;
import dev.tessera.witness.WitnessService;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Optional;

/** A node that runs a {@link WitnessService}. */
class WitnessNode extends Node {
  private NodeRef self;
  private WitnessService witness;

  WitnessNode(Cluster cluster, String address) {
    super(cluster, address);
  }

  /** Returns the ID of the process that is starting. A witness process has no disk to keep one. */
  int selectNodeId() {
    return cluster.allocateNodeId();
  }

  @Override
  void startServices() {
    self = new NodeRef(selectNodeId(), getAddress());
    Scheduler scheduler = getProcess().createThread();
    witness =
        new WitnessService(
            self,
            cluster.getSlotCount(),
            Long.MAX_VALUE,
            scheduler,
            createClient(scheduler),
            getProcess().createThread(),
            simulator.splitRandom(),
            new SimpleMeterRegistry());
    witness.start(getProcess());
  }

  public final NodeRef getSelf() {
    return self;
  }

  /** Returns the memory of the shard of {@code groupId}, or nothing before the grant. */
  final Optional<ShardMemory> findMemory(int groupId, ShardMemory.Region region) {
    return ShardMemory.findMemory(witness, groupId, region);
  }
}
