package dev.tessera.loadtest.client;

import java.time.Duration;

/**
 * How a class of clients uses its connections.
 *
 * @param bytesPerSecond the bandwidth limit of each connection in each direction, or 0 for none
 * @param bodyDelay the time between the head of a request and its body
 * @param minConnectionCount the connections that one event loop opens and then uses in turn; with 0
 *     it reuses the latest one
 * @param reusesConnections false to close each connection after one request
 */
public record Link(
    int bytesPerSecond, Duration bodyDelay, int minConnectionCount, boolean reusesConnections) {
  public static final Link FAST = new Link(0, Duration.ZERO, 0, true);
  public static final Link WITHOUT_REUSE = new Link(0, Duration.ZERO, 0, false);

  public static Link ofBandwidth(int bytesPerSecond) {
    return new Link(bytesPerSecond, Duration.ZERO, 0, true);
  }

  public static Link ofBodyDelay(Duration delay) {
    return new Link(0, delay, 0, true);
  }

  public static Link ofMinConnectionCount(int count) {
    return new Link(0, Duration.ZERO, count, true);
  }
}
