package dev.tessera.rpc;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Seeded inputs for fuzz tests. */
public final class Mutations {
  private static final int MUTATION_COUNT = 300;

  private Mutations() {}

  /** Returns {@code example}, and copies that have changed bytes or another length. */
  public static Stream<byte[]> mutate(byte[] example) {
    SplittableRandom random = new SplittableRandom(1);
    return Stream.concat(
        Stream.<byte[]>of(example),
        Stream.generate(
                () -> {
                  byte[] copy =
                      Arrays.copyOf(
                          example,
                          random.nextInt(4) == 0
                              ? random.nextInt(1, 2 * example.length)
                              : example.length);
                  for (int count = random.nextInt(1, 4); count > 0; count--) {
                    copy[random.nextInt(copy.length)] =
                        (byte) (random.nextBoolean() ? random.nextInt() : -1);
                  }
                  return copy;
                })
            .limit(MUTATION_COUNT));
  }
}
