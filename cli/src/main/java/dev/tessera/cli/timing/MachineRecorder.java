package dev.tessera.cli.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tessera.cli.timing.Source.Kind;
import dev.tessera.command.Json;
import dev.tessera.loadtest.driver.ServerProcess;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;

/**
 * Samples this machine and the given processes at each full second of the clock. The file can be
 * copied at any time, and stays readable if the recorder is killed.
 */
public final class MachineRecorder implements AutoCloseable {
  static final String FILE_SUFFIX = ".samples.jsonl.gz";

  private static final long INTERVAL_MILLIS = 1000;
  private static final Duration METRICS_TIMEOUT = Duration.ofMillis(INTERVAL_MILLIS);
  private static final Path PROC_DIRECTORY = Path.of("/proc");
  private static final Pattern COUNTER_LINE =
      Pattern.compile(
          "^((?:tessera|jvm_gc)_\\w+_(?:total|count|sum)(?:\\{.*})?) ([-+.\\dE]+)$",
          Pattern.MULTILINE);
  private static final ObjectWriter LINE_WRITER =
      Json.MAPPER.writer().without(SerializationFeature.INDENT_OUTPUT);

  private final String machine;
  private final Map<ServerProcess, ProcessCounters> processes = new LinkedHashMap<>();
  private final OutputStream output;
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("recorder").daemon().factory());
  private @Nullable IOException firstFailure;

  /** Starts to record into a new file in {@code outputDirectory}, which it creates if necessary. */
  public MachineRecorder(Path outputDirectory, String machine, List<ServerProcess> servers)
      throws IOException {
    this.machine = machine;
    servers.forEach(server ->
        processes.put(
            server, new ProcessCounters(PROC_DIRECTORY.resolve(Long.toString(server.pid())))));
    output =
        new GZIPOutputStream(
            Files.newOutputStream(Recording.createFile(outputDirectory, FILE_SUFFIX)), true);
    var _ =
        timer.scheduleAtFixedRate(
            this::takeSamples,
            INTERVAL_MILLIS - System.currentTimeMillis() % INTERVAL_MILLIS,
            INTERVAL_MILLIS,
            MILLISECONDS);
  }

  /** Describes this JVM as a load generator. */
  public static ServerProcess describeGenerator() {
    long pid = ProcessHandle.current().pid();
    return new ServerProcess(Source.GENERATOR_ROLE + "-" + pid, Source.GENERATOR_ROLE, pid, null);
  }

  private interface CounterReader {
    Map<String, Double> readCounters() throws IOException;
  }

  private void takeSamples() {
    takeSample(
        new Source(machine, Kind.MACHINE, "", ""),
        () -> ProcFiles.readMachineCounters(PROC_DIRECTORY));
    processes.forEach((process, counters) -> {
      Source source = new Source(machine, Kind.PROCESS, process.role(), process.name());
      takeSample(source, counters::readCounters);
      URI url = process.metricsUrl();
      if (url != null) {
        // A node that does not respond leaves a gap, which the table reports.
        var _ =
            httpClient
                .sendAsync(
                    HttpRequest.newBuilder(url).timeout(METRICS_TIMEOUT).build(),
                    HttpResponse.BodyHandlers.ofString())
                .thenAccept(response ->
                    takeSample(source.withKind(Kind.METRICS), () -> parseMetrics(response.body())));
      }
    });
  }

  private void takeSample(Source source, CounterReader reader) {
    try {
      writeSample(new Sample(source, System.currentTimeMillis(), reader.readCounters()));
    } catch (IOException | UncheckedIOException _) {
      // The process has exited, or the load holds all file descriptors. This leaves a gap too.
    } catch (RuntimeException defect) {
      // It would cancel the timer without a message.
      recordFailure(new IOException("Could not sample source=" + source, defect));
    }
  }

  static Map<String, Double> parseMetrics(String text) {
    Map<String, Double> counters = new TreeMap<>();
    COUNTER_LINE
        .matcher(text)
        .results()
        .forEach(match -> counters.put(match.group(1), Double.parseDouble(match.group(2))));
    counters.values().removeIf(value -> value == 0);
    return counters;
  }

  private synchronized void writeSample(Sample sample) {
    try {
      output.write(LINE_WRITER.writeValueAsBytes(sample));
      output.write('\n');
      output.flush();
    } catch (IOException e) {
      recordFailure(e);
    }
  }

  private synchronized void recordFailure(IOException failure) {
    firstFailure = firstFailure == null ? failure : firstFailure;
  }

  /** Throws if a sample could not be parsed or written. */
  @Override
  public void close() throws IOException {
    timer.close();
    httpClient.shutdownNow();
    synchronized (this) {
      output.close();
      if (firstFailure != null) {
        throw firstFailure;
      }
    }
  }
}
