package dev.tessera.cli.timing;

/**
 * The inputs of the hardware's limits.
 *
 * @param serverCpuMicros the least CPU time of all servers for one request
 * @param generatorCpuMicros the same for a client, which counts if it shares the servers' machine
 * @param gatewayRate the most requests per second that one gateway's network carries, or 0
 */
public record Limits(
    double serverCpuMicros, double generatorCpuMicros, double roundTripMillis, double gatewayRate) {
  /** The main mix on loopback; see journal/throughput.md and journal/load-generator.md. */
  public static final Limits MAIN_MIX = new Limits(31, 17, 0.05, 0);

  public Limits {
    if (!(serverCpuMicros > 0
        && generatorCpuMicros >= 0
        && roundTripMillis >= 0
        && gatewayRate >= 0)) {
      throw new IllegalArgumentException(
          "serverCpuMicros=%s must be positive, and generatorCpuMicros=%s, roundTripMillis=%s and gatewayRate=%s not negative"
              .formatted(serverCpuMicros, generatorCpuMicros, roundTripMillis, gatewayRate));
    }
  }
}
