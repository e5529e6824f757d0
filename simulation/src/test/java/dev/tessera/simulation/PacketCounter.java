package dev.tessera.simulation;

import dev.tessera.rpc.Scheduler;
import dev.tessera.rpc.batch.ResponseCoalescer;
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

  private final Simulator simulator;
  private final Map<Scheduler, Map<Node, Connection>> connections = new HashMap<>();
  private final Map<Node, Long> packetCounts = new HashMap<>();

  PacketCounter(Simulator simulator) {
    this.simulator = simulator;
  }

  Connection getConnection(Node client, Scheduler scheduler, Node server) {
    return connections
        .computeIfAbsent(scheduler, _ -> new HashMap<>())
        .computeIfAbsent(server, _ -> new Connection(client, scheduler, server));
  }

  /** Returns the packets that {@code node} has sent and received. */
  long getPacketCount(Node node) {
    return packetCounts.getOrDefault(node, 0L);
  }

  /** Returns the gateways that have sent {@code server} at least {@code minPacketCount} packets. */
  long countBusyGateways(Node server, long minPacketCount) {
    return connections.values().stream()
        .map(byServer -> byServer.get(server))
        .filter(
            connection -> connection != null && connection.requests.packetCount >= minPacketCount)
        .map(connection -> connection.requests.sender)
        .filter(client -> client instanceof GatewayNode)
        .distinct()
        .count();
  }

  /** Sets all counts to 0. */
  void resetCounts() {
    packetCounts.clear();
    connections
        .values()
        .forEach(byServer ->
            byServer.values().forEach(connection -> connection.requests.packetCount = 0));
  }

  /** Its server coalesces the responses with the production class. */
  final class Connection {
    private final Stream requests;
    private final Stream responses;
    private final long delayNanos;
    private final ResponseCoalescer coalescer;
    private final List<Runnable> heldResponses = new ArrayList<>();

    private Connection(Node client, Scheduler scheduler, Node server) {
      requests = new Stream(client, server);
      responses = new Stream(server, client);
      delayNanos =
          client instanceof GatewayNode gateway ? gateway.getBatchDelayNanos(scheduler) : 0;
      coalescer =
          new ResponseCoalescer(
              server.getProcess().getServerThread(),
              () -> {
                heldResponses.forEach(responses::sendMessage);
                heldResponses.clear();
              });
    }

    void sendRequest(Runnable delivery) {
      requests.sendMessage(delivery);
    }

    /** Returns the window for {@link #sendResponse}. */
    long startRequest(boolean waitsForCommit) {
      return delayNanos == 0 ? 0 : coalescer.recordRequest(delayNanos, waitsForCommit);
    }

    void sendResponse(long window, Runnable delivery) {
      if (delayNanos == 0) {
        responses.sendMessage(delivery);
      } else {
        heldResponses.add(delivery);
        coalescer.recordResponse(window, delayNanos);
      }
    }
  }

  /** One direction of a connection. */
  private final class Stream {
    private final Node sender;
    private final Node receiver;
    private long packetCount;
    private long lastSendMicros = Long.MIN_VALUE;
    private List<Runnable> lastPacket = List.of();

    Stream(Node sender, Node receiver) {
      this.sender = sender;
      this.receiver = receiver;
    }

    void sendMessage(Runnable delivery) {
      if (lastSendMicros != simulator.getMicros()) {
        List<Runnable> packet = new ArrayList<>();
        lastPacket = packet;
        packetCount++;
        lastSendMicros = simulator.getMicros();
        packetCounts.merge(sender, 1L, Long::sum);
        packetCounts.merge(receiver, 1L, Long::sum);
        simulator.scheduleMicros(LATENCY_MICROS, () -> packet.forEach(Runnable::run));
      }
      lastPacket.add(delivery);
    }
  }
}
