package dev.tessera.gateway.trace;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import dev.tessera.rpc.NodeRef;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Writes one line for each slow request of a gateway, up to a rate limit. Thread-safe. */
public final class SlowRequestLog {
  static final long THRESHOLD_NANOS = MILLISECONDS.toNanos(500);
  static final int MAX_LINES_PER_WINDOW = 10;
  static final long WINDOW_NANOS = SECONDS.toNanos(10);

  private final Consumer<String> output;
  private long windowStartNanos;
  private int lineCount;
  private long omittedCount;

  public SlowRequestLog() {
    this(LoggerFactory.getLogger(SlowRequestLog.class)::info);
  }

  public SlowRequestLog(Consumer<String> output) {
    this.output = output;
  }

  /** The time that the client takes to send its body does not count. */
  public static boolean isSlow(RequestTrace trace) {
    return trace.getTotalNanos() - trace.getStageNanos(Stage.CLIENT_BODY) >= THRESHOLD_NANOS;
  }

  /**
   * Logs a slow request that has ended at {@code nowNanos}.
   *
   * @param description the fields that identify the request, with users' text escaped
   */
  public void logRequest(RequestTrace trace, long nowNanos, Supplier<String> description) {
    long omitted = reserveLine(nowNanos);
    if (omitted >= 0) {
      output.accept(
          "Slow request: %s stageMicros=%s nodes=%s retries=%d omittedLines=%d"
              .formatted(
                  description.get(),
                  Arrays.stream(Stage.values())
                      .filter(stage -> trace.getStageNanos(stage) > 0)
                      .map(stage -> stage.getLabel() + ":" + trace.getStageNanos(stage) / 1000)
                      .collect(joining(",")),
                  trace.listNodes().stream()
                      .map(NodeRef::address)
                      .reduce((left, right) -> left + "," + right)
                      .orElse("-"),
                  trace.getRetryCount(),
                  omitted));
    }
  }

  /** Returns the number of lines omitted since the previous one, or -1 to omit this one. */
  private synchronized long reserveLine(long nowNanos) {
    if (lineCount == 0 || nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      lineCount = 0;
    }
    if (lineCount == MAX_LINES_PER_WINDOW) {
      omittedCount++;
      return -1;
    }
    lineCount++;
    long omitted = omittedCount;
    omittedCount = 0;
    return omitted;
  }
}
