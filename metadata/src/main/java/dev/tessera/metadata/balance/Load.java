package dev.tessera.metadata.balance;

/** Reads and writes: either per second, or as fractions of other reads and writes. */
public record Load(double reads, double writes) {
  public static final Load ZERO = new Load(0, 0);

  // The unit is what one read costs the leader on average, through the refills among the reads.
  private static final double LEADER_WRITE_COST = 10;

  public double getLeaderCost() {
    return reads + LEADER_WRITE_COST * writes;
  }

  double getWitnessCost() {
    return reads + writes;
  }

  Load add(Load other) {
    return new Load(reads + other.reads, writes + other.writes);
  }

  Load multiply(double factor) {
    return new Load(reads * factor, writes * factor);
  }

  Load multiply(Load other) {
    return new Load(reads * other.reads, writes * other.writes);
  }

  /** Returns this load's fractions of {@code total}; 0 where {@code total} is 0. */
  Load divide(Load total) {
    return new Load(
        total.reads == 0 ? 0 : reads / total.reads, total.writes == 0 ? 0 : writes / total.writes);
  }
}
