package dev.tessera.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first attempt of an SDK call arrives after its retry, on a connection that is still open. */
class LateBucketChangeTest extends GatewayFixture {
  private static final String REJECTED = "503 ServiceUnavailable";
  private static final String CORS =
      "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>"
          + "<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>";
  private static final String VERSIONING =
      "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>";

  @BeforeEach
  void separateGroups() {
    metadata.hasGroupPerBucket = true;
  }

  @Test
  void rejectsLateCreation() throws IOException {
    assertThat(sendAttempt(2, "PUT", "/albums", "")).isEqualTo("200");
    s3.deleteBucket(request -> request.bucket("albums"));

    assertThat(sendAttempt(1, "PUT", "/albums", "")).isEqualTo(REJECTED);
    assertError(404, "NoSuchBucket", () -> s3.listObjectsV2(request -> request.bucket("albums")));
  }

  @Test
  void rejectsLateDeletion() throws IOException {
    assertThat(sendAttempt(2, "DELETE", "/photos", "")).isEqualTo("204");
    s3.createBucket(request -> request.bucket(BUCKET));

    assertThat(sendAttempt(1, "DELETE", "/photos", "")).isEqualTo(REJECTED);
    assertThat(getOutcome(sign("GET", "/photos", ""))).isEqualTo("200");
  }

  @Test
  void lateObjectDeletionSparesARecreatedBucket() throws IOException {
    assertThat(sendAttempt(2, "DELETE", "/photos/key", "")).isEqualTo("204");
    s3.deleteBucket(request -> request.bucket(BUCKET));
    s3.createBucket(request -> request.bucket(BUCKET));
    put("key", "new");

    sendAttempt(1, "DELETE", "/photos/key", "");
    assertThat(getText("key")).isEqualTo("new");
  }

  @Test
  void rejectsAWriteThatTheRecreationOfItsBucketHasOvertaken() throws IOException {
    metadata.orderChecks.clear();
    assertThat(getOutcome(sign("DELETE", "/photos/key", ""))).isEqualTo("204");
    assertThat(metadata.orderChecks).isEmpty();
    s3.deleteBucket(request -> request.bucket(BUCKET));
    s3.createBucket(request -> request.bucket(BUCKET));
    metadata.orderChecks.clear();
    metadata.overtakesOrderChecks = true;

    assertThat(getOutcome(sign("PUT", "/photos/key", "content"))).isEqualTo(REJECTED);
    assertThat(metadata.orderChecks).containsExactly("photos checked");
    assertThat(metadata.objects).isEmpty();
  }

  @Test
  void ordersABucketChangeByItsNameBeforeAndAfterItsDeadline() throws IOException {
    metadata.orderChecks.clear();

    assertThat(getOutcome(sign("PUT", "/photos?cors", CORS))).isEqualTo("200");
    assertThat(metadata.orderChecks).containsExactly("photos written", "photos written");
  }

  @Test
  void rejectsLateDeletionAfterRetryFoundObjects() throws IOException {
    assertThat(getOutcome(sign("PUT", "/photos/key", "content"))).isEqualTo("200");
    assertThat(sendAttempt(2, "DELETE", "/photos", "")).isEqualTo("409 BucketNotEmpty");
    assertThat(getOutcome(sign("DELETE", "/photos/key", ""))).isEqualTo("204");

    assertThat(sendAttempt(1, "DELETE", "/photos", "")).isEqualTo(REJECTED);
    assertThat(getOutcome(sign("GET", "/photos", ""))).isEqualTo("200");
  }

  @Test
  void rejectsLateChangesAfterRetryFoundNoBucket() throws IOException {
    String versioning = VERSIONING.formatted("Enabled");
    String missing = "404 NoSuchBucket";
    assertThat(sendAttempt(2, "PUT", "/albums?cors", CORS)).isEqualTo(missing);
    assertThat(sendAttempt(2, "PUT", "/albums?versioning", versioning)).isEqualTo(missing);
    assertThat(sendAttempt(2, "DELETE", "/albums", "")).isEqualTo(missing);
    s3.createBucket(request -> request.bucket("albums"));

    assertThat(sendAttempt(1, "PUT", "/albums?cors", CORS)).isEqualTo(REJECTED);
    assertThat(sendAttempt(1, "PUT", "/albums?versioning", versioning)).isEqualTo(REJECTED);
    assertThat(sendAttempt(1, "DELETE", "/albums", "")).isEqualTo(REJECTED);
    assertThat(getOutcome(sign("GET", "/albums", ""))).isEqualTo("200");
  }

  @Test
  void recordsTheRetriesOfManyMissingBucketsWithFewCommands() throws IOException {
    for (int index = 0; index < 100; index++) {
      assertThat(sendAttempt(2, "DELETE", "/missing-" + index + "/key", ""))
          .isEqualTo("404 NoSuchBucket");
    }
    assertThat(registry.missingBucketCommandCount)
        .as("five for each event loop")
        .hasValueBetween(1, 10);
  }

