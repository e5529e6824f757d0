package dev.tessera.rpc.netty;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.LongAdder;

/** Counts the socket writes of all internal connections of this process. */
public final class TransportMetrics {
  private static final LongAdder FLUSH_COUNT = new LongAdder();

  private TransportMetrics() {}

  public static void bindTo(MeterRegistry metrics) {
    FunctionCounter.builder("tessera.rpc.flushes", FLUSH_COUNT, LongAdder::sum).register(metrics);
  }

  static void recordFlush() {
    FLUSH_COUNT.increment();
  }
}
