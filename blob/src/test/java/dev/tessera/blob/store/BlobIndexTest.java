package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.protocol.blob.BlobRef;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobIndexTest {
  private static BlobRef addBlob(BlobIndex index, int generation, int batchId) {
    BlobRef blob = BlobRef.of(1, generation, batchId, 0, 100);
    BlobLocation location = new BlobLocation(batchId, 0, blob.length());
    index.addCommit(
        new BlobIndex.Commit(
            batchId,
            0,
            location.getRecordLength(),
            false,
            List.of(new BlobIndex.NewRecord(blob, location, null))));
    index.indexQueuedCommits();
    return blob;
  }

  @Test
  void aBlobThatArrivesDuringOrAfterASweepIsAboveTheWatermark(@TempDir Path directory) {
    try (BlobIndex index = new BlobIndex(directory)) {
      addBlob(index, 1, 1);
      assertThat(index.startSweep(1)).isZero();
      addBlob(index, 5, 2);
      index.raiseSweptGeneration(1, 9);
      assertThat(index.startSweep(1)).isEqualTo(5);
      index.raiseSweptGeneration(1, 9);
      assertThat(index.startSweep(1)).isEqualTo(9);

      addBlob(index, 3, 3);
    }
    try (BlobIndex index = new BlobIndex(directory)) {
      assertThat(index.startSweep(1)).isEqualTo(3);
    }
  }

  @Test
  void purgingVisitsOnlyRowsThatHaveNothingButTombstones(@TempDir Path directory) {
    try (BlobIndex index = new BlobIndex(directory)) {
      List<BlobRef> blobs =
          List.of(addBlob(index, 1, 1), addBlob(index, 1, 2), addBlob(index, 1, 3));
      index.deleteBlobs(blobs.subList(1, 3), _ -> false);
      List<Long> visitedIds = new ArrayList<>();

      for (int round = 0; round < 2; round++) {
        index.purgeTombstones(key -> visitedIds.add(key.batchId()) && key.batchId() == 2);
      }

      assertThat(visitedIds).containsExactly(2L, 3L, 3L);
      assertThat(index.readStates(blobs))
          .containsExactly(BlobState.STORED, BlobState.ABSENT, BlobState.TOMBSTONE);
    }
  }

  @Test
  void keepsQueuedCommitsWhenAnUpdateFails(@TempDir Path directory) {
    BlobRef blob = new BlobRef(1, 0, 0, 100);
    BlobLocation location = new BlobLocation(1, 0, blob.length());
    AtomicBoolean failing = new AtomicBoolean(true);
    List<BlobIndex.NewRecord> records =
        new AbstractList<>() {
          @Override
          public BlobIndex.NewRecord get(int index) {
            if (failing.get()) {
              throw new UncheckedIOException(new IOException("No space left on device"));
            }
            return new BlobIndex.NewRecord(blob, location, null);
          }

          @Override
          public int size() {
            return 1;
          }
        };
    try (BlobIndex index = new BlobIndex(directory)) {
      index.addCommit(new BlobIndex.Commit(1, 0, location.getRecordLength(), false, records));
      assertThatThrownBy(index::indexQueuedCommits).isInstanceOf(UncheckedIOException.class);

      failing.set(false);
      assertThat(index.readRow(BatchKey.of(blob)).getLocation(blob.getSlot())).isEqualTo(location);
    }
  }
}
