package dev.tessera.blob.store;

import dev.tessera.blob.store.BlobIndex.Property;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/** Verifies every live record on the disk, so that corruption is repaired before it is needed. */
public final class Scrubber {
  private final BlobIndex index;
  private final SegmentReader reader;
  private final Throttle throttle;
  private final Counter byteCounter;

  public Scrubber(BlobStore store, long bytesPerSecond, MeterRegistry metrics) {
    index = store.getIndex();
    reader = new SegmentReader(store);
    throttle = new Throttle(bytesPerSecond);
    byteCounter = metrics.counter("tessera.blob.scrubbed.bytes");
  }

  /** Verifies the segments that exist now. A pass that a restart interrupted is continued. */
  public void scrubSegments() throws InterruptedException {
    int scrubbedId = index.getProperty(Property.SCRUBBED_SEGMENT_ID);
    List<Integer> segmentIds =
        index.listSegments().stream()
            .map(SegmentState::id)
            .filter(id -> id > scrubbedId)
            .sorted()
            .toList();
    for (int segmentId : segmentIds) {
      reader.readSegment(
          segmentId,
          (_, byteCount) -> {
            byteCounter.increment(byteCount);
            throttle.acquireBytes(byteCount);
            return true;
          });
      index.setProperty(Property.SCRUBBED_SEGMENT_ID, segmentId);
    }
    index.setProperty(Property.SCRUBBED_SEGMENT_ID, 0);
  }
}
