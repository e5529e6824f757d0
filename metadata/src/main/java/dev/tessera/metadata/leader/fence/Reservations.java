package dev.tessera.metadata.leader.fence;

import dev.tessera.protocol.metadata.WriteRequest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Holds back the newer writes of a key while a write with a stale stamp is on its way to its
 * gateway and back, so that it neither starves nor is overtaken meanwhile. Only liveness depends on
 * this.
 */
final class Reservations {
  /** Covers a round trip of a distant gateway. A holder whose gateway fails blocks this long. */
  private static final long RESERVATION_NANOS = 500_000_000;

  /** The same for a slow holder, whose round trip is estimated from its age. */
  private static final long MAX_RESERVATION_NANOS = 1_500_000_000;

  private static final int RESERVATION_TO_AGE_RATIO = 5;

  /** Holders that keep a strict order may take a round trip each, so only this many do. */
  private static final int MAX_ORDERED_HOLDER_COUNT = 16;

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

  /** Until when the hedges of the requests that have reserved a key are recognized, ascending. */
  private final SequencedMap<WriteRequest.Id, Long> endNanosByRequest = new LinkedHashMap<>();

  private long lastExpiryNanos;

  /** Notes a request that has a committed result, and whose stale writes hold reservations. */
  void addRejectedRequest(WriteRequest.Id id) {
    endNanosByRequest.putLast(id, lastExpiryNanos + WriteRequest.LIFETIME_MILLIS * 1_000_000);
  }

  boolean isRejectedRequest(WriteRequest.Id id) {
    return !endNanosByRequest.isEmpty() && endNanosByRequest.containsKey(id);
  }

  boolean blocksWrite(long[] hashes, long firstVersion, long arrivalNanos) {
    for (int index = 0; index < hashes.length && !reservationsByHash.isEmpty(); index++) {
      KeyReservations key = reservationsByHash.get(hashes[index]);
      if (key != null && key.blocksWrite(firstVersion, arrivalNanos)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether too many writes wait for the key {@code hash} to pass them one by one. */
  boolean isCrowded(long hash) {
    KeyReservations key = reservationsByHash.get(hash);
    return key != null && key.reservationsByHolder.size() > MAX_ORDERED_HOLDER_COUNT;
  }

  /** Returns when a reservation ends whose holder has taken {@code ageNanos} to get here. */
  static long computeEndNanos(long nowNanos, long ageNanos) {
    return nowNanos
        + Math.clamp(RESERVATION_TO_AGE_RATIO * ageNanos, RESERVATION_NANOS, MAX_RESERVATION_NANOS);
  }

  /** Adds or replaces the reservations of {@code holder}. */
  void reserveKeys(
      long[] hashes, long holder, long maxFirstVersion, long maxArrivalNanos, long endNanos) {
    Reservation reservation = new Reservation(maxFirstVersion, maxArrivalNanos, endNanos);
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
    lastExpiryNanos = nowNanos;
    while (!endNanosByRequest.isEmpty() && endNanosByRequest.firstEntry().getValue() <= nowNanos) {
      endNanosByRequest.pollFirstEntry();
    }
    for (KeyReservations key : reservationsByHash.values()) {
      key.hasExactLimits &=
          !key.reservationsByHolder.values().removeIf(held -> held.endNanos() <= nowNanos);
    }
    reservationsByHash.values().removeIf(key -> key.reservationsByHolder.isEmpty());
  }
}
