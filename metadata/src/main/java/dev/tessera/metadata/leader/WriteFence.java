package dev.tessera.metadata.leader;

import dev.tessera.protocol.KeyHashes;
import dev.tessera.protocol.metadata.Mutation;
import dev.tessera.protocol.metadata.WriteRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Keeps an abandoned write from undoing a later one, in one epoch.
 *
 * <p>The <em>first version</em> of a write is the first batch that contained it. A write that began
 * after a client had disconnected has a first version above that client's stamp. So a write passes
 * only if no write of its key with a higher first version has passed. Otherwise its gateway stamps
 * it again, provided that its client is still connected. No clock is involved in this argument.
 */
final class WriteFence {
  private static final int SLOT_BITS = 15;
  private static final int SLOT_COUNT = 1 << SLOT_BITS;

  /**
   * Covers a probe of a distant client. A holder that has disconnected delays the writes of its key
   * for this time.
   */
  private static final long RESERVATION_MILLIS = 500;

  /**
   * Makes the next stamp of the oldest waiting write sufficient, so that a distant gateway does not
   * starve on a key that others overwrite continuously.
   *
   * @param maxFirstVersion writes with a higher first version wait
   */
  private record Reservation(long holderFirstVersion, long maxFirstVersion, long endMillis) {}

  /** Each key has one slot in each half. Both are upper bounds on its passed first versions. */
  private final long[] firstVersions = new long[2 * SLOT_COUNT];

  private final Map<Integer, Reservation> reservations = new HashMap<>();

  /** The writes before {@code openVersion} are unknown, so an older stamp is always stale. */
  WriteFence(long openVersion) {
    Arrays.fill(firstVersions, openVersion);
  }

  /** Returns the indexes, counted across {@code requests}, of the mutations that must not apply. */
  int[] findStaleMutations(List<WriteRequest> requests, long version, long nowMillis) {
    reservations.values().removeIf(reservation -> reservation.endMillis() <= nowMillis);
    IntStream.Builder staleIndexes = IntStream.builder();
    int batchIndex = 0;
    for (WriteRequest request : requests) {
      for (int index = 0; index < request.mutations().size(); index++, batchIndex++) {
        WriteRequest.Origin origin = request.findOrigin(index);
        if (origin != null
            && !tryPass(
                hashTarget(request.mutations().get(index)),
                origin.stamp(),
                origin.firstVersion() == 0 ? version : origin.firstVersion(),
                version,
                nowMillis)) {
          staleIndexes.add(batchIndex);
        }
      }
    }
    return staleIndexes.build().toArray();
  }

  private boolean tryPass(int hash, long stamp, long firstVersion, long version, long nowMillis) {
    int firstSlot = hash & (SLOT_COUNT - 1);
    int secondSlot = SLOT_COUNT + ((hash >>> SLOT_BITS) & (SLOT_COUNT - 1));
    Reservation reservation = reservations.isEmpty() ? null : reservations.get(hash);
    boolean isOldest = reservation == null || firstVersion <= reservation.holderFirstVersion();
    if (Math.min(firstVersions[firstSlot], firstVersions[secondSlot]) > stamp
        || (reservation != null && firstVersion > reservation.maxFirstVersion())) {
      if (firstVersion != version && isOldest) {
        reservations.put(
            hash, new Reservation(firstVersion, version, nowMillis + RESERVATION_MILLIS));
      }
      return false;
    }
    if (reservation != null && isOldest) {
      reservations.remove(hash);
    }
    firstVersions[firstSlot] = Math.max(firstVersions[firstSlot], firstVersion);
    firstVersions[secondSlot] = Math.max(firstVersions[secondSlot], firstVersion);
    return true;
  }

  /** The parts of an upload are written in parallel, and do not replace one another. */
  private static int hashTarget(Mutation mutation) {
    return mutation instanceof Mutation.PutPart put
        ? 31 * put.uploadId().hashCode() + 0x9e3779b9 * put.part().number()
        : KeyHashes.hashKey(mutation.key());
  }
}
