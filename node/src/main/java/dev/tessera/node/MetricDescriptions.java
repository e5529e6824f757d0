package dev.tessera.node;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import java.io.IOException;
import java.io.InputStream;
import java.util.Properties;

/** Gives each metric its HELP text from {@code metrics.properties}. */
final class MetricDescriptions implements MeterFilter {
  private final Properties descriptions = new Properties();

  MetricDescriptions() throws IOException {
    try (InputStream input = MetricDescriptions.class.getResourceAsStream("metrics.properties")) {
      descriptions.load(requireNonNull(input));
    }
  }

  @Override
  public Meter.Id map(Meter.Id id) {
    String description = descriptions.getProperty(id.getName());
    return description == null
        ? id
        : new Meter.Id(
            id.getName(),
            Tags.of(id.getTagsAsIterable()),
            id.getBaseUnit(),
            description,
            id.getType());
  }
}
