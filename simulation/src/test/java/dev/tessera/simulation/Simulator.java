package dev.tessera.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The virtual time, the event queue and the only source of randomness of one run. */
final class Simulator {
  /** Ends a run whose events do not let time advance. */
  private static final long MAX_EVENT_COUNT = 20_000_000;

  private record Event(long timeMicros, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMicros != other.timeMicros
          ? Long.compare(timeMicros, other.timeMicros)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final SplittableRandom random;
  private final boolean tracing;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<RarePath, Long> pathCounts = new EnumMap<>(RarePath.class);
  private long nowMicros;
  private long sequence;
  private long digest;
  private InvariantViolation violation;
  private Consumer<RarePath> pathListener = _ -> {};
  private double lateProcessProbability = 0.2;

  Simulator(long seed, boolean tracing) {
    this.random = new SplittableRandom(seed);
    this.tracing = tracing;
  }

  long getMicros() {
    return nowMicros;
  }

  long getMillis() {
    return nowMicros / 1000;
  }

  /** Returns a number above all earlier ones, which orders actions within one microsecond. */
  long nextSequence() {
    return ++sequence;
  }

  RandomGenerator splitRandom() {
    return random.split();
  }

  /** Returns a number from {@code min} to {@code max}, both inclusive. */
  int drawInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Returns whether a new process runs its tasks late. */
  boolean drawLateness() {
    return drawBoolean(lateProcessProbability);
  }

  void disableLateTasks() {
    lateProcessProbability = 0;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  <T> List<T> drawElements(List<T> elements, int count) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, count));
  }

  void scheduleMicros(long delayMicros, Runnable task) {
    events.add(new Event(nowMicros + delayMicros, nextSequence(), task));
  }

  /** Runs {@code task} after a random delay within the bounds. */
  void scheduleWithin(int minMillis, int maxMillis, Runnable task) {
    scheduleMicros(drawInt(1000 * minMillis, 1000 * maxMillis), task);
  }

  List<Runnable> getScheduledTasks() {
    return events.stream().map(Event::task).toList();
  }

  /** Runs the events of the next {@code durationMillis}, and throws the first violation. */
  void runFor(long durationMillis) {
    long endMicros = nowMicros + 1000 * durationMillis;
    while (violation == null && !events.isEmpty() && events.peek().timeMicros() <= endMicros) {
      Event event = events.remove();
      nowMicros = event.timeMicros();
      try {
        event.task().run();
      } catch (RuntimeException exception) {
        reportException(exception);
      }
      if (sequence > MAX_EVENT_COUNT) {
        reportViolation(Invariant.LIVENESS, "The run exceeded eventCount=" + MAX_EVENT_COUNT);
      }
    }
    if (violation != null) {
      throw violation;
    }
    nowMicros = endMicros;
  }

  /** Runs until {@code findUnmetCondition} returns null. A timeout violates {@code invariant}. */
  void runUntil(Invariant invariant, long timeoutMillis, Supplier<String> findUnmetCondition) {
    long endMillis = getMillis() + timeoutMillis;
    for (String unmetCondition = findUnmetCondition.get();
        unmetCondition != null;
        unmetCondition = findUnmetCondition.get()) {
      if (getMillis() >= endMillis) {
        reportViolation(invariant, "After timeoutMillis=" + timeoutMillis + ", " + unmetCondition);
      }
      runFor(50);
    }
  }

  /**
   * Ends the run after the current event. It does not throw, because a future would swallow that.
   */
  void reportViolation(Invariant invariant, String message) {
    reportViolation(invariant, message, null);
  }

  void reportException(Throwable exception) {
    reportViolation(Invariant.NO_EXCEPTION, exception.toString(), exception);
  }

  private void reportViolation(Invariant invariant, String message, Throwable cause) {
    if (violation == null) {
      violation = new InvariantViolation(invariant, message + " at millis=" + getMillis(), cause);
    }
  }

  void countPath(RarePath path) {
    countPath(path, 1);
  }

  /** {@code listener} is called at each occurrence of a path. */
  void setPathListener(Consumer<RarePath> listener) {
    pathListener = listener;
  }

  void countPath(RarePath path, long count) {
    if (count > 0) {
      pathListener.accept(path);
      pathCounts.merge(path, count, Long::sum);
    }
  }

  void countPathIf(boolean reached, RarePath path) {
    countPath(path, reached ? 1 : 0);
  }

  long getPathCount(RarePath path) {
    return pathCounts.getOrDefault(path, 0L);
  }

  /** Adds a message and its time to the digest by which two runs are compared. */
  void updateDigest(byte[] message) {
    digest = (digest * 31 + nowMicros) * 31 + Arrays.hashCode(message);
  }

  long getDigest() {
    return digest;
  }

  void trace(Supplier<String> message) {
    if (tracing) {
      System.out.printf("%10.3f %s%n", nowMicros / 1000.0, message.get());
    }
  }
}
