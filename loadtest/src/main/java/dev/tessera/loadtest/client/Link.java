package dev.tessera.loadtest.client;

import java.time.Duration;

/**
 * How a class of clients uses its connections.
 *
 * @param bytesPerSecond the bandwidth limit of each connection in each direction, or 0 for none
 * @param bodyDelay the time between the head of a request and its body
 * @param packetInterval the time between the packets of a body, or 0 to send it in large chunks
 * @param minConnectionCount the connections that one event loop opens and then uses in turn; with 0
 *     it reuses the latest one
 * @param reusesConnections false to close each connection after one request
 */
public record Link(
    int bytesPerSecond,
    Duration bodyDelay,
    Duration packetInterval,
    int minConnectionCount,
    boolean reusesConnections) {
  public static final Link FAST = new Link(0, Duration.ZERO, Duration.ZERO, 0, true);
  public static final Link WITHOUT_REUSE = new Link(0, Duration.ZERO, Duration.ZERO, 0, false);

  public static Link ofBandwidth(int bytesPerSecond) {
    return new Link(bytesPerSecond, Duration.ZERO, Duration.ZERO, 0, true);
  }

  public static Link ofBodyDelay(Duration delay) {
    return new Link(0, delay, Duration.ZERO, 0, true);
  }

  public static Link ofPacketInterval(Duration interval) {
    return new Link(0, Duration.ZERO, interval, 0, true);
  }

  public static Link ofMinConnectionCount(int count) {
    return new Link(0, Duration.ZERO, Duration.ZERO, count, true);
  }
}
