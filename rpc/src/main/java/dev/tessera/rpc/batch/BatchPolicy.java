package dev.tessera.rpc.batch;

/** Decides how long the items of a process wait for others. Thread-safe. */
public interface BatchPolicy {
  /** Returns the least time between two flushes of a shared {@link BatchLoop}, or 0. */
  long getDelayNanos();

  /** Returns whether requests are so rare that an additional call is cheaper than a round trip. */
  boolean isIdle();

  /** Returns a meter for the requests of one event loop, which this policy may sample. */
  default RequestMeter createMeter() {
    return new RequestMeter();
  }
}
