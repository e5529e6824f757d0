package dev.tessera.metadata.balance;

import java.util.List;

/** How a move between two groups changes the loads of their storage nodes and witnesses. */
public record MoveEffect(List<Change> changes) {
  /** Balancing ends when no process exceeds the mean by more than this fraction. */
  static final double BALANCED_MARGIN = 0.1;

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
   * Returns how much the sum of the squared loads falls if {@code share} of the source's requests
   * moves. Every move by load lowers that sum, so under a steady load the moves end.
   */
  double computeGain(Load share) {
    double gain = 0;
    for (Change change : changes) {
      double before = change.predictLoad(Load.ZERO);
      double after = change.predictLoad(share);
      gain += before * before - after * after;
    }
    return gain;
  }

  /** Returns the equal share of reads and writes that has the highest gain. */
  Load findBestShare() {
    double slope = 0;
    double curvature = 0;
    for (Change change : changes) {
      double delta = (double) (change.readDelta + change.writeDelta);
      slope -= change.load * delta;
      curvature += delta * delta;
    }
    double share = curvature == 0 ? 0 : Math.clamp(slope / curvature, 0, 1);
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
}
