package dev.tessera.cli.admin;

import java.util.List;
import java.util.stream.Stream;

/** Bounds the advice of one kind, so that the status of a large cluster stays readable. */
final class AdviceLines {
  private AdviceLines() {}

  /**
   * Returns the first {@code maxCount} of {@code lines}, and {@code summaryFormat} with the number
   * of the others, if there are any.
   */
  static List<String> limitLines(List<String> lines, int maxCount, String summaryFormat) {
    int omittedCount = lines.size() - maxCount;
    return omittedCount <= 0
        ? lines
        : Stream.concat(
                lines.stream().limit(maxCount), Stream.of(summaryFormat.formatted(omittedCount)))
            .toList();
  }
}
