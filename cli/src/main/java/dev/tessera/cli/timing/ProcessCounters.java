package dev.tessera.cli.timing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads one process's CPU time, in total and by thread group. Exited threads stay in the sums. */
final class ProcessCounters {
  private static final Pattern THREAD_NUMBERS = Pattern.compile("([-#]\\d*)+$");
  private static final Pattern UNSAFE_CHARACTER = Pattern.compile("[^\\w .:-]");

  /** The fields of a thread's schedstat file. */
  private record Schedule(long runNanos, long waitNanos, long wakeUpCount) {}

  private static final Schedule NEW_THREAD = new Schedule(0, 0, 0);

  private final Path directory;
  private final Map<String, Double> counters = new TreeMap<>();
  private Map<Path, Schedule> schedulesByThread = Map.of();

  ProcessCounters(Path directory) {
    this.directory = directory;
  }

  /** Throws if the process has exited. */
  Map<String, Double> readCounters() throws IOException {
    String status = Files.readString(directory.resolve("stat"), ISO_8859_1);
    // The name before these fields may contain spaces and parentheses.
    String[] fields = ProcFiles.splitFields(status.substring(status.lastIndexOf(')') + 1));
    counters.put("user", Long.parseLong(fields[11]) * ProcFiles.SECONDS_PER_TICK);
    counters.put("kernel", Long.parseLong(fields[12]) * ProcFiles.SECONDS_PER_TICK);
    Map<Path, Schedule> schedules = new HashMap<>();
    try (Stream<Path> threads = Files.list(directory.resolve("task"))) {
      for (Path thread : threads.toList()) {
        try {
          schedules.put(thread, addThread(thread));
        } catch (IOException _) {
          // The thread has exited.
        }
      }
    }
    schedulesByThread = schedules;
    return new TreeMap<>(counters);
  }

  private Schedule addThread(Path thread) throws IOException {
    String[] fields = ProcFiles.splitFields(Files.readString(thread.resolve("schedstat")));
    Schedule current =
        new Schedule(
            Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
    Schedule previous = schedulesByThread.getOrDefault(thread, NEW_THREAD);
    if (current.runNanos > previous.runNanos) {
      String name = Files.readString(thread.resolve("comm"), ISO_8859_1).strip();
      String group =
          UNSAFE_CHARACTER.matcher(THREAD_NUMBERS.matcher(name).replaceFirst("")).replaceAll("_");
      counters.merge(
          "thread{group=\"" + group + "\"}",
          (current.runNanos - previous.runNanos) / 1e9,
          Double::sum);
      counters.merge("runQueue", (current.waitNanos - previous.waitNanos) / 1e9, Double::sum);
      counters.merge("wakeUps", (double) (current.wakeUpCount - previous.wakeUpCount), Double::sum);
    }
    return current;
  }
}
