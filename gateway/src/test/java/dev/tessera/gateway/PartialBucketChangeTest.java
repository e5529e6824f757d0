package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** SlowDown promises that nothing applied, so a change that is shed after its start is not that. */
class PartialBucketChangeTest extends GatewayFixture {
  @Test
  void reportsAnUnknownOutcomeOfASettingsChange() throws Exception {
    metadata.shedAfterWrites(1);
    String document = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";

    assertThat(getOutcome(sign("PUT", "/photos?versioning", document)))
        .isEqualTo("503 ServiceUnavailable");
    metadata.failure = null;
    assertThat(s3.getBucketVersioning(request -> request.bucket(BUCKET)).statusAsString())
        .isEqualTo("Enabled");
  }

  @Test
  void reportsAnUnknownOutcomeOfADeletion() throws Exception {
    metadata.shedAfterWrites(2); // The checks of its order.

    assertThat(getOutcome(sign("DELETE", "/photos", ""))).isEqualTo("503 ServiceUnavailable");
    assertThat(registry.current.get(BUCKET).deleting()).isTrue();
  }
}
