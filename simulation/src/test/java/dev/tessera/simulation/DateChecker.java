package dev.tessera.simulation;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.object.ObjectRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the dates of objects. The simulated wall clocks have random origins. */
final class DateChecker {
  /** A deletion keeps only the dates of the last minute, and simulated clocks jump by more. */
  private static final long MAX_DATE_AGE_MILLIS = 59_000;

  /** Above the tolerance of a gateway's clock, plus the duration of a poll. */
  private static final long CLOCK_TOLERANCE_MILLIS = 6_000;

  private record SentDate(String etag, long millis, long responseTime) {}

  private final Cluster cluster;
  private final Map<ObjectKey, List<SentDate>> sentDates = new HashMap<>();

  DateChecker(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns a time for a write of {@code key}, by the clock of its group. */
  static long getWriteMillis(Cluster cluster, ObjectKey key) {
    int ownerId = cluster.findOwnerId(key);
    return ownerId == 0 ? 1 : Math.max(1, cluster.getGroup(ownerId).getState().dateLimitMillis());
  }

  /**
   * Checks that no gateway follows the slowest or the fastest storage clock alone. Call it before
   * any clock has jumped.
   */
  static void checkAgreedTimes(Cluster cluster) {
    long[] clocks =
        cluster.getStorageNodes().stream()
            .mapToLong(node -> node.getProcess().getServerThread().getMillis())
            .sorted()
            .toArray();
    for (GatewayNode gateway : cluster.getGateways()) {
      for (long localMillis : clocks) {
        gateway
            .correctTime(localMillis)
            .ifPresent(millis -> {
              if (millis < clocks[1] - CLOCK_TOLERANCE_MILLIS
                  || millis > clocks[clocks.length - 2] + CLOCK_TOLERANCE_MILLIS) {
                cluster
                    .getSimulator()
                    .reportViolation(
                        Invariant.AGREED_TIME, gateway + " follows one clock to millis=" + millis);
              }
            });
      }
    }
  }

  /** Checks a read whose gateway knew the date limit {@code limitMillis} at its start. */
  void checkObject(long startTime, ObjectKey key, ObjectRecord object, long limitMillis) {
    String etag = object.summary().etag();
    List<SentDate> dates = sentDates.computeIfAbsent(key, _ -> new ArrayList<>());
    for (SentDate date : dates) {
      if (date.responseTime() < startTime
          && !date.etag().equals(etag)
          && date.millis() / 1_000 >= object.getChangedMillis() / 1_000
          && cluster.findOwnerId(key) != 0
          && date.millis() > getWriteMillis(cluster, key) - MAX_DATE_AGE_MILLIS) {
        cluster
            .getSimulator()
            .reportViolation(
                Invariant.DISTINCT_DATES, date + " of key=" + key + " validates " + object);
      }
    }
    dates.add(
        new SentDate(
            etag,
            object.getDateRange().selectMillis(limitMillis),
            cluster.getSimulator().nextSequence()));
  }
}
