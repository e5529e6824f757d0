package dev.tessera.simulation;

import dev.tessera.rpc.NodeRef;
import dev.tessera.rpc.Scheduler;
import dev.tessera.witness.WitnessService;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Map;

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
            simulator.splitRandom(),
            new SimpleMeterRegistry());
    witness.start(getProcess());
  }

  public final NodeRef getSelf() {
    return self;
  }

  /**
   * Returns the memory of the marker table of {@code groupId}, for a fault to overwrite. It is
   * empty before the grant.
   */
  final long[] getKeySlots(int groupId) {
    Object shard = ((Map<?, ?>) readField(witness, "shards")).get(groupId);
    return shard == null ? new long[0] : (long[]) readField(readField(shard, "table"), "keySlots");
  }

  private static Object readField(Object owner, String name) {
    try {
      java.lang.reflect.Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError(owner.getClass() + " has no field name=" + name, exception);
    }
  }
}
