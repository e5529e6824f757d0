package dev.tessera.loadtest.workload;

import java.util.random.RandomGenerator;

/** Samples a Zipf distribution by inverting the integral of {@code x^-exponent}. */
final class Zipf {
  private Zipf() {}

  /**
   * Returns a rank in {@code [0, count)}. Rank r gets the integral from r + 0.5 to r + 1.5, which
   * at exponent 1 exceeds the exact weight by 10% for the first rank and by 2% for the second.
   */
  static int drawRank(int count, double exponent, RandomGenerator random) {
    double range = 2.0 * count + 1;
    double power = 1 - exponent;
    double uniform = random.nextDouble();
    double doubled =
        Math.abs(power) < 1e-6
            ? Math.pow(range, uniform)
            : Math.pow(1 + uniform * (Math.pow(range, power) - 1), 1 / power);
    return Math.min((int) ((doubled - 1) / 2), count - 1);
  }
}
