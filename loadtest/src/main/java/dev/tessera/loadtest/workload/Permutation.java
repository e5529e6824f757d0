package dev.tessera.loadtest.workload;

import java.math.BigInteger;

/** A permutation of {@code [0, size)} that maps neighbors far apart: a golden-ratio stride. */
final class Permutation {
  private final int size;
  private final long stride;

  Permutation(int size) {
    long candidate = Math.round(size * 0.6180339887);
    while (!BigInteger.valueOf(candidate).gcd(BigInteger.valueOf(size)).equals(BigInteger.ONE)) {
      candidate++;
    }
    this.size = size;
    this.stride = candidate;
  }

  int apply(int index) {
    return (int) (index * stride % size);
  }
}
