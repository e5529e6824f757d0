package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

/** Each request that touches a page of rows passes admission, and counts for its user. */
class CostlyRequestTest extends GatewayFixture {
  @ParameterizedTest
  @ValueSource(strings = {"", "?versions", "?uploads", "/key?uploadId="})
  void shedsEveryKindOfListing(String suffix) throws IOException {
    String uploadId =
        s3.createMultipartUpload(request -> request.bucket(BUCKET).key("key")).uploadId();
    String request = sign("GET", "/photos" + suffix + (suffix.endsWith("=") ? uploadId : ""), null);
    assertThat(getOutcome(request)).isEqualTo("200");

    metadata.admittingReads = false;

    assertThat(getOutcome(request)).isEqualTo("503 SlowDown");
  }

  @Test
  void passesABatchOfDeletionsThroughItsUsersWindow() {
    var objects =
        Stream.of("a", "b", "c").map(key -> ObjectIdentifier.builder().key(key).build()).toList();

    s3.deleteObjects(request -> request.bucket(BUCKET).delete(batch -> batch.objects(objects)));

    assertThat(metadata.lastLargeWriteCost).isEqualTo(objects.size());
  }
}
