package dev.tessera.metadata.balance;

import dev.tessera.metadata.balance.ModeledGroups.Workload;
import dev.tessera.protocol.ObjectKey;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Supplier;

/** Closed-loop clients with a prefix each, whose machines lose a changing part of their time. */
final class DriftingClients {
  private static final int CLIENT_COUNT = 32;
  private static final int USERS_PER_CLIENT = 1_000;
  private static final Load MEAN_RATES = new Load(12_600, 1_400);

  /** A client's speed has a time constant of 45 s. */
  private static final double SPEED_CORRELATION = Math.exp(-1 / 45.0);

  private final Random random;
  private final double deviation;
  private final double[] logSpeeds = new double[CLIENT_COUNT];

  /** {@code deviation} is the standard deviation of the logarithm of a client's speed. */
  DriftingClients(Random random, double deviation) {
    this.random = random;
    this.deviation = deviation;
    Arrays.setAll(logSpeeds, _ -> random.nextGaussian(0, deviation));
  }

  /** Returns the workload of the next second. */
  Workload drawWorkload() {
    double stepDeviation = deviation * Math.sqrt(1 - SPEED_CORRELATION * SPEED_CORRELATION);
    Arrays.setAll(
        logSpeeds,
        index -> SPEED_CORRELATION * logSpeeds[index] + random.nextGaussian(0, stepDeviation));
    double[] speedSums = Arrays.stream(logSpeeds).map(Math::exp).toArray();
    Arrays.parallelPrefix(speedSums, Double::sum);
    double totalSpeed = speedSums[CLIENT_COUNT - 1];
    Supplier<ObjectKey> keys =
        () -> {
          int position = Arrays.binarySearch(speedSums, random.nextDouble(totalSpeed));
          int client = position < 0 ? -position - 1 : position;
          int user = USERS_PER_CLIENT + random.nextInt(USERS_PER_CLIENT);
          return ObjectKey.of(9, (100 + client) + "/" + user + "/IMG_" + random.nextInt(30));
        };
    return new Workload(MEAN_RATES.multiply(totalSpeed), keys, keys);
  }
}
