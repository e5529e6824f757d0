package dev.tessera.cli.timing;

/**
 * What a series of samples describes.
 *
 * @param role empty for a machine
 * @param name the process, or empty for a machine
 */
record Source(String machine, Kind kind, String role, String name) {
  static final String GENERATOR_ROLE = "generator";

  enum Kind {
    /** See {@link ProcFiles#readMachineCounters}. */
    MACHINE,
    /** See {@link ProcessCounters}. */
    PROCESS,
    /** The counters at a process's Prometheus endpoint. */
    METRICS
  }

  boolean isServer() {
    return kind != Kind.MACHINE && !role.equals(GENERATOR_ROLE);
  }

  Source withKind(Kind other) {
    return other == Kind.MACHINE
        ? new Source(machine, other, "", "")
        : new Source(machine, other, role, name);
  }
}
