package dev.tessera.rpc.batch;

/** Decides how long the items of a process wait for others. Thread-safe. */
public interface BatchPolicy {
  /** Returns the least time between two flushes of a shared {@link BatchLoop}, or 0. */
  long getDelayNanos();

  /** Returns whether additional calls cost less than a round trip, even without a delay. */
  boolean areCallsCheap();

  /** Returns a meter for the requests of one event loop, which this policy may sample. */
  default RequestMeter createMeter() {
    return new RequestMeter(() -> {});
  }
}
