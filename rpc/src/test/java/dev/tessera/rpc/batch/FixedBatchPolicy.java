package dev.tessera.rpc.batch;

/** A policy that ignores the load. */
public record FixedBatchPolicy(long delayNanos, boolean areCallsCheap) implements BatchPolicy {
  public static final BatchPolicy IDLE = new FixedBatchPolicy(0, true);

  @Override
  public long getDelayNanos() {
    return delayNanos;
  }
}
