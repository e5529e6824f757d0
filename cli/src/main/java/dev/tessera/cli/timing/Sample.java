package dev.tessera.cli.timing;

import java.util.Map;

/** One line of a recording. The names of counters have the form {@code name{label="value"}}. */
record Sample(Source source, long epochMillis, Map<String, Double> counters) {}
