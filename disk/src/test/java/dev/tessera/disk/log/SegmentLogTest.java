package dev.tessera.disk.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessera.disk.CorruptDataException;
import dev.tessera.disk.FileDamage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentLogTest {
  private static final int SEGMENT_BYTES = 1000;
  private static final int PAYLOAD_BYTES = 100;
  private static final int RECORD_BYTES = RecordHeader.BYTES + PAYLOAD_BYTES;

  @TempDir Path directory;
  private SegmentLog log;

  @BeforeEach
  void createLog() throws IOException {
    SegmentLog.create(directory);
    log = SegmentLog.open(directory, SEGMENT_BYTES, _ -> {});
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  @Test
  void keepsAllocatedBlocksBeyondItsLastRecord() throws IOException {
    log.close();
    log = SegmentLog.open(directory, 16 << 20, _ -> {});

    for (int count = 0; count < 30; count++) {
      log.append(List.of(new byte[100_000]));

      assertThat(log.countFileBytes() - log.countBytesAfter(0))
          .isGreaterThanOrEqualTo(SegmentWriter.MIN_HEADROOM_BYTES);
    }
  }

  @Test
  void matchesAModelUnderRandomOperations() throws IOException {
    Random random = new Random(1);
    TreeMap<Long, byte[]> model = new TreeMap<>();
    long firstIndex = 1;
    for (int step = 0; step < 400; step++) {
      long nextIndex = firstIndex + model.size();
      int operation = random.nextInt(40);
      if (operation < 28) {
        List<byte[]> batch = new ArrayList<>();
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
          // Equal lengths align new records with stale ones.
          byte[] payload = new byte[PAYLOAD_BYTES];
          random.nextBytes(payload);
          model.put(nextIndex + batch.size(), payload);
          batch.add(payload);
        }
        log.append(batch);
      } else if (operation < 32) {
        long lastIndexKept = random.nextLong(firstIndex - 1, nextIndex);
        log.truncateSuffix(lastIndexKept);
        model.tailMap(lastIndexKept, false).clear();
      } else if (operation < 36) {
        firstIndex = random.nextLong(firstIndex, nextIndex + 1);
        log.truncatePrefix(firstIndex);
        model.headMap(firstIndex).clear();
      } else if (operation < 37) {
        firstIndex += random.nextInt(30);
        log.reset(firstIndex);
        model.clear();
      } else {
        reopenLog();
      }
      assertThat(log.getFirstIndex()).isLessThanOrEqualTo(firstIndex);
      assertThat(log.getLastIndex()).isEqualTo(firstIndex + model.size() - 1);
      assertThat(log.countBytesAfter(firstIndex - 1)).isEqualTo((long) model.size() * RECORD_BYTES);
      assertThat(log.read(log.getLastIndex() + 1)).isNull();
      for (Map.Entry<Long, byte[]> entry : model.entrySet()) {
        assertThat(log.read(entry.getKey())).isEqualTo(entry.getValue());
      }
    }
  }

  @Test
  void recyclesReleasedSegments() throws IOException {
    for (int batch = 0; batch < 50; batch++) {
      appendBatch(8);
      log.truncatePrefix(Math.max(1, log.getLastIndex() - 8));
    }
    assertThat(listSegments()).hasSizeLessThanOrEqualTo(3);
  }

  @Test
  void dropsATornBatchWhoseLaterRecordsReachedTheDisk() throws IOException {
    appendBatch(2);
    byte[] earlierMarker = Files.readAllBytes(directory.resolve(SyncMarkerFile.NAME));
    appendBatch(3);
    FileDamage.flipByte(listSegments().getLast(), 2 * RECORD_BYTES + 50);
    // The marker follows the fsync, so a torn batch has none.
    Files.write(directory.resolve(SyncMarkerFile.NAME), earlierMarker);
    reopenLog();
    assertThat(log.getLastIndex()).isEqualTo(2);

    appendBatch(1);
    reopenLog();
    assertThat(log.getLastIndex()).isEqualTo(3);
  }

  @Test
  void reportsDamageToAnyByteBeforeTheLastBatch() throws IOException {
    appendBatch(1);
    appendBatch(1);
    Path segment = listSegments().getLast();
    for (int offset = 0; offset < RECORD_BYTES; offset++) {
      FileDamage.flipByte(segment, offset);
      assertThatThrownBy(() -> log.read(1)).isInstanceOf(CorruptDataException.class);
      assertThatThrownBy(this::reopenLog).isInstanceOf(CorruptDataException.class);
      FileDamage.flipByte(segment, offset);
    }
  }

  @Test
  void reportsDamageToAnyByteOfTheLastSyncedBatch() throws IOException {
    appendBatch(1);
    appendBatch(2);
    Path segment = listSegments().getLast();
    for (int offset = RECORD_BYTES; offset < 3 * RECORD_BYTES; offset++) {
      FileDamage.flipByte(segment, offset);
      assertThatThrownBy(this::reopenLog).isInstanceOf(CorruptDataException.class);
      FileDamage.flipByte(segment, offset);
    }
    reopenLog();
    assertThat(log.getLastIndex()).isEqualTo(3);
  }

  /** The segment equals that of {@link #dropsATornBatchWhoseLaterRecordsReachedTheDisk}. */
  @Test
  void reportsDamageToASyncedBatchWhoseMarkerWasLost() throws IOException {
    appendBatch(2);
    appendBatch(3);
    FileDamage.flipByte(listSegments().getLast(), 2 * RECORD_BYTES + 50);
    FileDamage.flipByte(listSegments().getLast(), 5 * RECORD_BYTES);
    assertThatThrownBy(this::reopenLog).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void reportsALastBatchOfWhichNoByteIsLeft() throws IOException {
    appendBatch(2);
    byte[] earlierContent = Files.readAllBytes(listSegments().getLast());
    appendBatch(3);
    Files.write(listSegments().getLast(), earlierContent);

    assertThatThrownBy(this::reopenLog).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void keepsEveryRecordIfTheMarkerIsTornOrMissing() throws IOException {
    Path marker = directory.resolve(SyncMarkerFile.NAME);
    for (int offset = 0; offset < RecordHeader.BYTES; offset++) {
      appendBatch(1);
      FileDamage.flipByte(marker, offset);
      reopenLog();
    }
    appendBatch(1);
    Files.delete(marker);
    reopenLog();

    assertThat(log.getLastIndex()).isEqualTo(RecordHeader.BYTES + 1);
  }

  @Test
  void reportsAnUnreadableSegmentAsCorrupt() throws IOException {
    appendBatch(1);
    FileDamage.makeUnreadable(listSegments().getLast());
    assertThatThrownBy(() -> log.read(1)).isInstanceOf(CorruptDataException.class);
    assertThatThrownBy(this::reopenLog).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void reportsAMissingSegment() throws IOException {
    for (int batch = 0; batch < 3; batch++) {
      appendBatch(8);
    }
    Files.delete(listSegments().get(1));
    assertThatThrownBy(this::reopenLog).isInstanceOf(CorruptDataException.class);
  }

  private void appendBatch(int recordCount) throws IOException {
    log.append(Collections.nCopies(recordCount, new byte[PAYLOAD_BYTES]));
  }

  private List<Path> listSegments() throws IOException {
    return FileDamage.findFiles(directory, ".log");
  }

  private void reopenLog() throws IOException {
    log.close();
    log = SegmentLog.open(directory, SEGMENT_BYTES, _ -> {});
  }
}
