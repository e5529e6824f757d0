package dev.tessera.loadtest.check;

import dev.tessera.loadtest.data.Etag;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Checks a key that other generators also write, from this generator's requests alone. Every write
 * attempt has its own ETag. If one request returns an ETag and a later one returns another, the
 * first is replaced, and no request that starts afterwards may return it. Thread-safe.
 */
public final class SharedKeyChecker {
  private static final int MAX_REPLACED_COUNT = 100_000;

  private record Observation(Etag etag, long endTime) {}

  /** {@code anomaly} applies to a read of the replaced ETag that starts after {@code endTime}. */
  private record Replacement(long endTime, Anomaly anomaly) {}

  private final String name;
  private final Findings findings;

  /** The first observation of each ETag that may be current. */
  private final List<Observation> candidates = new ArrayList<>();

  private final SequencedMap<Etag, Replacement> replacements = new LinkedHashMap<>();
  private long logicalTime;

  public SharedKeyChecker(String name, Findings findings) {
    this.name = name;
    this.findings = findings;
  }

  /** Returns the logical start time of an attempt that is about to be sent. */
  public synchronized long startAttempt() {
    return ++logicalTime;
  }

  public synchronized void checkRead(long startTime, Etag etag) {
    Replacement replacement = replacements.get(etag);
    if (replacement != null && replacement.endTime() < startTime) {
      reportAnomaly(
          replacement.anomaly(),
          "a read returned ETag " + etag + ", which was replaced before the read started");
    } else {
      recordObservation(startTime, etag, Anomaly.NON_MONOTONIC_READ);
    }
  }

  public synchronized void acknowledgeWrite(long startTime, Etag etag) {
    recordObservation(startTime, etag, Anomaly.STALE_READ);
  }

  public void reportAnomaly(Anomaly anomaly, String description) {
    findings.add(anomaly, name, description);
  }

  private void recordObservation(long startTime, Etag etag, Anomaly anomaly) {
    long endTime = ++logicalTime;
    boolean isKnown = replacements.containsKey(etag);
    for (var iterator = candidates.iterator(); iterator.hasNext(); ) {
      Observation candidate = iterator.next();
      if (candidate.etag().equals(etag)) {
        isKnown = true;
      } else if (candidate.endTime() < startTime) {
        iterator.remove();
        replacements.put(candidate.etag(), new Replacement(endTime, anomaly));
      }
    }
    if (!isKnown) {
      candidates.add(new Observation(etag, endTime));
    }
    while (replacements.size() > MAX_REPLACED_COUNT) {
      replacements.pollFirstEntry();
    }
  }
}
