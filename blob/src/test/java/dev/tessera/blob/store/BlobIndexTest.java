package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.protocol.blob.BlobRef;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobIndexTest {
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
