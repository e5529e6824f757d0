package dev.tessera.loadtest.chaos;

import static dev.tessera.loadtest.chaos.ChaosReport.format;

import dev.tessera.loadtest.driver.TrafficReport.Sample;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** Draws throughput and latency over time as SVG, with a numbered band for each fault. */
final class TimelineChart {
  private static final double WIDTH = 1200;
  private static final double LEFT = 70;
  private static final double RIGHT = WIDTH - 20;
  private static final double TOP = 26;
  private static final double BOTTOM = 226;
  private static final double HEIGHT = 252;
  private static final double MIN_LATENCY_MILLIS = 0.1;

  private final List<Sample> samples;
  private final List<FaultReport> faults;
  private final double seconds;

  TimelineChart(List<Sample> timeline, List<FaultReport> faults) {
    // The last sample is usually too short for a meaningful rate.
    this.samples =
        timeline.stream()
            .filter(sample -> sample.endSeconds() - sample.startSeconds() > 0.5)
            .toList();
    this.faults = faults;
    this.seconds = Math.max(1, timeline.getLast().endSeconds());
  }

  String drawThroughput() {
    double peak = Math.max(4, samples.stream().mapToDouble(Sample::computeRate).max().orElse(0));
    double step = chooseStep(peak, 4);
    double limit = Math.ceil(peak / step) * step;
    DoubleUnaryOperator scale = rate -> rate / limit;
    return drawFrame(DoubleStream.iterate(0, tick -> tick <= limit, tick -> tick + step), scale)
        + drawLine("main", Sample::computeRate, scale, samples)
        + drawLine(
            "worst",
            sample -> sample.failed() / (sample.endSeconds() - sample.startSeconds()),
            scale,
            samples)
        + "</svg>";
  }

  String drawLatency() {
    double peak =
        Math.max(100, samples.stream().mapToDouble(Sample::longestMillis).max().orElse(0));
    double decadeCount = Math.ceil(Math.log10(peak / MIN_LATENCY_MILLIS));
    DoubleUnaryOperator scale =
        millis -> Math.log10(Math.max(1, millis / MIN_LATENCY_MILLIS)) / decadeCount;
    List<Sample> nonEmpty = samples.stream().filter(sample -> sample.succeeded() > 0).toList();
    return drawFrame(
            DoubleStream.iterate(MIN_LATENCY_MILLIS, tick -> tick * 10)
                .limit((long) decadeCount + 1),
            scale)
        + drawLine("main", Sample::p50Millis, scale, nonEmpty)
        + drawLine("tail", Sample::p99Millis, scale, nonEmpty)
        + drawLine("worst", Sample::longestMillis, scale, nonEmpty)
        + "</svg>";
  }

  private String drawFrame(DoubleStream ticks, DoubleUnaryOperator scale) {
    StringBuilder svg =
        new StringBuilder(format("<svg viewBox='0 0 %.0f %.0f' role='img'>", WIDTH, HEIGHT));
    for (int index = 0; index < faults.size(); index++) {
      FaultReport fault = faults.get(index);
      svg.append(
              format(
                  "<g><title>%s: %,.0f ms</title>", fault.fault().getLabel(), fault.outageMillis()))
          .append(drawBand("fault", fault.startSeconds(), fault.healSeconds()))
          .append(drawBand("recovery", fault.healSeconds(), fault.readySeconds()))
          .append(
              format(
                  "<text x='%.1f' y='%.0f'>%d</text></g>",
                  getX(fault.startSeconds()), TOP - 6, index + 1));
    }
    ticks.forEach(tick -> {
      double y = getY(scale.applyAsDouble(tick));
      svg.append(
          format(
              "<path class='grid' d='M%.0f %.1fH%.0f'/><text x='%.0f' y='%.1f' text-anchor='end'>%s</text>",
              LEFT,
              y,
              RIGHT,
              LEFT - 8,
              y + 4,
              format(tick > 0 && tick < 1 ? "%.1f" : "%,.0f", tick)));
    });
    double step = Math.max(1, chooseStep(seconds, 12));
    for (double tick = 0; tick <= seconds; tick += step) {
      svg.append(
          format(
              "<text x='%.1f' y='%.0f' text-anchor='middle'>%.0f s</text>",
              getX(tick), BOTTOM + 18, tick));
    }
    return svg.toString();
  }

  private String drawBand(String style, double startSeconds, double endSeconds) {
    return format(
        "<rect class='%s' x='%.1f' y='%.0f' width='%.1f' height='%.0f'/>",
        style, getX(startSeconds), TOP, getX(endSeconds) - getX(startSeconds), BOTTOM - TOP);
  }

  private String drawLine(
      String style,
      ToDoubleFunction<Sample> value,
      DoubleUnaryOperator scale,
      List<Sample> points) {
    return points.stream()
        .map(sample ->
            format(
                "%.1f,%.1f",
                getX((sample.startSeconds() + sample.endSeconds()) / 2),
                getY(scale.applyAsDouble(value.applyAsDouble(sample)))))
        .collect(Collectors.joining(" ", "<polyline class='" + style + "' points='", "'/>"));
  }

  private double getX(double timeSeconds) {
    return LEFT + Math.clamp(timeSeconds / seconds, 0, 1) * (RIGHT - LEFT);
  }

  private static double getY(double fraction) {
    return BOTTOM - Math.min(1, fraction) * (BOTTOM - TOP);
  }

  /**
   * Returns 1, 2 or 5 times a power of ten that divides {@code range} into at most {@code count}
   * steps.
   */
  private static double chooseStep(double range, int count) {
    double magnitude = Math.pow(10, Math.floor(Math.log10(range / count)));
    return DoubleStream.of(1, 2, 5)
        .map(factor -> factor * magnitude)
        .filter(step -> step * count >= range)
        .findFirst()
        .orElse(10 * magnitude);
  }
}
