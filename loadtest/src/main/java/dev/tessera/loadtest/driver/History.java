package dev.tessera.loadtest.driver;

import dev.tessera.loadtest.workload.Request;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * A file with one JSON line per attempt. Times are microseconds since the Unix epoch. Thread-safe.
 */
public final class History implements Closeable {
  private final Writer writer;
  private final long originNanos = System.nanoTime();
  private final long originEpochMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private @Nullable IOException failure;

  public History(Path file) throws IOException {
    writer = Files.newBufferedWriter(file);
  }

  void recordAttempt(
      Request request, int endpointIndex, long startNanos, String result, boolean isSuccess) {
    StringBuilder json = new StringBuilder(256);
    json.append("{\"start\":").append(toEpochMicros(startNanos));
    json.append(",\"end\":").append(toEpochMicros(System.nanoTime()));
    json.append(",\"gateway\":").append(endpointIndex);
    json.append(",\"operation\":\"").append(request.getOperation().getLabel());
    json.append("\",\"key\":\"").append(request.getName());
    json.append("\",\"result\":\"")
        .append(isSuccess ? result : result.replaceAll("[^\\w .:]", "?"))
        .append('"');
    request.appendVersions(json, isSuccess);
    writeLine(json.append("}\n").toString());
  }

  private synchronized void writeLine(String line) {
    try {
      writer.write(line);
    } catch (IOException e) {
      failure = e;
    }
  }

  private long toEpochMicros(long nanos) {
    return originEpochMicros + (nanos - originNanos) / 1000;
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
    if (failure != null) {
      throw new IOException("the history is incomplete", failure);
    }
  }
}
