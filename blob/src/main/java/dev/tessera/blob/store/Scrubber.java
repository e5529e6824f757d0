package dev.tessera.blob.store;

import dev.tessera.blob.store.BlobIndex.Property;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies every live record and footer on the disk, so that corruption is repaired before it is
 * needed.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  private final BlobStore store;
  private final BlobIndex index;
  private final SegmentReader reader;
  private final Throttle throttle;
  private final Counter byteCounter;
  private volatile double passSeconds;
  private volatile long remainingBytes;

  public Scrubber(BlobStore store, long bytesPerSecond, MeterRegistry metrics) {
    this.store = store;
    index = store.getIndex();
    reader = new SegmentReader(store);
    throttle = new Throttle(bytesPerSecond);
    byteCounter = metrics.counter("tessera.blob.scrubbed.bytes");
    metrics.gauge("tessera.blob.scrub.pass.seconds", this, scrubber -> scrubber.passSeconds);
    metrics.gauge("tessera.blob.scrub.remaining.bytes", this, scrubber -> scrubber.remainingBytes);
  }

  /** Returns the live bytes that the running pass has yet to verify. Thread-safe. */
  public long getRemainingBytes() {
    return remainingBytes;
  }

  public Throttle getThrottle() {
    return throttle;
  }

  /** Verifies the segments that exist now. A pass that a restart interrupted is continued. */
  public void scrubSegments() throws InterruptedException {
    int scrubbedId = index.getProperty(Property.SCRUBBED_SEGMENT_ID);
    List<SegmentState> segments =
        index.listSegments().stream().sorted(Comparator.comparingInt(SegmentState::id)).toList();
    long totalBytes = sumLiveBytes(segments);
    List<SegmentState> remaining =
        segments.stream().filter(segment -> segment.id() > scrubbedId).toList();
    remainingBytes = sumLiveBytes(remaining);
    long startNanos = System.nanoTime();
    long verifiedBytes = 0;
    for (SegmentState segment : remaining) {
      scrubSegment(segment);
      index.setProperty(Property.SCRUBBED_SEGMENT_ID, segment.id());
      verifiedBytes += segment.liveBytes();
      remainingBytes = Math.max(0, remainingBytes - segment.liveBytes());
      if (verifiedBytes > 0) {
        // Extrapolated, because a pass over a large disk may outlast the process.
        passSeconds = (System.nanoTime() - startNanos) / 1e9 * totalBytes / verifiedBytes;
      }
    }
    index.setProperty(Property.SCRUBBED_SEGMENT_ID, 0);
    LOG.info("Scrubbed liveBytes={} with passSeconds={}", totalBytes, Math.round(passSeconds));
  }

  private static long sumLiveBytes(List<SegmentState> segments) {
    return segments.stream().mapToLong(SegmentState::liveBytes).sum();
  }

  private void scrubSegment(SegmentState segment) throws InterruptedException {
    reader.readSegment(
        segment.id(),
        (_, byteCount) -> {
          byteCounter.increment(byteCount);
          throttle.acquireBytes(byteCount);
          return true;
        });
    // The live bytes are read again, because compaction may have removed the file meanwhile.
    if (segment.footerLength() > 0
        && reader.readFooter(segment.id()) == null
        && index.getSegment(segment.id()).liveBytes() > 0) {
      LOG.warn("The footer of segmentId={} is corrupt, so it will be rewritten", segment.id());
      store.getCorruptFooterIds().add(segment.id());
    }
  }
}
