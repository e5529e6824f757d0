package dev.tessera.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries messages as the transport does: those that a connection sends in one iteration of its
 * event loop, which takes no simulated time, share a packet. The size of a packet has no limit.
 */
final class PacketCounter {
  private static final int LATENCY_MICROS = 1_000;

  /** One direction of a connection of {@code client}. */
  record Stream(Object client, Node sender, Node receiver) {}

  private record Packet(long sendMicros, List<Runnable> deliveries) {}

  private final Simulator simulator;
  private final Map<Stream, Packet> lastPackets = new HashMap<>();
  private final Map<Node, Long> packetCounts = new HashMap<>();

  PacketCounter(Simulator simulator) {
    this.simulator = simulator;
  }

  void sendMessage(Stream stream, Runnable delivery) {
    Packet packet = lastPackets.get(stream);
    if (packet == null || packet.sendMicros() != simulator.getMicros()) {
      List<Runnable> deliveries = new ArrayList<>();
      packet = new Packet(simulator.getMicros(), deliveries);
      lastPackets.put(stream, packet);
      packetCounts.merge(stream.sender(), 1L, Long::sum);
      packetCounts.merge(stream.receiver(), 1L, Long::sum);
      simulator.scheduleMicros(LATENCY_MICROS, () -> deliveries.forEach(Runnable::run));
    }
    packet.deliveries().add(delivery);
  }

  /** Returns the packets that {@code node} has sent and received. */
  long getPacketCount(Node node) {
    return packetCounts.getOrDefault(node, 0L);
  }
}
