package dev.tessera.simulation;

import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.rpc.Scheduler;
import java.util.concurrent.CompletableFuture;

/** A writer's connection, which is new, recently used or idle, and whose FIN may be lost. */
final class SimulatedConnection implements ClientConnection {
  /** The documented limit: this soon after a proof, only a FIN reveals a disconnect. */
  private static final int UNPROTECTED_MILLIS = 200;

  private static final int MAX_PROBE_COUNT = 4;

  private final Simulator simulator;
  private final Scheduler gatewayClock;
  private final boolean losesFin;
  private boolean open = true;
  private boolean hasProof;
  private long proofMillis;
  private int probeCount;

  SimulatedConnection(Simulator simulator, Scheduler gatewayClock) {
    this.simulator = simulator;
    this.gatewayClock = gatewayClock;
    this.losesFin = simulator.drawBoolean(0.5);
    this.hasProof = simulator.drawBoolean(0.9);
    this.proofMillis =
        gatewayClock.getMillis() - (simulator.drawBoolean(0.8) ? 0 : simulator.drawInt(0, 2_000));
  }

  void disconnect() {
    open = false;
  }

  @Override
  public long pollProofAgeMillis() {
    long ageMillis = hasProof ? gatewayClock.getMillis() - proofMillis : Long.MAX_VALUE;
    return open || (losesFin && ageMillis >= UNPROTECTED_MILLIS) ? ageMillis : -1;
  }

  @Override
  public CompletableFuture<Boolean> probeClient() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    long sendMillis = gatewayClock.getMillis();
    boolean acknowledged = open && ++probeCount <= MAX_PROBE_COUNT;
    simulator.scheduleWithin(
        0,
        30,
        () -> {
          hasProof = acknowledged;
          proofMillis = sendMillis;
          result.complete(acknowledged);
        });
    return result;
  }
}