  @Test
  void addsNoCheckToOtherBucketsAfterAWriteToAMissingOne() throws IOException {
    assertThat(sendAttempt(2, "DELETE", "/misspelled/key", "")).isEqualTo("404 NoSuchBucket");
    s3.createBucket(request -> request.bucket("albums"));
    metadata.writeDeadlines.clear();

    assertThat(sendAttempt(1, "DELETE", "/albums/key", "")).isEqualTo("204");
    assertThat(metadata.writeDeadlines).hasSize(1);
  }

  @Test
  void abortsALateAttemptInEachOfManyBucketsThatItsRetryHasMissed() throws IOException {
    for (int index = 0; index < 30; index++) {
      assertThat(sendAttempt(2, "PUT", "/missing-" + index + "/key", "late"))
          .isEqualTo("404 NoSuchBucket");
    }
    for (int index = 0; index < 30; index++) {
      String name = "missing-" + index;
      s3.createBucket(request -> request.bucket(name));
      assertThat(sendAttempt(1, "PUT", "/" + name + "/key", "late")).isEqualTo(REJECTED);
    }
  }

  @Test
  void rejectsLateCorsConfiguration() throws IOException {
    assertThat(sendAttempt(3, "PUT", "/photos?cors", CORS)).isEqualTo("200");
    s3.deleteBucketCors(request -> request.bucket(BUCKET));

    assertThat(sendAttempt(1, "PUT", "/photos?cors", CORS)).isEqualTo(REJECTED);
    assertThat(sendAttempt(2, "PUT", "/photos?cors", CORS)).isEqualTo(REJECTED);
    assertThat(getOutcome(sign("GET", "/photos?cors", "")))
        .isEqualTo("404 NoSuchCORSConfiguration");
  }

  @Test
  void rejectsLateSuspensionOfVersioning() throws IOException {
    String target = "/photos?versioning";
    assertThat(sendAttempt(2, "PUT", target, VERSIONING.formatted("Suspended"))).isEqualTo("200");
    assertThat(getOutcome(sign("PUT", target, VERSIONING.formatted("Enabled")))).isEqualTo("200");

    assertThat(sendAttempt(1, "PUT", target, VERSIONING.formatted("Suspended")))
        .isEqualTo(REJECTED);
    assertThat(s3.getBucketVersioning(request -> request.bucket(BUCKET)).statusAsString())
        .isEqualTo("Enabled");
  }

  @Test
  void acceptsEveryRetryWithOrWithoutAttemptNumber() throws IOException {
    for (int attemptNumber = 1; attemptNumber <= 3; attemptNumber++) {
      String[] headers = {
        "amz-sdk-invocation-id",
        "e5ba0094-4166-4fd2-0ba4-2a8fbdbb3b2b",
        "amz-sdk-request",
        "attempt=" + attemptNumber
      };
      assertThat(getOutcome(sign("PUT", "/photos?cors", CORS, headers))).isEqualTo("200");
      assertThat(getOutcome(sign("PUT", "/photos?cors", CORS, "amz-sdk-invocation-id", "other")))
          .isEqualTo("200");
    }
    assertThat(sendAttempt(1, "DELETE", "/photos?cors", "")).isEqualTo("204");
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, /albums/key, late",
    "DELETE, /albums/key, ''",
    "POST, /albums?delete, <Delete><Object><Key>key</Key></Object></Delete>"
  })
  void rejectsLateWriteAfterRetryFoundNoBucket(String method, String target, String body)
      throws IOException {
    assertThat(sendAttempt(2, method, target, body)).isEqualTo("404 NoSuchBucket");
    s3.createBucket(request -> request.bucket("albums"));
    assertThat(getOutcome(sign("PUT", "/albums/key", "new"))).isEqualTo("200");

    assertThat(sendAttempt(1, method, target, body)).isEqualTo(REJECTED);
    assertThat(s3.getObjectAsBytes(request -> request.bucket("albums").key("key")).asUtf8String())
        .isEqualTo("new");
    assertThat(sendAttempt(3, method, target, body)).startsWith("20");
  }

  @ParameterizedTest
  @CsvSource({"false, 404 NoSuchKey", "true, 200"})
  void rejectsLateCopyOfAChangedSource(boolean sourceExists, String expectedOutcome)
      throws IOException {
    if (sourceExists) {
      put("source", "first");
    }
    assertThat(sendCopyAttempt(2)).isEqualTo(expectedOutcome);
    put("source", "second");
    put("key", "new");

    assertThat(sendCopyAttempt(1)).isEqualTo(REJECTED);
    assertThat(getText("key")).isEqualTo("new");
  }

  private String sendCopyAttempt(int attemptNumber) throws IOException {
    return getOutcome(
        sign(
            "PUT",
            "/photos/key",
            "",
            "amz-sdk-invocation-id",
            "id",
            "amz-sdk-request",
            "attempt=" + attemptNumber,
            "x-amz-copy-source",
            "/photos/source"));
  }

  private String sendAttempt(int attemptNumber, String method, String target, String body)
      throws IOException {
    String attempt = "attempt=" + attemptNumber + "; max=4";
    return getOutcome(
        sign(method, target, body, "amz-sdk-invocation-id", "id", "amz-sdk-request", attempt));
  }
}
