package dev.tessera.metadata.balance;

import dev.tessera.protocol.metadata.GroupStatus;
import dev.tessera.protocol.metadata.OwnedRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * One group's share of the cluster's requests since its ranges last changed. Unlike rates, shares
 * from periods of different lengths are comparable while the total rises or falls.
 */
final class LoadHistory {
  static final int MAX_SAMPLE_COUNT = 10;

  /** This many reports after a change of ranges may include requests from before it. */
  private static final int STALE_REPORT_COUNT = 2;

  private record Sample(Load rates, Load clusterRates) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private @Nullable List<OwnedRange> ranges;
  private int staleReportCount;

  /** Replaces the samples from the start of a move until the first sample after it. */
  private @Nullable Load predictedShare;

  private Load lastShare = Load.ZERO;
  private Load shareBeforeMove = Load.ZERO;
  private boolean moving;
  private double imbalanceSum;

  static Load getRates(GroupStatus status) {
    return new Load(status.readsPerSecond(), status.writesPerSecond());
  }

  /** With {@code isDecline}, the report replaces no sample. */
  void addReport(GroupStatus status, Load clusterRates, boolean isDecline) {
    if (ranges != null && !ranges.equals(status.record().ranges())) {
      discardSamples();
    }
    ranges = status.record().ranges();
    lastShare = getRates(status).divide(clusterRates);
    if (staleReportCount > 0) {
      staleReportCount--;
    } else if (!moving && (!isDecline || samples.isEmpty())) {
      predictedShare = null;
      if (samples.size() == MAX_SAMPLE_COUNT) {
        samples.removeFirst();
      }
      samples.addLast(new Sample(getRates(status), clusterRates));
    }
  }

  /** {@code imbalance} is by how much one round's load is beyond its margin, or negative. */
  void addImbalance(double imbalance) {
    imbalanceSum = Math.max(0, imbalanceSum + imbalance);
  }

  double getImbalanceSum() {
    return imbalanceSum;
  }

  void startMove(Load addedShare) {
    shareBeforeMove = getShare();
    predictedShare = shareBeforeMove.add(addedShare);
    moving = true;
  }

  boolean isMoving() {
    return moving;
  }

  Load getShareBeforeMove() {
    return shareBeforeMove;
  }

  /** {@code addedShare} is what the source's sample of keys says about the moved range. */
  void finishMove(Load addedShare) {
    moving = false;
    predictedShare = shareBeforeMove.add(addedShare);
    imbalanceSum = 0;
    discardSamples();
  }

  void cancelMove() {
    moving = false;
    predictedShare = samples.isEmpty() ? shareBeforeMove : null;
  }

  /** Returns whether the share is measured or predicted, and no planned move is changing it. */
  boolean isKnown() {
    return !moving && (!samples.isEmpty() || predictedShare != null);
  }

  /** Returns the relative difference of the last two shares, if both exist and are not 0. */
  OptionalDouble findLastChange() {
    double[] shares =
        samples.reversed().stream()
            .limit(2)
            .filter(sample -> sample.rates.getLeaderCost() > 0)
            .mapToDouble(
                sample -> sample.rates.getLeaderCost() / sample.clusterRates.getLeaderCost())
            .toArray();
    return shares.length < 2
        ? OptionalDouble.empty()
        : OptionalDouble.of(2 * Math.abs(shares[0] - shares[1]) / (shares[0] + shares[1]));
  }

  boolean isMeasured() {
    return !samples.isEmpty();
  }

  /**
   * Returns the number of equally weighted samples that would be as precise as {@link #getShare}.
   * It is about 1 just after an idle period, whose reports have no weight.
   */
  double getEffectiveSampleCount() {
    double sum = 0;
    double squareSum = 0;
    for (Sample sample : samples) {
      double weight = sample.clusterRates.getLeaderCost();
      sum += weight;
      squareSum += weight * weight;
    }
    return squareSum == 0 ? samples.size() : sum * sum / squareSum;
  }

  Load getShare() {
    if (predictedShare != null) {
      return predictedShare;
    }
    Load rates = Load.ZERO;
    Load clusterRates = Load.ZERO;
    for (Sample sample : samples) {
      rates = rates.add(sample.rates);
      clusterRates = clusterRates.add(sample.clusterRates);
    }
    return samples.isEmpty() ? lastShare : rates.divide(clusterRates);
  }

  private void discardSamples() {
    samples.clear();
    staleReportCount = STALE_REPORT_COUNT;
  }
}
