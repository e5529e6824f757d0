package dev.tessera.blob.store;

import dev.tessera.blob.store.BlobIndex.NewRecord;
import dev.tessera.disk.DurableFiles;
import dev.tessera.protocol.blob.BlobRef;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Indexes and seals the segments that a crash left open. A record that it cannot parse stays
 * absent, so the comparison with the peers that follows every start copies it.
 */
final class SegmentRecovery {
  /** Exceeds the last commit of a segment, so any byte beyond it is garbage. */
  private static final int MAX_OVERSHOOT_BYTES = 2 * BlobLog.MAX_COMMIT_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(SegmentRecovery.class);

  private final BlobStore store;
  private final int maxLength;

  SegmentRecovery(BlobStore store, int segmentBytes) {
    this.store = store;
    maxLength = segmentBytes + MAX_OVERSHOOT_BYTES;
  }

  /** Returns whether the file of an open segment is missing, with records that may be unknown. */
  boolean recoverSegments() throws IOException {
    SegmentReader reader = new SegmentReader(store);
    for (int segmentId : store.getFiles().listSegmentIds()) {
      if (store.getIndex().getSegment(segmentId).sealed()) {
        continue;
      }
      try {
        // The length of an open segment does not show whether its indexed part is complete.
        reader.readSegment(segmentId, (_, _) -> true);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while verifying segmentId=" + segmentId);
      }
      indexTail(segmentId);
    }
    List<SegmentState> missing =
        store.getIndex().listSegments().stream().filter(segment -> !segment.sealed()).toList();
    for (SegmentState segment : missing) {
      LOG.warn("The file of the open segmentId={} is missing", segment.id());
      store
          .getIndex()
          .addCommit(
              new BlobIndex.Commit(
                  segment.id(), segment.length(), segment.length(), true, List.of()));
    }
    store.getIndex().indexQueuedCommits();
    return !missing.isEmpty();
  }

  /** Indexes the records after a segment's indexed length, and seals it with any torn tail. */
  private void indexTail(int segmentId) throws IOException {
    SegmentFiles files = store.getFiles();
    int indexedLength = store.getIndex().getSegment(segmentId).length();
    try (FileChannel segment = files.openCached(segmentId)) {
      // A killed process may have written records without synchronizing them.
      files.syncBlocks(segment);
      ByteBuffer tail =
          ByteBuffer.allocate(
              Math.max(0, Math.clamp(segment.size(), 0, maxLength) - indexedLength));
      int salt = 0;
      try {
        salt = SegmentFormat.readSalt(segment);
        for (int end = 0; end < tail.capacity(); end = tail.position()) {
          // The JDK reads into the heap through a direct buffer of the same size, and keeps that.
          tail.limit(Math.min(tail.capacity(), end + BlobRef.MAX_SMALL_LENGTH));
          DurableFiles.readFully(segment, tail, (long) indexedLength + end);
        }
      } catch (IOException failure) {
        if (!segment.isOpen()) {
          throw failure;
        }
        LOG.warn(
            "Cannot read segmentId={} from offset={}",
            segmentId,
            indexedLength + tail.position(),
            failure);
      }
      List<NewRecord> records =
          SegmentFormat.parseRecords(segmentId, indexedLength, salt, tail.flip()).stream()
              .map(record -> new NewRecord(record.blob(), record.location(), null))
              .toList();
      store
          .getIndex()
          .addCommit(
              new BlobIndex.Commit(
                  segmentId, indexedLength, indexedLength + tail.capacity(), true, records));
      store.getIndex().indexQueuedCommits();
      LOG.info("Recovered segmentId={}: recordCount={}", segmentId, records.size());
    }
  }
}
