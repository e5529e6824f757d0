package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;

/** The operations of the main mix mark the stages in which they wait for the cluster. */
class StageMetricsTest extends GatewayFixture {
  @Test
  void marksTheStagesOfAnUploadAndItsDownload() {
    s3.putObject(
        request -> request.bucket(BUCKET).key("key"),
        RequestBody.fromBytes(createRandomBytes(8192)));
    s3.getObjectAsBytes(request -> request.bucket(BUCKET).key("key"));

    assertThat(sumSeconds("write", "blob_write")).isPositive();
    assertThat(sumSeconds("write", "commit")).isPositive();
    assertThat(sumSeconds("read", "metadata_read")).isPositive();
    assertThat(sumSeconds("read", "blob_read")).isPositive();
  }

  @Test
  void marksTheStagesOfAListingAndADeletion() {
    s3.listObjectsV2(request -> request.bucket(BUCKET));
    s3.deleteObject(request -> request.bucket(BUCKET).key("key"));

    assertThat(sumSeconds("read", "metadata_read")).isPositive();
    assertThat(sumSeconds("write", "commit")).isPositive();
  }

  private double sumSeconds(String kind, String stage) {
    return metrics
        .find("tessera.s3.stage.seconds")
        .tags("kind", kind, "stage", stage)
        .counters()
        .stream()
        .mapToDouble(Counter::count)
        .sum();
  }
}
