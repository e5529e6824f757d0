package dev.tessera.protocol.task;

import org.jspecify.annotations.Nullable;

/**
 * One background task of a node.
 *
 * @param runningMillis the age of the step that is running, or 0 between two steps
 * @param stepCount the steps that this process has completed
 * @param failureCount the failed steps since the last completed one
 * @param failure the message of the last of those, or an empty string
 * @param backlog null if the task does not measure its remaining work
 * @param bytesPerSecond the rate limit, or 0 if the task has none that can be changed
 * @param disk the data directory on which it works, or an empty string
 */
public record TaskStatus(
    String name,
    long runningMillis,
    long stepCount,
    int failureCount,
    String failure,
    @Nullable Backlog backlog,
    long bytesPerSecond,
    String disk) {
  public TaskStatus(
      String name,
      long runningMillis,
      long stepCount,
      int failureCount,
      String failure,
      @Nullable Backlog backlog,
      long bytesPerSecond) {
    this(name, runningMillis, stepCount, failureCount, failure, backlog, bytesPerSecond, "");
  }

  /** The remaining work, in a {@code unit} such as {@link #BYTES} or {@code "volumes"}. */
  public record Backlog(long count, String unit) {
    public static final String BYTES = "bytes";
  }
}
