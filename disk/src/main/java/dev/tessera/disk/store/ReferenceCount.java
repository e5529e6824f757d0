package dev.tessera.disk.store;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts the users of a native object, and releases the object after the last. */
final class ReferenceCount {
  private final AtomicInteger count = new AtomicInteger(1);
  private final Runnable releaseObject;

  /** Starts with one reference, which belongs to the caller. */
  ReferenceCount(Runnable releaseObject) {
    this.releaseObject = releaseObject;
  }

  /** Adds a reference, unless the object has been released. */
  boolean tryRetain() {
    return count.getAndUpdate(current -> current == 0 ? 0 : current + 1) != 0;
  }

  void release() {
    if (count.decrementAndGet() == 0) {
      releaseObject.run();
    }
  }
}
