package dev.tessera.loadtest.client;

import java.util.Arrays;
import java.util.stream.Collectors;

/** The results of attempts that failed in the generator itself, and say nothing about the store. */
public final class GeneratorFailures {
  private static final String PREFIX = "the generator ";
  private static final int MAX_FRAME_COUNT = 5;

  private GeneratorFailures() {}

  /** Returns whether {@code result}, of {@link CallListener#onAttemptEnd}, is such a failure. */
  public static boolean isGeneratorFailure(String result) {
    return result.startsWith(PREFIX);
  }

  static String describeSocketFailure(Throwable failure) {
    return PREFIX
        + "cannot create a socket; raise 'ulimit -n' or use fewer connections: "
        + failure.getMessage();
  }

  static String describeCheckFailure(RuntimeException defect) {
    return PREFIX
        + "could not check a response: "
        + defect
        + Arrays.stream(defect.getStackTrace())
            .limit(MAX_FRAME_COUNT)
            .map(frame -> " at " + frame)
            .collect(Collectors.joining());
  }
}
