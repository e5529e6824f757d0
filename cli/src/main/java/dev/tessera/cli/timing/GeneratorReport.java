package dev.tessera.cli.timing;

import static java.util.Objects.requireNonNull;

import dev.tessera.command.Json;
import dev.tessera.loadtest.bench.BenchReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The report of one generator, as it is saved beside the samples of its machine. */
public record GeneratorReport(String machine, String name, BenchReport report) {
  static final String FILE_SUFFIX = ".report.json";

  public GeneratorReport {
    requireNonNull(report, "report");
  }

  public void save(Path outputDirectory) throws IOException {
    Files.write(
        Recording.createFile(outputDirectory, FILE_SUFFIX), Json.MAPPER.writeValueAsBytes(this));
  }

  long getStartMillis() {
    return report.phases().getFirst().startEpochMillis();
  }

  long getEndMillis() {
    return report.phases().getLast().computeEndEpochMillis();
  }
}
