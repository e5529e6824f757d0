package dev.tessera.metadata.balance;

import dev.tessera.disk.KeyValueStore;
import dev.tessera.disk.KeyValueView;
import dev.tessera.metadata.state.RangeRows;
import dev.tessera.protocol.KeyRange;
import dev.tessera.protocol.ObjectKey;
import dev.tessera.protocol.metadata.MetadataRpc.ScanPage;
import dev.tessera.protocol.metadata.MetadataRpc.ScanRequest;
import dev.tessera.protocol.metadata.UsageRpc.RangeUsage;

/**
 * Counts the objects of a small range, and estimates those of a large one from pages that are
 * spread evenly over its stored bytes. Its reads do not grow with the range.
 */
public final class RangeEstimator {
  /** About 16 MiB of rows, or 100,000 objects. */
  private static final int MAX_COUNTED_PAGE_COUNT = 64;

  private static final long MAX_COUNTED_STORED_BYTES = 32 << 20;
  private static final int SAMPLE_COUNT = 16;
  private static final int PAGES_PER_SAMPLE = 2;
  private static final int MAX_SIZE_CHANGE_PERCENT = 3;
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** The totals of the keys before {@code end}. */
  private record Pages(long objectCount, long objectBytes, ObjectKey end) {}

  private RangeEstimator() {}

  /** {@code view} is a snapshot of {@code store}, and owns {@code range}. */
  public static RangeUsage estimateUsage(KeyValueStore store, KeyValueView view, KeyRange range) {
    long totalBytes = RangeRows.estimateSize(store, range);
    Pages first =
        readPages(
            view,
            range,
            totalBytes <= MAX_COUNTED_STORED_BYTES ? MAX_COUNTED_PAGE_COUNT : PAGES_PER_SAMPLE);
    if (!first.end().isBefore(range.end())) {
      return new RangeUsage(first.objectCount(), first.objectBytes(), /* isExact= */ true);
    }
    KeyRange rest = new KeyRange(first.end(), range.end());
    for (int attempt = 1; ; attempt++) {
      long restBytes = RangeRows.estimateSize(store, rest);
      RangeUsage usage = extrapolateSamples(store, view, first, rest, restBytes);
      // A flush or a compaction can halve the stored bytes between two samples.
      long changedBytes = Math.abs(RangeRows.estimateSize(store, rest) - restBytes);
      if (changedBytes <= restBytes * MAX_SIZE_CHANGE_PERCENT / 100
          || attempt == MAX_ATTEMPT_COUNT) {
        return usage;
      }
    }
  }

  private static RangeUsage extrapolateSamples(
      KeyValueStore store, KeyValueView view, Pages first, KeyRange rest, long restBytes) {
    double objectCount = first.objectCount();
    double objectBytes = first.objectBytes();
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      long tailBytes = restBytes * (2L * index + 1) / (2 * SAMPLE_COUNT);
      KeyRange tail = SizeSplit.findTail(store, rest, tailBytes, restBytes / (8 * SAMPLE_COUNT));
      Pages sample = readPages(view, tail, PAGES_PER_SAMPLE);
      long sampleBytes = RangeRows.estimateSize(store, new KeyRange(tail.start(), sample.end()));
      // Each sample stands for an equal part of the stored bytes, however well its rows compress.
      // Both sizes include replaced and deleted rows.
      double factor = sampleBytes == 0 ? 1 : (double) restBytes / SAMPLE_COUNT / sampleBytes;
      objectCount += factor * sample.objectCount();
      objectBytes += factor * sample.objectBytes();
    }
    return new RangeUsage(Math.round(objectCount), Math.round(objectBytes), /* isExact= */ false);
  }

  private static Pages readPages(KeyValueView view, KeyRange range, int maxPageCount) {
    long objectCount = 0;
    long objectBytes = 0;
    long sequenceLimit = 0;
    ObjectKey end = range.start();
    for (int count = 0; count < maxPageCount && end.isBefore(range.end()); count++) {
      ScanPage page =
          RangeRows.scanPage(
              view, new ScanRequest(0, new KeyRange(end, range.end()), false, sequenceLimit), 0);
      objectCount += page.objectCount();
      objectBytes += page.objectBytes();
      sequenceLimit = page.sequenceLimit();
      end = page.end();
    }
    return new Pages(objectCount, objectBytes, end);
  }
}
