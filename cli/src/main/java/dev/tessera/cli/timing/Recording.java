package dev.tessera.cli.timing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tessera.command.Json;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import tools.jackson.core.JacksonException;

/** Merges the files that generators and recorders have written, on any number of machines. */
final class Recording {
  private Recording() {}

  /** Creates an empty file whose name no other process or run uses. */
  static Path createFile(Path outputDirectory, String suffix) throws IOException {
    Files.createDirectories(outputDirectory);
    return Files.createFile(
        outputDirectory.resolve(
            System.currentTimeMillis() + "-" + ProcessHandle.current().pid() + suffix));
  }

  /** Returns the phases in the order of their starts. */
  static List<PhaseUsage> readPhases(List<Path> directories) throws IOException {
    List<GeneratorReport> reports = new ArrayList<>();
    for (Path file : findFiles(directories, GeneratorReport.FILE_SUFFIX)) {
      try {
        reports.add(Json.MAPPER.readValue(Files.readAllBytes(file), GeneratorReport.class));
      } catch (JacksonException e) {
        throw new IOException(file + " is not a report of 'tessera bench --output'", e);
      }
    }
    List<PhaseUsage> phases =
        Phase.mergeReports(reports).stream()
            .map(phase ->
                new PhaseUsage(phase, new TreeMap<>(Comparator.comparing(Source::toString))))
            .toList();
    if (phases.isEmpty()) {
      throw new IOException(directories + " contain no phase from 'tessera bench --output'");
    }
    for (Path file : findFiles(directories, MachineRecorder.FILE_SUFFIX)) {
      for (List<Sample> series : readSeries(file).values()) {
        for (PhaseUsage phase : phases) {
          Usage usage = Usage.compute(series, phase.phase());
          if (usage != null) {
            // A machine with a generator and a recorder has two series.
            phase
                .usages()
                .merge(
                    usage.source(),
                    usage,
                    (left, right) -> left.seconds() >= right.seconds() ? left : right);
          }
        }
      }
    }
    return phases;
  }

  private static Set<Path> findFiles(List<Path> directories, String suffix) throws IOException {
    Set<Path> files = new TreeSet<>();
    for (Path directory : directories) {
      try (Stream<Path> paths = Files.walk(directory.toRealPath())) {
        paths.filter(path -> path.toString().endsWith(suffix)).forEach(files::add);
      }
    }
    return files;
  }

  static Map<Source, List<Sample>> readSeries(Path file) throws IOException {
    Map<Source, List<Sample>> series = new HashMap<>();
    try (InputStream input = Files.newInputStream(file);
        BufferedReader lines =
            new BufferedReader(new InputStreamReader(new GZIPInputStream(input), UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        Sample sample = Json.MAPPER.readValue(line, Sample.class);
        series.computeIfAbsent(sample.source(), _ -> new ArrayList<>()).add(sample);
      }
    } catch (EOFException _) {
      // The recorder was killed, or was still running. An incomplete last line is dropped.
    } catch (JacksonException | IOException e) {
      throw new IOException(file + " is not a recording of 'tessera timing record'", e);
    }
    series.values().forEach(samples -> samples.sort(Comparator.comparingLong(Sample::epochMillis)));
    return series;
  }
}
