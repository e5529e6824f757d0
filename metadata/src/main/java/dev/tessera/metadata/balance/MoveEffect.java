package dev.tessera.metadata.balance;

import java.util.List;

/** How a move between two groups changes the loads of their storage nodes and witnesses. */
public record MoveEffect(List<Change> changes) {
  /** Balancing ends when no process exceeds the mean by more than this fraction. */
  static final double BALANCED_MARGIN = 0.1;

  /** Balancing starts when a process exceeds the mean by this fraction. */
  static final double UNBALANCED_MARGIN = 0.2;

  /** The busiest process limits the throughput, so the load beyond that margin weighs more. */
  private static final double EXCESS_WEIGHT = 8;

  /** The best share is then exact to 0.2%. */
  private static final int BISECTION_STEP_COUNT = 9;

  /** A smaller increase, relative to the mean, is acceptable even for an overloaded process. */
  private static final double NEGLIGIBLE_LOAD = 0.002;

  private static final double PARTS_PER_MEAN = 1e6;

  /**
   * The change for one process, in millionths of the mean load of its role.
   *
   * @param load its load before the move
   * @param readDelta what it would gain or lose if all of the source's reads moved
   * @param writeDelta the same for the writes
   */
  public record Change(long load, long readDelta, long writeDelta) {
    /** The arguments are multiples of the mean. */
    static Change of(double load, Load delta) {
      return new Change(
          Math.round(load * PARTS_PER_MEAN),
          Math.round(delta.reads() * PARTS_PER_MEAN),
          Math.round(delta.writes() * PARTS_PER_MEAN));
    }

    double predictLoad(Load share) {
      return (load + readDelta * share.reads() + writeDelta * share.writes()) / PARTS_PER_MEAN;
    }
  }

  /** Returns the gain of leveling two processes whose loads differ by {@code difference}. */
  static double computeLevelingGain(double difference) {
    return difference * difference / 2;
  }

  /**
   * Returns how much the sum of the processes' costs falls if {@code share} of the source's
   * requests moves. Every move by load lowers that sum, so under a steady load the moves end.
   */
  double computeGain(Load share) {
    double gain = 0;
    for (Change change : changes) {
      gain += computeCost(change.predictLoad(Load.ZERO)) - computeCost(change.predictLoad(share));
    }
    return gain;
  }

  /** Returns the equal share of reads and writes that has the highest gain. */
  Load findBestShare() {
    // The gain is concave, so its slope says on which side the maximum is.
    double share = 0;
    for (int index = 1; index <= BISECTION_STEP_COUNT; index++) {
      double middle = share + Math.scalb(1.0, -index);
      double before = middle - Math.scalb(1.0, -BISECTION_STEP_COUNT);
      if (computeGain(new Load(middle, middle)) > computeGain(new Load(before, before))) {
        share = middle;
      }
    }
    return new Load(share, share);
  }

  /** Returns whether moving {@code share} gives no reason for a later move by load. */
  boolean keepsBalance(Load share) {
    return changes.stream()
        .allMatch(change -> {
          double before = change.predictLoad(Load.ZERO);
          double after = change.predictLoad(share);
          return after <= Math.max(1 + BALANCED_MARGIN, before + NEGLIGIBLE_LOAD);
        });
  }

  private static double computeCost(double load) {
    double excess = Math.max(0, load - 1 - UNBALANCED_MARGIN);
    return load * load + EXCESS_WEIGHT * excess * excess;
  }
}
