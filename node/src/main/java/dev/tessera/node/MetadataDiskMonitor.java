package dev.tessera.node;

import dev.tessera.protocol.cluster.NodeReport.MetadataDisk;
import dev.tessera.raft.jraft.JraftHost;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the free space of a node's metadata replicas for its heartbeats, which must not block.
 * The replicas' own samples end with the last replica, so they would never show that room has
 * returned.
 */
final class MetadataDiskMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataDiskMonitor.class);
  private static final long SAMPLE_PERIOD_MILLIS = 500;

  private final JraftHost host;
  private volatile @Nullable MetadataDisk report;
  private boolean hasLoggedFailure;

  private MetadataDiskMonitor(JraftHost host) {
    this.host = host;
  }

  /** Takes the first sample, which blocks, and starts the thread that takes the others. */
  static MetadataDiskMonitor start(JraftHost host) {
    MetadataDiskMonitor monitor = new MetadataDiskMonitor(host);
    monitor.sampleDisk();
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("metadata-disk").daemon().factory())
        .scheduleWithFixedDelay(
            monitor::sampleDisk, SAMPLE_PERIOD_MILLIS, SAMPLE_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    return monitor;
  }

  /** Returns the last sample, or null if none has succeeded. Callable from any thread. */
  @Nullable MetadataDisk getReport() {
    return report;
  }

  private void sampleDisk() {
    try {
      report = new MetadataDisk(host.readCapacityBytes(), host.readFreeBytes());
      hasLoggedFailure = false;
    } catch (IOException exception) {
      if (!hasLoggedFailure) {
        LOG.warn("Cannot read the free space of the metadata disk: {}", exception.toString());
      }
      hasLoggedFailure = true;
    }
  }
}
