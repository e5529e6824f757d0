package dev.tessera.simulation;

import dev.tessera.gateway.metadata.ClientConnection;
import dev.tessera.protocol.metadata.WriteRequest.Arrival;
import dev.tessera.rpc.Scheduler;

/** A writer's connection, which is new, recently used or idle, and may hide its disconnect. */
final class SimulatedConnection implements ClientConnection {
  private static final long ROUND_TRIP_MICROS = 20_000;

  private final Simulator simulator;
  private final Scheduler gatewayClock;
  private final long earliestSendNanos;

  /** Such a body stays at its sender until the gateway reads. */
  private final boolean hasLargeBody;

  private boolean hidesDisconnect;
  private boolean open = true;

  /** The simulator's time from which the gateway sees a disconnect that is not hidden. */
  private long finMicros;

  private long deliveryMicros;
  private long arrivalNanos;
  private long readNanos;

  SimulatedConnection(Simulator simulator, Scheduler gatewayClock) {
    this.simulator = simulator;
    this.gatewayClock = gatewayClock;
    this.hidesDisconnect = simulator.drawBoolean(0.5);
    this.hasLargeBody = simulator.drawBoolean(0.2);
    this.earliestSendNanos =
        gatewayClock.getNanos()
            - (simulator.drawBoolean(0.8) ? 0 : 1_000_000L * simulator.drawInt(0, 2_000));
  }

  boolean hidesDisconnect() {
    return hidesDisconnect;
  }

  void disconnect() {
    open = false;
  }

  /** Disconnects while the request is lost. It is retransmitted a round trip before the FIN. */
  void disconnectBeforeDelivery() {
    open = false;
    hidesDisconnect = false;
    finMicros = Long.MAX_VALUE;
  }

  /** Puts the request into the gateway's socket. */
  void deliverRequest() {
    deliveryMicros = simulator.getMicros();
    arrivalNanos = gatewayClock.getNanos();
  }

  /** Called when an event loop takes the request from the socket. */
  void readRequest() {
    // Unlike the simulator's, a real clock never dates two requests alike.
    readNanos = gatewayClock.getNanos() - simulator.nextSequence() % 1_000;
    // The clock of a paused process shows the start of the pause.
    arrivalNanos =
        Math.clamp(
            readNanos - 1_000 * (simulator.getMicros() - deliveryMicros),
            Math.min(arrivalNanos, readNanos),
            readNanos);
    if (arrivalNanos - earliestSendNanos <= Arrival.TOLERANCE_NANOS) {
      finMicros = 0; // No retransmission is that fast.
    }
  }

  @Override
  public long getReadNanos() {
    return readNanos;
  }

  @Override
  public long pollArrivalNanos() {
    return !open && !hidesDisconnect && simulator.getMicros() >= finMicros
        ? DISCONNECTED
        : arrivalNanos + getHeldNanos();
  }

  @Override
  public long getHeldNanos() {
    return hasLargeBody ? readNanos - arrivalNanos : 0;
  }

  @Override
  public long getEarliestSendNanos() {
    return earliestSendNanos;
  }

  @Override
  public long solicitFin() {
    finMicros = Math.min(finMicros, simulator.getMicros() + ROUND_TRIP_MICROS / 2);
    return 1_000 * ROUND_TRIP_MICROS;
  }
}
