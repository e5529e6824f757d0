package dev.tessera.blob.store;

import dev.tessera.blob.store.BlobIndex.Commit;
import dev.tessera.blob.store.BlobIndex.NewRecord;
import dev.tessera.disk.DurableFiles;
import dev.tessera.protocol.blob.BlobRef;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Indexes and seals the segments that a crash left open, or all after the loss of the index. It
 * reads a segment's footer, or without an intact one, its records. A record that it cannot parse
 * stays absent, so the comparison with the peers that follows every start copies it.
 */
final class SegmentRecovery {
  /** Exceeds the last commit of a segment, so any byte beyond it is garbage. */
  private static final int MAX_OVERSHOOT_BYTES = 2 * BlobLog.MAX_COMMIT_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(SegmentRecovery.class);

  private final BlobStore store;
  private final SegmentReader reader;
  private final int maxLength;

  SegmentRecovery(BlobStore store, int segmentBytes) {
    this.store = store;
    reader = new SegmentReader(store);
    maxLength = segmentBytes + MAX_OVERSHOOT_BYTES;
  }

  /** Returns whether the file of an open segment is missing, with records that may be unknown. */
  boolean recoverSegments() throws IOException {
    for (int segmentId : store.getFiles().listSegmentIds()) {
      if (store.getIndex().getSegment(segmentId).sealed()) {
        continue;
      }
      try {
        // The length of an open segment does not show whether its indexed part is complete.
        reader.readSegment(segmentId, (_, _) -> true);
        if (!indexFooter(segmentId)) {
          indexTail(segmentId);
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while verifying segmentId=" + segmentId);
      }
    }
    List<SegmentState> missing =
        store.getIndex().listSegments().stream().filter(segment -> !segment.sealed()).toList();
    for (SegmentState segment : missing) {
      LOG.warn("The file of the open segmentId={} is missing", segment.id());
      store
          .getIndex()
          .addCommit(new Commit(segment.id(), segment.length(), segment.length(), true, List.of()));
    }
    store.getIndex().indexQueuedCommits();
    return !missing.isEmpty();
  }

  /**
   * Indexes and seals a segment from its footer, and leaves its records to the {@link
   * SegmentChecker}. Returns false if it has no intact footer.
   */
  private boolean indexFooter(int segmentId) throws InterruptedException {
    SegmentFooter footer = reader.readFooter(segmentId);
    int indexedLength = store.getIndex().getSegment(segmentId).length();
    int length = (int) store.getFiles().readLength(segmentId);
    if (footer == null || length - footer.length() < indexedLength) {
      return false;
    }
    List<NewRecord> records =
        selectRecords(
            footer.records().stream()
                .filter(record -> record.location().offset() >= indexedLength)
                .toList());
    store.getIndex().requestVerification(segmentId);
    indexCommit(
        new Commit(
            segmentId, indexedLength, length, true, records, footer.length(), footer.volumeId()));
    return true;
  }

  /**
   * Returns the records to index. A repair or a compaction leaves two records of one blob, and a
   * footer does not tell which is intact, so the one that was found first is verified.
   */
  private List<NewRecord> selectRecords(List<LocatedBlob> records) throws InterruptedException {
    Map<BatchKey, BatchRow> rows = new HashMap<>();
    List<NewRecord> selected = new ArrayList<>();
    for (LocatedBlob record : records) {
      BlobRef blob = record.blob();
      BatchRow row = rows.computeIfAbsent(BatchKey.of(blob), store.getIndex()::readStoredRow);
      BlobLocation current = row.getLocation(blob.getSlot());
      if (current == null
          || (current.length() == blob.length()
              && !reader.verifyRecord(new LocatedBlob(blob, current))
              && reader.verifyRecord(record))) {
        selected.add(new NewRecord(blob, record.location(), current));
        row.setLocation(blob.getSlot(), record.location());
      }
    }
    return selected;
  }

  private void indexCommit(Commit commit) {
    store.getIndex().addCommit(commit);
    store.getIndex().indexQueuedCommits();
  }

  /** Indexes the records after a segment's indexed length, and seals it with any torn tail. */
  private void indexTail(int segmentId) throws IOException, InterruptedException {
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
          selectRecords(SegmentFormat.parseRecords(segmentId, indexedLength, salt, tail.flip()));
      indexCommit(
          new Commit(segmentId, indexedLength, indexedLength + tail.capacity(), true, records));
      LOG.info("Recovered segmentId={}: recordCount={}", segmentId, records.size());
    }
  }
}
