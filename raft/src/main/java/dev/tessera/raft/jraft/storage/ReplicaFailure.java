package dev.tessera.raft.jraft.storage;

import dev.tessera.disk.CorruptDataException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The first error of a replica. From then on the replica sends, serves and applies nothing. */
public final class ReplicaFailure {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFailure.class);

  private final String groupName;
  private final CompletableFuture<Throwable> cause = new CompletableFuture<>();
  private volatile boolean corrupt;

  public ReplicaFailure(String groupName) {
    this.groupName = groupName;
  }

  /** Callable from any thread, under any lock. */
  public void report(Throwable failure) {
    if (failure instanceof CorruptDataException) {
      corrupt = true;
    }
    if (cause.complete(failure)) {
      LOG.error("Stopping the replica of group={}", groupName, failure);
    }
  }

  /** Runs {@code operation} unless the replica has failed, and returns whether it succeeded. */
  public boolean tryRun(DiskOperation operation) {
    if (hasFailed()) {
      return false;
    }
    try {
      operation.run();
      return true;
    } catch (IOException | RuntimeException failure) {
      report(failure);
      return false;
    }
  }

  public boolean hasFailed() {
    return cause.isDone();
  }

  public boolean isCorrupt() {
    return corrupt;
  }

  public CompletableFuture<Throwable> getCause() {
    return cause;
  }

  public interface DiskOperation {
    void run() throws IOException;
  }
}
