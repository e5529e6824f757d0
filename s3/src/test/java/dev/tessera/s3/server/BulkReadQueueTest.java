package dev.tessera.s3.server;

import static dev.tessera.s3.server.BulkReadQueue.MAX_WAIT_NANOS;
import static dev.tessera.s3.server.BulkReadQueue.MIN_BULK_READ_BYTES;
import static dev.tessera.s3.server.BulkReadQueue.QUANTUM_READ_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A model of an event loop whose uploads always have bytes in their sockets. */
class BulkReadQueueTest {
  private static final int UPLOAD_COUNT = 64;

  private final List<Runnable> timers = new ArrayList<>();
  private final List<Integer> readableUploads = new ArrayList<>();
  private final int[] readCounts = new int[UPLOAD_COUNT];
  private long nowNanos;
  private final BulkReadQueue queue = new BulkReadQueue(timers::add, () -> nowNanos);

  @Test
  void neverDelaysALoneUpload() {
    readableUploads.add(0);

    for (int iteration = 0; iteration < 100; iteration++) {
      assertThat(runIteration(5)).isEqualTo(1);
    }
  }

  @Test
  void readsAFewUploadsInEachIterationAndAllEquallyOften() {
    startUploads();

    for (int iteration = 0; iteration < 10 * UPLOAD_COUNT; iteration++) {
      assertThat(runIteration(1)).isBetween(1, 2 * QUANTUM_READ_COUNT);
    }

    assertThat(IntStream.of(readCounts).boxed())
        .allSatisfy(count -> assertThat(count).isBetween(20, 23));
  }

  @Test
  void givesUploadsOneReadForEachOtherRead() {
    startUploads();
    runIteration(20);

    assertThat(runIteration(20)).isEqualTo(20);
  }

  @Test
  void boundsTheWaitOfAnUpload() {
    startUploads();
    nowNanos += MAX_WAIT_NANOS;
    runIteration(0);

    assertThat(runIteration(0)).isGreaterThanOrEqualTo(UPLOAD_COUNT - 2 * QUANTUM_READ_COUNT);
  }

  private void startUploads() {
    IntStream.range(0, UPLOAD_COUNT).forEach(readableUploads::add);
    runIteration(0);
  }

  /** Returns the number of bulk reads. */
  private int runIteration(int otherReadCount) {
    List<Integer> uploads = List.copyOf(readableUploads);
    for (Integer upload : uploads) {
      readCounts[upload]++;
      if (!queue.recordRead(MIN_BULK_READ_BYTES)) {
        readableUploads.remove(/* element */ upload);
        queue.addWaiter(() -> readableUploads.add(upload));
      }
    }
    for (int index = 0; index < otherReadCount; index++) {
      assertThat(queue.recordRead(0)).isTrue();
    }
    List<Runnable> dueTimers = List.copyOf(timers);
    timers.clear();
    dueTimers.forEach(Runnable::run);
    return uploads.size();
  }
}
