package dev.tessera.blob.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentFilesTest {
  /** Only a channel with direct I/O rejects a transfer of one byte. */
  @ParameterizedTest
  @CsvSource({"512, true", "4096, true", "16384, false", "131072, false"})
  void requiresAlignmentOnlyIfCommitsAreAlignedToTheBlockSize(
      long blockSize, boolean expectsDirectIo, @TempDir Path directory) throws IOException {
    SegmentFiles files = new SegmentFiles(directory, blockSize);
    try (FileChannel created = files.createSegment(1);
        FileChannel reader = files.openUncached(1);
        FileChannel spare = files.createSpare(1);
        FileChannel reused = files.reuseSpare(1, 2)) {
      for (FileChannel writer : new FileChannel[] {created, spare, reused}) {
        IOException failure = catchIOException(() -> writer.write(ByteBuffer.allocate(1), 1));
        assertThat(failure != null).isEqualTo(expectsDirectIo);
      }
      IOException failure = catchIOException(() -> reader.read(ByteBuffer.allocate(1), 1));
      assertThat(failure != null).isEqualTo(expectsDirectIo);
    }
  }
}
