package dev.tessera.gateway.blob;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class UploadGenerationsTest {
  private final AtomicInteger current = new AtomicInteger();
  private final UploadGenerations generations = new UploadGenerations(current);

  @Test
  void leasesNothingForUploadsWithoutBlobs() {
    Runnable endUpload = generations.beginUpload();
    assertThat(generations.getLowestInUse()).isNull();
    endUpload.run();
    generations.leaseCurrentGeneration();
    assertThat(generations.getLowestInUse()).isNull();
  }

  @Test
  void leasesTheGenerationOfEachUploadsFirstWrite() {
    Runnable endFirst = generations.beginUpload();
    current.set(3);
    generations.leaseCurrentGeneration();
    current.set(5);
    Runnable endSecond = generations.beginUpload();
    generations.leaseCurrentGeneration();
    assertThat(generations.getLowestInUse()).isEqualTo(3);

    endFirst.run();
    endFirst.run();
    assertThat(generations.getLowestInUse()).isEqualTo(5);
    endSecond.run();
    assertThat(generations.getLowestInUse()).isNull();
  }
}
