package dev.tessera.metadata.leader.fence;

import java.util.HashMap;
import java.util.Map;

/**
 * Holds back the newer writes of a key while a write with a stale stamp is on its way to its
 * gateway and back, so that it neither starves nor is overtaken meanwhile. Only liveness depends on
 * this.
 */
final class Reservations {
  /** Covers a round trip of a distant gateway. A holder that has disconnected blocks this long. */
  private static final long RESERVATION_NANOS = 500_000_000;

  /** A write may pass if it exceeds neither limit. */
  private record Reservation(long maxFirstVersion, long maxArrivalNanos, long endNanos) {}

  /** The reservations of one hash, and lower bounds on their limits. */
  private static final class KeyReservations {
    final Map<Long, Reservation> reservationsByHolder = new HashMap<>();
    long maxFirstVersion = Long.MAX_VALUE;
    long maxArrivalNanos = Long.MAX_VALUE;
    boolean hasExactLimits = true;

    void lowerLimits(Reservation reservation) {
      maxFirstVersion = Math.min(maxFirstVersion, reservation.maxFirstVersion());
      maxArrivalNanos = Math.min(maxArrivalNanos, reservation.maxArrivalNanos());
    }

    boolean blocksWrite(long firstVersion, long arrivalNanos) {
      if (firstVersion <= maxFirstVersion && arrivalNanos <= maxArrivalNanos) {
        return false;
      } else if (hasExactLimits) {
        return true;
      }
      maxFirstVersion = Long.MAX_VALUE;
      maxArrivalNanos = Long.MAX_VALUE;
      reservationsByHolder.values().forEach(this::lowerLimits);
      hasExactLimits = true;
      return blocksWrite(firstVersion, arrivalNanos);
    }
  }

  private final Map<Long, KeyReservations> reservationsByHash = new HashMap<>();

  boolean blocksWrite(long[] hashes, long firstVersion, long arrivalNanos) {
    for (int index = 0; index < hashes.length && !reservationsByHash.isEmpty(); index++) {
      KeyReservations key = reservationsByHash.get(hashes[index]);
      if (key != null && key.blocksWrite(firstVersion, arrivalNanos)) {
        return true;
      }
    }
    return false;
  }

  /** Adds or replaces the reservations of {@code holder}. */
  void reserveKeys(
      long[] hashes, long holder, long maxFirstVersion, long maxArrivalNanos, long nowNanos) {
    Reservation reservation =
        new Reservation(maxFirstVersion, maxArrivalNanos, nowNanos + RESERVATION_NANOS);
    for (long hash : hashes) {
      KeyReservations key = reservationsByHash.computeIfAbsent(hash, _ -> new KeyReservations());
      key.hasExactLimits &= key.reservationsByHolder.put(holder, reservation) == null;
      key.lowerLimits(reservation);
    }
  }

  void releaseKeys(long[] hashes, long holder) {
    for (int index = 0; index < hashes.length && !reservationsByHash.isEmpty(); index++) {
      KeyReservations key = reservationsByHash.get(hashes[index]);
      if (key != null) {
        key.hasExactLimits &= key.reservationsByHolder.remove(holder) == null;
      }
    }
  }

  void removeExpiredReservations(long nowNanos) {
    for (KeyReservations key : reservationsByHash.values()) {
      key.hasExactLimits &=
          !key.reservationsByHolder.values().removeIf(held -> held.endNanos() <= nowNanos);
    }
    reservationsByHash.values().removeIf(key -> key.reservationsByHolder.isEmpty());
  }
}
