package dev.tessera.loadtest.workload;

import dev.tessera.loadtest.client.Call;

/** A call that checks its own response, and describes itself for statistics and the history. */
public interface Request extends Call {
  Operation getOperation();

  @Override
  default boolean isRead() {
    return getOperation().isRead();
  }

  /** Returns the key or prefix. */
  String getName();

  /** Classifies a read that has just ended. {@code startNanos} is its intended start. */
  default WriteOverlap findWriteOverlap(long startNanos) {
    return WriteOverlap.NONE;
  }

  /** Returns the object bytes that the request transferred. */
  default long getByteCount() {
    return 0;
  }

  /** Returns the objects that the request read, wrote, listed or deleted. */
  default int getObjectCount() {
    return 1;
  }

  /** Appends JSON members, each after a comma, with the versions that an attempt sent or saw. */
  default void appendVersions(StringBuilder json, boolean isSuccess) {}
}
