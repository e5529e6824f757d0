package dev.tessera.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The committed values of one object or upload, and when clients first knew of each. */
final class VersionHistory {
  static final String ABSENT = "absent";

  /** One value. Times are sequence numbers of the simulator. */
  static final class Version {
    private final String value;
    private long acknowledgedAt = Long.MAX_VALUE;
    private long observedAt = Long.MAX_VALUE;

    private Version(String value) {
      this.value = value;
    }

    void markAcknowledged(long time) {
      acknowledgedAt = Math.min(acknowledgedAt, time);
    }
  }

  private final Simulator simulator;
  private final String name;
  private final List<Version> versions = new ArrayList<>(List.of(new Version(ABSENT)));

  VersionHistory(Simulator simulator, String name) {
    this.simulator = simulator;
    this.name = name;
  }

  /** Returns the version that holds {@code value}, which is new unless the value is unchanged. */
  Version recordValue(String value) {
    if (!versions.getLast().value.equals(value)) {
      versions.add(new Version(value));
    }
    return versions.getLast();
  }

  /** Returns whether a read that started at {@code startTime} may return a matching value. */
  boolean permitsRead(long startTime, Predicate<String> matches) {
    return getPermittedVersions(startTime).stream()
        .anyMatch(version -> matches.test(version.value));
  }

  /** Checks P2 and P3 for a read that started at {@code startTime}. */
  void checkRead(long startTime, String returned, Predicate<String> matches) {
    List<Version> permitted = getPermittedVersions(startTime);
    for (Version version : permitted) {
      if (matches.test(version.value)) {
        version.observedAt = Math.min(version.observedAt, simulator.nextSequence());
        return;
      }
    }
    simulator.reportViolation(
        permitted.getFirst().acknowledgedAt < startTime
            ? Invariant.P2_FRESHNESS
            : Invariant.P3_MONOTONIC_READS,
        "A read of %s returned value=%s, expected one of %s"
            .formatted(name, returned, permitted.stream().map(version -> version.value).toList()));
  }

  /** Returns the newest version that a client knew at {@code startTime}, and all later ones. */
  private List<Version> getPermittedVersions(long startTime) {
    int index = versions.size() - 1;
    while (index > 0
        && Math.min(versions.get(index).acknowledgedAt, versions.get(index).observedAt)
            > startTime) {
      index--;
    }
    return versions.subList(index, versions.size());
  }
}
