package dev.tessera.simulation;

import dev.tessera.metadata.state.GroupCommand;
import dev.tessera.metadata.state.RangeChange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Condition;
import java.util.Arrays;

/** A marker table whose memory loses every update. Reads may be stale until the audit notices. */
final class TableCorruption {
  private static final long DETECTION_TIMEOUT_MILLIS = 20_000;

  private final Simulator simulator;
  private final Cluster cluster;
  private final ReadChecker reads;
  private final Clients clients;
  private final Workload workload;
  private long[] corruptSlots = new long[0];
  private boolean detected;

  TableCorruption(Cluster cluster, ReadChecker reads, Clients clients, Workload workload) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.reads = reads;
    this.clients = clients;
    this.workload = workload;
  }

  /** Clears the corrupt table again. Called after each response, so also after each advance. */
  void clearSlots() {
    Arrays.fill(corruptSlots, 0);
  }

  /** Corrupts a table, and runs until its group has invalidated the caches. */
  void runScenario() {
    ObjectKey key = simulator.drawElement(KeySpace.PERMANENT_KEYS);
    SimulatedGroup group = cluster.getGroup(cluster.findOwnerId(key));
    group.addObserver((_, command, _, _) -> {
      if (!detected
          && command instanceof GroupCommand.Open open
          && open.rangeChange() instanceof RangeChange.Invalidate) {
        detected = true;
        simulator.countPath(RarePath.CORRUPT_WITNESS_REPLACED);
        reads.setFirstCheckedTime(simulator.nextSequence());
      }
    });
    reads.setFirstCheckedTime(Long.MAX_VALUE);
    corruptSlots = cluster.findNode(group.getRecord().witness().node()).getKeySlots(group.getId());
    simulator.runUntil(
        Invariant.ACCURATE_AUDIT,
        DETECTION_TIMEOUT_MILLIS,
        () -> {
          if (detected) {
            return null;
          }
          clients.write(cluster.getGateways().getFirst(), workload.createPut(key, Condition.NONE));
          workload.sendWriteBurst();
          for (int count = 0; count < 20; count++) {
            clients.getObject(
                cluster.getGateways().getLast(),
                count % 2 == 0 ? key : simulator.drawElement(KeySpace.KEYS));
          }
          return "the corrupt witness of groupId=" + group.getId() + " is not replaced";
        });
    KeySpace.KEYS.forEach(other -> clients.getObject(cluster.getGateways().getLast(), other));
    workload.raiseRate(1_000);
    simulator.runFor(1_000);
  }
}
