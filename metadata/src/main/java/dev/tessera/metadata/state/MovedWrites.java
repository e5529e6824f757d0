package dev.tessera.metadata.state;

/**
 * The latest writes of a moving range's source, for the destination's write fence. They change no
 * row. Ages are lower bounds, at {@code receivedNanos}.
 *
 * @param agesMillis for each of {@code hashes}, the time since its write arrived at a gateway
 * @param omittedAgeMillis the same for the latest write that is not listed
 * @param receivedNanos the monotonic clock of the destination's leader when it received them
 */
public record MovedWrites(
    long[] hashes, int[] agesMillis, int omittedAgeMillis, long receivedNanos) {
  public MovedWrites {
    if (hashes.length != agesMillis.length) {
      throw new IllegalArgumentException(
          "hashCount=" + hashes.length + " differs from ageCount=" + agesMillis.length);
    }
  }

  MovedWrites withReceivedNanos(long nanos) {
    return new MovedWrites(hashes, agesMillis, omittedAgeMillis, nanos);
  }
}
