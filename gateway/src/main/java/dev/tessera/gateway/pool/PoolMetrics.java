package dev.tessera.gateway.pool;

import dev.tessera.protocol.pool.PoolRpc;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Counts what became of the tasks that have another owner. Thread-safe. */
final class PoolMetrics {
  /** Why such a task has not stayed with its owner. All but the first then run directly. */
  enum BypassReason {
    /** The owner was dead, slow or suspected when the task started, and its substitute was not. */
    SUBSTITUTED,
    /** Both were. */
    UNAVAILABLE,
    /** The owner had more than its share of this gateway's tasks. */
    HOT,
    /** An exchange was overdue, or failed. */
    OVERDUE,
    DECLINED,
    TIMEOUT
  }

  private static final String COMPLETIONS_NAME = "tessera.pool.forwarded.tasks";

  private final Counter reads;
  private final Counter blobs;
  private final Counter writes;
  private final Map<BypassReason, Counter> bypasses = new EnumMap<>(BypassReason.class);

  PoolMetrics(MeterRegistry metrics) {
    reads = metrics.counter(COMPLETIONS_NAME, "kind", "read");
    blobs = metrics.counter(COMPLETIONS_NAME, "kind", "blob");
    writes = metrics.counter(COMPLETIONS_NAME, "kind", "write");
    for (BypassReason reason : BypassReason.values()) {
      bypasses.put(
          reason,
          metrics.counter(
              "tessera.pool.bypassed.tasks", "reason", reason.name().toLowerCase(Locale.ROOT)));
    }
  }

  void countCompletion(PoolRpc.Task task) {
    Counter counter =
        switch (task) {
          case PoolRpc.Read _ -> reads;
          case PoolRpc.StoreBlob _ -> blobs;
          case PoolRpc.RelayWrite _ -> writes;
        };
    counter.increment();
  }

  void countBypass(BypassReason reason) {
    Objects.requireNonNull(bypasses.get(reason)).increment();
  }
}
