package dev.tessera.loadtest.driver;

import dev.tessera.loadtest.client.Link;

/**
 * The intensity of one class of traffic.
 *
 * @param connections the limit on requests in flight; each has a connection to itself
 * @param rate Poisson arrivals per second (open loop), or 0 to keep all connections busy (closed
 *     loop)
 * @param warmUpRate the same for the warm-up
 */
public record Pace(int threads, int connections, double rate, double warmUpRate, Link link) {
  public Pace(int threads, int connections, double rate, double warmUpRate) {
    this(threads, connections, rate, warmUpRate, Link.FAST);
  }

  public Pace(int threads, int connections, double rate) {
    this(threads, connections, rate, rate);
  }

  public Pace {
    if (threads < 1 || connections < 1 || !(rate >= 0) || !(warmUpRate >= 0)) {
      throw new IllegalArgumentException(
          "threads=%d and connections=%d must be positive, and rate=%s and warmUpRate=%s not negative"
              .formatted(threads, connections, rate, warmUpRate));
    }
    threads = Math.min(threads, connections);
  }
}
