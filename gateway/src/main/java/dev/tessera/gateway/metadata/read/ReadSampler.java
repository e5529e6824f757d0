package dev.tessera.gateway.metadata.read;

import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.Query;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Samples the keys of reads, from which a leader learns where to split its ranges. The keys travel
 * with the next refill. If every read is a hit, that is one of {@link CacheAudit}.
 */
final class ReadSampler {
  /** A prime, so that few cyclic access patterns have keys that are never sampled. */
  private static final int READS_PER_SAMPLE = 13;

  private static final int MAX_KEY_COUNT = 128;

  private final Deque<ObjectKey> keys = new ArrayDeque<>();
  private int skippedCount;

  void recordRead(Query query) {
    if (++skippedCount == READS_PER_SAMPLE) {
      skippedCount = 0;
      if (keys.size() == MAX_KEY_COUNT) {
        keys.removeFirst();
      }
      keys.addLast(query.getStart());
    }
  }

  List<ObjectKey> takeKeys() {
    List<ObjectKey> taken = List.copyOf(keys);
    keys.clear();
    return taken;
  }
}
